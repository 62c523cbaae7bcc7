package consensus

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestWaitReplayedCoversTheStoredCommitsWithoutQuorum(t *testing.T) {
	testutil.Simulate(t, testWaitReplayedCoversTheStoredCommitsWithoutQuorum)
}

func testWaitReplayedCoversTheStoredCommitsWithoutQuorum(t *testing.T) {
	c := startCluster(t, 2, Config{})
	c.commitCommands(0, 20)
	c.waitUntilStored(0)
	expected, _ := c.getReplica(0).list.getState()
	c.killReplicas(0, 1)
	c.startReplica(0)
	survivor := c.getReplica(0)
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.WaitUntil(t, "the log is replayed", func() bool { return survivor.WaitReplayed(expired) == nil })
	actual, _ := survivor.list.getState()
	require.Subset(t, actual, expected)

	// An engine that stops during the replay leaves a commit index that the state machine has not reached.
	c.killReplicas(0)
	commit := *survivor.lastCommit.Load()
	commit.index++
	survivor.lastCommit.Store(&commit)
	require.ErrorIs(t, survivor.WaitReplayed(expired), ErrRefused)
}
