package intent

import (
	"cmp"
	"slices"
)

// Writes only log their effect on spans, and commit applies the net effect. So operations that cancel each other,
// rejected transactions and dry runs never walk a span.

// A countChange adds increment to a count that relates a network to a host or to a peer.
type countChange struct {
	networkID, targetID uint64
	increment           int32
}

// A spanLog holds the changes that the spans do not include yet.
type spanLog struct {
	bindings []countChange // Of the ports on a host.
	peers    []countChange
}

// sumChanges sorts changes, merges those of each network and target in place, and drops those that sum to zero.
func sumChanges(changes []countChange) []countChange {
	slices.SortFunc(changes, func(a, b countChange) int {
		if a.networkID != b.networkID {
			return cmp.Compare(a.networkID, b.networkID)
		}
		return cmp.Compare(a.targetID, b.targetID)
	})
	sums := changes[:0]
	for _, change := range changes {
		if last := len(sums) - 1; last >= 0 && sums[last].networkID == change.networkID && sums[last].targetID == change.targetID {
			sums[last].increment += change.increment
		} else {
			sums = append(sums, change)
		}
	}
	return slices.DeleteFunc(sums, func(sum countChange) bool { return sum.increment == 0 })
}

// takeSpanLog empties the log and returns its net changes.
func (s *State) takeSpanLog() spanLog {
	log := spanLog{bindings: sumChanges(s.spanLog.bindings), peers: sumChanges(s.spanLog.peers)}
	s.spanLog = spanLog{}
	return log
}

// appendReferenceChanges appends the effect of log on the reference counts. Changed peers count with their old bindings,
// and changed bindings count with the new peers.
func (s *State) appendReferenceChanges(changes []countChange, spans *spanSet, log spanLog) []countChange {
	maxCount := 0
	for _, change := range log.peers {
		maxCount += len(spans.getMembers(change.targetID))
	}
	changes = slices.Grow(changes, maxCount)
	for _, change := range log.peers {
		for _, member := range spans.getMembers(change.targetID) {
			if member.portCount > 0 {
				changes = append(changes, countChange{change.networkID, member.hostID, change.increment})
			}
		}
	}
	for _, change := range log.bindings {
		member := findMember(spans.getMembers(change.networkID), change.targetID)
		if member != nil && member.portCount != 0 && member.portCount+change.increment != 0 {
			continue
		}
		sign := int32(cmp.Compare(change.increment, 0))
		changes = append(changes, countChange{change.networkID, change.targetID, sign})
		for peerID := range s.PeerIDs(change.networkID) {
			changes = append(changes, countChange{peerID, change.targetID, sign})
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
		t.spans.addPorts(change)
	}
}

// A spanChange lists the hosts that a change of reference counts adds to a span or removes from it.
type spanChange struct {
	networkID                  uint64
	joinedHostIDs, leftHostIDs []uint64
}

func (t *transaction) recordSpanChange(change spanChange) {
	if len(change.joinedHostIDs)+len(change.leftHostIDs) > 0 {
		networkChange := t.getNetworkChange(change.networkID)
		networkChange.JoinedHostIDs, networkChange.LeftHostIDs = change.joinedHostIDs, change.leftHostIDs
	}
}

// updateReferences applies log to the reference counts of spans, and calls recordChange for each span that it writes.
func (t *transaction) updateReferences(spans *spanSet, log spanLog, recordChange func(spanChange)) {
	changes := sumChanges(t.appendReferenceChanges(t.buffers.references[:0], spans, log))
	for len(changes) > 0 {
		count := 1
		for count < len(changes) && changes[count].networkID == changes[0].networkID {
			count++
		}
		recordChange(t.updateMembers(spans, spans.getWritableSpan(changes[0].networkID), changes[:count]))
		changes = changes[count:]
	}
}

// updateMembers applies the changes of one span's reference counts, which are sorted by host.
func (t *transaction) updateMembers(spans *spanSet, span *span, changes []countChange) spanChange {
	result := spanChange{networkID: span.networkID}
	joined, left := t.joinedMembers[:0], t.closedIntervals[:0]
	for _, change := range changes {
		member := findMember(span.members, change.targetID)
		if member == nil {
			joined = append(joined, spanMember{hostID: change.targetID, joinedAt: t.version, referenceCount: change.increment})
			continue
		}
		member.referenceCount += change.increment
		if member.referenceCount == 0 {
			left = append(left, spanInterval{span.networkID, member.hostID, member.joinedAt, t.version})
		}
	}
	t.joinedMembers, t.closedIntervals = joined, left
	t.addWork(workPerSpan, 1)
	t.addWork(workPerMembership, len(joined)+len(left))
	if len(joined) > 0 {
		span.members = insertSorted(span.members, joined, compareMembers)
		result.joinedHostIDs = mapSlice(joined, func(member spanMember) uint64 { return member.hostID })
	}
	if len(left) == 0 {
		return result
	}
	t.addWork(workPerArrayElement, len(span.members)+len(span.closed))
	span.members = shrinkSlice(slices.DeleteFunc(span.members, func(member spanMember) bool { return member.referenceCount == 0 }))
	spans.addClosedIntervals(span, left...)
	result.leftHostIDs = mapSlice(left, func(interval spanInterval) uint64 { return interval.HostID })
	if t.HasLevel(Level2) {
		span.mergeExcessIntervals()
	}
	return result
}

// listAffectedHosts returns the hosts in the old or new span of the changed networks, for a transaction that will be
// rolled back. A host that is only in a new span has a new binding, or an old binding of a new peer.
func (t *transaction) listAffectedHosts() []string {
	if t.actor.isTenant() { // It may not read hosts.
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
		if change.increment < 0 || isPeerAdded[change.targetID] {
			continue
		}
		isPeerAdded[change.targetID] = true
		for _, member := range t.spans.getMembers(change.targetID) {
			if member.portCount > 0 {
				addHost(member.hostID)
			}
		}
	}
	for _, change := range log.bindings {
		if change.increment > 0 {
			addHost(change.targetID)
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
