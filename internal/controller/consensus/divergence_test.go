package consensus

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// A slowMachine takes a second for each call of Apply.
type slowMachine struct{ *commandList }

func (m slowMachine) Apply(entries []Entry) {
	time.Sleep(time.Second)
	m.commandList.Apply(entries)
}

func TestMajorityOfAFormerMembershipDoesNotStopAReplayingReplica(t *testing.T) {
	testutil.Simulate(t, testMajorityOfAFormerMembershipDoesNotStopAReplayingReplica)
}

// Replicas 0 and 1 hold lost commits. They were two of three voters before replicas 3 and 4 were added.
func testMajorityOfAFormerMembershipDoesNotStopAReplayingReplica(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(0, 1)
	for index := 3; index < 5; index++ {
		c.retryRequest("the replica is added", func(ctx context.Context) error {
			return c.getReplica(0).AddMember(ctx, c.getMember(index), 0)
		})
		c.startReplica(index)
	}
	c.waitForConvergence()
	for index := range 5 {
		c.waitUntilStored(index)
	}
	c.killReplicas(2, 3, 4)
	rollBackDisk := c.captureDisk(2)
	c.startReplica(2)
	c.commitCommands(0, 5)
	c.waitForConvergence()
	c.waitUntilStored(0)
	c.waitUntilStored(1)
	c.killReplicas(0, 1, 2)
	rollBackDisk()
	c.outcomes.Clear()
	c.startReplicas([]int{2, 3, 4})
	c.commitCommands(2, 1)
	c.waitForConvergence()
	c.waitUntilStored(2)
	c.killReplicas(2, 3, 4)

	c.startReplicas([]int{0, 1})
	c.template.StateMachine = slowMachine{new(commandList)}
	c.startReplica(2)
	c.template.StateMachine = nil
	select {
	case <-c.getReplica(2).done:
		require.NoError(t, c.getReplica(2).runErr)
	case <-time.After(10 * time.Second):
	}

	c.killReplicas(2)
	c.startReplicas([]int{2, 3, 4})
	for index := range 2 {
		require.ErrorIs(t, c.waitForExit(index), ErrDiverged)
	}
	c.commitCommands(2, 1)
}
