package api

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

func newOperatorRequest(t *testing.T, role string) *request {
	return &request{
		Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil),
		actor:   intent.Actor{Role: role}, pathTenant: "acme", class: admission.ClassRead,
	}
}

func TestReadOnlyTokensCannotDelayAnAdministratorsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, dashboard := &server{fairQueue: new(admission.FairQueue)}, newOperatorRequest(t, client.RoleReadOnly)
		require.NoError(t, s.beginWork(dashboard, time.Second))
		s.finishWork(dashboard, 0)
		require.Error(t, s.beginWork(dashboard, time.Second))
		require.NoError(t, s.beginWork(newOperatorRequest(t, client.RoleAdministrator), time.Second))
	})
}

// A Queue has one batch in flight, so its fences and its other tenants wait for as long as that batch does.
func TestAdministratorsBatchDoesNotAwaitABusyQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{fairQueue: new(admission.FairQueue)}
		work := admission.Request{AccountKey: admission.AccountKey{Tenant: "acme", Origin: admission.OriginAdministrator}, Estimate: admission.MaxEstimate}
		_, err := s.fairQueue.Acquire(t.Context(), work)
		require.NoError(t, err)
		startTime := time.Now()
		_, refusals := s.acquireBatchTickets(t.Context(), map[string]admission.Request{"acme": work})
		require.Len(t, refusals, 1)
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}

func TestReadWaitsForOneStepOfItsAccountsWatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stepCost = 5 * time.Millisecond
		s, endTime := &server{fairQueue: new(admission.FairQueue)}, time.Now().Add(10*time.Second)
		var watches sync.WaitGroup
		for range 100 {
			watches.Go(func() {
				for r := newOperatorRequest(t, client.RoleReadOnly); time.Now().Before(endTime); time.Sleep(watchPollInterval) {
					s.tryBeginWatchStep(r, stepCost)
					s.finishWork(r, 0)
				}
			})
		}
		time.Sleep(5 * time.Second)
		read, startTime := newOperatorRequest(t, client.RoleReadOnly), time.Now()
		err := s.beginWork(read, costPerRequest)
		delay := time.Since(startTime)
		s.finishWork(read, 0)
		watches.Wait()
		require.NoError(t, err)
		require.Less(t, delay, 100*time.Millisecond)
		require.Empty(t, s.watchQueues.queuesByAccount)
	})
}
