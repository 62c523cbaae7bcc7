package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func TestOnlyAnIsolatedReplicaReportsItselfStaleEarly(t *testing.T) {
	const age = 2 * isolationTimeout
	f := newFixture(t)
	f.confirmationAge.Store(int64(age))
	s := f.startSwitch(1)
	require.False(t, f.reconciler.updateIsolation())
	require.False(t, f.reconciler.heartbeats.isIsolated.Load())

	f.contactAge.Store(int64(age))
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() <= 0 })
	f.confirmationAge.Store(0)
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() > 0 })
}

func TestFirstHeartbeatIsDueAtProcessStart(t *testing.T) {
	require.True(t, new(session).needsHeartbeat(0, maxReportedStaleness))
}

func TestHeartbeatIntervalGrowsWithSessionsAndStarvation(t *testing.T) {
	var policy heartbeatPolicy
	now := time.Unix(1, 0)
	scanAfter := func(delay time.Duration, sessionCount int) time.Duration {
		now = now.Add(delay)
		policy.updateInterval(sessionCount, now)
		return policy.getInterval()
	}
	require.Equal(t, minHeartbeatInterval, scanAfter(scanInterval, 1000))
	require.Equal(t, 300*time.Millisecond, scanAfter(scanInterval, 3000))
	require.Equal(t, maxHeartbeatInterval, scanAfter(2*starvationDelay, 1))
	for range starvationDuration/scanInterval - 1 {
		require.Equal(t, maxHeartbeatInterval, scanAfter(scanInterval, 1))
	}
	require.Equal(t, minHeartbeatInterval, scanAfter(scanInterval, 1))

	for latePeriod, expected := range map[int]time.Duration{2: maxHeartbeatInterval, 20: minHeartbeatInterval} {
		for range 4 * lateShareSampleCount / latePeriod {
			policy.recordRoundTrip(2 * starvationDelay)
			for range latePeriod - 1 {
				policy.recordRoundTrip(time.Millisecond)
			}
		}
		require.Equal(t, expected, scanAfter(scanInterval, 1))
	}
}
