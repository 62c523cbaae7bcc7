package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

const (
	// A leader resigns if an entry stays uncommitted for commitTimeoutTicks, plus the time to transfer it.
	commitTimeoutTicks = int(3 * time.Second / tickInterval)
	// For campaignBackoffTicks after that, it campaigns only after campaignDelayTicks without a leader.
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
}

func countTransferTicks(entry *raftpb.Entry) int { return len(entry.GetData()) / minBytesPerTick }

func (e *engine) tickCommitWatchdog() {
	e.ticksWithoutLeader++
	if e.leaderID != raft.None {
		e.ticksWithoutLeader = 0
	}
	isWaiting := e.role == raft.StateLeader && e.state.Commit == e.watchedCommit && e.state.Commit < e.log.getLastIndex()
	if !isWaiting || e.isSoleVoter() {
		e.watchedCommit, e.ticksSinceCommit = e.state.Commit, 0
		return
	}
	e.ticksSinceCommit++
	if e.ticksSinceCommit > commitTimeoutTicks+countTransferTicks(e.log.getEntry(e.state.Commit+1)) {
		e.resignLeadership("no majority stores its entries")
	}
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

// isDelayedCandidacy keeps a leader that resigned, whose log is the longest, from winning the next election.
// It still campaigns if the others cannot elect a leader.
func (e *engine) isDelayedCandidacy(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote && e.tickCount < e.campaignBackoffEndTick && e.ticksWithoutLeader < campaignDelayTicks
}
