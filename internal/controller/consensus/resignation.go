package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	// A leader resigns if an entry makes no progress for commitTimeoutTicks, plus the time to transfer and to store it.
	commitTimeoutTicks = int(3 * time.Second / tickInterval)
	// Each resignation doubles that timeout, at most maxTimeoutDoublingCount times.
	maxTimeoutDoublingCount = 5
	// For campaignBackoffTicks after a resignation, it campaigns only after campaignDelayTicks without a leader.
	campaignBackoffTicks = uint64(10 * time.Minute / tickInterval)
	campaignDelayTicks   = 5 * electionTicks
	// minBytesPerTick is the slowest transfer of an entry that counts as progress: about 10 Mbit/s.
	minBytesPerTick = 64 << 10
)

// A commitWatchdog detects a leader whose heartbeats arrive while its entries do not. Raft alone would keep
// that leader for good.
type commitWatchdog struct {
	watchedCommit                        uint64
	ticksSinceCommit, ticksWithoutLeader int
	campaignBackoffEndTick               uint64
	commitTimeout                        watchdogTimeout
}

// A watchdogTimeout doubles when it expires. It shrinks only after a fast response, because time alone makes no slow
// disk or link faster.
type watchdogTimeout struct{ doublingCount int }

func (w *watchdogTimeout) getTicks() int { return commitTimeoutTicks << w.doublingCount }

func (w *watchdogTimeout) recordExpiry() {
	w.doublingCount = min(w.doublingCount+1, maxTimeoutDoublingCount)
}

func (w *watchdogTimeout) recordDuration(tickCount int) {
	if 8*tickCount < w.getTicks() {
		w.doublingCount = max(w.doublingCount-1, 0)
	}
}

func countTransferTicks(entry *raftpb.Entry) int { return len(entry.GetData()) / minBytesPerTick }

func (e *engine) tickCommitWatchdog() {
	e.ticksWithoutLeader++
	if e.leaderID != raft.None {
		e.ticksWithoutLeader = 0
	}
	if e.role == raft.StateLeader && e.state.Commit > e.watchedCommit {
		e.commitTimeout.recordDuration(e.ticksSinceCommit)
	}
	isWaiting := e.role == raft.StateLeader && e.state.Commit == e.watchedCommit && e.state.Commit < e.log.getLastIndex()
	if !isWaiting || e.isSoleVoter() {
		e.watchedCommit, e.ticksSinceCommit = e.state.Commit, 0
		return
	}
	e.ticksSinceCommit++
	// An entry waits for a follower's current write, and then for its own.
	timeoutTicks := e.commitTimeout.getTicks() + countTransferTicks(e.log.getEntry(e.state.Commit+1)) + 2*e.getWriteTicks()
	if e.hasEchoingMajority() {
		// The entry has arrived, so it waits only for disks, which another leader would need too.
		timeoutTicks += int(writeTimeout / tickInterval)
	}
	if e.ticksSinceCommit > timeoutTicks && !e.hasTransferProgress(time.Duration(timeoutTicks)*tickInterval) {
		e.commitTimeout.recordExpiry()
		e.resignLeadership("no majority stores its entries")
	}
}

// hasTransferProgress reports whether a voter that lacks the first uncommitted entry has received a part of its
// backlog or of a snapshot within timeout.
func (e *engine) hasTransferProgress(timeout time.Duration) bool {
	return slices.ContainsFunc(e.members.ListVoters(), func(voter Member) bool {
		follower := e.getFollower(voter.ID)
		return e.isActive(voter.ID) && e.getProgress(voter.ID).Match <= e.state.Commit &&
			follower.getIdleDuration() < timeout
	})
}

func (e *engine) resignLeadership(reason string) {
	e.campaignBackoffEndTick = e.tickCount + campaignBackoffTicks
	e.ticksWithoutLeader = 0
	e.stepDown(reason)
}

func (e *engine) stepDown(reason string) {
	e.logger.Warn("the leader resigns", "reason", reason, "term", e.state.Term)
	// The library has no call for this. A leader steps down after a whole election timeout without input.
	for range 2 * electionTicks {
		if e.raft.BasicStatus().RaftState == raft.StateLeader {
			e.raft.Tick()
		}
	}
	e.dispatchOutput()
	e.transport.Broadcast(transport.KindResignation, nil)
}

func (e *engine) hasResignedRecently() bool { return e.tickCount < e.campaignBackoffEndTick }

// isDelayedCandidacy keeps a leader that resigned, whose log is the longest, from winning the next election, and
// likewise a replica with worse links than another voter. It still campaigns if the others cannot elect a leader.
func (e *engine) isDelayedCandidacy(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote && e.ticksWithoutLeader < campaignDelayTicks &&
		(e.hasResignedRecently() || len(e.listBetterLinkedVoters()) > 0)
}

// compareWithCandidate is positive if the log up to index is more recent than that of the candidate in request.
func (e *engine) compareWithCandidate(index uint64, request *raftpb.Message) int {
	return cmp.Or(cmp.Compare(e.log.getTerm(index), request.GetLogTerm()), cmp.Compare(index, request.GetIndex()))
}
