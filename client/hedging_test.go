package client

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/internal/transport"
)

// A delayedCluster answers each request after a delay on the virtual clock, and counts them.
type delayedCluster struct {
	getDelay                 func(isFirstReplica, isProbe bool) time.Duration
	requestCount, probeCount atomic.Int64
}

func (c *delayedCluster) respond(r *http.Request) *http.Response {
	isProbe := r.URL.Path == "/readyz"
	if isProbe {
		c.probeCount.Add(1)
	} else {
		c.requestCount.Add(1)
	}
	transport.SleepFor(r.Context(), c.getDelay(r.URL.Host == "first.invalid", isProbe))
	return newResponse(http.StatusOK, `{"version":7,"enforced":true,"results":[{"version":7}]}`)
}

// newPausedCluster returns a cluster whose first replica stops answering after pauseDelay.
func newPausedCluster(pauseDelay time.Duration) *delayedCluster {
	pauseTime := time.Now().Add(pauseDelay)
	return &delayedCluster{getDelay: func(isFirstReplica, isProbe bool) time.Duration {
		if isFirstReplica && (!isProbe || !time.Now().Before(pauseTime)) {
			return time.Hour
		}
		return time.Millisecond
	}}
}

// runOnVirtualClock lets the probes end after test.
func runOnVirtualClock(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * transport.ProbeTimeout)
		test(t)
	})
}

func commitOneBatch(t *testing.T, c *Client) {
	_, err := c.CommitBatch(t.Context(), Batch{Transactions: make([]Transaction, 1)}, 0)
	assert.NoError(t, err)
}

func TestReadsAndBatchesLeavePausedReplica(t *testing.T) {
	readEnforcement := func(t *testing.T, c *Client) {
		_, err := c.GetEnforcement(t.Context(), 7, EnforcementOptions{Wait: time.Second})
		require.NoError(t, err)
	}
	for _, send := range []func(*testing.T, *Client){commitOneBatch, readEnforcement} {
		for _, pauseDelay := range []time.Duration{0, 700 * time.Millisecond} {
			runOnVirtualClock(t, func(t *testing.T) {
				startTime, cluster := time.Now(), newPausedCluster(pauseDelay)
				c := newVirtualClient(t, 2, cluster.respond)
				send(t, c)
				send(t, c)
				require.Less(t, time.Since(startTime)-pauseDelay, 125*time.Millisecond)
				require.EqualValues(t, 3, cluster.requestCount.Load())
			})
		}
	}
}

func TestWriteOutsideSessionIsNotHedged(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		startTime := time.Now()
		_, err := newVirtualClient(t, 2, newPausedCluster(0).respond).Commit(t.Context(), Operation{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(startTime), defaultAttemptTimeout)
	})
}

func TestSlowClusterReceivesNoRepeatedRequest(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T) {
		cluster := &delayedCluster{getDelay: func(isFirstReplica, _ bool) time.Duration {
			if isFirstReplica {
				return time.Second
			}
			return time.Second / 2
		}}
		c := newVirtualClient(t, 2, cluster.respond)
		var calls sync.WaitGroup
		for range 100 {
			calls.Go(func() { commitOneBatch(t, c) })
		}
		calls.Wait()
		require.EqualValues(t, 100, cluster.requestCount.Load())
		require.EqualValues(t, 3, cluster.probeCount.Load())
	})
}
