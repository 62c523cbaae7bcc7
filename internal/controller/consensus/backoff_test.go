package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/testutil"
)

func TestTimeoutsGrowWithRepeatedElectionsAndShrinkUnderALeader(t *testing.T) {
	var backoff electionBackoff
	for _, expected := range []int{1, 1, 2, 4, 8, 8} {
		backoff.recordTickWithLeader()
		backoff.recordNewTerm()
		require.Equal(t, expected, backoff.getFactor())
	}
	for _, expected := range []int{8, 4, 2, 1, 1} {
		for range stableLeaderTicks * expected {
			require.Equal(t, expected, backoff.getFactor())
			backoff.recordTickWithLeader()
		}
	}
	require.Zero(t, backoff)
}

func TestTimeoutsGrowFurtherWhileElectionsFail(t *testing.T) {
	var backoff electionBackoff
	for _, expected := range []int{1, 1, 2, 4, 8, 16, 32, 64, 64} {
		backoff.recordNewTerm()
		require.Equal(t, expected, backoff.getFactor())
	}
	backoff.recordTickWithLeader()
	require.Equal(t, 8, backoff.getFactor())
}

func TestLeaderAwaitsItsQuorumLongerAfterRepeatedElections(t *testing.T) {
	testutil.Simulate(t, testLeaderAwaitsItsQuorumLongerAfterRepeatedElections)
}

func testLeaderAwaitsItsQuorumLongerAfterRepeatedElections(t *testing.T) {
	c := startCluster(t, 3, Config{})
	// No heartbeat response arrives while the mutex is held.
	c.updateEngine(raft.StateLeader, func(e *engine) {
		e.backoff.electionCount = toleratedElectionCount + maxDoublingCount
		e.raft.TransferLeader(e.id%3 + 1) // This restarts the period of the quorum check.
		startTick := e.tickCount
		for e.raft.BasicStatus().RaftState == raft.StateLeader {
			e.tickRaft()
			e.tickCount++
		}
		require.Greater(t, int(e.tickCount-startTick), (electionTicks-1)<<maxDoublingCount)
	})
	c.commitCommands(0, 1)
}
