package consensus

import (
	"math/rand/v2"
	"sync/atomic"
)

const (
	// defaultIncrementTransactionCount bounds a replay to about a quarter of a second. See journal/snapshot-increments.md.
	defaultIncrementTransactionCount = 5_000
	// entryOverhead is about what the log stores for an entry beside its data.
	entryOverhead = 64
)

// An incrementChain is the stored snapshot with its increments. While it is intact, an increment takes the place of most snapshots.
type incrementChain struct {
	// isChainIntact means that the state machine's next increment continues chainIndex.
	isChainIntact             bool
	snapshotIndex, chainIndex uint64
	isSavingIncrement         bool
	// chainSize counts the bytes of the entries and of the uncompressed increments after the snapshot, which a restart reads.
	chainSize    int64
	maxChainSize atomic.Int64
}

// startChain records a snapshot at snapshotIndex whose increments have size bytes and end at index.
func (c *incrementChain) startChain(snapshotIndex, index uint64, size int64) {
	c.isChainIntact, c.snapshotIndex, c.chainIndex, c.chainSize = true, snapshotIndex, index, size
}

// limitChain makes the next snapshot due when a restart would read about as much after the snapshot as in it. So the bytes that a
// replica writes for each change do not grow with the state. The jitter keeps the replicas from writing theirs at the same time.
func (c *incrementChain) limitChain(snapshotSize int64) {
	c.maxChainSize.Store(snapshotSize + rand.Int64N(snapshotSize/4+1))
}

// saveIncrement stores the changes since chainIndex in the background, and resets replaySize. It breaks the chain if the state machine has
// no increment. The caller holds node.applyMutex, and no increment is being saved.
func (e *engine) saveIncrement() {
	a := &e.applier
	writeChanges := e.node.config.StateMachine.CaptureIncrement()
	if a.isChainIntact = a.isChainIntact && writeChanges != nil; !a.isChainIntact || a.chainIndex == a.position.Index {
		return
	}
	previousIndex, header := a.chainIndex, e.newSnapshotHeader()
	a.chainIndex, a.replaySize, a.isSavingIncrement = header.Index, replaySize{needsSnapshot: a.needsSnapshot}, true
	e.workers.Go(func() {
		size, fileSize, err := e.store.SaveIncrement(previousIndex, header, writeChanges)
		if err != nil {
			e.logger.Warn("cannot write a snapshot increment", "index", header.Index, "error", err)
		}
		e.node.metrics.snapshotByteCount.WithLabelValues("increment").Add(float64(fileSize))
		e.node.applyMutex.Lock()
		defer e.node.applyMutex.Unlock()
		a.isSavingIncrement, a.isChainIntact = false, a.isChainIntact && err == nil
		if header.Index > a.snapshotIndex {
			a.chainSize += size
		}
		e.saveSnapshotIfDue()
	})
}
