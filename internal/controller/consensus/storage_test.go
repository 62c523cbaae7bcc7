package consensus

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func TestDiskThatHangsDuringASnapshotFetchIsReported(t *testing.T) {
	testutil.Simulate(t, testDiskThatHangsDuringASnapshotFetchIsReported)
}

func testDiskThatHangsDuringASnapshotFetchIsReported(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	c.compactBeyondReplica2()
	resumeDisk := c.hangDisk(2, DiskStage)
	c.startReplica(2)
	c.waitForRole(2, RoleStorageFailed)
	require.Equal(t, errDiskTimeout.Error(), c.getReplica(2).GetStatus().Detail)
	resumeDisk()
	c.waitForConvergence()
}

func TestFollowerWhoseDiskHangsIsNoSuccessor(t *testing.T) {
	testutil.Simulate(t, testFollowerWhoseDiskHangsIsNoSuccessor)
}

func testFollowerWhoseDiskHangsIsNoSuccessor(t *testing.T) {
	c := startCluster(t, 5, Config{})
	var leader *engine
	var hungName string
	c.updateEngine(raft.StateLeader, func(e *engine) {
		followers := slices.DeleteFunc(e.members.ListVoters(), func(voter Member) bool { return voter.ID == e.id })
		leader, hungName = e, followers[0].Name // The first of equal candidates is selected.
	})
	hungIndex := slices.IndexFunc(c.listRunning(), func(replica *testReplica) bool { return replica.GetStatus().Name == hungName })
	c.suspendWrites(hungIndex)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	require.NotEqual(t, c.getReplica(hungIndex).GetStatus().ID, leader.waitForSuccessor(ctx))
}

func TestBestLinkedFollowerWhoseDiskHangsIsNoSuccessor(t *testing.T) {
	testutil.Simulate(t, testBestLinkedFollowerWhoseDiskHangsIsNoSuccessor)
}

func testBestLinkedFollowerWhoseDiskHangsIsNoSuccessor(t *testing.T) {
	c, leader, hung, intact := startLinkFaultCluster(t)
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == intact && t.size > 4000 })
	c.waitForTicks(intact, uint64(health.ResignationTicks))
	c.suspendWrites(hung)
	ctx, cancel := context.WithTimeout(t.Context(), transferTimeout)
	defer cancel()
	require.NotEqual(t, c.getReplica(hung).GetStatus().ID, c.getReplica(leader).engine.Load().waitForSuccessor(ctx))
}

func TestVoterWhoseDiskHangsOutranksNobody(t *testing.T) {
	testutil.Simulate(t, testVoterWhoseDiskHangsOutranksNobody)
}

func testVoterWhoseDiskHangsOutranksNobody(t *testing.T) {
	c, leader, hung, _ := startLinkFaultCluster(t)
	waitForRank := func(expected health.Rank) {
		testutil.WaitUntil(t, "the follower reports the expected rank", func() (isReported bool) {
			e := c.getReplica(leader).engine.Load()
			e.update(func() { isReported = e.getLinkReport(transporttest.GetName(hung)).rank == expected })
			return isReported
		})
	}
	waitForRank(health.RankExchanges)
	c.suspendWrites(hung)
	e := c.getReplica(hung).engine.Load()
	e.update(func() { e.activeWrite.isRequired, e.ticksSinceWrite, e.lastWriteTicks = true, 0, 0 })
	waitForRank(health.RankIsolated)
	require.NoError(t, e.ctx.Err())
}

func TestPeerReportsAReplicaBehindACutLink(t *testing.T) {
	testutil.Simulate(t, testPeerReportsAReplicaBehindACutLink)
}

func testPeerReportsAReplicaBehindACutLink(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	server, running := (leader+1)%3, (leader+2)%3
	c.blockTransfers(func(t transfer) bool { return t.sourceIndex != leader && t.destinationIndex != leader })
	hasContact := func() bool { return c.getReplica(server).HasPeerContact(t.Context(), transporttest.GetName(running)) }
	testutil.WaitUntil(t, "the leader reports the running replica", hasContact)
	c.killReplicas(running)
	testutil.WaitUntil(t, "the leader does not report the stopped replica", func() bool { return !hasContact() })
}
