package consensus

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/testutil"
)

// countTicksUntilResignation evaluates the leader with an entry that no follower stores, for at most maxCount ticks.
func (c *testCluster) countTicksUntilResignation(maxCount int, prepare func(*engine)) (count int) {
	c.updateEngine(raft.StateLeader, func(e *engine) {
		e.evaluateHealthWithContact()
		clear(e.followers)
		prepare(e)
		_ = e.raft.Propose(nil)
		e.dispatchOutput()
		for ; e.role == raft.StateLeader && count < maxCount; count++ {
			e.evaluateHealthWithContact()
		}
		require.True(c.t, e.role == raft.StateLeader || e.health.GetTimeoutTicks() > health.ResignationTicks)
	})
	return count
}

func TestLeaderAwaitsTwoWritesToADiskLikeItsOwn(t *testing.T) {
	testutil.Simulate(t, testLeaderAwaitsTwoWritesToADiskLikeItsOwn)
}

func testLeaderAwaitsTwoWritesToADiskLikeItsOwn(t *testing.T) {
	c := startCluster(t, 3, Config{})
	require.Greater(t, c.countTicksUntilResignation(math.MaxInt, func(e *engine) { e.lastWriteTicks = 70 }), health.ResignationTicks+2*70)
}

func TestLeaderAwaitsTheDisksOfAnEchoingMajority(t *testing.T) {
	testutil.Simulate(t, testLeaderAwaitsTheDisksOfAnEchoingMajority)
}

func testLeaderAwaitsTheDisksOfAnEchoingMajority(t *testing.T) {
	c := startCluster(t, 3, Config{})
	require.Greater(t, c.countTicksUntilResignation(math.MaxInt, func(e *engine) {
		follower := e.routes[e.id%3+1]
		e.getFollower(follower.ID).activityEndTick, e.links[follower.Name].echoTick = e.tickCount+1, e.tickCount
	}), int(writeTimeout/tickInterval))
}

func TestSnapshotProgressPostponesResignation(t *testing.T) {
	testutil.Simulate(t, testSnapshotProgressPostponesResignation)
}

func testSnapshotProgressPostponesResignation(t *testing.T) {
	c := startCluster(t, 3, Config{})
	const maxCount = 100 * health.ResignationTicks
	require.Equal(t, maxCount, c.countTicksUntilResignation(maxCount, func(e *engine) {
		*e.getFollower(e.id%3 + 1) = followerState{activityEndTick: e.tickCount + 1, snapshotTime: time.Now().Add(time.Hour)}
	}))
}

func TestLearnerWithAConstantLagCatchesUp(t *testing.T) {
	// One entry commits in each tick.
	for _, lagTicks := range []uint64{0, 2, 20, 200} {
		var round catchUpRound
		for tick := uint64(1000); !round.recordProgress(tick-lagTicks, tick, tick); tick++ {
			require.Less(t, tick, 1000+10*lagTicks)
		}
	}
	var round catchUpRound
	for tick := range uint64(1000) {
		require.False(t, round.recordProgress(5, 10, tick), "the learner stores nothing")
	}
}

// delayFollowerWrites makes the followers' last writes look slow, and delays their next ones. It returns the leader's index.
func (c *testCluster) delayFollowerWrites(delay time.Duration) (leader int) {
	leader = c.waitForLeader()
	for index, replica := range c.listRunning() {
		if e := replica.engine.Load(); index != leader {
			wake := e.writerWake
			c.suspendWrites(index)
			e.update(func() { e.lastWriteTicks = int(writeTimeout / 2 / tickInterval) })
			time.AfterFunc(delay, func() {
				e.update(func() { e.writerWake = wake })
				wakeWorker(wake)
			})
		}
	}
	c.waitForTicks(leader, 4*probeIntervalTicks)
	return leader
}

func TestRemovalAwaitsSlowDisks(t *testing.T) {
	testutil.Simulate(t, testRemovalAwaitsSlowDisks)
}

func testRemovalAwaitsSlowDisks(t *testing.T) {
	c := startCluster(t, 3, Config{})
	term := c.getReplica(0).GetStatus().Term
	leader := c.delayFollowerWrites(3 * logStateTimeout)
	count, isStorageChecked := c.getReplica((leader+1)%3).engine.Load().countUnusableVoters(t.Context(), c.getReplica(0).GetMembers())
	if status := c.getReplica(leader).GetStatus(); status.Term != term || status.Role != RoleLeader {
		t.Skip("an election interrupted the check")
	}
	require.Zero(t, count)
	require.True(t, isStorageChecked)
}

func TestLeadershipTransferAwaitsSlowDisks(t *testing.T) {
	testutil.Simulate(t, testLeadershipTransferAwaitsSlowDisks)
}

func testLeadershipTransferAwaitsSlowDisks(t *testing.T) {
	testutil.WaitUntil(t, "a transfer that meets no election succeeds", func() bool {
		c := newTestCluster(t, Config{})
		c.startFirstReplicas(3)
		defer c.killReplicas(0, 1, 2)
		e := c.getReplica(c.delayFollowerWrites(5 * transferTimeout)).engine.Load()
		e.transferLeadership()
		leaderName := e.getStatus().Leader
		return leaderName != "" && leaderName != e.transport.Name()
	})
}

func TestHungLocalDiskExtendsNoTimeout(t *testing.T) {
	testutil.Simulate(t, testHungLocalDiskExtendsNoTimeout)
}

func testHungLocalDiskExtendsNoTimeout(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.suspendWrites(0)
	e := c.getReplica(0).engine.Load()
	e.update(func() { e.activeWrite.isRequired, e.ticksSinceWrite, e.lastWriteTicks = true, 0, 0 })
	ctx, cancel := e.node.WithCommitTimeout(t.Context(), time.Second, 4)
	defer cancel()
	testutil.Receive(t, ctx.Done())
	require.NoError(t, e.ctx.Err(), "the timeout must expire before writeTimeout stops the engine")
}

func TestOnlyRepeatedSlowConfirmationsExtendTheQuorumTimeout(t *testing.T) {
	for confirmationTicks, expectedTicks := range map[[2]int]int{{1, 1}: 40, {500, 1}: 40, {1, 500}: 40, {56, 60}: 112, {500, 500}: 200} {
		e := &engine{}
		e.leaderID, e.confirmationTicks, e.ticksSinceQuorum = 1, confirmationTicks, expectedTicks
		require.False(t, e.isQuorumLost(), confirmationTicks)
		e.ticksSinceQuorum++
		require.True(t, e.isQuorumLost(), confirmationTicks)
	}
}
