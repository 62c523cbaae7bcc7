package client

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

func TestQueueOutlastsRepeatedEvictionOfNewSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			if batch.Session != "sssss" {
				return newResponse(http.StatusConflict, unknownSessionProblem)
			}
			return newResponse(http.StatusOK, `{"results":[{"version":7}]}`)
		})
		_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
		require.NoError(t, err)
	})
}

// submitAfterSessionEnd returns the error of a queue's second batch, whose first request gets no response from a replica.
func submitAfterSessionEnd(t *testing.T, idleDuration time.Duration) error {
	requestCount := 0
	queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
		switch requestCount++; {
		case requestCount == 2:
			return newResponse(http.StatusGatewayTimeout, "")
		case requestCount > 2 && batch.Session == "s":
			return newResponse(http.StatusConflict, unknownSessionProblem)
		default:
			return newResponse(http.StatusOK, `{"results":[{"version":7}]}`)
		}
	})
	_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
	require.NoError(t, err)
	time.Sleep(idleDuration)
	_, err = submitForTenants(t, queue, "a").WaitForVersion(t.Context())
	return err
}

func TestSessionThatEndedWhileIdleSurvivesFailedReplica(t *testing.T) {
	for _, idleDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) { require.NoError(t, submitAfterSessionEnd(t, idleDuration)) })
	}
}

func TestHedgedAttemptDecidesTheOutcomeAfterEviction(t *testing.T) {
	for status, body := range map[int]string{http.StatusOK: `{"results":[{"version":7}]}`, http.StatusConflict: unknownSessionProblem} {
		runOnVirtualClock(t, func(t *testing.T) {
			c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
				httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
				if r.URL.Host == "first.invalid" {
					transport.SleepFor(r.Context(), time.Second)
					return newResponse(status, body)
				}
				return newResponse(http.StatusConflict, unknownSessionProblem)
			})
			results, err := c.CommitBatch(t.Context(), Batch{Transactions: make([]Transaction, 1)}, 0)
			require.False(t, IsOutcomeUnknown(err), "%v", err)
			require.Equal(t, status == http.StatusOK, len(results) == 1)
		})
	}
}
