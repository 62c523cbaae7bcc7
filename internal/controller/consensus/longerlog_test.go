package consensus

import (
	"testing"
	"time"

	"norvale.example/fabric/internal/testutil"
)

// rollBackLeader commits a command while one follower is stopped, and then stops the leader and rolls its disk back. The other
// follower keeps running, and has the entry without its commit. isPrepared is false if an election prevented that state.
func (c *testCluster) rollBackLeader() (stopped []int, isPrepared bool) {
	leader := c.waitForLeader()
	// The holder is the follower that campaigns last.
	lagging, holder := min((leader+1)%3, (leader+2)%3), max((leader+1)%3, (leader+2)%3)
	c.waitUntilStored(lagging)
	c.killReplicas(lagging)
	lastIndex := c.getReplica(leader).engine.Load().log.getLastIndex()
	c.waitUntilStored(leader)
	rollBackDisk := c.captureDisk(leader)
	e := c.getReplica(holder).engine.Load()
	c.blockTransfers(func(t transfer) bool { return t.destinationIndex == holder && e.log.getLastIndex() > lastIndex })
	defer c.unblockTransfers()
	if c.proposeCommand(c.getReplica(leader)) != nil {
		return []int{lagging}, false
	}
	c.killReplicas(leader)
	c.discardTransfers()
	e.update(func() { isPrepared = e.state.Commit == lastIndex })
	if isPrepared {
		rollBackDisk()
		c.waitForTicks(holder, 2*electionTicks) // The campaign that follows the leader's disconnection is over.
	}
	return []int{leader, lagging}, isPrepared
}

// prepareRollback repeats rollBackLeader until it has succeeded.
func (c *testCluster) prepareRollback() (stopped []int) {
	c.template.CommitProofTimeout = testutil.Timeout / 4 // A stalled holder would count as unreachable.
	testutil.WaitUntil(c.t, "a rollback has met a holder without the commit", func() (isPrepared bool) {
		if stopped, isPrepared = c.rollBackLeader(); !isPrepared {
			c.startReplicas(stopped)
			c.waitForConvergence()
		}
		return isPrepared
	})
	return stopped
}

func (c *testCluster) startReplicas(indexes []int) {
	for _, index := range indexes {
		c.startReplica(index)
	}
}

func TestRolledBackLeaderDoesNotOutvoteRunningHolder(t *testing.T) {
	testutil.Simulate(t, testRolledBackLeaderDoesNotOutvoteRunningHolder)
}

func testRolledBackLeaderDoesNotOutvoteRunningHolder(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for range 6 {
		c.startReplicas(c.prepareRollback())
		c.waitForConvergence()
	}
}

// The holder wins the election and resigns, again and again, before either follower has received the entry.
func TestRolledBackReplicaDoesNotOutvoteAHolderThatHasLed(t *testing.T) {
	t.Parallel()
	// A heartbeat is smaller. The packets of an entry or a call are larger, also in small segments.
	const maxTransferSize = 200
	for _, faultDuration := range []time.Duration{5 * time.Second, time.Minute} {
		testutil.SimulateSubtest(t, faultDuration.String(), func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			c.commandPadding = largePadding
			stopped := c.prepareRollback()
			holder := 3 - stopped[0] - stopped[1]
			e := c.getReplica(holder).engine.Load()
			term := e.getStatus().Term
			c.blockTransfers(func(t transfer) bool {
				return t.sourceIndex == holder && t.size > maxTransferSize && e.getStatus().Term > term
			})
			c.startReplicas(stopped)
			c.waitForRole(holder, RoleLeader)
			time.Sleep(faultDuration)
			c.unblockTransfers()
			c.waitForConvergence()
		})
	}
}
