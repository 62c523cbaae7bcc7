package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// waitForTicks returns when the engine of the replica with index has ticked count times.
func (c *testCluster) waitForTicks(index int, count uint64) {
	e := c.getReplica(index).engine.Load()
	e.update(func() { count += e.tickCount })
	testutil.WaitUntil(c.t, "the ticks have passed", func() (hasPassed bool) {
		e.update(func() { hasPassed = e.tickCount >= count })
		return hasPassed
	})
}

// startEndlessFetch makes replica 2 fetch a snapshot into stagedPath. The transfer lasts until endTransfer is called.
func (c *testCluster) startEndlessFetch() (source int, stagedPath string, endTransfer func()) {
	c.compactBeyondReplica2()
	source = c.waitForLeader()
	c.killReplicas(1 - source)
	list := c.getReplica(source).list
	list.isSnapshotEndless.Store(true)
	c.template.SnapshotEntryCount = 0 // Replica 2 saves no snapshot of its own.
	endTransfer = func() { list.isSnapshotEndless.Store(false) }
	c.t.Cleanup(endTransfer)
	c.startReplica(2)
	return source, c.waitForStagedFile(1), endTransfer
}

// waitForStagedFile returns the path of replica 2's staged snapshot once that has at least minSize bytes.
func (c *testCluster) waitForStagedFile(minSize int64) (stagedPath string) {
	testutil.WaitUntil(c.t, "the transfer has started", func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.getDirectory(2), "temporary-snapshot-*"))
		stagedPath = strings.Join(paths, "")
		attributes, err := os.Stat(stagedPath)
		return err == nil && attributes.Size() >= minSize
	})
	return stagedPath
}

func TestFetchedSnapshotIsInstalledUnderALaterTerm(t *testing.T) {
	testutil.Simulate(t, testFetchedSnapshotIsInstalledUnderALaterTerm)
}

func testFetchedSnapshotIsInstalledUnderALaterTerm(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	source, stagedPath, endTransfer := c.startEndlessFetch()
	linkPath := filepath.Join(c.root, "first-transfer")
	require.NoError(t, os.Link(stagedPath, linkPath))
	term := c.getReplica(source).GetStatus().Term
	e := c.getReplica(source).engine.Load()
	e.update(func() { e.stepDown("test") })
	testutil.WaitUntil(t, "a later term starts", func() bool { return c.getReplica(2).GetStatus().Term > term })
	endTransfer()
	c.commitCommands(source, 1)
	expected, err := os.Stat(linkPath)
	require.NoError(t, err)
	actual, err := os.Stat(filepath.Join(c.getDirectory(2), "state", "snapshot"))
	require.NoError(t, err)
	require.True(t, os.SameFile(expected, actual), "the first transfer was discarded")
}

func TestFollowerThatCannotStoreItsSnapshotReportsFailedStorage(t *testing.T) {
	testutil.Simulate(t, testFollowerThatCannotStoreItsSnapshotReportsFailedStorage)
}

func testFollowerThatCannotStoreItsSnapshotReportsFailedStorage(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	_, stagedPath, endTransfer := c.startEndlessFetch()
	testutil.RedirectDescriptors(t, stagedPath, "/dev/full")
	c.waitForRole(2, RoleStorageFailed)
	require.Contains(t, c.getReplica(2).GetStatus().Detail, "temporary-snapshot-")
	endTransfer()
	c.waitForConvergence()
}

func TestLargeEntryIsSentOnceToAProbingFollower(t *testing.T) {
	testutil.Simulate(t, testLargeEntryIsSentOnceToAProbingFollower)
}

func testLargeEntryIsSentOnceToAProbingFollower(t *testing.T) {
	const entrySize = 1 << 20
	c := startCluster(t, 3, Config{})
	c.killReplicas(2)
	c.commandPadding = strings.Repeat(" ", entrySize)
	c.commitCommands(0, 1)
	var transferredSize atomic.Int64
	var isReleased atomic.Bool
	// Heartbeats pass while the first copy waits.
	c.blockTransfers(func(t transfer) bool {
		if t.destinationIndex == 2 && isReleased.Load() {
			transferredSize.Add(int64(t.size))
		}
		return t.destinationIndex == 2 && t.size > 4000 && !isReleased.Load()
	})
	c.startReplica(2)
	testutil.WaitUntil(t, "replica 2 knows the leader", func() bool { return c.getReplica(2).GetStatus().Leader != "" })
	c.waitForTicks(2, 30)
	isReleased.Store(true)
	// An attempt with an unknown outcome may have committed too.
	maxSize := 8 * entrySize * c.commandCount.Load()
	c.commandPadding = ""
	c.commitCommands(2, 1)
	require.Less(t, transferredSize.Load(), maxSize)
}
