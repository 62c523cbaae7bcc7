package intent

import (
	"cmp"

	"norvale.example/fabric/internal/controller/intent/record"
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
		s.tableGrowth += max(increment, 0)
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
