package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"norvale.example/fabric/internal/peer"
)

const (
	pollInterval    = 5 * time.Millisecond
	handOverTimeout = time.Second
)

func (e *engine) tickRaft() {
	switch {
	case !e.isVerified:
	case e.role == raft.StateLeader || !e.isSoleVoter():
		e.raft.Tick()
	case e.role == raft.StateFollower && !e.isOwnLogBehindWitnesses():
		_ = e.raft.Campaign()
	}
}

func (e *engine) isSoleVoter() bool {
	voters := e.members.ListVoters()
	return len(voters) == 1 && voters[0].ID == e.id
}

func (e *engine) setLeader(state *raft.SoftState) {
	if e.role == raft.StateLeader && e.members.IsRetired(e.id) {
		e.transport.Broadcast(peer.KindResignation, nil)
	}
	if state.Lead != e.leaderID && state.Lead != raft.None {
		e.logger.Info("leader changed", "leader", e.routes[state.Lead].Name, "term", e.state.Term)
		e.node.metrics.leaderChangeCount.Inc()
		e.refreshRead()
		e.isForwardingPaused = false
	}
	e.role, e.leaderID = state.RaftState, state.Lead
}

// handlePeerLoss starts an election without the election timeout if the leader has closed its
// connection or resigned. If it is in fact alive, its other followers ignore the pre-vote.
func (n *Node) handlePeerLoss(name string) {
	e := n.engine.Load()
	if e == nil {
		return
	}
	e.update(func() {
		if e.routes[e.leaderID].Name != name {
			return
		}
		successors := slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.Name == name })
		if rank := slices.IndexFunc(successors, func(voter Member) bool { return voter.ID == e.id }); rank >= 0 {
			term := e.state.Term
			e.workers.Go(func() { e.replaceLeader(term, rank) })
		}
	})
}

func (e *engine) replaceLeader(term uint64, rank int) {
	// The first delay lets the leader's last appends arrive, which would restore its lease. The
	// second lets the other voters forget it too, and staggers the campaigns to avoid a split vote.
	_ = sleep(e.ctx, pollInterval)
	e.update(func() {
		if e.state.Term == term {
			_ = e.raft.ForgetLeader()
		}
	})
	_ = sleep(e.ctx, 2*pollInterval+time.Duration(rank)*tickInterval)
	e.update(func() {
		if e.state.Term == term && e.leaderID == raft.None {
			_ = e.raft.Campaign()
		}
	})
}

// handOverLeadership makes the most current voter the leader, if this replica is the leader.
func (e *engine) handOverLeadership() {
	var successorID, successorIndex uint64
	e.update(func() {
		if e.role != raft.StateLeader {
			return
		}
		e.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id != e.id && !progress.IsLearner && progress.State == tracker.StateReplicate && progress.Match > successorIndex {
				successorID, successorIndex = id, progress.Match
			}
		})
	})
	if successorID == raft.None {
		return
	}
	ctx, cancel := context.WithTimeout(e.ctx, handOverTimeout)
	defer cancel()
	if err := e.transferLeadership(ctx, successorID); err != nil {
		e.logger.Warn("cannot hand over leadership", "error", err)
	}
}

// TransferLeadership returns when the voter with name is the leader.
func (n *Node) TransferLeadership(ctx context.Context, name string) error {
	e, member, err := n.findCurrentMember(ctx, name)
	if err != nil {
		return err
	}
	// The leader drops proposals during a transfer, so one that cannot succeed must not start.
	if !member.Voter || len(listUnreachable(ctx, []Member{member}, e.exchangeEvidence)) > 0 {
		return fmt.Errorf("%w: replica %q is not a reachable voter", ErrInvalidMembership, name)
	}
	ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
	defer cancel()
	return e.transferLeadership(ctx, member.ID)
}

func (e *engine) transferLeadership(ctx context.Context, id uint64) error {
	for {
		var leaderID uint64
		e.update(func() {
			leaderID = e.leaderID
			e.raft.TransferLeader(id)
		})
		if leaderID == id {
			return nil
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w: transfer leadership to Raft id %d: %w", ErrUnknownOutcome, id, err)
		}
	}
}
