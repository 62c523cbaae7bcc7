package intent

import (
	"cmp"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A table size is an upper bound in bytes on encoded entries. It is defined on records, so that results of Apply do
// not depend on the entry format.
const (
	networkEntrySize, peerEntrySize = 128, 32
	portEntrySize, ruleEntrySize    = 160, 96 // Without names and addresses.
	addressSize, groupLengthSize    = 5, 2

	// defaultMaxTableSize admits the largest ports and rules that the other default quotas admit.
	defaultMaxTableSize = 128 << 20
	// maxHostTableSize limits only new bindings, so one tenant's growth never makes another's change fail.
	maxHostTableSize = 128 << 20
)

// getTableSize returns 0 for a nil port, and for one without an entry at Level2.
func (p *Port) getTableSize() int {
	if p == nil || !p.wasEverBound() {
		return 0
	}
	size := portEntrySize + addressSize*len(p.Addresses)
	for _, group := range p.Groups {
		size += groupLengthSize + len(group)
	}
	return size
}

// getTableSize returns 0 for a nil rule.
func (r *Rule) getTableSize() int {
	if r == nil {
		return 0
	}
	return ruleEntrySize + len(r.Name) + len(r.TargetGroup) + len(r.RemoteGroup)
}

func (n *networkIndex) getSegmentSize() int {
	return networkEntrySize + peerEntrySize*n.peers.Len() + n.tableSize
}

func (s *State) addTableSize(network *networkIndex, increment int) {
	network.tableSize += increment
	s.tenantsByID[network.TenantID].tableSize += increment
	s.tableSize += increment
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
	return t.ignoreAtLevel1(newError(CodeQuotaExceeded, "",
		"the ports and rules of tenant %q would take %d bytes of a switch's table, but its quota max_table_bytes is %d",
		t.actor.TenantName, size, limit))
}

// getTotalTableSize returns the size of a table with every segment.
func (s *State) getTotalTableSize() int {
	return s.tableSize + networkEntrySize*s.networks.Len() + 2*peerEntrySize*s.peerings.Len()
}

// checkHostTableSizes rejects a transaction that adds a port to a host whose table would exceed maxHostTableSize.
func (t *transaction) checkHostTableSizes() *Error {
	if t.fork != nil {
		t.fork.addsBindings = slices.ContainsFunc(t.spanLog.bindings, func(change span.CountChange) bool { return change.Increment > 0 })
	}
	if t.getTotalTableSize() <= maxHostTableSize || !t.HasLevel(Level2) {
		return nil
	}
	t.spanLog = t.takeSpanLog()
	var hostIDs []uint64
	for _, change := range t.spanLog.bindings {
		if change.Increment > 0 {
			hostIDs = append(hostIDs, change.TargetID)
		}
	}
	for _, hostID := range collection.SortUnique(hostIDs) {
		if err := t.requireWholeState(); err != nil {
			return err
		}
		host := t.hostsByID[hostID]
		if size := t.getHostTableSize(host); size > maxHostTableSize {
			return newError(CodeStateConflict, "",
				"the table of host %q would take %d bytes, expected at most %d: bind the port to another host",
				host.Name, size, maxHostTableSize)
		}
	}
	return nil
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
