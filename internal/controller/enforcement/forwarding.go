package enforcement

import (
	"maps"
	"slices"
	"time"
)

// SetForwarding selects whether this tracker repeats what the others report. The leader does, because every
// replica that has a quorum hears the leader, but need not hear the other followers.
func (t *Tracker) SetForwarding(isForwarding bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isForwarding && !t.isForwarding {
		t.unsent.Complete = true
		for _, name := range t.listRelays() {
			t.incompleteRelays[name] = true
		}
		t.flushNow()
	}
	t.isForwarding = isForwarding
}

func (t *Tracker) forwardVersion(hostID, version uint64) {
	if t.isForwarding {
		t.unsent.addVersion(hostID, version)
		t.flushAfterDelay()
	}
}

func (t *Tracker) forwardStreams(forwarded *ForwardedStreams) {
	if !t.isForwarding {
		return
	}
	t.unsent.Forwarded = append(t.unsent.Forwarded, forwarded)
	t.flushAfterDelay()
}

// appendForwardedTables lists the replicas that report directly, with all their streams if isComplete.
func (t *Tracker) appendForwardedTables(list []*ForwardedStreams, isComplete bool) []*ForwardedStreams {
	for source, table := range t.streams {
		if source == localSource || source.isForwarded || table.isSuspended {
			continue
		}
		forwarded := &ForwardedStreams{ReplicaName: source.replicaName, Complete: isComplete, Status: t.getForwardedStatus(table)}
		if isComplete {
			forwarded.Streams = slices.Collect(maps.Values(table.byHostID))
		}
		list = append(list, forwarded)
	}
	return list
}

// getForwardedStatus does not count a stall of this replica against the one that has table.
func (t *Tracker) getForwardedStatus(table *streamTable) *ForwardedStatus {
	getAge := func(eventTime time.Time) uint32 {
		return uint32(min(time.Since(eventTime), time.Since(t.stallEndTime), reportTimeout).Milliseconds())
	}
	return &ForwardedStatus{
		SilenceMilliseconds: getAge(table.lastReportTime), IdleMilliseconds: getAge(table.lastAdvanceTime),
		IsLagging: table.IsLagging, StreamCapacity: uint32(table.StreamCapacity),
		IsStopping: table.IsStopping, DeliveryDelayMicroseconds: uint32(table.DeliveryDelay.Microseconds()),
	}
}

func (t *Tracker) mergeForwardedStreams(forwarded *ForwardedStreams) {
	source := streamSource{replicaName: forwarded.ReplicaName, isForwarded: true}
	switch {
	case forwarded.ReplicaName == t.replicaName:
	case forwarded.Suspended:
		t.suspendSource(source)
	default:
		t.mergeStreams(source, forwarded.Streams, forwarded.Complete)
		if status := forwarded.Status; status != nil {
			t.streams[source].forwardedStatus = status
			t.streams[source].Condition = decodeCondition(status, nil)
		}
	}
}
