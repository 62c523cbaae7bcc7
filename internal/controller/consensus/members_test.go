package consensus

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func TestReplaceLeaderUnderLoad(t *testing.T) {
	testutil.Simulate(t, testReplaceLeaderUnderLoad)
}

func testReplaceLeaderUnderLoad(t *testing.T) {
	c := startCluster(t, 3, Config{})
	stopLoad := c.startLoad()
	defer stopLoad()
	c.retryRequest("replica 3 is added", func(ctx context.Context) error { return c.getReplica(1).AddMember(ctx, c.getMember(3), 0) })
	c.startReplica(3)
	c.commitCommands(3, 1)
	leader := c.waitForLeader()
	survivor := (leader + 1) % 3
	testutil.WaitUntil(t, "the leader is removed", func() bool {
		return errors.Is(c.getReplica(survivor).RemoveMember(t.Context(), transporttest.GetName(leader)), ErrUnknownMember)
	})
	require.ErrorIs(t, c.waitForExit(leader), ErrRemoved)
	c.commitCommands(survivor, 1)
	stopLoad()
	c.waitForConvergence()
	require.Len(t, c.getReplica(survivor).GetMembership().ListVoters(), 3)
}

func TestRemovalMustLeaveMajority(t *testing.T) {
	testutil.Simulate(t, testRemovalMustLeaveMajority)
}

func testRemovalMustLeaveMajority(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.killReplicas(2)
	c.requireRejectedRemoval(0, 1)
}

func TestConcurrentRemovalsLeaveMajority(t *testing.T) {
	testutil.Simulate(t, testConcurrentRemovalsLeaveMajority)
}

func testConcurrentRemovalsLeaveMajority(t *testing.T) {
	c := startCluster(t, 5, Config{})
	c.killReplicas(4)
	c.commitCommands(0, 1)
	// A stall makes a removal fail or leaves its outcome unknown, so all three are repeated together.
	testutil.WaitUntil(t, "a third removal is rejected", func() bool {
		var removals sync.WaitGroup
		errs := make([]error, 3)
		for offset := range errs {
			removals.Go(func() { errs[offset] = c.getReplica(0).RemoveMember(t.Context(), transporttest.GetName(1+offset)) })
		}
		removals.Wait()
		return errors.Is(errors.Join(errs...), ErrInvalidMembership) && len(c.getReplica(0).GetMembership().ListVoters()) <= 3
	})
	c.commitCommands(0, 1)
	members := c.getReplica(0).GetMembership()
	require.Len(t, members.ListVoters(), 3)
	for index := 1; index <= 3; index++ {
		if _, isMember := members.FindByName(transporttest.GetName(index)); !isMember {
			require.ErrorIs(t, c.waitForExit(index), ErrRemoved)
		}
	}
}

func TestFollowerConfirmsItsOwnRemovalWithoutTheEntry(t *testing.T) {
	testutil.Simulate(t, testFollowerConfirmsItsOwnRemovalWithoutTheEntry)
}

func testFollowerConfirmsItsOwnRemovalWithoutTheEntry(t *testing.T) {
	testutil.WaitUntil(t, "a removal meets neither an election nor a loss of the quorum", func() bool {
		c := newTestCluster(t, Config{})
		c.startFirstReplicas(3)
		index := (c.waitForLeader() + 1) % 3
		follower := c.getReplica(index)
		e := follower.engine.Load()
		var term uint64
		results := make(chan error, 1)
		// The follower applies nothing until it has heard of its removal from a peer. After an election, its read could not end.
		follower.ReadAppliedState(func(_, appliedIndex uint64) {
			term = e.log.getTerm(appliedIndex)
			go func() { results <- follower.RemoveMember(t.Context(), transporttest.GetName(index)) }()
			testutil.WaitUntil(t, "the follower stops", func() bool {
				return e.ctx.Err() != nil || len(results) > 0 || e.getStatus().Term > term
			})
		})
		err := testutil.Receive(t, results)
		isUnchecked := err != nil && strings.Contains(err.Error(), "no leader has reported")
		if errors.Is(err, errNoQuorum) || errors.Is(err, errLeaderUnreachable) || isUnchecked {
			follower.cancel()
			_ = c.waitForExit(index) // The removal may have committed.
			return false
		}
		require.NoError(t, err)
		require.ErrorIs(t, c.waitForExit(index), ErrRemoved)
		return e.getStatus().Term == term
	})
}

func TestRestoredClusterSupersedesFormerMembers(t *testing.T) {
	testutil.Simulate(t, testRestoredClusterSupersedesFormerMembers)
}

func testRestoredClusterSupersedesFormerMembers(t *testing.T) {
	c := startCluster(t, 3, Config{})
	c.commitCommands(0, 2)
	backup := c.getReplica(0).list.Snapshot()
	c.retryRequest("a command after the backup commits", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, logStateTimeout)
		defer cancel()
		_, err := c.getReplica(0).Propose(ctx, []byte("discarded"))
		return err
	})
	c.killReplicas(2)

	require.NoError(t, Bootstrap(BootstrapConfig{
		Directory: c.getDirectory(3), Member: c.getMember(3),
		State: backup, Epoch: 1000, FormerMembers: c.getReplica(0).GetMembers(),
	}))
	c.startReplica(3)
	c.commitCommands(3, 1)
	testutil.WaitUntil(t, "only the stopped replica is unreachable", func() bool {
		result, err := c.getReplica(3).SupersedeFormerMembers(t.Context(), SupersessionOptions{IsForced: true})
		return err == nil && len(result.Unconfirmed) == 1 && result.Unconfirmed[0].Name == transporttest.GetName(2)
	})
	require.Error(t, c.proposeCommand(c.getReplica(0)))
	c.killReplicas(0, 1)
	c.startReplica(0)
	c.waitForRole(0, RoleJoining)

	_, switchCommitProof := c.getReplica(3).list.getState()
	c.startReplica(2, switchCommitProof)
	c.waitForRole(2, RoleJoining)
	c.killReplicas(2)

	// A superseded replica joins the new cluster once that lists it.
	c.retryRequest("replica 0 is added", func(ctx context.Context) error { return c.getReplica(3).AddMember(ctx, c.getMember(0), 0) })
	c.waitForConvergence()
	commands, position := c.getReplica(0).list.getState()
	require.NotContains(t, commands, "discarded")
	require.EqualValues(t, 1000, position.Epoch)
}
