package changes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"math/rand/v2"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	noReplica           = -1
	healthCheckInterval = 50 * time.Millisecond
	maxRequestTimeout   = time.Minute
)

// A replicaPool spreads requests evenly over the replicas, as a load balancer would. It knows
// nothing of injected faults: it avoids a replica from a failed request until a readiness check passes.
type replicaPool struct {
	// Each of clients makes single attempts on one replica.
	clients []*client.Client
	// Each of failoverClients starts on one replica.
	failoverClients []*client.Client
	isUnhealthy     []atomic.Bool

	healthCheckContext context.Context
	stopHealthChecks   context.CancelFunc
}

func newTransport(caFile string) (*http.Transport, error) {
	authorityPEM, err := os.ReadFile(caFile)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorityPEM)
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true, MaxConnsPerHost: 16}, err
}

func newReplicaClients(c *cluster.Cluster, token string, transport http.RoundTripper) (clients []*client.Client, err error) {
	for _, url := range c.GetURLs() {
		replicaClient, err := client.New(client.Config{
			URLs: []string{url}, Token: token, Transport: transport, DisableRetry: true, AttemptTimeout: maxRequestTimeout,
		})
		if err != nil {
			return nil, err
		}
		clients = append(clients, replicaClient)
	}
	return clients, nil
}

func newReplicaPool(c *cluster.Cluster, transport http.RoundTripper) (*replicaPool, error) {
	clients, err := newReplicaClients(c, c.Token, transport)
	if err != nil {
		return nil, err
	}
	pool := &replicaPool{clients: clients, isUnhealthy: make([]atomic.Bool, len(c.Replicas))}
	for index := range clients {
		failoverClient, err := newFailoverClient(c, c.Token, index, transport)
		if err != nil {
			return nil, err
		}
		pool.failoverClients = append(pool.failoverClients, failoverClient)
	}
	pool.healthCheckContext, pool.stopHealthChecks = context.WithCancel(context.Background())
	return pool, nil
}

// selectReplica returns a random replica. It prefers a healthy one, and then one other than avoided.
func (pool *replicaPool) selectReplica(avoided int) (selected int) {
	bestScore := -1.0
	for index := range pool.clients {
		score := rand.Float64()
		if !pool.isUnhealthy[index].Load() {
			score += 2
		}
		if index != avoided {
			score++
		}
		if score > bestScore {
			selected, bestScore = index, score
		}
	}
	return selected
}

func (pool *replicaPool) markUnhealthy(index int) {
	if pool.isUnhealthy[index].Swap(true) {
		return
	}
	go func() {
		for clock.Sleep(pool.healthCheckContext, healthCheckInterval) == nil {
			if pool.clients[index].CheckReady(pool.healthCheckContext) == nil {
				pool.isUnhealthy[index].Store(false)
				return
			}
		}
	}()
}
