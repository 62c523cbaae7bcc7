package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// minBytesPerTick is the slowest transfer of an entry that counts as progress: about 10 Mbit/s.
const minBytesPerTick = 64 << 10

func countTransferTicks(entry *raftpb.Entry) int { return len(entry.GetData()) / minBytesPerTick }

func countTicksSince(start time.Time) int { return int(time.Since(start) / tickInterval) }

// tickHealth tests the links, and does what package health decides.
func (e *engine) tickHealth() {
	if e.tickCount%probeIntervalTicks == 0 {
		e.sendLinkReports()
	}
	if e.role == raft.StateLeader {
		e.sampleBacklogs()
	}
	observation := e.observeHealth()
	if observation.IsLeader && !observation.HasLargeEntry() && e.tickCount%probeIntervalTicks == 0 {
		e.sendProbes()
	}
	e.evaluateHealth(observation)
}

func (e *engine) evaluateHealth(observation *health.Observation) {
	var verdict health.Verdict
	switch e.health, verdict = health.Evaluate(e.health, observation); verdict {
	case health.Keep:
	case health.Campaign:
		e.scheduleCampaign()
	default:
		e.stepDown(verdict)
	}
}

func (e *engine) observeHealth() *health.Observation {
	o := &health.Observation{
		IsLeader: e.role == raft.StateLeader, HasLeader: e.leaderID != raft.None, HasLongTimeouts: e.backoff.getFactor() > 1,
		ContactTime: e.transport.GetContactTime(e.routes[e.leaderID].Name), CommitIndex: e.state.Commit, LastIndex: e.log.getLastIndex(),
	}
	if o.IsLeader {
		o.ContactTime, o.Voters = getQuorumContactTime(e.transport, e.members.ListVoters()), e.observeVoters()
		o.TransferTicks, o.WriteTicks = countTransferTicks(e.log.getEntry(e.state.Commit+1)), e.getWriteTicks()
	}
	o.Time = time.Now()
	return o
}

func (e *engine) observeVoters() (voters health.Voters) {
	for _, member := range e.members.ListVoters() {
		follower, report := e.getFollower(member.ID), e.getLinkReport(member.Name)
		voter := health.Voter{
			IsSelf: member.ID == e.id, Rank: report.rank, ReceivesLargePackets: report.receivesLargePackets,
			SendsLargePackets: e.receivesLargePackets(member.Name), IsFetchingSnapshot: countTicksSince(follower.snapshotTime) < health.LinkTimeoutTicks,
			IsActive: e.isActive(member.ID), IsReplicating: e.isReplicating(member.ID), StoredIndex: e.getProgress(member.ID).Match,
			TransferAge: int(follower.getIdleDuration() / tickInterval), ReceiveAge: countTicksSince(e.transport.GetBulkReceiveTime(member.Name)),
		}
		if link := e.links[member.Name]; link != nil {
			voter.IsProbed, voter.EchoAge = true, int(e.tickCount-link.echoTick)
		}
		voters = append(voters, voter)
	}
	return voters
}

func (e *engine) stepDown(reason health.Verdict) {
	e.logger.Warn("the leader resigns", "reason", string(reason), "term", e.state.Term)
	// The library has no call for this. A leader steps down after a whole election timeout without input.
	for range 2 * electionTicks {
		if e.raft.BasicStatus().RaftState == raft.StateLeader {
			e.raft.Tick()
		}
	}
	e.dispatchOutput()
	e.transport.Broadcast(transport.KindResignation, nil)
}

func (e *engine) isDelayedCandidacy(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote && e.health.IsCandidacyDelayed(e.observeVoters())
}

// compareWithCandidate is positive if the log up to index is more recent than that of the candidate in request.
func (e *engine) compareWithCandidate(index uint64, request *raftpb.Message) int {
	return cmp.Or(cmp.Compare(e.log.getTerm(index), request.GetLogTerm()), cmp.Compare(index, request.GetIndex()))
}
