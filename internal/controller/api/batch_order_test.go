package api_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func TestBatchWaitsForItsPredecessorOnAnyReplica(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		cluster := controllertest.StartCluster(t, 3)
		clients := []*client.Client{cluster.NewClient(cluster.Token, cluster.Replicas[0]), cluster.NewClient(cluster.Token, cluster.Replicas[1])}
		sessionID := createSession(t, clients[0])
		for index, predecessorClient := range clients {
			sequence := uint64(2*index + 1)
			successor := newBatch(sessionID, sequence+1, client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"})
			successor.Predecessor = sequence
			_, err := clients[0].CommitBatch(t.Context(), successor, 0)
			require.Equal(t, http.StatusConflict, requireProblem(t, err, client.CodeMissingPredecessor).Status)

			var call sync.WaitGroup
			call.Go(func() {
				results, err := clients[0].CommitBatch(t.Context(), successor, 0)
				if assert.NoError(t, err) {
					assert.Nil(t, results[0].Error)
				}
			})
			time.Sleep(100 * time.Millisecond)
			creation := client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"}
			_, err = predecessorClient.CommitBatch(t.Context(), newBatch(sessionID, sequence, creation), 0)
			call.Wait()
			require.NoError(t, err)
		}
	})
}

// A reorderingTransport delays each request by a random time, loses some responses, and delivers some requests again much later.
type reorderingTransport struct {
	next           http.RoundTripper
	mutex          sync.Mutex
	random         *rand.Rand
	duplicates     sync.WaitGroup
	successorCount atomic.Int64
}

func (r *reorderingTransport) drawNumber(limit int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(limit)
}

func (r *reorderingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/batches" {
		return r.next.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(body, []byte(`"predecessor"`)) {
		r.successorCount.Add(1)
	}
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	deliver := func(maxDelayMilliseconds int) (*http.Response, error) {
		time.Sleep(time.Duration(r.drawNumber(maxDelayMilliseconds)) * time.Millisecond)
		duplicate := request.Clone(context.Background())
		duplicate.Body = io.NopCloser(bytes.NewReader(body))
		return r.next.RoundTrip(duplicate)
	}
	switch r.drawNumber(10) {
	case 0:
		discardResponse(func() (*http.Response, error) { return deliver(20) })
		return nil, errors.New("the response is lost")
	case 1:
		r.duplicates.Go(func() { discardResponse(func() (*http.Response, error) { return deliver(500) }) })
		return nil, errors.New("the request is delayed")
	case 2:
		return deliver(500) // This may outlast the wait of its successor.
	default:
		return deliver(20)
	}
}

func TestPipelinedQueueKeepsOrderWithReorderingAndRefusals(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		for seed := range uint64(3) {
			f := newFixture(t)
			f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{ChangesPerSecond: 40}})
			transport := &reorderingTransport{next: f.transport, random: rand.New(rand.NewPCG(seed, 0))}
			apiClient, err := client.New(client.Config{
				URLs: []string{f.Replicas[0].URL}, Token: f.tokens[client.RoleTenant], Transport: transport, RetryTimeout: time.Hour,
			})
			require.NoError(t, err)
			queue := apiClient.NewQueue(client.QueueOptions{})
			t.Cleanup(queue.Close)
			var submissions []*client.Submission
			for index := range 200 {
				submissions = append(submissions, submitAlternately(t, queue, 1)...)
				time.Sleep(time.Duration(5+1500*(index%50/49)) * time.Millisecond)
			}
			lastVersion := requireConsecutiveVersions(t, submissions)
			transport.duplicates.Wait()
			require.Equal(t, lastVersion+1, f.commit(newRulePut("acme", "last", client.ActionAllow)))
			require.Positive(t, transport.successorCount.Load())
		}
	})
}

func TestQueueMovesToTheLeader(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		cluster := controllertest.StartCluster(t, 3)
		apiClient := cluster.NewClient(cluster.Token, cluster.Replicas[1], cluster.Replicas[2], cluster.Replicas[0])
		_, err := apiClient.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
		require.NoError(t, err)
		queue := apiClient.NewQueue(client.QueueOptions{})
		defer queue.Close()
		for range 10 {
			requireConsecutiveVersions(t, submitAlternately(t, queue, 1))
			time.Sleep(100 * time.Millisecond)
		}
		status, err := apiClient.GetLocalStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, status.Leader, status.Replica)
	})
}
