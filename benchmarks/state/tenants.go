package main

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
)

const (
	tenantChangeRate = 20_000
	tenantDuration   = 15 * time.Second
	// tenantSenderCount bounds the requests in progress, and each senderGroupSize senders share their connections.
	tenantSenderCount = 2000
	senderGroupSize   = 100
)

// createTenantTokens gives each tenant a token whose secret is getTokenSecret of its name, unless an earlier step has.
func (b *benchmark) createTenantTokens(ctx context.Context) ([]client.Tenant, error) {
	tenants, err := b.fabric.Client.ListTenants(ctx)
	if err != nil || b.hasTenantTokens {
		return tenants, err
	}
	var operations []client.Operation
	for _, tenant := range tenants {
		token := &client.Token{Name: tenant.Name, Role: client.RoleTenant, Tenant: tenant.Name, SecretHash: client.HashTokenSecret(b.getTokenSecret(tenant.Name))}
		operations = append(operations, client.Operation{Type: client.OperationTokenCreate, Token: token})
	}
	b.hasTenantTokens = true
	return tenants, commitInChunks(ctx, b.fabric.Client, operations)
}

func (b *benchmark) getTokenSecret(tenant string) string { return b.fabric.Token + "-" + tenant }

// commitAsAllTenants lets the tenants take turns to create or delete a network, each change in a request with the tenant's own token.
// No request is retried, so every refusal shows. A change's time starts when it is due.
func (b *benchmark) commitAsAllTenants(ctx context.Context) (string, error) {
	tenants, err := b.createTenantTokens(ctx)
	if err != nil {
		return "", err
	}
	durations := make([]time.Duration, int(tenantDuration.Seconds())*tenantChangeRate)
	var nextIndex atomic.Int64
	var mutex sync.Mutex
	var senders sync.WaitGroup
	var r reader
	failures, startTime := map[string]int{}, time.Now().Add(time.Second)
	for senderIndex := range tenantSenderCount {
		if senderIndex%senderGroupSize == 0 {
			if r, err = b.newReader(senderIndex / senderGroupSize % len(b.fabric.Replicas)); err != nil {
				break
			}
			_, _ = r.sendRequest(ctx, http.MethodGet, "/v1/identity", "") // It opens the connection.
			defer r.http.CloseIdleConnections()
		}
		sender := r
		senders.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < len(durations); index = int(nextIndex.Add(1) - 1) {
				tenant, dueTime := tenants[index%len(tenants)].Name, startTime.Add(time.Duration(index)*time.Second/tenantChangeRate)
				operation := `"network_create", "network": {"name": "own", "cidr": "10.250.0.0/24"}`
				if index/len(tenants)%2 == 1 {
					operation = `"network_delete", "name": "own"`
				}
				time.Sleep(time.Until(dueTime))
				sender.token = b.getTokenSecret(tenant)
				_, err := sender.sendRequest(ctx, http.MethodPost, "/v1/transactions", fmt.Sprintf(`{"operations": [{"tenant": %q, "type": %s}]}`, tenant, operation))
				if durations[index] = time.Since(dueTime); err != nil {
					mutex.Lock()
					failures[describeFailure(err)]++
					mutex.Unlock()
				}
			}
		})
	}
	senders.Wait()
	slices.Sort(durations)
	return fmt.Sprintf("%d tenants, %.0f changes/s, failures %v; p50 %v, p99 %v, slowest %v", len(tenants), float64(len(durations))/time.Since(startTime).Seconds(),
		failures, durations[len(durations)/2], durations[len(durations)*99/100], durations[len(durations)-1]), err
}

var namePattern = regexp.MustCompile(`\\".*?\\"`)

// describeFailure leaves out the names in err, so that failures of one cause are equal.
func describeFailure(err error) string { return namePattern.ReplaceAllString(err.Error(), "") }
