package consensus

import (
	"context"
	"errors"
	"fmt"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
)

// A commitPoint is a commit index in the log of one cluster.
type commitPoint struct{ clusterID, index uint64 }

// recordCommit lets WaitReplayed work while no engine runs, as between the retries on a failed disk.
func (e *engine) recordCommit() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.node.lastCommit.Store(&commitPoint{e.clusterID, e.state.Commit})
}

// WaitReplayed returns when the state machine has applied every entry that this replica knew to be committed
// before the call. It needs no quorum. An error wraps ErrRefused.
func (n *Node) WaitReplayed(ctx context.Context) error {
	if e := n.engine.Load(); e != nil {
		e.recordCommit()
	}
	commit := n.lastCommit.Load()
	if commit == nil {
		return fmt.Errorf("%w: the replica has not read its log", ErrRefused)
	}
	for {
		var applied commitPoint
		n.ReadAppliedState(func(clusterID, index uint64) { applied = commitPoint{clusterID, index} })
		if applied.clusterID == commit.clusterID && applied.index >= commit.index {
			return nil
		}
		if sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%w: the replica has replayed its log up to index %d of %d", ErrRefused, applied.index, commit.index)
		}
	}
}

// replaySupersededState gives an empty state machine the stored commits, if cause is their supersession. They may be the
// only copy of the changes that the restore has discarded.
func (n *Node) replaySupersededState(cause error) error {
	suspicion, isSuspect := errors.AsType[*raftstore.SuspectError](cause)
	if !isSuspect || n.stateEpoch.Load() != nil {
		return nil
	}
	contents, isSuperseded, err := raftstore.ReadSupersededContents(n.directory, suspicion.MinimumEpoch)
	if !isSuperseded || err != nil {
		return err
	}
	n.commitProofs.addPosition(Position{Epoch: suspicion.MinimumEpoch}) // CheckSupersession must fail as soon as there is a state.
	return n.replayContents(contents, cause)
}

// replayReadableState gives an empty state machine the commits of an intact state whose disk refuses writes with cause.
// They may be the only source of a backup.
func (n *Node) replayReadableState(cause error) error {
	if n.stateEpoch.Load() != nil {
		return nil
	}
	contents, err := raftstore.ReadContents(n.directory)
	if err != nil {
		return err
	}
	if err := n.checkContents(contents); err != nil {
		return errors.Join(err, contents.Snapshot.Close())
	}
	return n.replayContents(contents, cause)
}

func (n *Node) replayContents(contents raftstore.Contents, cause error) error {
	e, err := newEngine(n, nil, contents)
	if err != nil {
		return errors.Join(err, contents.Snapshot.Close())
	}
	e.initialLoad = n.newSnapshotLoad(contents.Snapshot, contents.Increments)
	e.recordCommit()
	e.stop(cause) // The applier of a stopped engine applies the remaining commits, stores nothing, and returns.
	e.runApplier()
	e.workers.Wait()
	return nil
}
