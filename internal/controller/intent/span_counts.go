package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Writes only log their effect on spans, and commit applies the net effect. So operations that cancel each other,
// rejected transactions and dry runs never walk a span.

// A spanLog holds the changes that the spans do not include yet.
type spanLog struct {
	bindings []span.CountChange // Of the ports on a host.
	peers    []span.CountChange
}

// takeSpanLog empties the log and returns its net changes.
func (s *State) takeSpanLog() spanLog {
	log := spanLog{bindings: span.SumChanges(s.spanLog.bindings), peers: span.SumChanges(s.spanLog.peers)}
	s.spanLog = spanLog{}
	return log
}

// appendReferenceChanges appends the effect of log on the reference counts. Changed peers count with their old bindings,
// and changed bindings count with the new peers.
func (s *State) appendReferenceChanges(changes []span.CountChange, spans *span.Set, log spanLog) []span.CountChange {
	maxCount := len(log.bindings)
	for _, change := range log.peers {
		maxCount += len(spans.Get(change.TargetID).Members)
	}
	changes = slices.Grow(changes, maxCount)
	for _, change := range log.peers {
		for _, member := range spans.Get(change.TargetID).Members {
			if member.PortCount > 0 {
				changes = append(changes, span.CountChange{NetworkID: change.NetworkID, TargetID: member.HostID, Increment: change.Increment})
			}
		}
	}
	for _, change := range log.bindings {
		member := spans.Get(change.NetworkID).FindMember(change.TargetID)
		if member != nil && member.PortCount != 0 && member.PortCount+change.Increment != 0 {
			continue
		}
		sign := int32(cmp.Compare(change.Increment, 0))
		changes = append(changes, span.CountChange{NetworkID: change.NetworkID, TargetID: change.TargetID, Increment: sign})
		for peerID := range s.PeerIDs(change.NetworkID) {
			changes = append(changes, span.CountChange{NetworkID: peerID, TargetID: change.TargetID, Increment: sign})
		}
	}
	s.addWork(workPerBox, len(changes))
	return changes
}

// updateSpans applies the log.
func (t *transaction) updateSpans() {
	if len(t.spanLog.bindings) == 0 && len(t.spanLog.peers) == 0 {
		t.spanLog = spanLog{}
		return
	}
	log := t.takeSpanLog()
	if t.preparedSpans.matchesState(t.State) {
		t.installSpans(t.preparedSpans)
	} else {
		t.updateReferences(&t.spans, log, t.recordSpanChange)
	}
	for _, change := range log.bindings {
		if flowtable.IsProviderSegment(change.NetworkID) {
			t.spans.AddPortCount(change)
		} else {
			t.spans.AddPorts(change)
		}
	}
}

func (t *transaction) recordSpanChange(change span.Change) {
	if len(change.JoinedHostIDs)+len(change.LeftHostIDs) > 0 {
		t.addToTableSizeBounds(change.NetworkID, change.JoinedHostIDs)
		networkChange := t.getNetworkChange(change.NetworkID)
		networkChange.JoinedHostIDs, networkChange.LeftHostIDs = change.JoinedHostIDs, change.LeftHostIDs
	}
}

// updateReferences applies log to the reference counts of spans, and calls recordChange for each span that it writes.
func (t *transaction) updateReferences(spans *span.Set, log spanLog, recordChange func(span.Change)) {
	changes := span.SumChanges(t.appendReferenceChanges(t.buffers.references[:0], spans, log))
	for len(changes) > 0 {
		count := 1
		for count < len(changes) && changes[count].NetworkID == changes[0].NetworkID {
			count++
		}
		change := spans.UpdateMembers(changes[:count], t.version, t.HasLevel(Level2))
		t.addWork(workPerSpan, 1)
		t.addWork(workPerMembership, len(change.JoinedHostIDs)+len(change.LeftHostIDs))
		if len(change.LeftHostIDs) > 0 {
			t.addWork(workPerArrayElement, spans.Get(change.NetworkID).CountIntervals())
		}
		recordChange(change)
		changes = changes[count:]
	}
}

// listAffectedHosts returns the hosts in the old or new span of the changed networks, for a transaction that will be
// rolled back. A host that is only in a new span has a new binding, or an old binding of a new peer.
func (t *transaction) listAffectedHosts() []string {
	if t.actor.IsTenant() { // It may not read hosts.
		return nil
	}
	hostIDs := map[uint64]struct{}{}
	addHost := func(hostID uint64) {
		t.addWork(workPerStep, 1)
		hostIDs[hostID] = struct{}{}
	}
	for _, change := range t.networkChanges {
		if t.fork != nil && t.fork.targets.networks[change.NetworkID] != nil {
			t.fork.isInsufficient = true // A stub has no span.
		}
		for hostID := range t.SpanHosts(change.NetworkID) {
			addHost(hostID)
		}
	}
	log, isPeerAdded := t.takeSpanLog(), map[uint64]bool{}
	for _, change := range log.peers {
		if change.Increment < 0 || isPeerAdded[change.TargetID] {
			continue
		}
		isPeerAdded[change.TargetID] = true
		for _, member := range t.spans.Get(change.TargetID).Members {
			if member.PortCount > 0 {
				addHost(member.HostID)
			}
		}
	}
	for _, change := range log.bindings {
		if change.Increment > 0 {
			addHost(change.TargetID)
		}
	}
	names := make([]string, 0, len(hostIDs))
	for hostID := range hostIDs {
		if host := t.GetHostByID(hostID); host != nil {
			names = append(names, host.Name)
		}
	}
	t.addWork(workPerSortedItem, len(names))
	slices.Sort(names)
	return names
}
