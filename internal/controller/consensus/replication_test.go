package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// startLoad proposes and reads on all running replicas until stop is called.
func (c *testCluster) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for client := range 6 {
		clients.Go(func() {
			for sleep(ctx, 2*time.Millisecond) == nil {
				replicas := c.listRunning()
				if len(replicas) == 0 {
					continue
				}
				writer, reader := replicas[client%len(replicas)], replicas[(client+1)%len(replicas)]
				_ = c.proposeCommand(writer)
				written, _ := writer.list.getState()
				if reader.WaitCurrent(ctx) == nil {
					read, _ := reader.list.getState()
					assert.GreaterOrEqual(c.t, len(read), len(written), "stale read")
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestCommitsSurviveRestartOfAllReplicas(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3, 5} {
		testutil.SimulateSubtest(t, fmt.Sprint(replicaCount), func(t *testing.T) {
			c := startCluster(t, replicaCount, Config{SnapshotEntryCount: 8})
			for index := range replicaCount {
				c.commitCommands(index, 10)
			}
			expected, _ := c.getReplica(replicaCount - 1).list.getState()
			c.killReplicas(0, 1, 2, 3, 4)
			// A majority must be enough.
			restartTime := time.Now()
			for index := range replicaCount/2 + 1 {
				c.startReplica(index)
			}
			c.retryRequest("a read succeeds", c.getReplica(0).WaitCurrent)
			actual, _ := c.getReplica(0).list.getState()
			require.GreaterOrEqual(t, len(actual), len(expected), "first read after the restart")
			require.True(t, c.getReplica(0).GetConfirmedTime().After(restartTime))
			c.commitCommands(0, 1)
			c.waitForConvergence()
		})
	}
}

func TestOutcomesHoldUnderFaults(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) { checkOutcomesUnderFaults(t, Config{SnapshotEntryCount: 100}) })
}

func TestOutcomesHoldUnderFaultsWithIncrements(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		checkOutcomesUnderFaults(t, Config{SnapshotEntryCount: 100, incrementTransactionCount: 3})
	})
}

func checkOutcomesUnderFaults(t *testing.T, template Config) {
	c := startCluster(t, 3, template)
	stopLoad := c.startLoad()
	defer stopLoad()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 6 {
		index := c.waitForLeader()
		if round%3 == 0 {
			index = random.IntN(3)
		}
		c.killReplicas(index)
		if round%2 == 1 {
			require.NoError(t, os.RemoveAll(c.getDirectory(index)))
		}
		c.commitCommands((index+1)%3, 3)
		c.startReplica(index)
		c.commitCommands(index, 1)
		testutil.WaitUntil(t, "the restarted replica votes", func() bool {
			return len(c.getReplica(index).GetMembership().ListVoters()) == 3
		})
	}
	stopLoad()
	c.waitForConvergence()
}

func TestMinorityRefusesRequests(t *testing.T) {
	testutil.Simulate(t, testMinorityRefusesRequests)
}

func testMinorityRefusesRequests(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader := c.waitForLeader()
	c.killReplicas((leader+1)%3, (leader+2)%3)
	isolationTime := time.Now()
	testutil.WaitUntil(t, "a proposal is refused", func() bool {
		err := c.proposeCommand(c.getReplica(leader))
		require.Error(t, err)
		return errors.Is(err, ErrRefused)
	})
	require.ErrorIs(t, c.getReplica(leader).WaitCurrent(t.Context()), ErrRefused)
	require.True(t, c.getReplica(leader).GetConfirmedTime().Before(isolationTime))
	c.startReplica((leader + 1) % 3)
	c.commitCommands(leader, 1)
	c.waitForConvergence()
}

// compactBeyondReplica2 stops replica 2 until it needs a snapshot, and returns its last status.
func (c *testCluster) compactBeyondReplica2() Status {
	status := c.getReplica(2).GetStatus()
	c.killReplicas(2)
	testutil.WaitUntil(c.t, "the entries that the follower needs are compacted", func() bool {
		c.commitCommands(0, 4)
		firstIndex := min(c.getReplica(0).engine.Load().log.getFirstIndex(), c.getReplica(1).engine.Load().log.getFirstIndex())
		return firstIndex > status.CommitIndex+10
	})
	return status
}

func TestFollowerCatchesUpFromSnapshot(t *testing.T) {
	testutil.Simulate(t, testFollowerCatchesUpFromSnapshot)
}

func testFollowerCatchesUpFromSnapshot(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	status := c.compactBeyondReplica2()
	for range 2 {
		c.startReplica(2)
		c.commitCommands(2, 1)
		c.waitForConvergence()
		require.Equal(t, status.ID, c.getReplica(2).GetStatus().ID)
		c.killReplicas(2)
	}
}

func TestShutdownTransfersLeadership(t *testing.T) {
	testutil.Simulate(t, testShutdownTransfersLeadership)
}

func testShutdownTransfersLeadership(t *testing.T) {
	c := startCluster(t, 3, Config{})
	// A stall can exceed the timeout of the hand-over, so the test repeats it until it succeeds.
	testutil.WaitUntil(t, "a stopping leader has a successor", func() bool {
		c.waitForConvergence()
		leader := c.waitForLeader()
		stopping := c.getReplica(leader).engine.Load()
		c.getReplica(leader).cancel()
		require.NoError(t, c.waitForExit(leader))
		c.startReplica(leader)
		final := stopping.getStatus()
		return final.Role == RoleFollower && final.Leader != ""
	})
	c.commitCommands(1, 1)
	c.waitForConvergence()
}

func TestBootstrapRefusesExistingState(t *testing.T) {
	config := BootstrapConfig{Directory: t.TempDir(), Member: Member{Name: "first", PeerAddress: "127.0.0.1:7444"}}
	require.NoError(t, Bootstrap(config))
	require.ErrorIs(t, Bootstrap(config), ErrExists)
}
