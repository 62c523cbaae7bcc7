package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/testutil"
)

func TestStartupEndsWhenCurrentOrWhenLogStateIsOverdue(t *testing.T) {
	testutil.Simulate(t, testStartupEndsWhenCurrentOrWhenLogStateIsOverdue)
}

func testStartupEndsWhenCurrentOrWhenLogStateIsOverdue(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(0, 1)
	c.killReplicas(0, 1, 2)
	c.template.Seeds = []string{c.peers.GetAddress(0), c.peers.GetAddress(1), c.peers.GetAddress(2)}
	c.template.CommitProofTimeout = time.Hour
	c.startReplica(0)
	c.startReplica(1)
	testutil.Receive(t, c.getReplica(0).StartupDone())
	require.Equal(t, RoleVerifying, c.getReplica(0).GetStatus().Role)
	c.startReplica(2)
	testutil.Receive(t, c.getReplica(2).StartupDone())
	c.waitForConvergence()
}

func TestCommitProofTimeoutStartsWhenSwitchesAreAccepted(t *testing.T) {
	n := &Node{config: Config{CommitProofTimeout: time.Hour}, commitProofGate: newGate()}
	e := &engine{node: n, tickCount: uint64(2 * time.Hour / tickInterval)}
	require.False(t, e.isLogStateWaitOver())
	n.commitProofGate.open()
	require.False(t, e.isLogStateWaitOver())
	n.commitProofGate.openTime = time.Now().Add(-time.Hour)
	require.True(t, e.isLogStateWaitOver())
}

func TestLogStateIsIncompleteUntilMembershipChangesAreReplayed(t *testing.T) {
	change := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(5))}
	contents := raftstore.Contents{State: raftstore.State{Commit: 5}, Snapshot: &raftstore.Snapshot{}, Entries: []*raftpb.Entry{change}}
	e := &engine{node: &Node{config: Config{CommitProofTimeout: time.Hour}}, id: 1, verification: newVerification(contents)}
	e.latestMembers.Members = []Member{{Name: "local", ID: 1, Voter: true}, {Name: "peer", ID: 2, Voter: true}}
	e.checkedPeers["peer"] = true
	e.applied.Index = 4
	require.False(t, e.isLogStateWaitOver())
	e.applied.Index = 5
	require.True(t, e.isLogStateWaitOver())
}

func TestRequestsAwaitTheEndOfTheStartup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{commitProofGate: newGate(), engineGate: newGate()}
		expected := &engine{}
		time.AfterFunc(time.Second, func() {
			n.engine.Store(expected)
			n.engineGate.open()
		})
		actual, err := n.waitForEngine(t.Context())
		require.NoError(t, err)
		require.Same(t, expected, actual)
	})
}

func TestSnapshotBesideAnUnusableLogIsNotInstalled(t *testing.T) {
	testutil.Simulate(t, testSnapshotBesideAnUnusableLogIsNotInstalled)
}

func testSnapshotBesideAnUnusableLogIsNotInstalled(t *testing.T) {
	c := startCluster(t, 1, Config{SnapshotEntryCount: 4})
	testutil.WaitUntil(t, "a snapshot is saved", func() bool {
		c.commitCommands(0, 4)
		return c.getReplica(0).engine.Load().log.getFirstIndex() > 4
	})
	c.killReplicas(0)
	require.NoError(t, os.Remove(filepath.Join(c.getDirectory(0), "state", "end-mark")))
	c.startReplica(0)
	c.waitForRole(0, RoleJoining)
	commands, _ := c.getReplica(0).list.getState()
	require.Empty(t, commands)
}
