package reconciler

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestOnlyAnIsolatedReplicaReportsItselfStaleEarly(t *testing.T) {
	testutil.Simulate(t, testOnlyAnIsolatedReplicaReportsItselfStaleEarly)
}

func testOnlyAnIsolatedReplicaReportsItselfStaleEarly(t *testing.T) {
	const age = 2 * isolationTimeout
	f := newFixture(t)
	f.confirmationAge.Store(int64(age))
	s := f.startSwitch(1)
	f.reconciler.updateIsolation()
	require.False(t, f.reconciler.isIsolated.Load())

	f.contactAge.Store(int64(age))
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() <= 0 })
	f.confirmationAge.Store(0)
	s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GetRemainingFreshness() > 0 })
}

func TestFirstHeartbeatIsDueAtProcessStart(t *testing.T) {
	require.True(t, new(session).needsHeartbeat(0, maxReportedStaleness))
}

func TestRequestedHeartbeatIsDueAtOnce(t *testing.T) {
	testutil.Simulate(t, testRequestedHeartbeatIsDueAtOnce)
}

func testRequestedHeartbeatIsDueAtOnce(t *testing.T) {
	f := newFixture(t)
	s := &session{reconciler: f.reconciler, shard: f.reconciler.getShard(0)}
	offset, staleness := f.reconciler.getStaleness()
	s.stampLiveness(new(protocol.ReplicaMessage))
	require.False(t, s.needsHeartbeat(offset, staleness))
	s.requestHeartbeat()
	require.True(t, s.needsHeartbeat(offset, staleness))

	connected := f.startSwitch(1)
	connected.Send(new(protocol.SwitchMessage))
	f.waitForAppliedVersion(1, connected.Synchronize(f.putRules(1, 1, 1)).Version)
}

func TestTicksVisitOnlyDueSessionsAndBusyStreamsGetNoHeartbeat(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const sessionCount, secondCount = 1000, 10
		r := New(Config{Source: new(fixture), TLS: new(tls.Config)})
		d := r.shards[0]
		var sessions []*session
		for range sessionCount {
			s := &session{reconciler: r, shard: d}
			d.sessions[s], sessions = struct{}{}, append(sessions, s)
			d.scheduleCheck(s, 0)
		}
		var check sessionCheck
		visitCount, heartbeatCounts := 0, map[*session]int{}
		for range secondCount * time.Second / tickInterval {
			time.Sleep(tickInterval)
			sessions[0].stampLiveness(new(protocol.ReplicaMessage))
			d.checkSessions(&check)
			visitCount += len(check.dueSessions)
			for _, s := range check.heartbeatSessions {
				heartbeatCounts[s]++
			}
			check.dueSessions, check.heartbeatSessions = nil, nil
		}
		expected := int(secondCount*time.Second/heartbeatInterval) + 1
		require.Zero(t, heartbeatCounts[sessions[0]])
		require.Equal(t, expected, heartbeatCounts[sessions[1]])
		require.Equal(t, expected*sessionCount, visitCount)
	})
}

func TestReplicaThatBecomesCurrentAgainRefreshesItsSwitchesAtOnce(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		source := new(fixture)
		source.confirmationAge.Store(int64(time.Second))
		r := New(Config{Source: source, TLS: new(tls.Config)})
		d, s := r.shards[0], &session{reconciler: r}
		d.sessions[s] = struct{}{}
		d.scheduleCheck(s, 0)
		var check sessionCheck
		for index, step := range []struct {
			confirmationAge time.Duration
			expectedCount   int
		}{{time.Second, 1}, {time.Second, 1}, {0, 2}, {0, 2}} {
			source.confirmationAge.Store(int64(step.confirmationAge))
			time.Sleep(tickInterval)
			d.checkSessions(&check)
			require.Len(t, check.heartbeatSessions, step.expectedCount, "index=%d", index)
		}
	})
}

func TestOnlyASmallQueuedDeltaReplacesAHeartbeat(t *testing.T) {
	for ruleCount, expectedHeartbeatCount := range map[int]int{1: 0, 100: wideSpanSize} {
		b, now := newBurst(t), time.Now()
		b.publishRules(ruleCount)
		deltaCount, heartbeatCount := 0, 0
		for _, d := range b.reconciler.shards {
			d.cursors.NotifySubscribers()
			var check sessionCheck
			for _, s := range d.attached {
				d.checkSession(s, &check)
			}
			for d.takeNextDelta(now) != nil {
				deltaCount++
			}
			heartbeatCount += len(check.heartbeatSessions)
		}
		require.Equal(t, expectedHeartbeatCount, heartbeatCount)
		require.Equal(t, max(wideSpanSize-heartbeatCount, shardCount*wideWindowSize), deltaCount)
	}
}
