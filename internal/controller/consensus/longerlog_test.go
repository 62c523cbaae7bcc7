package consensus

import (
	"testing"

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

func TestRolledBackLeaderDoesNotOutvoteRunningHolder(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.template.CommitProofTimeout = testutil.Timeout / 4 // A stalled holder would count as unreachable.
	for range 6 {
		testutil.WaitUntil(t, "a rollback has met a holder without the commit", func() bool {
			stopped, isPrepared := c.rollBackLeader()
			for _, index := range stopped {
				c.startReplica(index)
			}
			c.waitForConvergence()
			return isPrepared
		})
	}
}
