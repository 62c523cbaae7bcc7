package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

func TestSlowUploadIsNotAbandoned(t *testing.T) {
	const bytesPerSecond, largestRead = 32 << 10, 512 << 10
	for name, isBuffered := range map[string]bool{"large reads": false, "buffering proxy": true} {
		t.Run(name, func(t *testing.T) {
			runOnVirtualClock(t, func(t *testing.T) {
				c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
					read := r.Body.Read
					if isBuffered {
						read = func(buffer []byte) (int, error) { return io.ReadFull(r.Body, buffer) }
					}
					for buffer := make([]byte, largestRead); ; {
						size, _ := read(buffer)
						if size == 0 || !transport.SleepFor(r.Context(), time.Duration(size)*time.Second/bytesPerSecond) {
							return newResponse(http.StatusOK, `{"version":7}`)
						}
					}
				})
				c.sender.Config.DisableRetry = !isBuffered
				_, err := c.Commit(t.Context(), Operation{Name: strings.Repeat("a", 8*bytesPerSecond)})
				require.NoError(t, err)
			})
		})
	}
}

func TestHedgeAfterRetryDeadlineIsFollowedByAttempt(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		c := newVirtualClient(t, 2, newPausedCluster(3*time.Second).respond)
		c.sender.Config.RetryTimeout = 2 * time.Second
		_, err := c.GetPolicy(t.Context(), "acme")
		require.NoError(t, err)
	})
}

func TestWriteOnPausedReplicaIsRetriedDespiteShortTimeout(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		cluster := newPausedCluster(0)
		c := newVirtualClient(t, 2, cluster.respond)
		c.sender.Config.RetryTimeout = 2 * time.Second
		_, err := c.Commit(t.Context(), Operation{})
		require.NoError(t, err)
		require.EqualValues(t, 2, cluster.requestCount.Load())
	})
}
