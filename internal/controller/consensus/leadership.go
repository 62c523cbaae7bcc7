package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	pollInterval    = 5 * time.Millisecond
	transferTimeout = time.Second
	// maxTransferDuration ends a transfer on slow disks before systemd's default stop timeout of 90 s.
	maxTransferDuration = 45 * time.Second
)

// tickRaft advances Raft's clock at the rate of the backoff, which leaves the rate of heartbeats unchanged.
func (e *engine) tickRaft() {
	if e.leaderID != raft.None {
		e.backoff.recordTickWithLeader()
	}
	switch {
	case !e.isVerified:
	case e.role != raft.StateLeader && e.isSoleVoter():
		e.startCampaign()
	// Raft would abort a transfer after one election timeout, in which a slow disk stores nothing. transferLeadership limits it.
	case e.tickCount%uint64(e.getTimeoutFactor()) == 0 && (e.role != raft.StateLeader || !e.isTransferringLeadership):
		e.raft.Tick()
	case e.role == raft.StateLeader:
		// Raft accepts a local message only from one of its local senders.
		e.stepRaft(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
}

// getTimeoutFactor lets an election outlast three writes to a disk like the local one: the candidate's, one that the
// voter has begun earlier, and the vote.
func (e *engine) getTimeoutFactor() int {
	if e.state.Term == e.leaderTerm {
		return e.backoff.getFactor()
	}
	return max(e.backoff.getFactor(), 3*e.getWriteTicks()/electionTicks)
}

func (e *engine) isSoleVoter() bool {
	voters := e.members.ListVoters()
	return len(voters) == 1 && voters[0].ID == e.id
}

func (e *engine) setLeader(state *raft.SoftState) {
	if e.role == raft.StateLeader && e.members.IsRetired(e.id) {
		e.transport.Broadcast(transport.KindResignation, nil)
	}
	if state.Lead != raft.None && e.leaderID == raft.None && e.state.Term == e.leaderTerm {
		e.health.RecordWrongSuspicion()
	}
	if state.Lead != e.leaderID && state.Lead != raft.None {
		e.refreshRead()
		e.isForwardingPaused = false
	}
	e.role, e.leaderID = state.RaftState, state.Lead
	e.isLeader.Store(e.role == raft.StateLeader)
}

func (e *engine) recordElection() {
	e.leaderTerm, e.firstLeaderTerm = e.state.Term, cmp.Or(e.firstLeaderTerm, e.state.Term)
	e.health.RecordElection()
	e.logger.Info("leader changed", "leader", e.routes[e.leaderID].Name, "term", e.state.Term)
	e.node.metrics.leaderChangeCount.Inc()
}

// handlePeerLoss starts an election without the election timeout if the leader has closed its
// connection or resigned. If it is in fact alive, its other followers ignore the pre-vote.
func (n *Node) handlePeerLoss(name string) {
	e := n.engine.Load()
	if e == nil {
		return
	}
	e.update(func() {
		if e.routes[e.leaderID].Name == name {
			e.scheduleCampaign()
		}
	})
}

func (e *engine) scheduleCampaign() {
	successors := slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.ID == e.leaderID })
	if rank := slices.IndexFunc(successors, func(voter Member) bool { return voter.ID == e.id }); rank >= 0 {
		term, leaderID := e.state.Term, e.leaderID
		e.workers.Go(func() { e.replaceLeader(term, leaderID, rank) })
	}
}

// startCampaign asks for pre-votes now, unless there is a leader or this replica awaits votes.
func (e *engine) startCampaign() {
	if e.leaderID == raft.None && e.role != raft.StateCandidate && !e.isOwnLogBehindCommitProofs() && !e.awaitsRelays() {
		_ = e.raft.Campaign()
	}
}

// handlePreVote saves an election timeout in two cases: the candidate has noticed the leader's failure before this
// replica, or cannot get its vote.
func (e *engine) handlePreVote(preVote *raftpb.Message) {
	e.deferredPreVote = nil
	if e.leaderID != raft.None {
		e.deferredPreVote = preVote
	}
	e.stepRaft(preVote)
	if e.compareWithCandidate(e.log.getLastIndex(), preVote) > 0 {
		e.startCampaign()
	}
}

