package changes

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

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
	driver      *Driver
	token       string
	transport   *http.Transport
	clients     []*client.Client // By replica.
	patternName string
	senders     []noiseRequest
	// sendsIdempotencyKeys makes every replica store each rejection.
	sendsIdempotencyKeys bool

	// toggleMutex guards isToggled and undoOperations, which restore the topology after unrecorded changes.
	toggleMutex    sync.Mutex
	isToggled      bool
	undoOperations []client.Operation
}

func (driver *Driver) createNoisyTenants(ctx context.Context) error {
	traffic := &driver.config.Plan.Workload.Traffic
	names := traffic.NoisyTenants
	if traffic.ApplyingTenant != "" {
		names = append(slices.Clone(names), traffic.ApplyingTenant)
	}
	for _, name := range names {
		tenant, err := driver.createNoisyTenant(ctx, name)
		if err != nil {
			return err
		}
		driver.noisyTenants = append(driver.noisyTenants, tenant)
	}
	return nil
}

func (driver *Driver) createNoisyTenant(ctx context.Context, name string) (*noisyTenant, error) {
	tenant := &noisyTenant{Tenant: driver.config.Plan.Workload.Topology.FindNoisyTenant(name), driver: driver, token: client.NewTokenSecret()}
	if tenant.Tenant == nil {
		return nil, fmt.Errorf("traffic.json names tenant %q, expected a tenant with 3 networks, 2 ports and a rule", name)
	}
	token := client.Token{Name: name, Role: client.RoleTenant, Tenant: name, SecretHash: client.HashTokenSecret(tenant.token)}
	_, err := driver.commitRequired(ctx, history.NoEvent, []client.Operation{{Type: client.OperationTokenCreate, Token: &token}})
	if err != nil {
		return nil, err
	}
	tenant.transport = driver.transport.Clone()
	tenant.clients, err = newReplicaClients(driver.config.Cluster, tenant.token, tenant.transport)
	if err != nil || name == driver.config.Plan.Workload.Traffic.ApplyingTenant {
		return tenant, err
	}
	// The bodies are encoded before the measured period, because that takes seconds of CPU time.
	pattern := noisePatterns[len(driver.noisyTenants)%len(noisePatterns)]
	tenant.patternName = pattern.name
	for index := range sendersPerNoisyTenant {
		tenant.senders = append(tenant.senders, pattern.prepare(tenant, (len(driver.noisyTenants)+index)%len(tenant.clients)))
	}
	return tenant, nil
}

// SendNoise runs the noisy tenants and the applying tenant for the traffic's duration from origin. It returns the number
// of noisy requests by pattern and outcome.
func (driver *Driver) SendNoise(ctx context.Context, origin time.Duration) (map[string]int, error) {
	end := origin + driver.config.Plan.Workload.Traffic.Duration.Duration()
	noiseContext, cancel := context.WithTimeout(ctx, end-clock.Now())
	defer cancel()
	var senders errgroup.Group
	var mutex sync.Mutex
	counts := map[string]int{}
	for _, tenant := range driver.noisyTenants {
		defer tenant.transport.CloseIdleConnections()
		if len(tenant.senders) == 0 {
			senders.Go(func() error { return tenant.sendApplies(ctx, origin, end) })
		}
		for _, sendRequest := range tenant.senders {
			senders.Go(func() error {
				repeatRequest(noiseContext, origin, sendRequest, func(outcome history.Outcome) {
					mutex.Lock()
					defer mutex.Unlock()
					counts[tenant.patternName+" "+string(outcome)]++
				})
				return nil
			})
		}
	}
	if err := senders.Wait(); err != nil {
		return counts, err
	}
	return counts, driver.undoUnrecordedNoise(ctx, end)
}

func repeatRequest(ctx context.Context, origin time.Duration, sendRequest noiseRequest, countOutcome func(history.Outcome)) {
	for delay := origin - clock.Now(); clock.Sleep(ctx, delay) == nil && ctx.Err() == nil; {
		outcome := describeResult(sendRequest(ctx)).Outcome
		delay = 0
		if outcome == history.OutcomeCommitted {
			outcome = "accepted"
		} else if outcome != history.OutcomeRejected {
			delay = noisyRetryDelay
		}
		countOutcome(outcome)
	}
}

// openResponse returns the unread body of a response with status 200. key is the idempotency key, if any.
func (t *noisyTenant) openResponse(ctx context.Context, replica int, path, key string, body []byte) (io.ReadCloser, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, t.driver.config.Cluster.Replicas[replica].URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+t.token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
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
	var encoded []byte
	if body != nil {
		encoded = encodeNoiseBody(body)
	}
	return func(ctx context.Context) error {
		var key string
		if t.sendsIdempotencyKeys {
			key = rand.Text()
		}
		response, err := t.openResponse(ctx, replica, path, key, encoded)
		if err != nil {
			return err
		}
		defer response.Close()
		_, err = io.Copy(io.Discard, response)
		return err
	}
}

func (t *noisyTenant) fetchResult(ctx context.Context, replica int, path, key string, body []byte, result any) error {
	response, err := t.openResponse(ctx, replica, path, key, body)
	if err != nil {
		return err
	}
	defer response.Close()
	return json.UnmarshalRead(response, result)
}

func encodeNoiseBody(body any) []byte {
	encoded, _ := json.Marshal(body) // The API's types always encode.
	return encoded
}
