package consensus

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

// failStorage makes the running replica's attempts to open its log fail with an I/O error, until repair is called.
func (c *testCluster) failStorage(index int) (repair func()) {
	path := filepath.Join(c.getDirectory(index), "unreadable")
	markPath := filepath.Join(c.getDirectory(index), "state", "end-mark")
	require.NoError(c.t, os.Mkdir(path, 0o700))
	exchangePaths := func() {
		require.NoError(c.t, unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, markPath, unix.RENAME_EXCHANGE))
	}
	e := c.getReplica(index).engine.Load()
	exchangePaths()
	e.stop(unix.EIO)
	c.waitForRole(index, RoleStorageFailed)
	return exchangePaths
}

func TestLeaderThatServedARemovalAwaitsNoEchoFromItself(t *testing.T) {
	testutil.Simulate(t, testLeaderThatServedARemovalAwaitsNoEchoFromItself)
}

func testLeaderThatServedARemovalAwaitsNoEchoFromItself(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.killReplicas(2)
	for index := range 2 {
		c.requireRejectedRemoval(index, 1-index)
	}
	c.updateEngine(raft.StateLeader, func(e *engine) {
		clear(e.followers)
		for range 2 * health.ResignationTicks {
			for _, name := range []string{transporttest.GetName(0), transporttest.GetName(1)} {
				if name != e.transport.Name() {
					e.links[name].echoTick = e.tickCount
				}
			}
			e.evaluateHealthWithContact()
			e.tickCount++
		}
		require.Equal(t, raft.StateLeader, e.role)
	})
}

func TestVoterWithFailedStorageIsNotCountedAsReachable(t *testing.T) {
	testutil.Simulate(t, testVoterWithFailedStorageIsNotCountedAsReachable)
}

func testVoterWithFailedStorageIsNotCountedAsReachable(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.failStorage(2)
	testutil.WaitUntil(t, "the leader hears the failed voter and does not count it", func() bool {
		c.getReplica(2).config.Transport.Broadcast(transport.KindStateSummary, nil)
		leader := c.getReplica(c.waitForLeader())
		return leader.config.Transport.IsResponsive(transporttest.GetName(2)) && leader.countReachableVoters() == 2
	})
}

func TestHungDiskIsReportedAsFailedStorage(t *testing.T) {
	testutil.Simulate(t, testHungDiskIsReportedAsFailedStorage)
}

func testHungDiskIsReportedAsFailedStorage(t *testing.T) {
	c := startCluster(t, 1, Config{})
	e := c.getReplica(0).engine.Load()
	c.hangDisk(0, DiskAppend)
	e.update(e.requireWrite)
	c.waitForRole(0, RoleStorageFailed)
}

func TestSilentFollowerIsNoSuccessor(t *testing.T) {
	testutil.Simulate(t, testSilentFollowerIsNoSuccessor)
}

func testSilentFollowerIsNoSuccessor(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for offset := range 2 {
		// The first round silences the follower after the leader, and the second the one before it.
		silent := (c.waitForLeader() + 1 + offset) % 3
		c.blockTransfers(func(t transfer) bool { return t.sourceIndex == silent })
		for index := range 3 {
			c.waitForTicks(index, activityTimeoutTicks+1)
		}
		c.updateEngine(raft.StateLeader, func(e *engine) {
			require.NotEqual(t, transporttest.GetName(silent), e.routes[e.selectSuccessor(e.listReplicatingFollowers())].Name)
		})
		c.unblockTransfers()
		c.waitForConvergence()
	}
}
