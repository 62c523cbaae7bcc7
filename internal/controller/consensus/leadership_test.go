package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestLeadershipTransferEndsWhenTheSuccessorFails(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *testCluster, leader, successor int){
		"killed": func(c *testCluster, _, successor int) { c.killReplicas(successor) },
		"unreachable": func(c *testCluster, leader, successor int) {
			c.blockTransfers(func(t transfer) bool { return t.sourceIndex == leader && t.destinationIndex == successor })
		},
		"hung disk": func(c *testCluster, _, successor int) {
			e := c.getReplica(successor).engine.Load()
			e.update(func() { e.activeWrite.isRequired, e.ticksSinceWrite, e.lastWriteTicks = true, 0, 0 })
		},
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			c := startCluster(t, 5, Config{})
			leader := c.waitForLeader()
			successor, slowFollower := (leader+1)%5, (leader+2)%5
			c.suspendWrites(successor)
			c.suspendWrites(slowFollower)
			slow := c.getReplica(slowFollower).engine.Load()
			slow.update(func() { slow.lastWriteTicks = int(writeTimeout / tickInterval) })
			c.waitForTicks(leader, 4*probeIntervalTicks)
			successorID := c.getReplica(successor).engine.Load().id
			injectFault(c, leader, successor)

			ctx, cancel := context.WithTimeout(t.Context(), writeTimeout-5*time.Second)
			defer cancel()
			e := c.getReplica(leader).engine.Load()
			e.transferToSuccessor(ctx, successorID)
			require.NoError(t, ctx.Err(), "the leader accepts no proposal during the transfer")
		})
	}
}
