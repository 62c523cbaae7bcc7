package intent

import (
	"cmp"
	"slices"
)

// Writes only log their effect on spans, and commit applies the net effect. So operations that cancel each other,
// rejected transactions and dry runs never walk a span.

// A bindingChange adds increment ports of network to a host.
type bindingChange = countChange[uint64]

// A peerChange adds a peer to network if increment is 1, and removes it if increment is -1.
type peerChange = countChange[*networkIndex]

type countChange[T comparable] struct {
	network   *networkIndex
	target    T
	increment int32
}

// A spanLog holds the changes that bindingCounts and spanCounts do not include yet.
type spanLog struct {
	bindings []bindingChange
	peers    []peerChange
}

// sumChanges merges the changes of each network and target in place, and drops those that sum to zero.
func sumChanges[T comparable](changes []countChange[T], getID func(T) uint64) []countChange[T] {
	slices.SortFunc(changes, func(a, b countChange[T]) int {
		return cmp.Or(cmp.Compare(a.network.ID, b.network.ID), cmp.Compare(getID(a.target), getID(b.target)))
	})
	sums := changes[:0]
	for _, change := range changes {
		if last := len(sums) - 1; last >= 0 && sums[last].network == change.network && sums[last].target == change.target {
			sums[last].increment += change.increment
		} else {
			sums = append(sums, change)
		}
	}
	return slices.DeleteFunc(sums, func(sum countChange[T]) bool { return sum.increment == 0 })
}

// takeSpanLog empties the log and returns its net changes.
func (s *State) takeSpanLog() spanLog {
	log := spanLog{
		bindings: sumChanges(s.spanLog.bindings, func(hostID uint64) uint64 { return hostID }),
		peers:    sumChanges(s.spanLog.peers, func(peer *networkIndex) uint64 { return peer.ID }),
	}
	s.spanLog = spanLog{}
	return log
}

// updateSpanCounts applies the log, and appends the memberships whose reference count crossed zero to changedKeys.
func (s *State) updateSpanCounts(changedKeys []spanKey) []spanKey {
	countReference := func(network *networkIndex, hostID uint64, increment int32) {
		s.addWork(workPerStep, 1)
		if addToCount(network.spanCounts, hostID, increment) {
			changedKeys = append(changedKeys, spanKey{network.ID, hostID})
		}
	}
	// Changed peers count with their old bindings, and then changed bindings count with the new peers.
	log := s.takeSpanLog()
	for _, change := range log.peers {
		for hostID := range change.target.bindingCounts {
			countReference(change.network, hostID, change.increment)
		}
	}
	for _, change := range log.bindings {
		if !addToCount(change.network.bindingCounts, change.target, change.increment) {
			continue
		}
		sign := int32(cmp.Compare(change.increment, 0))
		countReference(change.network, change.target, sign)
		for _, peer := range change.network.peers.Scan {
			countReference(peer, change.target, sign)
		}
	}
	return changedKeys
}

func (t *transaction) commitSpans() {
	keys := t.updateSpanCounts(t.buffers.spanKeys[:0])
	slices.SortFunc(keys, func(a, b spanKey) int { // Adjacent keys share the nodes of the interval trees.
		return cmp.Or(cmp.Compare(a.networkID, b.networkID), cmp.Compare(a.hostID, b.hostID))
	})
	for _, key := range keys {
		network := t.networksByID[key.networkID]
		isMember := network != nil && network.spanCounts[key.hostID] > 0
		if !t.spans.setMembership(key, isMember, t.version) {
			continue
		}
		change := t.getNetworkChange(key.networkID)
		if isMember {
			change.JoinedHostIDs = append(change.JoinedHostIDs, key.hostID)
		} else {
			change.LeftHostIDs = append(change.LeftHostIDs, key.hostID)
		}
		if !isMember && t.HasLevel(Level2) {
			t.spans.mergeExcessIntervals(key)
		}
	}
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
		for hostID := range t.SpanHosts(change.NetworkID) {
			addHost(hostID)
		}
	}
	log, isPeerAdded := t.takeSpanLog(), map[*networkIndex]bool{}
	for _, change := range log.peers {
		if change.increment > 0 && !isPeerAdded[change.target] {
			isPeerAdded[change.target] = true
			for hostID := range change.target.bindingCounts {
				addHost(hostID)
			}
		}
	}
	for _, change := range log.bindings {
		if change.increment > 0 {
			addHost(change.target)
		}
	}
	names := make([]string, 0, len(hostIDs))
	for hostID := range hostIDs {
		if host := t.hostsByID[hostID]; host != nil {
			names = append(names, host.Name)
		}
	}
	t.addWork(workPerSortedItem, len(names))
	slices.Sort(names)
	return names
}
