package tablestore

import (
	"errors"
	"os"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A compaction starts when less than 1/compactionDivisor of the ring is free for deltas.
// 1/minRingFactor + 1/compactionDivisor < 1/2, so the snapshot with those deltas fits into the other half.
const compactionDivisor = 12

var errCompactionCanceled = errors.New("compaction is canceled")

// A compaction encodes a snapshot, and prepares a larger file if necessary, while Save goes on appending deltas.
// A Save waits only for its final write. A Save that exhausts the ring cancels it and writes a snapshot itself.
type compaction struct {
	table *flowtable.Table
	// tail combines the records saved after table. Store.mutex guards it.
	tail record
}

// updateCompaction follows each saved delta, which has led to table.
func (s *Store) updateCompaction(table *flowtable.Table, saved *record) {
	switch {
	case s.compaction != nil:
		tail := &s.compaction.tail
		updates := append(tail.delta.Updates, saved.delta.Updates...)
		*tail = *saved
		tail.delta.Updates = updates
	case s.countFreeSectors() < s.sectorCount/compactionDivisor:
		started := &compaction{table: table, tail: *saved}
		started.tail.delta.Updates = nil
		s.compaction = started
		ringSectorCount := s.sectorCount
		s.startGoroutine(func() { s.runCompaction(started, ringSectorCount) })
	}
}

// runCompaction reports no error, because the stored state is intact after any. The Save that has to write the snapshot
// instead reports it: the next one after a failed final write, and otherwise the one that exhausts the ring.
func (s *Store) runCompaction(c *compaction, ringSectorCount uint64) {
	snapshot := record{delta: c.table.EncodeSnapshot()}
	isLocked := false
	// lockStore also brings the snapshot up to date.
	lockStore := func() error {
		s.mutex.Lock()
		if s.compaction != c {
			s.mutex.Unlock()
			return errCompactionCanceled
		}
		s.compaction, isLocked = nil, true
		snapshot.delta.Version, snapshot.delta.Digest, snapshot.witness = c.tail.delta.Version, c.tail.delta.Digest, c.tail.witness
		snapshot.delta.Updates = append(snapshot.delta.Updates, c.tail.delta.Updates...)
		return nil
	}
	var err error
	if snapshot.countSectors()*minRingFactor > ringSectorCount {
		err = s.replaceFile(snapshot.countSectors(), func(file *os.File) (*record, error) {
			if err := durable.SyncData(file); err != nil {
				return nil, err
			}
			return &snapshot, lockStore()
		})
	} else if lockStore() == nil {
		err = s.appendSnapshot(&snapshot)
	}
	if !isLocked {
		return
	}
	if err != nil {
		s.closeFile()
	}
	s.mutex.Unlock()
}
