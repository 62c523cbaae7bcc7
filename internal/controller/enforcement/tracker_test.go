package enforcement

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement/pending"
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

const testNetworkID = 100

// addNetwork commits a version that registers hosts, and adds them to the span of testNetworkID.
func addNetwork(tracker *Tracker, version uint64, hostIDs ...uint64) {
	change := pending.Change{Scope: span.Scope{Version: version, NetworkIDs: []uint64{testNetworkID}}, CommitTime: time.Now()}
	change.Spans = []span.Change{{NetworkID: testNetworkID, JoinedHostIDs: hostIDs}}
	for _, hostID := range hostIDs {
		change.Hosts = append(change.Hosts, pending.Host{ID: hostID, CreatedVersion: version})
	}
	tracker.Index().AddChanges(change)
}

// addChange commits a measured version that affects testNetworkID.
func addChange(tracker *Tracker, version uint64) {
	scope := span.Scope{Version: version, NetworkIDs: []uint64{testNetworkID}}
	tracker.Index().AddChanges(pending.Change{Scope: scope, CommitTime: time.Now(), IsMeasured: true})
}

func getReason(tracker *Tracker, hostID uint64) string {
	stream, _ := tracker.NewStreamLookup(minCopiedLookupCount)(hostID)
	return stream.GetReason()
}

func TestAcknowledgmentsAreReportedWhenTheLocalShareIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, b := startTrackers(t)
		connectHosts(a, 1, 2)
		addNetwork(a, 5, 1, 2, 3)
		a.RecordAcknowledgment(1, 5)
		synctest.Wait()
		require.Zero(t, b.GetAppliedVersion(1))
		a.RecordAcknowledgment(2, 5)
		synctest.Wait()
		require.EqualValues(t, 5, b.GetAppliedVersion(1))

		addChange(a, 6)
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
		a.ResendState("b")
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
	const changeCount = 1500
	synctest.Test(t, func(t *testing.T) {
		_, a, _ := startTrackers(t)
		addNetwork(a, 1, 1, 2) // A replayed change has no latency.
		for version := uint64(2); version <= 1+changeCount; version++ {
			addChange(a, version)
		}
		a.RecordAcknowledgment(1, 1+changeCount)
		advanceTime(12 * time.Second)
		a.RecordAcknowledgment(2, 1+changeCount)
		count, maxMilliseconds := countLatencies(a)
		require.Equal(t, changeCount, count)
		require.InDelta(t, 12_000, maxMilliseconds, 1e-9)
	})
}

func TestDecommissionedHostIsNotReportedAndIsFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, a, b := startTrackers(t)
		n.setUnreachable("b")
		addNetwork(a, 5, 1, 2)
		connectHosts(a, 1)
		a.RecordAcknowledgment(1, 5)
		a.RecordAcknowledgment(2, 5)
		a.RemoveStreams(1)
		a.Index().AddChanges(pending.Change{Scope: span.Scope{Version: 6}, Hosts: []pending.Host{{ID: 1, IsRemoved: true}}})
		advanceTime(maxReportDelay)
		n.setUnreachable()
		a.ResendState("b")
		synctest.Wait()
		require.Equal(t, map[uint64]uint64{2: 5}, maps.Collect(b.Index().IterateAppliedVersions()))
		require.Zero(t, b.CountStreams()["a"])

		a.DeleteUnregisteredHosts(func(hostID uint64) bool { return hostID != 1 })
		require.Zero(t, a.GetAppliedVersion(1))
		require.Nil(t, a.GetUnclosedStream(1))
		require.EqualValues(t, 5, a.GetAppliedVersion(2))
	})
}

// The pending changes fill several pages.
func TestRestartedReplicaFetchesPendingChangesThatTheHistoryLacks(t *testing.T) {
	const lastVersion = 20_000
	for hash, expectedOldest := range map[uint64]uint64{0xa: 8, 0xb: 0} {
		synctest.Test(t, func(t *testing.T) {
			_, a, b := startTrackers(t)
			a.SetHistory(newHistory(t, lastVersion, 0xa))
			b.SetHistory(newHistory(t, lastVersion, hash))
			addNetwork(a, 1, 1)
			for version := uint64(2); version <= lastVersion; version++ {
				addChange(a, version)
			}
			a.RecordAcknowledgment(1, 7)
			advanceTime(time.Minute)
			b.Index().LoadBaseline(pending.Baseline{
				Version: lastVersion, CompleteAfter: lastVersion, Hosts: []pending.Host{{ID: 1, CreatedVersion: 1}},
				Spans: []span.Span{{NetworkID: testNetworkID, Members: []span.Member{{HostID: 1, JoinedAt: 1}}}},
			})
			advanceTime(pageRequestInterval)
			require.Equal(t, expectedOldest, b.Index().FindLoggedVersion(0))
			_, isKnown := b.Index().FindScope(7)
			require.Equal(t, expectedOldest != 0, isKnown)
			if expectedOldest != 0 {
				require.WithinDuration(t, a.Index().GetVersion(8).CommitTime, b.Index().GetVersion(8).CommitTime, time.Millisecond)
			}
		})
	}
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
			a.broadcastToVoters(a.takeUnsentReport())
		}
		require.Len(t, b.deferred, maxDeferredReportCount)
		b.SetHistory(newHistory(t, version, 0xa))
		advanceTime(resendInterval)
		for hostID := range uint64(hostCount) {
			require.EqualValues(t, version, b.GetAppliedVersion(hostID))
		}
	})
}

func TestLeaderForwardsReportsBetweenFollowers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, "leader", "a", "b")
		n.cutLink = [2]string{"a", "b"}
		leader, a, b := n.trackers["leader"], n.trackers["a"], n.trackers["b"]
		for _, tracker := range n.trackers {
			go tracker.Run(t.Context())
		}
		connectHosts(a, 1)
		leader.SetForwarding(true)
		connectHosts(a, 2)
		advanceTime(2*reportTimeout + maxReportDelay)
		require.Equal(t, map[string]int{"a": 2, "leader": 0, LocalReplica: 0}, b.CountStreams())
		require.Equal(t, map[string]int{"b": 0, "leader": 0, LocalReplica: 2}, a.CountStreams())

		addNetwork(a, 5, 1)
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
		HostIds: []uint64{1}, Versions: []uint64{2}, AnchorVersion: 2, QueryId: 1, Streams: []*Stream{{HostId: 1, State: StreamState_APPLYING}},
	}).encode())
	f.Add((&Report{HostIds: []uint64{1, 2}, Complete: true}).encode())
	f.Add((&Report{Page: &ChangePage{Last: 4, Changes: []*PendingChange{{Version: 3, NetworkIds: []uint64{testNetworkID}}}}}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		tracker := newNetwork(t).startTracker("a")
		tracker.RecordAcknowledgment(1, 5)
		tracker.Index().LoadBaseline(pending.Baseline{Version: 5, CompleteAfter: 4})
		addNetwork(tracker, 6, 1)
		_ = tracker.HandleReport("b", payload)
		if len(tracker.pageReports) > 0 {
			tracker.handlePageReport((<-tracker.pageReports).report, func([]byte) {})
		}
		require.GreaterOrEqual(t, tracker.GetAppliedVersion(1), uint64(5))
	})
}
