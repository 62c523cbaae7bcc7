package enforcement

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/span"
)

// startTrackers runs the trackers "a" and "b" inside a synctest bubble.
func startTrackers(t *testing.T) (n *network, a, b *Tracker) {
	n = newNetwork(t)
	a, b = n.startTracker("a"), n.startTracker("b")
	go a.Run(t.Context())
	go b.Run(t.Context())
	return n, a, b
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func connectHosts(tracker *Tracker, hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		tracker.SetStream(&Stream{HostId: hostID, State: StreamState_APPLYING})
	}
	advanceTime(maxReportDelay)
}

func getReason(tracker *Tracker, hostID uint64) string {
	stream, _ := tracker.GetStream(hostID)
	return stream.GetReason()
}

func TestWaitEndsWhenEveryHostHasAppliedOrIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tracker := newNetwork(t).startTracker("a")
		requirements := []span.Requirement{{HostID: 1, Version: 5}, {HostID: 2, Version: 3}, {HostID: 3, Version: 5}}
		satisfied, stopWaits := tracker.StartWaits(requirements, requirements[:2])
		defer stopWaits()
		tracker.RecordAcknowledgment(2, 3)
		tracker.RecordAcknowledgment(2, 1)
		tracker.RecordAcknowledgment(1, 4)
		require.Len(t, tracker.ListUnsatisfied(requirements), 2)
		require.Empty(t, satisfied)
		tracker.RecordAcknowledgment(1, 6)
		require.Equal(t, 1, <-satisfied)

		stopped, stopOtherWait := tracker.StartWaits(requirements)
		stopOtherWait()
		require.Empty(t, satisfied)
		require.Len(t, tracker.hosts[3].waiters, 1)
		tracker.RemoveHost(3)
		require.Equal(t, 0, <-satisfied)
		require.Empty(t, stopped)
	})
}

func TestAcknowledgmentsAreReportedWhenTheLocalShareIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startTrackers(t)
		connectHosts(a, 1, 2)
		a.TrackChange(5, []uint64{1, 2, 2, 3})
		a.RecordAcknowledgment(1, 5)
		synctest.Wait()
		require.Zero(t, b.GetAppliedVersion(1))
		a.RecordAcknowledgment(2, 5)
		synctest.Wait()
		require.EqualValues(t, 5, b.GetAppliedVersion(1))

		a.TrackChange(6, []uint64{1, 2})
		a.RecordAcknowledgment(1, 6)
		advanceTime(maxReportDelay)
		require.EqualValues(t, 6, b.GetAppliedVersion(1), "a silent host delayed another host's acknowledgment")
	})
}

func TestSilentReplicaIsSuspendedAndReconnectionReplacesItsStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, a, b := startTrackers(t)
		connectHosts(a, 1, 2)
		advanceTime(2 * reportTimeout)
		require.Equal(t, map[string]int{"a": 2, LocalReplica: 0}, b.CountStreams())

		n.setUnreachable("b")
		a.SetStream(&Stream{HostId: 2})
		a.RecordAcknowledgment(1, 7)
		advanceTime(reportTimeout + 2*keepaliveInterval)
		require.Equal(t, "disconnected", getReason(b, 1))

		n.setUnreachable()
		a.ResendState()
		synctest.Wait()
		require.Equal(t, "applying", getReason(b, 1))
		require.Equal(t, "disconnected", getReason(b, 2))
		require.EqualValues(t, 7, b.GetAppliedVersion(1))
	})
}

func TestRejectionLastsUntilAStreamWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startTrackers(t)
		a.SetStream(&Stream{HostId: 1, State: StreamState_REJECTED})
		advanceTime(time.Minute)
		require.Equal(t, "rejected", getReason(b, 1))
		connectHosts(b, 1)
		b.SetStream(&Stream{HostId: 1})
		advanceTime(maxReportDelay)
		require.Equal(t, "disconnected", getReason(a, 1))
	})
}

func countLatencies(tracker *Tracker) (count int, maxMilliseconds float64) {
	advanceTime(sampleInterval)
	for _, sample := range tracker.ListLatencySamples() {
		count += sample.ChangeCount
		maxMilliseconds = max(maxMilliseconds, sample.MaxMilliseconds)
	}
	return count, maxMilliseconds
}

func TestLatencyCountsLateAcknowledgments(t *testing.T) {
	for _, changeCount := range []uint64{2, 3 * maxBacklogLength / 2} {
		synctest.Test(t, func(t *testing.T) {
			_, a, _ := startTrackers(t)
			connectHosts(a, 1, 2)
			a.TrackChange(1, []uint64{1}) // A replayed change has no latency.
			a.ObserveView(View{Version: 1})
			for version := uint64(2); version <= 1+changeCount; version++ {
				a.TrackChange(version, []uint64{1, 2})
				a.RecordAcknowledgment(1, version)
				a.SetStream(&Stream{HostId: 2, State: StreamState_UNRESPONSIVE})
			}
			advanceTime(12 * time.Second)
			require.Zero(t, getOldestVersion(a, 1))
			require.EqualValues(t, 2, getOldestVersion(a, 2))
			require.Equal(t, 12*time.Second, time.Since(a.GetCommitTime(2, 2)))
			a.RecordAcknowledgment(2, 1+changeCount)
			count, maxMilliseconds := countLatencies(a)
			require.EqualValues(t, changeCount, count)
			require.InDelta(t, 12_000, maxMilliseconds, 1e-9)
		})
	}
}

