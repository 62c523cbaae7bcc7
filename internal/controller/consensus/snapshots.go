package consensus

import (
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// See journal/restart.md for these bounds on the log between two snapshots.
const (
	snapshotByteCount = 32 << 20
	// snapshotTransactionCount bounds a replay to about the time that decoding a snapshot takes.
	snapshotTransactionCount = 15_000
	// After a snapshot, busySnapshotTransactionCount applies instead, for snapshotPauseFactor times its duration.
	// Otherwise a busy replica would write one snapshot after another.
	busySnapshotTransactionCount = 2 * snapshotTransactionCount
	snapshotPauseFactor          = 15
)

// A replaySize is the amount of log since the last snapshot or increment.
type replaySize struct {
	entryCount, transactionCount, byteCount int
	needsSnapshot                           bool
}

// captureSnapshot returns the encoder of the applied state. The caller holds node.applyMutex.
func (e *engine) captureSnapshot() func(io.Writer) error {
	header, writeState := e.newSnapshotHeader(), e.node.config.StateMachine.Snapshot()
	return func(destination io.Writer) error { return raftstore.EncodeSnapshot(destination, header, writeState) }
}

func (e *engine) newSnapshotHeader() raftstore.Header {
	a := &e.applier
	return raftstore.Header{ClusterID: e.clusterID, Epoch: e.epoch, Term: a.position.Term, Index: a.position.Index, Membership: a.members}
}

// isReplaying reports whether the state machine's position differs from the applier's. The caller
// holds node.applyMutex.
func (e *engine) isReplaying() bool {
	return e.node.stateClusterID != e.clusterID || e.node.stateIndex != e.applier.position.Index
}

func (e *engine) isSnapshotDue() bool {
	a := &e.applier
	if a.needsSnapshot || a.entryCount >= e.node.config.SnapshotEntryCount || a.byteCount >= snapshotByteCount {
		return true
	}
	if a.isChainIntact {
		return a.transactionCount >= e.node.config.incrementTransactionCount && a.chainSize >= a.maxChainSize.Load()
	}
	return a.transactionCount >= busySnapshotTransactionCount ||
		a.transactionCount >= snapshotTransactionCount && !time.Now().Before(e.snapshotPauseEnd)
}

// saveSnapshotIfDue starts a snapshot, an increment or neither. The caller holds node.applyMutex.
func (e *engine) saveSnapshotIfDue() {
	a := &e.applier
	if a.isSavingIncrement || e.isReplaying() || e.ctx.Err() != nil {
		return
	}
	isDue := e.isSnapshotDue()
	isRetry := e.node.snapshotErr.Load() != nil && !time.Now().Before(e.snapshotPauseEnd)
	if !isDue && !isRetry || a.isSavingSnapshot {
		if a.isChainIntact && a.transactionCount >= e.node.config.incrementTransactionCount {
			e.saveIncrement()
			if !a.isChainIntact { // The state machine has no increment, so a snapshot may be due after all.
				e.saveSnapshotIfDue()
			}
		}
		return
	}
	if isDue {
		e.saveIncrement() // Until the snapshot is stored, the chain of the previous one continues.
		a.replaySize = replaySize{}
		a.startChain(a.position.Index, a.position.Index, 0)
	}
	a.isSavingSnapshot = true
	encode := e.captureSnapshot()
	e.workers.Go(func() {
		startTime := time.Now()
		// Without snapshots the log would grow without bound, so a failure counts as a failed disk. A retry that is not due
		// stops the engine only on a full disk, or a majority with little free space could commit no revocation.
		err := e.saveSnapshot(encode)
		pause := snapshotPauseFactor * time.Since(startTime)
		if err != nil {
			pause = storageRetryInterval
			if isDue || e.node.snapshotErr.Load() == nil || e.node.config.isDiskFull(e.node.directory) {
				e.stop(err)
			}
		}
		e.node.applyMutex.Lock()
		a.isSavingSnapshot = false
		// The increments do not continue a retry, which has another index.
		a.isChainIntact = a.isChainIntact && isDue && err == nil
		e.snapshotPauseEnd = time.Now().Add(pause)
		e.saveSnapshotIfDue()
		e.node.applyMutex.Unlock()
		e.saveSnapshotAfter(pause)
	})
}

// saveSnapshotAfter starts a snapshot that pause has deferred. An idle replica would otherwise start it just when the load returns.
func (e *engine) saveSnapshotAfter(pause time.Duration) {
	select {
	case <-e.ctx.Done():
	case <-time.After(pause):
		e.node.applyMutex.Lock()
		defer e.node.applyMutex.Unlock()
		e.saveSnapshotIfDue()
	}
}

func (e *engine) saveSnapshot(encode func(io.Writer) error) error {
	startTime := time.Now()
	defer observeDuration(e.node.metrics.snapshotDuration, startTime)
	snapshot, err := raftstore.StageSnapshot(e.node.directory, encode)
	if err != nil {
		e.node.snapshotErr.Store(&err)
		return err
	}
	e.node.snapshotErr.Store(nil)
	defer snapshot.Close()
	e.logger.Info("snapshot written", "index", snapshot.Index, "bytes", snapshot.State.Size(), "duration", time.Since(startTime))
	e.node.metrics.snapshotByteCount.WithLabelValues("full").Add(float64(snapshot.State.Size()))
	e.update(func() {
		e.log.compactBefore(min(snapshot.Index, e.getCatchUpIndex()), e.node.config.SnapshotEntryCount/2, snapshotByteCount/2, e.getDecodedSize)
		e.log.compactBefore(snapshot.Index, maxCatchUpEntryCount, maxCatchUpByteCount, getStoredSize)
		e.previousSnapshotIndex = snapshot.Index
	})
	e.applier.limitChain(snapshot.State.Size())
	return e.store.InstallSnapshot(snapshot)
}

func getStoredSize(entry *raftpb.Entry) int { return len(entry.Data) }

// getDecodedSize measures the work that a follower needs to catch up by entry.
func (e *engine) getDecodedSize(entry *raftpb.Entry) int {
	getCommandSize := e.node.config.GetCommandSize
	if getCommandSize == nil || isMembershipChange(entry) || len(entry.Data) < entryHeaderSize {
		return getStoredSize(entry)
	}
	return entryHeaderSize + getCommandSize(entry.Data[entryHeaderSize:])
}

// adoptSnapshot makes snapshot the start of the log in memory, and queues it for the state machine.
func (e *engine) adoptSnapshot(snapshot *raftstore.Snapshot) error {
	e.setMembers(snapshot.Membership)
	e.queueApplyTask(applyTask{snapshot: snapshot})
	return e.log.ApplySnapshot(toRaftSnapshot(snapshot.Header))
}

func toRaftSnapshot(header raftstore.Header) *raftpb.Snapshot {
	metadata := &raftpb.SnapshotMetadata{Index: &header.Index, Term: &header.Term, ConfState: header.Membership.GetConfState()}
	return &raftpb.Snapshot{Metadata: metadata}
}
