package intent

import (
	"cmp"
	"maps"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	// defaultMaxTableSize admits the largest ports and rules that the other default quotas admit.
	defaultMaxTableSize = 128 << 20
	// maxHostTableSize limits only new bindings, so one tenant's growth never makes another's change fail.
	maxHostTableSize = 128 << 20
)

func (n *networkIndex) getSegmentSize() int {
	return record.NetworkEntrySize + record.PeerEntrySize*n.peers.Len() + n.tableSize
}

// addTableSize ignores a nil network.
func (s *State) addTableSize(tenant *tenantIndex, network *networkIndex, increment int) {
	if network != nil {
		network.tableSize += increment
		tenant.tableSize += increment
		s.tableSize += increment
	}
}

func (t *tenantIndex) getTableUsage() (size, limit int) {
	return t.tableSize - t.orphanedTableSize, cmp.Or(t.Quota.MaxTableBytes, defaultMaxTableSize)
}

// checkTableQuota rejects only growth, like checkCount.
func (t *transaction) checkTableQuota(previousSize int) *Error {
	size, limit := t.tenantsByID[t.actor.TenantID].getTableUsage()
	if size <= limit || size <= previousSize {
		return nil
	}
	return t.ignoreAtLevel1(syntax.NewError(CodeQuotaExceeded, "",
		"the ports and rules of tenant %q would take %d bytes of a switch's table, but its quota max_table_bytes is %d",
		t.actor.TenantName, size, limit))
}

// getTotalTableSize returns the size of a table with every segment.
func (s *State) getTotalTableSize() int {
	return s.tableSize + record.NetworkEntrySize*s.recordCounts[record.NetworkCodec.Section] +
		2*record.PeerEntrySize*s.recordCounts[record.PeeringCodec.Section]
}

// checkHostTableSizes rejects a transaction that adds a port to a host whose table would exceed maxHostTableSize.
func (t *transaction) checkHostTableSizes() *Error {
	if t.fork != nil && slices.ContainsFunc(t.spanLog.bindings, func(change span.CountChange) bool { return change.Increment > 0 }) {

		growth := t.getTotalTableSize() - t.fork.outside.getTotalTableSize()
		t.fork.requireAtApply(readKey{subject: "size of all tables"}, func(s *State) bool {
			return s.getTotalTableSize()+growth <= maxHostTableSize
		})
	}
	if t.getTotalTableSize() <= maxHostTableSize || !t.HasLevel(Level2) {
		return nil
	}
	t.spanLog = t.takeSpanLog()
	addedNetworkIDs := map[uint64][]uint64{} // By host id.
	for _, change := range t.spanLog.bindings {
		if change.Increment > 0 {
			addedNetworkIDs[change.TargetID] = append(addedNetworkIDs[change.TargetID], change.NetworkID)
		}
	}
	for _, hostID := range slices.Sorted(maps.Keys(addedNetworkIDs)) {
		if err := t.requireWholeState(); err != nil {
			return err
		}
		if t.sumSegmentSizes(t.spans.GetBoundNetworkIDs(hostID))+t.sumSegmentSizes(addedNetworkIDs[hostID]) <= maxHostTableSize {
			continue
		}
		host := t.hostsByID[hostID]
		if size := t.getHostTableSize(host); size > maxHostTableSize {
			return syntax.NewError(CodeStateConflict, "",
				"the table of host %q would take %d bytes, expected at most %d: bind the port to another host",
				host.Name, size, maxHostTableSize)
		}
	}
	return nil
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
