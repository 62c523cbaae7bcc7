package tablestore

import (
	"errors"
	"math/rand/v2"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
)

var errCompactionCanceled = errors.New("compaction is canceled")

// A compactionPolicy sizes rings, in sectors.
type compactionPolicy struct {
	minDeltaCapacity uint64
	// maxLockedSectorCount is the largest snapshot that a compaction writes to the ring, for which a Save may have to wait.
	// A larger one goes to a new file.
	maxLockedSectorCount uint64
	// startPercent is how much of the capacity deltas take before a compaction starts.
	startPercent uint64
}

// newCompactionPolicy draws startPercent, or else switches that apply the same changes would all compact during the same one.
func newCompactionPolicy() compactionPolicy {
	return compactionPolicy{minDeltaCapacity: 1024, maxLockedSectorCount: 4096, startPercent: 50 + rand.Uint64N(30)}
}

// getDeltaCapacity returns how many sectors of deltas a new ring holds after its snapshot.
func (p compactionPolicy) getDeltaCapacity(snapshotSectorCount uint64) uint64 {
	return p.minDeltaCapacity + snapshotSectorCount/2
}

// fitsRing reports whether snapshot leaves at least half the capacity of a new ring.
func (p compactionPolicy) fitsRing(ringSectorCount uint64, snapshot *record) bool {
	return snapshot.countSectors()+p.getDeltaCapacity(snapshot.countSectors())/2 <= ringSectorCount/2
}

// canReuseRing is fitsRing for a ring that is at most a third larger than a new one.
func (p compactionPolicy) canReuseRing(ringSectorCount uint64, snapshot *record) bool {
	return p.fitsRing(ringSectorCount, snapshot) && ringSectorCount <= p.countRingSectors(snapshot.countSectors())*4/3
}

// countRingSectors returns the size of a new ring.
func (p compactionPolicy) countRingSectors(snapshotSectorCount uint64) uint64 {
	return 2 * (snapshotSectorCount + p.getDeltaCapacity(snapshotSectorCount))
}

// estimateRingSectors omits the framing of the entries, whose size takes a pass over the table.
func (p compactionPolicy) estimateRingSectors(table *flowtable.Table) uint64 {
	return p.countRingSectors(countSectors(uint64(table.Size())))
}

// hasTableShrunk reports whether a ring for table would be a quarter smaller than for the largest one since the last snapshot.
func (s *Store) hasTableShrunk(table *flowtable.Table) bool {
	sectorCount := s.estimateRingSectors(table)
	s.peakSectorCount = max(s.peakSectorCount, sectorCount)
	return s.peakSectorCount > sectorCount*4/3
}

// A compaction writes a snapshot while Save goes on appending deltas. A Save waits only for its final write.
// A Save that exhausts the ring cancels it and writes a snapshot itself.
type compaction struct {
	state State
	// tail combines the records saved after state. Store.mutex guards it.
	tail record
	// isLocked is set once the compaction's goroutine holds Store.mutex.
	isLocked bool
}

// scheduleCompaction follows a snapshot.
func (s *Store) scheduleCompaction() {
	s.compactionPosition = s.endPosition + s.countFreeSectors()*s.startPercent/100
}

// updateCompaction follows each saved delta, which has led to state.
func (s *Store) updateCompaction(state State, saved *flowtable.Delta) {
	switch {
	case s.compaction != nil:
		tail := &s.compaction.tail
		tail.delta.Version, tail.delta.Digest, tail.commitProof = saved.Version, saved.Digest, state.CommitProof
		tail.delta.Updates = append(tail.delta.Updates, saved.Updates...)
	case s.endPosition > s.compactionPosition || s.hasTableShrunk(state.Table):
		s.peakSectorCount = s.estimateRingSectors(state.Table)
		unchanged := flowtable.Delta{BaseVersion: saved.Version, Version: saved.Version, Digest: saved.Digest}
		started := &compaction{state: state, tail: record{delta: unchanged, commitProof: state.CommitProof}}
		s.compaction = started
		ringSectorCount := s.sectorCount
		s.startGoroutine(func() { s.runCompaction(started, ringSectorCount) })
	}
}

// runCompaction reports no error, because the stored state is intact after any. The Save that has to write the snapshot
// instead reports it: the next one after a failed final write, and otherwise the one that exhausts the ring.
func (s *Store) runCompaction(c *compaction, ringSectorCount uint64) {
	var err error
	snapshot := newSnapshotRecord(c.state)
	if snapshot.countSectors() <= s.maxLockedSectorCount && s.canReuseRing(ringSectorCount, snapshot) {
		err = s.compactInRing(c)
	} else {
		err = s.replaceFile(snapshot, func(pending *pendingFile) error { return s.appendTail(c, pending) })
	}
	if !c.isLocked {
		return
	}
	if err != nil && !errors.Is(err, errCompactionCanceled) {
		s.closeFile()
	}
	s.mutex.Unlock()
}

// beginFinalWrite locks the store until runCompaction returns, so that the tail is complete.
func (s *Store) beginFinalWrite(c *compaction) error {
	s.mutex.Lock()
	c.isLocked = true
	if s.compaction != c {
		return errCompactionCanceled
	}
	s.compaction = nil
	return nil
}

// compactInRing writes the snapshot and the tail as one record, because the snapshot alone would undo acknowledged versions.
func (s *Store) compactInRing(c *compaction) error {
	updates := c.state.Table.EncodeSnapshot().Updates
	if err := s.beginFinalWrite(c); err != nil {
		return err
	}
	snapshot := c.tail
	snapshot.delta.BaseVersion = 0
	snapshot.delta.Updates = append(updates, c.tail.delta.Updates...)
	if snapshot.countSectors() > s.sectorCount/2 {
		return errCompactionCanceled // The next delta starts another compaction.
	}
	return s.appendSnapshot(&snapshot)
}

func (s *Store) appendTail(c *compaction, pending *pendingFile) error {
	if err := durable.SyncData(pending.file); err != nil {
		return err
	}
	if err := s.beginFinalWrite(c); err != nil {
		return err
	}
	if c.tail.countSectors() > pending.countFreeSectors() {
		return errCompactionCanceled
	}
	return writeRecord(pending, &pending.ring, &c.tail, nil)
}
