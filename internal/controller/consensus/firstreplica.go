package consensus

import (
	"context"
	"fmt"
	"math"
)

// The first replica of a cluster is a majority by itself until others vote, and again if its disk is rolled back to that time.

// GetCompletionIndex returns the index of a membership that had Config.ExpectedVoterCount voters, or 0 if the
// replica has applied none.
func (n *Node) GetCompletionIndex() uint64 { return n.completionIndex.Load() }

func (n *Node) recordCompletion(members Membership) {
	if known := n.config.CompletionIndex; known != 0 && members.Index >= known {
		n.completionIndex.Store(known)
	} else if len(members.ListVoters()) >= n.config.ExpectedVoterCount {
		n.completionIndex.CompareAndSwap(0, members.Index)
	}
}

func (n *Node) isComplete() bool {
	return n.config.ExpectedVoterCount <= 1 || n.GetCompletionIndex() != 0
}

// CheckCompletion returns an error that wraps ErrRefused until the cluster has had Config.ExpectedVoterCount voters.
func (n *Node) CheckCompletion(ctx context.Context) error {
	if n.isComplete() {
		return nil
	}
	// A restarted replica may not have replayed the membership changes yet.
	if err := n.WaitCurrent(ctx); err != nil || n.isComplete() {
		return err
	}
	return fmt.Errorf("%w: replica %q knows %d of the %d voters that --expected-replicas requires: join the other replicas",
		ErrRefused, n.config.Transport.Name(), len(n.GetMembership().ListVoters()), n.config.ExpectedVoterCount)
}

// lacksOwnMembershipChange reports whether this replica is the sole voter and lacks a later membership change that
// remote has applied. The first such change cannot have committed without this replica's disk.
func (e *engine) lacksOwnMembershipChange(remote peerLogState) bool {
	return e.isSoleVoter() && remote.Membership.Index > e.members.Index && e.getMembershipEndIndex(math.MaxUint64) == math.MaxUint64
}

func (e *engine) stopAsOutdatedSoleVoter(name string, remote peerLogState) {
	reason := fmt.Sprintf("replica %s has applied a membership change at index %d that this sole voter lacks", name, remote.Membership.Index)
	// The snapshot of a join replaces the state machine only if that is behind it.
	if remote.IsCallerDiverged || e.hasCommittedNewEntries() || e.state.Commit >= remote.Membership.Index {
		e.stopAsDiverged(reason)
	} else {
		e.stop(e.newSuspectError("%s", reason))
	}
}
