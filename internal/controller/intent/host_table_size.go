package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The exact size of a host's table takes a lookup for each of its segments, and those were a fifth of the applier's time. So each host
// caches an upper bound. A commit adds the segments that the host joins, and State.tableGrowth covers the growth of all segments.

// A tableSizeBound is for the segments whose committed spans contain a host. Its zero value bounds nothing.
type tableSizeBound struct {
	isSet bool
	// sizeBeyondGrowth plus State.tableGrowth is the bound.
	sizeBeyondGrowth int
}

// appendAddedBindings fills the empty slice added with each host and network to which the transaction adds a port, in host id order.
func (t *transaction) appendAddedBindings(added []span.CountChange) []span.CountChange {
	t.spanLog = t.takeSpanLog()
	for _, change := range t.spanLog.bindings {
		if change.Increment > 0 {
			added = append(added, change)
		}
	}
	slices.SortFunc(added, func(a, b span.CountChange) int { return cmp.Compare(a.TargetID, b.TargetID) })
	return added
}

// checkHostTableSizes rejects a transaction that adds a port to a host whose table would exceed maxHostTableSize.
func (t *transaction) checkHostTableSizes() *Error {
	if t.version == pendingVersion {
		t.requireRoomAtApply()
		return nil
	}
	if t.getTotalTableSize() <= maxHostTableSize || !t.HasLevel(Level2) {
		return nil
	}
	added := t.appendAddedBindings(make([]span.CountChange, 0, 4))
	// The bounds do not include the uncommitted peerings, and a rollback would restore deleted segments.
	keepsSegments := len(t.spanLog.peers) == 0 && len(t.deletedNetworks) == 0
	for len(added) > 0 {
		if err := t.requireWholeState(); err != nil {
			return err
		}
		hostID, room := added[0].TargetID, maxHostTableSize
		for ; len(added) > 0 && added[0].TargetID == hostID; added = added[1:] {
			room -= t.sumSegmentSizes([]uint64{added[0].NetworkID})
		}
		host := t.hostsByID[hostID]
		if keepsSegments && t.isCachedBoundWithin(host, room) {
			continue
		}
		bound := t.sumSegmentSizes(t.spans.GetBoundNetworkIDs(hostID))
		if keepsSegments {
			host.tableSizeBound = tableSizeBound{true, bound - t.tableGrowth}
		}
		if bound <= room {
			continue
		}
		if size := t.getHostTableSize(host); size > maxHostTableSize {
			return syntax.NewError(CodeStateConflict, "",
				"the table of host %q would take %d bytes, expected at most %d: bind the port to another host",
				host.Name, size, maxHostTableSize)
		}
	}
	return nil
}

func (s *State) isCachedBoundWithin(host *hostIndex, size int) bool {
	s.addWork(workPerStep, 1)
	return host.tableSizeBound.isSet && host.tableSizeBound.sizeBeyondGrowth+s.tableGrowth <= size
}

// addToTableSizeBounds must follow each commit in which hosts join the span of a network.
func (s *State) addToTableSizeBounds(networkID uint64, hostIDs []uint64) {
	network := s.networksByID[networkID]
	if network == nil { // The provider's segments do not count.
		return
	}
	size := network.getSegmentSize()
	for _, hostID := range hostIDs {
		if host := s.hostsByID[hostID]; host != nil {
			host.tableSizeBound.sizeBeyondGrowth += size
		}
	}
}

// requireRoomAtApply makes a preparation valid only while no host can exceed maxHostTableSize by it. A fork has no table of a host.
func (t *transaction) requireRoomAtApply() {
	var addedNetworkIDs map[uint64][]uint64 // By host id.
	for _, binding := range t.appendAddedBindings(nil) {
		collection.SetMapValue(&addedNetworkIDs, binding.TargetID, append(addedNetworkIDs[binding.TargetID], binding.NetworkID))
	}
	if len(addedNetworkIDs) == 0 {
		return
	}
	growth, totalGrowth := t.tableGrowth, t.getTotalTableSize()-t.fork.outside.getTotalTableSize()
	peerIDs := collection.SortUnique(collection.MapSlice(t.spanLog.peers, func(change span.CountChange) uint64 { return change.TargetID }))
	t.fork.requireAtApply(readKey{subject: "room in the tables of hosts"}, func(current *State) bool {
		if current.getTotalTableSize()+totalGrowth <= maxHostTableSize {
			return true
		}
		// Readers call this concurrently, and must count no work.
		reader := &State{networksByID: current.networksByID, tableGrowth: current.tableGrowth}
		sharedRoom, addedSizes := maxHostTableSize-growth-reader.sumSegmentSizes(peerIDs), map[uint64]int{}
		for hostID, networkIDs := range addedNetworkIDs {
			room := sharedRoom
			for index, networkID := range networkIDs {
				if _, isSummed := addedSizes[networkID]; !isSummed {
					addedSizes[networkID] = reader.sumSegmentSizes(networkIDs[index : index+1])
				}
				room -= addedSizes[networkID]
			}
			host := current.hostsByID[hostID]
			if host == nil || !reader.isCachedBoundWithin(host, room) && reader.sumSegmentSizes(current.spans.GetBoundNetworkIDs(hostID)) > room {
				return false
			}
		}
		return true
	})
}

// sumSegmentSizes bounds the table of a host with ports in networkIDs. It counts a shared peer repeatedly, and so needs no set.
func (s *State) sumSegmentSizes(networkIDs []uint64) (size int) {
	for _, networkID := range networkIDs {
		network := s.networksByID[networkID]
		if network == nil { // The transaction has deleted it.
			continue
		}
		size += network.getSegmentSize()
		s.addWork(workPerStep, 1+network.peers.Len())
		for peerID := range collection.IterateValues(&network.peers) {
			size += s.networksByID[peerID].getSegmentSize()
		}
	}
	return size
}

func (s *State) getHostTableSize(host *hostIndex) (size int) {
	hasPort, isCounted := map[uint64]bool{}, map[*networkIndex]bool{}
	addSegment := func(network *networkIndex) {
		s.addWork(workPerStep, 1)
		if !isCounted[network] {
			isCounted[network] = true
			size += network.getSegmentSize()
		}
	}
	s.addWork(workPerStep, host.ports.Len())
	for networkID := range collection.IterateValues(&host.ports) {
		if hasPort[networkID] {
			continue
		}
		hasPort[networkID] = true
		network := s.networksByID[networkID]
		addSegment(network)
		for peerID := range collection.IterateValues(&network.peers) {
			addSegment(s.networksByID[peerID])
		}
	}
	return size
}
