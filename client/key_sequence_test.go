package client

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The responses lack KeySequenceHeader, as behind a proxy that removes unknown headers.
func TestOutdatedKeySequenceGetsOneAttemptAfterTheTimeout(t *testing.T) {
	for acceptedSequence, isCommitted := range map[string]bool{"60000": true, "none": false} {
		runOnVirtualClock(t, func(t *testing.T) {
			requestCount := 0
			c := newVirtualClient(t, 1, func(r *http.Request) *http.Response {
				requestCount++
				time.Sleep(3 * time.Second)
				if r.Header.Get(KeySequenceHeader) == acceptedSequence {
					return newResponse(http.StatusOK, `{"version":1}`)
				}
				return newResponse(http.StatusTooManyRequests, `{"status":429,"code":"rate_limited","detail":"outdated","key_sequence":60000}`)
			})
			c.sender.Config.RetryTimeout = 2 * time.Second
			_, err := c.Commit(t.Context(), Operation{})
			require.Equal(t, isCommitted, err == nil, err)
			require.Equal(t, 2, requestCount)
		})
	}
}
