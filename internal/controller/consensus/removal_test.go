package consensus

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func (c *testCluster) requireRejectedRemoval(serverIndex, removedIndex int) {
	testutil.WaitUntil(c.t, "the removal is rejected", func() bool {
		err := c.getReplica(serverIndex).RemoveMember(c.t.Context(), transporttest.GetName(removedIndex))
		require.Error(c.t, err)
		return errors.Is(err, ErrInvalidMembership)
	})
}

func TestRemovalMustLeaveConnectedVoters(t *testing.T) {
	t.Parallel()
	for offset, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, 3, Config{})
			removed := (c.waitForLeader() + offset) % 3
			c.blockTransfers(func(t transfer) bool {
				return t.sourceIndex != removed && t.destinationIndex != removed && t.sourceIndex != t.destinationIndex
			})
			c.requireRejectedRemoval(removed, removed)
		})
	}
}

func TestRemovalDoesNotCountVoterThatAwaitsASnapshot(t *testing.T) {
	c := startCluster(t, 3, Config{SnapshotEntryCount: 4})
	c.compactBeyondReplica2()
	for index := range 2 {
		c.getReplica(index).list.isSnapshotEndless.Store(true)
		defer c.getReplica(index).list.isSnapshotEndless.Store(false)
	}
	c.startReplica(2)
	testutil.WaitUntil(t, "replica 2 knows the leader", func() bool { return c.getReplica(2).GetStatus().Leader != "" })
	c.requireRejectedRemoval(0, 1)
}

func TestRemovedReplicaWithFailedStorageExits(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.failStorage(2)
	testutil.WaitUntil(t, "replica 2 is removed", func() bool {
		return errors.Is(c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(2)), ErrUnknownMember)
	})
	require.ErrorIs(t, c.waitForExit(2), ErrRemoved)
}

func TestConfirmedRemovalSurvivesACrashOfTheRemainingVoter(t *testing.T) {
	t.Parallel()
	testutil.WaitUntil(t, "a removal is confirmed", func() bool {
		c := newTestCluster(t, Config{})
		c.startFirstReplicas(2)
		leader := c.waitForLeader()
		// The delay keeps the commit from the remaining voter until the crash, unless the removal waits for it.
		c.blockTransfers(func(t transfer) bool {
			if t.sourceIndex == leader {
				time.Sleep(pollInterval)
			}
			return false
		})
		ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout/4)
		defer cancel()
		removed := c.getReplica(leader)
		err := removed.RemoveMember(ctx, transporttest.GetName(leader))
		c.blockTransfers(func(transfer) bool { return true })
		c.getReplica(1 - leader).engine.Load().stop(errStopped)
		c.killReplicas(1 - leader)
		removed.cancel()
		_ = c.waitForExit(leader) // It may have learned of its removal.
		if err == nil {
			c.startReplica(1 - leader)
			c.commitCommands(1-leader, 1)
		}
		return err == nil
	})
}
