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
	wasForwarding := t.isForwarding
	if t.isForwarding = isForwarding; isForwarding && !wasForwarding {
		t.planForwardedResends()
	}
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

// appendForwardedStatuses lists the replicas that report directly.
func (t *Tracker) appendForwardedStatuses(list []*ForwardedStreams) []*ForwardedStreams {
	for source, table := range t.streams {
		if source != localSource && !source.isForwarded && !table.isSuspended {
			list = append(list, &ForwardedStreams{ReplicaName: source.replicaName, Status: t.getForwardedStatus(table)})
		}
	}
	return list
}

// addForwardedTable includes the streams of a silent replica, whose next report then needs no complete table.
func (t *Tracker) addForwardedTable(report *Report, source streamSource) {
	if !t.isForwarding {
		return
	}
	report.Forwarded = append(report.Forwarded, t.newForwardedTable(source))
	if !t.isActive(source) {
		report.Forwarded = append(report.Forwarded, &ForwardedStreams{ReplicaName: source.replicaName, Suspended: true})
	}
}

func (t *Tracker) newForwardedTable(source streamSource) *ForwardedStreams {
	table := t.streams[source]
	return &ForwardedStreams{
		ReplicaName: source.replicaName, Streams: slices.Collect(maps.Values(table.byHostID)), Complete: true, Status: t.getForwardedStatus(table),
	}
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
