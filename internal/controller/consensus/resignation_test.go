package consensus

import (
	"testing"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/testutil"
)

func TestPreVoteBeforeLeaderLossIsHandledAfterIt(t *testing.T) {
	testutil.Simulate(t, testPreVoteBeforeLeaderLossIsHandledAfterIt)
}

func testPreVoteBeforeLeaderLossIsHandledAfterIt(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateFollower, func(e *engine) {
		// The candidate's log is empty, so this replica answers with a campaign of its own.
		e.node.commitProofs.latest = Position{}
		candidateID := 6 - e.id - e.leaderID
		e.handleMessage(&raftpb.Message{Type: raftpb.MsgPreVote.Enum(), From: &candidateID, To: &e.id, Term: new(e.state.Term + 1)})
		e.dispatchOutput()
		require.Equal(t, raft.StateFollower, e.role)
		e.forgetLeader()
		e.dispatchOutput()
		require.Equal(t, raft.StatePreCandidate, e.role)
	})
	c.commitCommands(0, 1)
}

func TestWrongSuspicionKeepsTheLeaderAndLengthensTheTimeout(t *testing.T) {
	testutil.Simulate(t, testWrongSuspicionKeepsTheLeaderAndLengthensTheTimeout)
}

func testWrongSuspicionKeepsTheLeaderAndLengthensTheTimeout(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateFollower, func(e *engine) {
		term, leaderID := e.state.Term, e.leaderID
		changeCount := metricstest.ToFloat64(e.node.metrics.leaderChangeCount)
		e.forgetLeader()
		e.startCampaign()
		e.dispatchOutput()
		e.handleMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, To: &e.id, Term: &term})
		e.dispatchOutput()
		require.Equal(t, term, e.state.Term)
		require.Equal(t, leaderID, e.leaderID)
		require.Equal(t, changeCount, metricstest.ToFloat64(e.node.metrics.leaderChangeCount))
		require.GreaterOrEqual(t, e.health.GetSuspicionTicks(), 2*health.SuspicionTicks)
	})
}

func TestReelectionOfTheSameLeaderIsCounted(t *testing.T) {
	testutil.Simulate(t, testReelectionOfTheSameLeaderIsCounted)
}

func testReelectionOfTheSameLeaderIsCounted(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateFollower, func(e *engine) {
		changeCount := metricstest.ToFloat64(e.node.metrics.leaderChangeCount)
		e.handleMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(e.leaderID), To: &e.id, Term: new(e.state.Term + 1)})
		e.dispatchOutput()
		require.Equal(t, changeCount+1, metricstest.ToFloat64(e.node.metrics.leaderChangeCount))
	})
}

func TestLeaderThatHearsFromNoMajorityStepsDown(t *testing.T) {
	testutil.Simulate(t, testLeaderThatHearsFromNoMajorityStepsDown)
}

func testLeaderThatHearsFromNoMajorityStepsDown(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.updateEngine(raft.StateLeader, func(e *engine) {
		members := e.members
		defer func() { e.members = members }()
		e.members.Members = []Member{{Name: e.transport.Name(), Voter: true}, {Name: "silent", Voter: true}}
		e.health, e.backoff = health.State{}, electionBackoff{}
		for range health.SuspicionTicks {
			e.tickHealth()
		}
		require.Equal(t, raft.StateFollower, e.role)
	})
	c.commitCommands(0, 1)
}
