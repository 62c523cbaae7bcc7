package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

// A Role is a replica's part in consensus.
type Role string

// The roles. A replica neither stores entries nor answers in the last four.
const (
	RoleLeader    Role = "leader"
	RoleFollower  Role = "follower"
	RoleCandidate Role = "candidate"
	RoleLearner   Role = "learner"
	RoleRelay     Role = "relay"
	// RoleVerifying means that the replica has restarted and checks that its disk is current.
	RoleVerifying Role = "verifying"
	// RoleJoining means that the replica has no usable state and waits for a majority to admit it.
	RoleJoining Role = "joining"
	// RoleStorageFailed means that the replica cannot write to its disk, and keeps trying.
	RoleStorageFailed Role = "storage_failed"
	RoleStopped       Role = "stopped"
)

// Status is a replica's own view of consensus.
type Status struct {
	Name                            string
	Role                            Role
	Leader                          string // The leader's name, if one is known.
	Detail                          string // Why the replica cannot take part, if it cannot.
	ID, ClusterID, Epoch            uint64
	Term, CommitIndex, AppliedIndex uint64
	// HasQuorum means that the replica recently reached a majority, and accepts requests.
	HasQuorum bool
	// HasFailedSnapshot means that the last snapshot could not be written. The replica keeps its role while its disk is not full.
	HasFailedSnapshot bool
}

// GetStatus returns the local status. It needs no quorum.
func (n *Node) GetStatus() Status {
	status := *n.idleStatus.Load()
	if e := n.engine.Load(); e != nil {
		status = e.getStatus()
	}
	status.Name, status.HasFailedSnapshot = n.config.Transport.Name(), n.snapshotErr.Load() != nil
	return status
}

// HasQuorum returns Status.HasQuorum. It takes no lock, so thousands of requests can call it without delaying Raft.
func (n *Node) HasQuorum() bool {
	e := n.engine.Load()
	return e != nil && e.hasQuorum.Load()
}

// IsLeader is a hint that takes no lock.
func (n *Node) IsLeader() bool {
	e := n.engine.Load()
	return e != nil && e.isLeader.Load()
}

// GetQuorumContactTime returns the latest time since which a majority of the voters has sent this replica any message.
// Unlike GetConfirmedTime, it advances during an election and while the applier lags. It is zero without usable state,
// and while CheckCompletion fails.
func (n *Node) GetQuorumContactTime() time.Time {
	if n.engine.Load() == nil || !n.isComplete() {
		return time.Time{}
	}
	return getQuorumContactTime(n.config.Transport, n.membership.Load().ListVoters())
}

func getQuorumContactTime(peers *transport.Transport, voters []Member) time.Time {
	if len(voters) == 0 {
		return time.Time{}
	}
	var times []time.Time
	for _, voter := range voters {
		times = append(times, peers.GetContactTime(voter.Name))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2]
}

func (e *engine) getStatus() Status {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	status := Status{
		Role: e.getRole(), Leader: e.routes[e.leaderID].Name,
		ID: e.id, ClusterID: e.clusterID, Epoch: e.epoch,
		Term: e.state.Term, CommitIndex: e.state.Commit, AppliedIndex: e.applied.Index,
		HasQuorum: e.computeHasQuorum(),
	}
	if e.leaderID == raft.None && e.isOwnLogBehindCommitProofs() {
		status.Detail = fmt.Sprintf("waiting for a replica that holds log index %d, which a witness saw committed",
			e.node.commitProofs.getLatest().Index)
	}
	if err := e.node.snapshotErr.Load(); err != nil {
		status.Detail = "the last snapshot failed: " + (*err).Error()
	}
	if e.stagingErr != nil {
		status.Role, status.Detail = RoleStorageFailed, e.stagingErr.Error()
	}
	return status
}

func (e *engine) computeHasQuorum() bool { return e.leaderID != raft.None && !e.isQuorumLost() }

func (e *engine) getRole() Role {
	self, _ := e.members.FindByID(e.id)
	switch {
	case !e.isVerified:
		return RoleVerifying
	case self.Relay:
		return RoleRelay
	case !self.Voter:
		return RoleLearner
	case e.role == raft.StateLeader:
		return RoleLeader
	case e.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}
