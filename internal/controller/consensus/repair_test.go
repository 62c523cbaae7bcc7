package consensus

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// deleteSnapshot stops the replica with index and leaves it a repairable state.
func (c *testCluster) deleteSnapshot(index int) {
	c.killReplicas(index)
	require.NoError(c.t, os.Remove(filepath.Join(c.getDirectory(index), "state", "snapshot")))
}

func TestRepairableReplicaKeepsItsVoteDespiteAMajority(t *testing.T) {
	testutil.Simulate(t, testRepairableReplicaKeepsItsVoteDespiteAMajority)
}

func testRepairableReplicaKeepsItsVoteDespiteAMajority(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(2, 2)
	expected := c.getReplica(2).GetMembership()
	c.deleteSnapshot(2)
	c.commitCommands(0, 2)
	c.startReplica(2)
	c.waitForConvergence()
	require.Equal(t, expected, c.getReplica(2).GetMembership())
	c.killReplicas(1)
	c.commitCommands(2, 1)
}

func TestRemovedReplicaWithARepairableStateExits(t *testing.T) {
	testutil.Simulate(t, testRemovedReplicaWithARepairableStateExits)
}

func testRemovedReplicaWithARepairableStateExits(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.deleteSnapshot(2)
	testutil.WaitUntil(t, "replica 2 is removed", func() bool {
		return errors.Is(c.getReplica(0).RemoveMember(t.Context(), c.getMember(2).Name), ErrUnknownMember)
	})
	c.template.Seeds = []string{c.peers.GetAddress(0), c.peers.GetAddress(1)}
	c.startReplica(2)
	require.ErrorIs(t, c.waitForExit(2), ErrRemoved)
}

func TestJoinFollowsAFailedRepair(t *testing.T) {
	testutil.Simulate(t, testJoinFollowsAFailedRepair)
}

func testJoinFollowsAFailedRepair(t *testing.T) {
	c := startCluster(t, 2, Config{})
	clusterID := c.getReplica(1).GetStatus().ClusterID
	directory, err := durable.LockDirectory(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	// Every repair fails in this empty directory. No member has the id, so none is due early.
	node := &Node{config: c.getReplica(1).config, directory: directory}
	s := &repairSchedule{
		node: node, isCorrupt: true, postponesJoin: true, id: 9, header: raftstore.Header{ClusterID: clusterID}, nextTime: time.Now().Add(time.Hour),
	}
	running, stopped := c.peers.GetAddress(0), c.peers.GetAddress(2)
	actual, _ := s.attemptRepair(t.Context(), []string{running, stopped})
	require.Empty(t, actual)
	s.nextTime = time.Time{}
	testutil.WaitUntil(t, "the replica may join", func() bool {
		actual, _ = s.attemptRepair(t.Context(), []string{running, stopped})
		return len(actual) > 0
	})
	require.Equal(t, []string{running}, actual)
	s.storageErr, s.nextTime = raftstore.ErrStorage, time.Now().Add(time.Hour)
	actual, _ = s.attemptRepair(t.Context(), []string{running, stopped})
	require.Empty(t, actual)
}

func TestEarlyRepairNeedsAllVotersOrANewSource(t *testing.T) {
	remote := peerLogState{ClusterID: 7, Membership: Membership{Index: 1, Members: []Member{
		{ID: 1, Voter: true, PeerAddress: "a"}, {ID: 2, Voter: true, PeerAddress: "b"}, {ID: 3, Voter: true, PeerAddress: "c"},
	}}}
	one, both := map[string]peerLogState{"a": remote}, map[string]peerLogState{"a": remote, "b": remote}
	s := &repairSchedule{id: 3, header: raftstore.Header{ClusterID: 7}}
	require.False(t, s.isDueEarly(nil))
	require.False(t, s.isDueEarly(one))
	require.True(t, s.isDueEarly(both))
	s.hasFailed, s.failedSources = true, []string{"a"}
	require.False(t, s.isDueEarly(one))
	require.True(t, s.isDueEarly(both))
}

// newDamagedNode is deleteSnapshot, and returns a node with that replica's directory and address that does not run.
func (c *testCluster) newDamagedNode(index int, seeds ...string) *Node {
	c.deleteSnapshot(index)
	peers := transport.New(c.peers.NewConfig(index, pki.Identity{Role: pki.RoleReplica, Name: transporttest.GetName(index)}))
	node, err := New(Config{Directory: c.getDirectory(index), Transport: peers, Seeds: seeds, Logger: testutil.NewLogger(c.t)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { node.directory.Close() })
	transporttest.Run(c.t, peers)
	return node
}

func TestRepairEndsAtAStorageError(t *testing.T) {
	testutil.Simulate(t, testRepairEndsAtAStorageError)
}

func testRepairEndsAtAStorageError(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(2, 2)
	c.waitForConvergence()
	node := c.newDamagedNode(2, c.peers.GetAddress(0), c.peers.GetAddress(1))
	// A fetch from the second source would succeed.
	failFirstFetch := sync.OnceFunc(func() { testutil.RedirectDescriptors(t, c.waitForStagedFile(0), "/dev/full") })
	node.config.DiskHook = func(DiskOperation) error {
		failFirstFetch()
		return nil
	}
	require.ErrorIs(t, node.repairState(t.Context()), raftstore.ErrStorage)
}

func TestReplacedReplicaIsRejectedWhileItsDiskRefusesTheRepair(t *testing.T) {
	testutil.Simulate(t, testReplacedReplicaIsRejectedWhileItsDiskRefusesTheRepair)
}

func testReplacedReplicaIsRejectedWhileItsDiskRefusesTheRepair(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(2, 2)
	source := c.peers.GetAddress(0)
	node := c.newDamagedNode(2, source)
	s := node.newRepairSchedule(raftstore.ErrCorrupt)
	s.storageErr, s.nextTime, s.hasFailed, s.failedSources = raftstore.ErrStorage, time.Now().Add(time.Hour), true, []string{source}
	mayJoin := func() bool {
		addresses, _ := s.attemptRepair(t.Context(), []string{source})
		return len(addresses) > 0
	}
	require.False(t, mayJoin())
	replacement := Member{Name: transporttest.GetName(2), PeerAddress: c.peers.GetAddress(3)}
	c.retryRequest("the replacement is added", func(ctx context.Context) error { return c.getReplica(0).AddMember(ctx, replacement, 0) })
	request := joinRequest{PeerAddress: c.peers.GetAddress(2), Nonce: "nonce"}
	testutil.WaitUntil(t, "the join is rejected", func() bool {
		if !mayJoin() {
			return false
		}
		fatal, _ := errors.AsType[fatalError](node.joinThrough(t.Context(), source, request))
		return errors.Is(fatal.error, ErrRemoved)
	})
}
