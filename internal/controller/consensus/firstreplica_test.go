package consensus

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func TestRolledBackFirstReplicaCommitsNothingBelowTheExpectedVoterCount(t *testing.T) {
	testutil.Simulate(t, testRolledBackFirstReplicaCommitsNothingBelowTheExpectedVoterCount)
}

func testRolledBackFirstReplicaCommitsNothingBelowTheExpectedVoterCount(t *testing.T) {
	c := newTestCluster(t, Config{ExpectedVoterCount: 3})
	rollBackDisk := c.captureDisk(0)
	c.startFirstReplicas(3)
	c.commitCommands(0, 1)
	c.template.CompletionIndex = c.getReplica(0).GetCompletionIndex()
	c.killReplicas(0, 1, 2)
	rollBackDisk()
	c.startReplica(0)
	c.waitForRole(0, RoleLeader)
	require.ErrorIs(t, c.proposeCommand(c.getReplica(0)), ErrRefused)
	require.ErrorIs(t, c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(1)), ErrRefused)
	// These three decide whether switches take the replica for a current one.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, c.getReplica(0).WaitReady(ctx), ErrRefused)
	require.Zero(t, c.getReplica(0).GetConfirmedTime())
	require.Zero(t, c.getReplica(0).GetQuorumContactTime())
}

func TestRolledBackFirstReplicaConfirmsNoRemoval(t *testing.T) {
	testutil.Simulate(t, testRolledBackFirstReplicaConfirmsNoRemoval)
}

func testRolledBackFirstReplicaConfirmsNoRemoval(t *testing.T) {
	c := startCluster(t, 1, Config{ExpectedVoterCount: 3})
	c.retryRequest("replica 1 is added", func(ctx context.Context) error { return c.getReplica(0).AddMember(ctx, c.getMember(1), 0) })
	c.waitUntilStored(0)
	c.killReplicas(0)
	rollBackDisk := c.captureDisk(0)
	c.startFirstReplicas(3)
	c.killReplicas(0, 1, 2)
	rollBackDisk()
	c.startReplica(0)
	c.retryRequest("the replica is current", c.getReplica(0).WaitCurrent)
	require.ErrorIs(t, c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(1)), ErrRefused)
}

func TestCompleteClusterMayShrinkBelowTheExpectedVoterCount(t *testing.T) {
	testutil.Simulate(t, testCompleteClusterMayShrinkBelowTheExpectedVoterCount)
}

func testCompleteClusterMayShrinkBelowTheExpectedVoterCount(t *testing.T) {
	c := startCluster(t, 2, Config{ExpectedVoterCount: 2, SnapshotEntryCount: 4})
	testutil.WaitUntil(t, "replica 1 is removed", func() bool {
		return errors.Is(c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(1)), ErrUnknownMember)
	})
	require.ErrorIs(t, c.waitForExit(1), ErrRemoved)
	c.commitCommands(0, 20)
	c.template.CompletionIndex = c.getReplica(0).GetCompletionIndex()
	c.killReplicas(0)
	c.startReplica(0)
	c.commitCommands(0, 1)
}

func TestFirstStartWaitsForPeers(t *testing.T) {
	testutil.Simulate(t, testFirstStartWaitsForPeers)
}

func testFirstStartWaitsForPeers(t *testing.T) {
	c := startCluster(t, 1, Config{CommitProofTimeout: time.Hour})
	e := c.getReplica(0).engine.Load()
	e.update(func() { require.GreaterOrEqual(t, e.tickCount, uint64(firstStartTicks)) })
}

func TestWaitForLongerLogIsBounded(t *testing.T) {
	e := &engine{verification: verification{peerLogs: map[string]peerLog{}}}
	e.latestMembers.Members = []Member{{Name: "holder", ID: 2, Voter: true}}
	preVote := &raftpb.Message{LogTerm: new(uint64(2)), Index: new(uint64(9))}
	for ; e.tickCount <= longerLogWaitTicks; e.tickCount++ {
		e.recordPeerLog("holder", peerLogState{})
		require.False(t, e.awaitsLongerLog(preVote))
		e.recordPeerLog("holder", peerLogState{LogEnd: Position{Term: 3, Index: 5}})
		require.Equal(t, e.tickCount < longerLogWaitTicks, e.awaitsLongerLog(preVote))
	}
}
