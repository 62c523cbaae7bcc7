package changes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	sendersPerNoisyTenant = 4
	// A noisy tenant ignores Retry-After, and waits this long after a refusal.
	noisyRetryDelay = 20 * time.Millisecond
)

// A noisyTenant sends expensive requests with its own token and connections.
type noisyTenant struct {
	*workload.Tenant
	driver    *Driver
	token     string
	transport *http.Transport
	clients   []*client.Client // By replica.

	peeringMutex sync.Mutex
	isPeered     bool
}

func (driver *Driver) createNoisyTenants(ctx context.Context) (err error) {
	w := driver.config.Plan.Workload
	for _, name := range w.Traffic.NoisyTenants {
		tenant := &noisyTenant{Tenant: w.Topology.FindNoisyTenant(name), driver: driver, token: client.NewTokenSecret()}
		if tenant.Tenant == nil {
			return fmt.Errorf("traffic.json: noisy_tenants has %q, expected a tenant with 3 networks, 2 ports and a rule", name)
		}
		token := client.Token{Name: name, Role: client.RoleTenant, Tenant: name, SecretHash: client.HashTokenSecret(tenant.token)}
		if _, err := driver.commitRequired(ctx, history.NoEvent, []client.Operation{{Type: client.OperationTokenCreate, Token: &token}}); err != nil {
			return err
		}
		tenant.transport = driver.transport.Clone()
		if tenant.clients, err = newReplicaClients(driver.config.Cluster, tenant.token, tenant.transport); err != nil {
			return err
		}
		driver.noisyTenants = append(driver.noisyTenants, tenant)
	}
	return nil
}

// SendNoise has each noisy tenant repeat one of noisePatterns for the traffic's duration from origin. It returns
// the number of requests by pattern and outcome.
func (driver *Driver) SendNoise(ctx context.Context, origin time.Duration) map[string]int {
	end := origin + driver.config.Plan.Workload.Traffic.Duration.Duration()
	noiseContext, cancel := context.WithTimeout(ctx, end-clock.Now())
	defer cancel()
	var senders sync.WaitGroup
	var mutex sync.Mutex
	counts := map[string]int{}
	for index := range sendersPerNoisyTenant * len(driver.noisyTenants) {
		tenantIndex := index / sendersPerNoisyTenant
		tenant, pattern := driver.noisyTenants[tenantIndex], noisePatterns[tenantIndex%len(noisePatterns)]
		defer tenant.transport.CloseIdleConnections()
		senders.Go(func() {
			sendRequest := pattern.prepare(tenant, index%len(tenant.clients))
			for delay := origin - clock.Now(); clock.Sleep(noiseContext, delay) == nil && noiseContext.Err() == nil; {
				outcome := describeResult(sendRequest(noiseContext)).Outcome
				delay = noisyRetryDelay
				if outcome == history.OutcomeCommitted {
					outcome, delay = "accepted", 0
				}
				mutex.Lock()
				counts[pattern.name+" "+string(outcome)]++
				mutex.Unlock()
			}
		})
	}
	senders.Wait()
	return counts
}

// openResponse returns the unread body of a response with status 200.
func (t *noisyTenant) openResponse(ctx context.Context, replica int, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, t.driver.config.Cluster.Replicas[replica].URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+t.token)
	response, err := t.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(&client.Problem{Status: response.StatusCode}, response.Body.Close())
	}
	return response.Body, nil
}

// prepareRequest encodes body once and decodes no response, so that a request costs the lab less than the replica.
func (t *noisyTenant) prepareRequest(replica int, path string, body any) noiseRequest {
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body) // The API's types always encode.
	}
	return func(ctx context.Context) error {
		response, err := t.openResponse(ctx, replica, method, path, encoded)
		if err != nil {
			return err
		}
		defer response.Close()
		_, err = io.Copy(io.Discard, response)
		return err
	}
}
