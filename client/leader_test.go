package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchesMoveOnlyToALeaderThatServesThem(t *testing.T) {
	const batchCount = 3000 // One every 100 ms.
	for name, test := range map[string]struct {
		role                     string
		probeStatus, batchStatus int
		expectedProbeCount       int64
		expectedBatchCount       int64
	}{
		"leader":           {RoleHeaderLeader, http.StatusOK, http.StatusOK, 1, batchCount - 8},
		"follower":         {RoleHeaderFollower, http.StatusOK, http.StatusOK, 10, 0},
		"previous release": {"", http.StatusOK, http.StatusOK, 10, 0},
		"unready leader":   {RoleHeaderLeader, http.StatusServiceUnavailable, http.StatusOK, 10, 0},
		"failing leader":   {RoleHeaderLeader, http.StatusOK, http.StatusServiceUnavailable, 10, 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			var probeCount, otherBatchCount atomic.Int64
			c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
				status, role := http.StatusOK, RoleHeaderFollower
				if r.URL.Path == "/readyz" {
					status, role = test.probeStatus, test.role
					probeCount.Add(1)
				} else if r.URL.Host == "second.invalid" {
					status, role = test.batchStatus, test.role
					otherBatchCount.Add(1)
				}
				response := newResponse(status, `{"results":[{"version":7}]}`)
				response.Header.Set(RoleHeader, role)
				return response
			})
			for range batchCount {
				_, err := c.CommitBatch(t.Context(), Batch{Transactions: make([]Transaction, 1)}, 0)
				require.NoError(t, err)
				time.Sleep(100 * time.Millisecond)
			}
			require.Equal(t, test.expectedProbeCount, probeCount.Load(), name)
			require.Equal(t, test.expectedBatchCount, otherBatchCount.Load(), name)
		})
	}
}
