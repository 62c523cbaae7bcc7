package enforcement

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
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
		requirements := []intent.Requirement{{HostID: 1, Version: 5}, {HostID: 2, Version: 3}, {HostID: 3, Version: 5}}
		results := make(chan bool, 1)
		go func() { results <- tracker.WaitUntilSatisfied(t.Context(), requirements) }()
		tracker.RecordAcknowledgment(2, 3)
		tracker.RecordAcknowledgment(2, 1)
		tracker.RecordAcknowledgment(1, 4)
		require.Len(t, tracker.ListUnsatisfied(requirements), 2)
		tracker.RecordAcknowledgment(1, 6)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.False(t, tracker.WaitUntilSatisfied(ctx, requirements))
		require.Empty(t, results)
		require.Len(t, tracker.hosts[3].waiters, 1)
		tracker.RemoveHost(3)
		require.True(t, <-results)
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

func TestLatencyExcludesUnreachableHostsWhichStayPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, a, _ := startTrackers(t)
		connectHosts(a, 1, 2)
		a.TrackChange(5, []uint64{1, 2, 3})
		advanceTime(4 * time.Millisecond)
		a.RecordAcknowledgment(1, 5)
		advanceTime(96 * time.Millisecond)
		a.SetStream(&Stream{HostId: 2, State: StreamState_UNRESPONSIVE})
		advanceTime(sampleInterval)

		samples := a.ListLatencySamples()
		require.Len(t, samples, 1)
		require.Equal(t, 1, samples[0].ChangeCount)
		require.InDelta(t, 4, samples[0].P99Milliseconds, 1e-9)
		require.Equal(t, []PendingChange{{Version: 5, Age: 1100 * time.Millisecond, HostIDs: []uint64{2, 3}}}, a.ListPendingChanges(10))
	})
}

func TestBacklogOfDeadHostIsBounded(t *testing.T) {
	tracker := newNetwork(t).startTracker("a")
	for version := range uint64(2 * maxBacklogLength) {
		tracker.TrackChange(version+1, []uint64{1})
	}
	require.Len(t, tracker.hosts[1].backlog, maxBacklogLength)
	version, _ := tracker.GetOldestPending(1)
	require.EqualValues(t, 1, version)
}

func FuzzHandleReport(f *testing.F) {
	f.Add((&Report{HostIds: []uint64{1}, Versions: []uint64{2}, QueryId: 1, Streams: []*Stream{{HostId: 1, State: StreamState_APPLYING}}}).encode())
	f.Add((&Report{HostIds: []uint64{1, 2}, Complete: true}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		tracker := newNetwork(t).startTracker("a")
		tracker.RecordAcknowledgment(1, 5)
		_ = tracker.HandleReport("b", payload)
		require.GreaterOrEqual(t, tracker.GetAppliedVersion(1), uint64(5))
	})
}