func TestHostStaysPendingAfterItsBacklogOverflows(t *testing.T) {
	const lastVersion = 20 * maxBacklogLength
	tracker := newNetwork(t).startTracker("a")
	for version := range uint64(lastVersion) {
		tracker.TrackChange(version+1, []uint64{1})
		require.LessOrEqual(t, len(tracker.hosts[1].backlog), maxBacklogLength)
	}
	for appliedVersion := range uint64(lastVersion) {
		tracker.RecordAcknowledgment(1, appliedVersion)
		version := getOldestVersion(tracker, 1)
		require.Greater(t, version, appliedVersion)
		if appliedVersion < maxBacklogLength/2 {
			require.Equal(t, appliedVersion+1, version)
		}
	}
	tracker.RecordAcknowledgment(1, lastVersion)
	require.Zero(t, getOldestVersion(tracker, 1))
}

func getOldestVersion(tracker *Tracker, hostID uint64) uint64 {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	version, _ := tracker.getOrAddHost(hostID).getOldestPending()
	return version
}

func TestDecommissionedHostIsNotReportedAndIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startTrackers(t)
		a.RecordAcknowledgment(1, 5)
		a.takeUnsentReport()
		satisfied, stopWaits := a.StartWaits([]span.Requirement{{HostID: 2, Version: 6}, {HostID: 1, Version: 6}})
		defer stopWaits()
		a.RemoveHost(1)
		a.ResendState()
		synctest.Wait()
		require.Empty(t, b.hosts)

		isRegistered := func(hostID uint64) bool { return hostID != 1 }
		a.RetainHosts(isRegistered)
		a.RecordAcknowledgment(2, 6)
		require.Len(t, satisfied, 1)
		a.RetainHosts(isRegistered)
		require.NotContains(t, a.hosts, uint64(1))
	})
}

func TestAcknowledgmentCountsOnlyUnderTheSameVersionAndHash(t *testing.T) {
	const version = maxAnchorAge + 1
	for _, isReportedFirst := range []bool{false, true} {
		for hash, expected := range map[uint64]uint64{0xa: version, 0xb: 0} {
			synctest.Test(t, func(t *testing.T) {
				_, a, b := startTrackers(t)
				a.SetHistory(newHistory(t, version, 0xa))
				a.RecordAcknowledgment(1, version)
				if isReportedFirst {
					advanceTime(keepaliveInterval)
					require.Zero(t, b.GetAppliedVersion(1))
				}
				b.SetHistory(newHistory(t, version, hash))
				advanceTime(keepaliveInterval)
				require.Equal(t, expected, b.GetAppliedVersion(1))

				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				view := View{Voters: []string{"a", LocalReplica}, MembershipIndex: 1, Version: version}
				a.ObserveView(view)
				require.Equal(t, expected, b.ConfirmVersions(ctx, view, []uint64{1})[1])

				a.SetHistory(newHistory(t, version+1, hash, 0xc)) // A snapshot of b's history.
				require.Equal(t, expected, a.GetAppliedVersion(1))
			})
		}
	}
}

func TestLaggingReplicaDefersBoundedReportsAndCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const version, hostCount = maxAnchorAge + 1, 2 * maxDeferredReportCount
		_, a, b := startTrackers(t)
		a.SetHistory(newHistory(t, version, 0xa))
		for hostID := range uint64(hostCount) {
			a.RecordAcknowledgment(hostID, version)
			a.transport.Broadcast(a.takeUnsentReport())
		}
		require.Len(t, b.deferred, maxDeferredReportCount)
		b.SetHistory(newHistory(t, version, 0xa))
		advanceTime(resendInterval)
		for hostID := range uint64(hostCount) {
			require.EqualValues(t, version, b.GetAppliedVersion(hostID))
		}
	})
}

func TestLeaderRelaysReportsBetweenFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, "leader", "a", "b")
		n.cutLink = [2]string{"a", "b"}
		leader, a, b := n.trackers["leader"], n.trackers["a"], n.trackers["b"]
		for _, tracker := range n.trackers {
			go tracker.Run(t.Context())
		}
		connectHosts(a, 1)
		leader.SetRelaying(true)
		connectHosts(a, 2)
		advanceTime(2*reportTimeout + maxReportDelay)
		require.Equal(t, map[string]int{"a": 2, "leader": 0, LocalReplica: 0}, b.CountStreams())
		require.Equal(t, map[string]int{"b": 0, "leader": 0, LocalReplica: 2}, a.CountStreams())

		a.TrackChange(5, []uint64{1})
		a.RecordAcknowledgment(1, 5)
		advanceTime(maxReportDelay)
		require.EqualValues(t, 5, b.GetAppliedVersion(1))

		advanceTime(maxReportDelay) // Past a keepalive, which would end the suspension.
		leader.SuspendReplica("a")
		advanceTime(maxReportDelay)
		require.Equal(t, "disconnected", getReason(b, 1))
	})
}

func FuzzHandleReport(f *testing.F) {
	f.Add((&Report{
		HostIds: []uint64{1}, Versions: []uint64{2}, QueryId: 1, Streams: []*Stream{{HostId: 1, State: StreamState_APPLYING}},
	}).encode())
	f.Add((&Report{HostIds: []uint64{1, 2}, Complete: true}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		tracker := newNetwork(t).startTracker("a")
		tracker.RecordAcknowledgment(1, 5)
		_ = tracker.HandleReport("b", payload)
		require.GreaterOrEqual(t, tracker.GetAppliedVersion(1), uint64(5))
	})
}