func (e *engine) replaceLeader(term, leaderID uint64, rank int) {
	// The first delay lets the leader's last appends arrive, which would restore its lease. The
	// second staggers the campaigns to avoid a split vote.
	_ = sleep(e.ctx, pollInterval)
	e.update(func() {
		if e.state.Term == term && e.leaderID == leaderID {
			e.forgetLeader()
		}
	})
	_ = sleep(e.ctx, time.Duration(rank)*tickInterval)
	e.update(func() {
		if e.state.Term == term {
			e.startCampaign()
		}
	})
}

func (e *engine) forgetLeader() {
	_ = e.raft.ForgetLeader()
	e.dispatchOutput()
	if e.deferredPreVote.GetTerm() > e.state.Term {
		e.handleMessage(e.deferredPreVote)
	}
}

func (e *engine) listReplicatingFollowers() []Member {
	return slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.ID == e.id || !e.isReplicating(voter.ID) })
}

// selectSuccessor returns raft.None without candidates. The link rank decides, then the log, then the latest response.
func (e *engine) selectSuccessor(candidates []Member) uint64 {
	if len(candidates) == 0 {
		return raft.None
	}
	getRank := func(voter Member) health.Rank { return e.getLinkReport(voter.Name).rank }
	return slices.MaxFunc(candidates, func(a, b Member) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(e.getProgress(a.ID).Match, e.getProgress(b.ID).Match),
			cmp.Compare(e.getFollower(a.ID).activityEndTick, e.getFollower(b.ID).activityEndTick))
	}).ID
}

// waitForSuccessor returns the best follower once it has stored another entry. When ctx ends, it returns the best of those
// that have. It returns raft.None if there is none, or if this replica is not the leader.
func (e *engine) waitForSuccessor(ctx context.Context) uint64 {
	var storedIndexes map[uint64]uint64
	hasStoredNothing := func(voter Member) bool { return e.getProgress(voter.ID).Match <= storedIndexes[voter.ID] }
	for {
		preferredID, successorID := raft.None, raft.None
		e.update(func() {
			candidates := e.listReplicatingFollowers()
			if e.role != raft.StateLeader || len(candidates) == 0 {
				return
			}
			if storedIndexes == nil {
				storedIndexes = e.startStorageCheck(e.members.Members)
			}
			preferredID = e.selectSuccessor(candidates)
			successorID = e.selectSuccessor(slices.DeleteFunc(candidates, hasStoredNothing))
		})
		if successorID == preferredID || sleep(ctx, pollInterval) != nil {
			return successorID
		}
	}
}

// transferLeadership makes the most current of the responding voters the leader, if this replica is the leader.
func (e *engine) transferLeadership() {
	ctx, cancelAll := context.WithTimeout(e.ctx, maxTransferDuration)
	defer cancelAll()
	checkCtx, cancelCheck := e.node.WithCommitTimeout(ctx, transferTimeout, 1)
	defer cancelCheck()
	if successorID := e.waitForSuccessor(checkCtx); successorID != raft.None {
		e.transferToSuccessor(ctx, successorID)
	}
}

// canCompleteTransfer reports whether the successor with id has recently reported working links and no overdue write.
func (e *engine) canCompleteTransfer(id uint64) bool {
	report := e.getLinkReport(e.routes[id].Name)
	return report.rank != health.RankIsolated && report.receivesLargePackets
}

func (e *engine) transferToSuccessor(ctx context.Context, successorID uint64) {
	// The last entries, the successor's term and the votes each take as long as a commit. The fourth is a margin.
	ctx, cancel := e.node.WithCommitTimeout(ctx, transferTimeout, 4)
	defer cancel()
	callCtx, cancelCall := e.transport.WithCallTimeout(ctx, transferTimeout)
	defer cancelCall()
	e.update(func() {
		e.isTransferringLeadership = true
		e.raft.TransferLeader(successorID)
	})
	// The successor may need this replica's vote, so the engine runs until it has won.
	for isFinished := false; !isFinished && sleep(ctx, pollInterval) == nil; {
		e.update(func() {
			if e.role == raft.StateLeader {
				// It accepts no proposal and its heartbeats prevent an election, so a failed successor gets no time for log writes.
				isFinished = callCtx.Err() != nil && !e.canCompleteTransfer(successorID)
			} else {
				isFinished = e.leaderID != raft.None
			}
		})
	}
}
