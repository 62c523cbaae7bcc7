package consensus

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// copyDirectory overwrites existing files in place. It must not run cp: until its exec, a child
// process holds the directory locks and listening sockets that parallel tests close and reopen.
func copyDirectory(t *testing.T, source, destination string) {
	require.NoError(t, fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		target := filepath.Join(destination, path)
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		input, err := os.Open(filepath.Join(source, path))
		require.NoError(t, err)
		defer input.Close()
		output, err := os.Create(target)
		require.NoError(t, err)
		defer output.Close()
		_, err = io.Copy(output, input)
		return err
	}))
}

// Replicas 0 and 1 hold the only copies of a command. Replica 1 returns without it while replica 0
// is down, and must not form a majority with replica 2.
func TestWritesWaitForLastHolder(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"empty", "flipped bit", "restored copy", "older log", "block rollback"} {
		testutil.SimulateSubtest(t, fault, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			originalID := c.getReplica(1).GetStatus().ID
			c.killReplicas(1)
			oldCopy, oldLog, rollBackDisk := t.TempDir(), c.readLog(1), c.captureDisk(1)
			copyDirectory(t, c.getDirectory(1), oldCopy)
			c.startReplica(1)
			c.waitForConvergence()
			c.killReplicas(2)
			c.commitCommands(0, 1)
			_, position := c.getReplica(0).list.getState()
			c.killReplicas(0, 1)

			var commitProofs []Position
			switch fault {
			case "empty":
				require.NoError(t, os.RemoveAll(c.getDirectory(1)))
			case "flipped bit":
				log := c.readLog(1)
				log[bytes.LastIndex(log, []byte("command-"))] ^= 1
				c.overwriteLog(1, log)
			case "restored copy":
				copyDirectory(t, oldCopy, c.getDirectory(1))
			case "older log":
				c.overwriteLog(1, oldLog)
			case "block rollback":
				rollBackDisk()
				commitProofs = append(commitProofs, position)
			}
			c.startReplica(1)
			c.startReplica(2, commitProofs...)
			testutil.WaitUntil(t, "replica 2 has waited longer than any election timeout", func() bool {
				require.Error(t, c.proposeCommand(c.getReplica(2)))
				isQuorumLost := false
				if e := c.getReplica(2).engine.Load(); e != nil {
					e.update(func() { isQuorumLost = e.isQuorumLost() })
				}
				return isQuorumLost
			})

			c.startReplica(0)
			c.commitCommands(1, 1)
			c.waitForConvergence()
			if fault == "block rollback" {
				return // Replica 0 may have stopped before it stored the acknowledgments of replica 1.
			}
			require.NotEqual(t, originalID, c.getReplica(1).GetStatus().ID)
			keptLogs, err := filepath.Glob(filepath.Join(c.getDirectory(1), "suspect-*", "log", "*.wal"))
			require.NoError(t, err)
			require.Equal(t, fault != "empty", len(keptLogs) > 0)
		})
	}
}

func TestStoredPeerLogStateExposesBlockRollback(t *testing.T) {
	testutil.Simulate(t, testStoredPeerLogStateExposesBlockRollback)
}

func testStoredPeerLogStateExposesBlockRollback(t *testing.T) {
	c := startCluster(t, 3, Config{})
	originalID := c.getReplica(1).GetStatus().ID
	c.killReplicas(1)
	rollBackDisk := c.captureDisk(1)
	c.startReplica(1)
	c.waitForConvergence()
	// Replica 0 now sees replica 1 acknowledge either the command or a later term.
	c.killReplicas(2)
	c.commitCommands(0, 1)
	c.killReplicas(1)
	c.waitUntilStored(0)
	c.killReplicas(0)
	rollBackDisk()
	c.startReplica(0)
	c.startReplica(2)
	c.template.CommitProofTimeout = testutil.Timeout
	c.startReplica(1)
	c.waitForConvergence()
	require.NotEqual(t, originalID, c.getReplica(1).GetStatus().ID)
}

func TestReturningHolderOfLostCommitsLeavesTheMajorityIntact(t *testing.T) {
	testutil.Simulate(t, testReturningHolderOfLostCommitsLeavesTheMajorityIntact)
}

func testReturningHolderOfLostCommitsLeavesTheMajorityIntact(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.killReplicas(1, 2)
	rollBackDisk := c.captureDisk(1)
	for range 3 { // The lost history gets the higher term and the longer log.
		c.killReplicas(0, 1)
		c.startReplica(0)
		c.startReplica(1)
		c.commitCommands(0, 5)
	}
	c.killReplicas(0, 1)
	rollBackDisk()
	c.outcomes.Clear()
	c.startReplica(1)
	c.startReplica(2)
	c.commitCommands(1, 1)
	c.waitForConvergence()

	c.startReplica(0)
	require.ErrorIs(t, c.waitForExit(0), ErrDiverged)
	c.startReplica(0)
	c.commitCommands(0, 1)
	c.waitForConvergence()
}

func TestFirstReplicaRolledBackToItsCreationRejoins(t *testing.T) {
	testutil.Simulate(t, testFirstReplicaRolledBackToItsCreationRejoins)
}

func testFirstReplicaRolledBackToItsCreationRejoins(t *testing.T) {
	c := newTestCluster(t, Config{})
	rollBackDisk := c.captureDisk(0)
	c.startFirstReplicas(3)
	c.commitCommands(0, 3)
	c.killReplicas(0, 1, 2)
	rollBackDisk()
	c.template.Seeds = []string{c.peers.GetAddress(0), c.peers.GetAddress(1), c.peers.GetAddress(2)}
	c.startReplica(0)
	c.waitForRole(0, RoleJoining)
	c.startReplica(1)
	c.startReplica(2)
	c.waitForConvergence()
}

func TestStorageFailureRestartsEngine(t *testing.T) {
	testutil.Simulate(t, testStorageFailureRestartsEngine)
}

func testStorageFailureRestartsEngine(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(0, 3)
	leader := c.waitForLeader()
	originalID := c.getReplica(leader).GetStatus().ID
	c.getReplica(leader).engine.Load().stop(syscall.ENOSPC)
	c.commitCommands((leader+1)%3, 3)
	c.commitCommands(leader, 1)
	c.waitForConvergence()
	require.Equal(t, originalID, c.getReplica(leader).GetStatus().ID)
}

func TestMovedDirectoryNeedsAcceptance(t *testing.T) {
	testutil.Simulate(t, testMovedDirectoryNeedsAcceptance)
}

func testMovedDirectoryNeedsAcceptance(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commitCommands(0, 1)
	c.killReplicas(0)
	oldDirectory := c.getDirectory(0)
	c.root = t.TempDir()
	copyDirectory(t, oldDirectory, c.getDirectory(0))
	c.startReplica(0)
	c.waitForRole(0, RoleJoining)
	c.killReplicas(0)
	require.NoError(t, AcceptCopy(c.getDirectory(0), false))
	c.startReplica(0)
	c.waitForConvergence()
}
