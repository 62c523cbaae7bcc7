package client

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

func TestSessionThatEndedWhileIdleSurvivesFailedReplica(t *testing.T) {
	for _, idleDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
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
			for range 2 {
				_, err := submitForTenants(t, queue, "a").WaitForVersion(t.Context())
				require.NoError(t, err)
				time.Sleep(idleDuration)
			}
		})
	}
}
