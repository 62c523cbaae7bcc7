package consensus

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	metrictest "github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/testutil"
)

const testIncrementCount = 5

// startClusterWithIncrements returns a replica whose snapshot is much larger than the 22 commands after it.
func startClusterWithIncrements(t *testing.T) *testCluster {
	c := startCluster(t, 1, Config{incrementTransactionCount: testIncrementCount})
	c.commandPadding = strings.Repeat(" ", 64<<10)
	c.commitCommands(0, testIncrementCount)
	c.commandPadding = ""
	time.Sleep(time.Second)
	for range 22 {
		c.commitCommands(0, 1)
		time.Sleep(tickInterval)
	}
	c.waitUntilStored(0)
	return c
}

func (c *testCluster) listIncrements(index int) []string {
	paths, err := filepath.Glob(filepath.Join(c.getDirectory(index), "state", "increment-*"))
	require.NoError(c.t, err)
	return paths
}

// countReplayedCommands restarts the replica, and checks its state.
func (c *testCluster) countReplayedCommands(index int, damage func(incrementPaths []string)) int {
	c.killReplicas(index)
	damage(c.listIncrements(index))
	c.startReplica(index)
	c.waitForConvergence()
	return int(c.getReplica(index).list.appliedCount.Load())
}

func TestRestartReplaysOnlyTheEntriesAfterTheLastIncrement(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startClusterWithIncrements(t)
		require.Len(t, c.listIncrements(0), 4)
		require.Equal(t, 2, c.countReplayedCommands(0, func([]string) {}))
		c.commitCommands(0, 3)
		time.Sleep(time.Second)
		require.Equal(t, 0, c.countReplayedCommands(0, func([]string) {}), "the restarted replica continues the chain")
	})
}

func TestLogReplacesUnusableIncrements(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, path string){
		"deleted": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
		"damaged": func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 100)) },
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startClusterWithIncrements(t)
			require.Equal(t, 22, c.countReplayedCommands(0, func(paths []string) {
				for _, path := range paths {
					damage(t, path)
				}
			}))
		})
	}
}

func TestLogReplacesIncrementsThatTheStateMachineRefuses(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startClusterWithIncrements(t)
		c.getReplica(0).list.isIncrementMalformed.Store(true)
		c.commitCommands(0, 3)
		time.Sleep(time.Second)
		require.Equal(t, 25, c.countReplayedCommands(0, func([]string) {}))
	})
}

func TestBytesOfSnapshotsAreInProportionToTheLog(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const commandCount, commandSize = 300, 4 << 10
		c := startClusterWithIncrements(t)
		getStoredIndex := func() uint64 {
			snapshot, err := raftstore.OpenStoredSnapshot(c.getReplica(0).directory)
			require.NoError(t, err)
			defer snapshot.Close()
			return snapshot.Index
		}
		fullBytes := c.getReplica(0).metrics.snapshotByteCount.WithLabelValues("full")
		previousIndex, previousSize := getStoredIndex(), metrictest.ToFloat64(fullBytes)
		c.commandPadding = strings.Repeat(" ", commandSize)
		for range commandCount {
			c.commitCommands(0, 1)
			time.Sleep(tickInterval)
		}
		require.Greater(t, getStoredIndex(), previousIndex, "increments must not let the log grow without bound")
		require.Less(t, metrictest.ToFloat64(fullBytes)-previousSize, float64(4*commandCount*commandSize))
	})
}

func TestEntryWithManyTransactionsIsNotReplayed(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startClusterWithIncrements(t)
		_, err := c.getReplica(0).Propose(t.Context(), []byte(strings.Repeat("command-", testIncrementCount)))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Zero(t, c.countReplayedCommands(0, func([]string) {}))
	})
}
