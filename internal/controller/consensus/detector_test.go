package consensus

import (
	"testing"
	"time"

	metricstest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/testutil"
)

// A detectorDriver runs a failureDetector on a simulated clock.
type detectorDriver struct {
	failureDetector
	now, contactTime time.Time
}

func (d *detectorDriver) advanceClock(duration time.Duration) (isSuspect bool) {
	d.now = d.now.Add(duration)
	return d.recordTick(d.now, d.contactTime)
}

func (d *detectorDriver) receiveHeartbeats(count int) {
	for range count {
		d.contactTime = d.now.Add(time.Millisecond)
		d.advanceClock(tickInterval)
	}
}

// countTicksUntilSuspicion works on a copy of the driver.
func countTicksUntilSuspicion(d detectorDriver) int {
	count := 1
	for !d.advanceClock(tickInterval) {
		count++
	}
	return count + 1
}

func TestSuspicionTimeoutFollowsRecentStalls(t *testing.T) {
	d := detectorDriver{now: time.Unix(1, 0)}
	d.receiveHeartbeats(100)
	require.Equal(t, minSuspicionTicks, countTicksUntilSuspicion(d))

	for range 3 {
		require.False(t, d.advanceClock(tickInterval))
	}
	d.receiveHeartbeats(1)
	require.Equal(t, 8, countTicksUntilSuspicion(d), "after a silence of 4 ticks")

	require.False(t, d.advanceClock(time.Minute), "a pause of this process is no failure of the leader")
	d.receiveHeartbeats(1)
	require.Equal(t, 8, countTicksUntilSuspicion(d), "after a pause of this process")

	require.False(t, d.advanceClock(minPauseDuration/2))
	d.receiveHeartbeats(1)
	require.Equal(t, 2*electionTicks, countTicksUntilSuspicion(d), "after a stall of this process")

	d.receiveHeartbeats(electionTicks * stallDecayTicks)
	require.Equal(t, minSuspicionTicks, countTicksUntilSuspicion(d))
}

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
		require.GreaterOrEqual(t, e.detector.stallTicks, minSuspicionTicks)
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
		e.detector, e.backoff = failureDetector{silentTicks: minSuspicionTicks - 1}, electionBackoff{}
		e.tickFailureDetector()
		require.Equal(t, raft.StateFollower, e.role)
	})
	c.commitCommands(0, 1)
}
