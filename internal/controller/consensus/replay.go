package consensus

import (
	"context"
	"fmt"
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
