package api_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestNewSessionsDoNotEndASessionDuringItsRetry(t *testing.T) {
	testutil.Simulate(t, testNewSessionsDoNotEndASessionDuringItsRetry)
}

func testNewSessionsDoNotEndASessionDuringItsRetry(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	token := f.tokens[client.RoleTenant]
	other := f.newProxiedClient(token, false, f.handler.ServeHTTP)
	for _, isFirstAttemptApplied := range []bool{false, true} {
		var batchCount atomic.Int32
		queue := f.newProxiedClient(token, false, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/batches" || batchCount.Add(1) > 1 {
				f.handler.ServeHTTP(writer, request)
				return
			}
			if isFirstAttemptApplied {
				f.handler.ServeHTTP(httptest.NewRecorder(), request)
			}
			for range 65 {
				_, err := other.CreateSession(t.Context())
				assert.True(t, err == nil || t.Context().Err() != nil, err)
			}
			writer.WriteHeader(http.StatusGatewayTimeout)
		}).NewQueue(client.QueueOptions{})
		t.Cleanup(queue.Close)
		expectedVersion := f.replica.Version() + 1
		submission, err := queue.Submit(t.Context(), newRulePut("acme", "rule", client.ActionAllow))
		require.NoError(t, err)
		version, err := submission.WaitForVersion(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedVersion, version)
	}
}
