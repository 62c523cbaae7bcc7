package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStormNeedsWaitingSwitchesAndAuthenticatedHellos(t *testing.T) {
	var detector stormDetector
	require.False(t, detector.evaluateTick(100*minStormWaitingCount), "connections without a Hello")
	for range 2 * minStormHelloCount {
		detector.recordHello()()
	}
	require.False(t, detector.evaluateTick(minStormWaitingCount-1), "Hellos that are answered at once")
	require.True(t, detector.evaluateTick(minStormWaitingCount))
	for range helloTimeConstant / tickInterval {
		detector.evaluateTick(minStormWaitingCount)
	}
	require.False(t, detector.evaluateTick(minStormWaitingCount), "Hellos that are no longer recent")
	for range minStormWaitingCount {
		defer detector.recordHello()()
	}
	require.True(t, detector.evaluateTick(0))
}

func TestStormCoalescesWideChangesAndDelaysNoQuietOne(t *testing.T) {
	const hostCount, changeInterval, duration = 1000, 20 * time.Millisecond, 2 * time.Second
	m := newSimulation(hostCount + 1)
	for _, c := range m.schedulers {
		c.isInStorm = true
	}
	wideSessions, quietSession := m.sessions[:hostCount], m.sessions[hostCount]
	lastSendTimes := map[*session]time.Time{}
	m.onSend = func(s *session) { lastSendTimes[s] = m.now }
	for networkID, endTime := uint64(2), m.now.Add(duration); m.now.Before(endTime); networkID++ {
		m.publishChange(1, wideSessions)
		m.publishChange(networkID, []*session{quietSession})
		publishTime := m.now
		for range changeInterval / simulationStep {
			m.advanceClock()
		}
		require.WithinRange(t, lastSendTimes[quietSession], publishTime, publishTime.Add(time.Millisecond))
	}
	require.LessOrEqual(t, m.deltaCount, int(hostCount*duration/stormDeferral))
	for _, s := range wideSessions {
		require.Less(t, m.now.Sub(lastSendTimes[s]), stormDeferral+5*changeInterval)
	}
}

func TestLargeFailoverIsAStormUntilFewSwitchesRemain(t *testing.T) {
	var detector stormDetector
	for index, step := range []struct {
		hostCount, survivorCount int
		expected                 bool
	}{{3300, 11, false}, {10_000, 2, true}, {minStormWaitingCount, 2, true}, {minStormWaitingCount - 1, 2, false}, {1000, 2, false}} {
		detector.recordStalledHosts(step.hostCount, step.survivorCount)
		require.Equal(t, step.expected, detector.evaluateTick(0), "index=%d", index)
	}
}
