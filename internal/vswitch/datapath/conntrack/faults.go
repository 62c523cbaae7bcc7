package conntrack

import (
	"errors"
	"fmt"
	"runtime/debug"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/vswitch/datapath/fairshare"
)

// errBrokenChain means that another program has changed the mapped file.
var errBrokenChain = errors.New("a record is missing from its hash chain")

// accessRecords calls access with s locked. If the mapped file fails meanwhile, it moves the table to memory and calls access again.
func (s *shard) accessRecords(access func()) {
	for {
		s.mutex.Lock()
		isDone := s.table.storage.fault.Load() == nil && s.table.storage.catchFault(access)
		s.mutex.Unlock()
		if isDone {
			return
		}
		s.table.abandonFile()
	}
}

// catchFault records a failure of access in s.fault. An access to a mapped file raises SIGBUS if the file was truncated, if its
// file system has failed, or if that has no room for a copy of the page. It requires the lock of a shard.
func (s *storage) catchFault(access func()) (isDone bool) {
	if s.file != nil {
		wasEnabled := debug.SetPanicOnFault(true)
		defer func() {
			debug.SetPanicOnFault(wasEnabled)
			if !isDone {
				s.fault.Store(new(fmt.Errorf("access connection file %q: %v", s.path, recover())))
			}
		}()
	}
	access()
	return true
}

// abandonFile rebuilds the table in memory from what can be read of a file that has a fault. checkFile then writes a new file.
func (t *Table) abandonFile() {
	t.runExclusively(func() {
		fault := t.storage.fault.Swap(nil)
		if fault == nil || t.storage.records == nil || t.storage.file == nil {
			return
		}
		t.storage.moveToMemory(*fault)
		tenantIDs := make(map[uint64]uint64)
		for index := range t.shards {
			t.shards[index].discardIndex(tenantIDs)
		}
		t.usages.resetCounts()
		t.indexRecords(tenantIDs)
	})
}

// discardIndex empties s without an access to its records. It adds the tenant of each port to tenantIDs.
func (s *shard) discardIndex(tenantIDs map[uint64]uint64) {
	for owner := range s.ledger.IterateAccounts {
		portID, tenantID := owner.GetIDs()
		tenantIDs[portID] = max(tenantIDs[portID], tenantID)
	}
	s.owned, s.freeList, s.ledger = nil, noRecord, fairshare.Ledger[portEntries]{}
	s.publicPorts, s.floodedAccounts = nil, nil
}

func (s *storage) moveToMemory(fault error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := linux.AllocateOffHeap[record](len(s.records))
	linux.FreeOffHeap(s.records)
	_ = s.file.Close() // It is never synced.
	s.records, s.recordCount, s.unowned, s.file, s.fileError = records, 1, nil, nil, fault
	s.readRecords()
}

// resetCounts keeps only the limiters.
func (u *portUsages) resetCounts() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for portID, usage := range u.ports {
		usage.entryCount.Store(0)
		usage.closedCount.Store(0)
		clear(usage.exemptCounts)
		clear(usage.exemptPeers)
		usage.referenceCount = 1
		if usage.limiter.Load() == nil {
			delete(u.ports, portID)
		}
	}
}
