package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// activityTimeoutTicks is how long a follower counts as active after its last response.
const activityTimeoutTicks = uint64(2 * time.Second / tickInterval)

// A followerState is what a leader has observed of another member, beyond Raft's progress.
type followerState struct {
	// activityEndTick is activityTimeoutTicks after the last response to a heartbeat or an append.
	activityEndTick uint64
	// probeIndex is the last log index when the oldest unanswered link probe was sent, or 0 without one.
	probeIndex uint64
	// backlogTime is when the bulk stream to the member last made progress on a backlog.
	backlogTime time.Time
	// snapshotTime is when the member last received a part of the snapshot at snapshotIndex.
	snapshotTime  time.Time
	snapshotIndex uint64
	round         catchUpRound
	relayState
}

// getIdleDuration returns the time since the member last received a part of its backlog or of a snapshot.
func (f *followerState) getIdleDuration() time.Duration {
	return min(time.Since(f.backlogTime), time.Since(f.snapshotTime))
}

// getFollower returns the state of the member with the Raft id, and creates it if it is missing.
func (e *engine) getFollower(id uint64) *followerState {
	if e.followers[id] == nil {
		e.followers[id] = &followerState{}
	}
	return e.followers[id]
}

// recordResponse must precede Raft's handling of message.
func (e *engine) recordResponse(message *raftpb.Message) {
	isAppendResponse := message.GetType() == raftpb.MsgAppResp
	if !isAppendResponse && message.GetType() != raftpb.MsgHeartbeatResp {
		return
	}
	e.getFollower(message.GetFrom()).activityEndTick = e.tickCount + activityTimeoutTicks
	if isAppendResponse {
		e.getFollower(message.GetFrom()).acceptedTerm = 0
	}
	if isAppendResponse && !message.GetReject() {
		e.getFollower(message.GetFrom()).acceptedTerm = message.GetTerm()
		e.recordProbeProgress(message.GetFrom(), message.GetIndex())
	}
}

func (e *engine) getProgress(id uint64) (result tracker.Progress) {
	e.raft.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			result = progress
		}
	})
	return result
}

func (e *engine) isActive(id uint64) bool { return e.tickCount < e.getFollower(id).activityEndTick }

// isReplicating reports, on the leader, whether the member with id stores new entries. A reachable replica may
// lack an engine, or wait for a snapshot.
func (e *engine) isReplicating(id uint64) bool {
	return id == e.id || (e.isActive(id) && e.getProgress(id).State == tracker.StateReplicate)
}

// countReachableVoters includes this replica. Only the leader knows which of the others take part in Raft.
func (n *Node) countReachableVoters() (count uint64) {
	e := n.engine.Load()
	if e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
	}
	isLeader := e != nil && e.role == raft.StateLeader
	for _, voter := range n.GetMembership().ListVoters() {
		if n.config.Transport.IsResponsive(voter.Name) && (!isLeader || e.isReplicating(voter.ID)) {
			count++
		}
	}
	return count
}

// countUnreachable returns how many of members do not vote, and send this replica no messages.
func (n *Node) countUnreachable(members []Member) (count uint64) {
	for _, member := range members {
		if !member.Voter && !n.config.Transport.IsResponsive(member.Name) {
			count++
		}
	}
	return count
}
