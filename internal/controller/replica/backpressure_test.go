package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLongBatchesOfAnOverloadedReplicaWaitForALaggingPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catchUpTime := time.Now().Add(maxBatchDelay + 3*peerLagPollInterval)
		pacer := batchPacer{getPeerLag: func() uint64 { return maxPeerLag + uint64(max(time.Until(catchUpTime), 0)) }}
		measureDelay := func(length int) time.Duration {
			startTime := time.Now()
			release := pacer.admitBatch(length)
			release()
			return time.Since(startTime)
		}
		require.Zero(t, measureDelay(overloadTransactionCount))
		pacer.admitBatch(overloadTransactionCount)
		require.Zero(t, measureDelay(minDelayedBatchLength-1))
		require.Equal(t, maxBatchDelay, measureDelay(minDelayedBatchLength))
		require.Equal(t, 3*peerLagPollInterval, measureDelay(minDelayedBatchLength))
	})
}
