package replica_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestRaisingTheLevelEndsTheStreamOfAnOlderSwitch(t *testing.T) {
	testutil.Simulate(t, testRaisingTheLevelEndsTheStreamOfAnOlderSwitch)
}

func testRaisingTheLevelEndsTheStreamOfAnOlderSwitch(t *testing.T) {
	c := startCluster(t, 1, intent.NewStateAtLevel(intent.Level3))
	c.commit(listTopology()...)
	old := c.newSwitch("h0")
	old.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.FeatureLevel = intent.Level3 })
	old.Synchronize(1)
	version := c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level4})
	message := old.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		return message.Disconnect != nil || message.Delta.GetVersion() >= version
	})
	require.Contains(t, message.Disconnect.GetReason(), "upgrade fabric-switch")
}

// buildStateAtLevel returns the state that a release of level has after transactions.
func buildStateAtLevel(t *testing.T, level int, transactions ...[]client.Operation) *intent.State {
	state := intent.NewStateAtLevel(level)
	for _, operations := range transactions {
		_, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
	}
	return state
}

// startUnfinishedUpgrade starts two replicas from initial. The first reports the level of release 0.3.0 until it restarts.
func startUnfinishedUpgrade(t *testing.T, initial *intent.State) *cluster {
	c := startCluster(t, 1, nil)
	c.stops[0]()
	c.directories[0] = t.TempDir()
	require.NoError(t, consensus.Bootstrap(consensus.BootstrapConfig{Directory: c.directories[0], Member: c.members[0], State: initial.Snapshot().Encode}))
	c.beforeRun = func(r *testReplica, _ replica.Config) { r.SetMaxFeatureLevel(intent.Level3) }
	c.startReplica(0)
	c.beforeRun = nil
	c.addReplica()
	testutil.WaitUntil(t, "both replicas vote", func() bool { return len(c.replicas[1].Consensus().GetMembership().ListVoters()) == 2 })
	return c
}

func countSnapshots(t *testing.T, r *testReplica) (count uint64) {
	families, err := r.registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "fabric_consensus_snapshot_duration_seconds" {
			count += family.Metric[0].GetHistogram().GetSampleCount()
		}
	}
	return count
}

func TestEarlierLevelIsOnlyReplayedUntilEveryReplicaIsUpgraded(t *testing.T) {
	for _, level := range []int{intent.Level1, intent.Level2} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			c := startUnfinishedUpgrade(t, buildStateAtLevel(t, level, listTopology()))
			s := c.newSwitch("h0")
			s.Connect(c.members[1].SwitchAddress)
			ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
			defer cancel()
			_, err := c.replicas[1].Commit(ctx, intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{newAllowRule("blue", "r")}})
			require.NoError(t, ctx.Err(), "a client abandons its attempt before the request's deadline")
			require.ErrorIs(t, err, consensus.ErrRefused)
			require.ErrorContains(t, err, "once every replica runs this release")
			require.EqualValues(t, 1, c.replicas[1].Version())
			snapshotCount := countSnapshots(t, c.replicas[1])

			c.stops[0]()
			c.startReplica(0)
			first := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Delta != nil })
			require.Greater(t, first.Delta.Version, uint64(1), "a delta precedes the raise")
			c.replicas[1].ReadLocal(func(state *intent.State) { require.Equal(t, intent.Level3, state.FeatureLevel()) })
			testutil.WaitUntil(t, "a snapshot follows the raise", func() bool { return countSnapshots(t, c.replicas[1]) > snapshotCount })
			c.commit(newAllowRule("blue", "r"))
		})
	}
}

func TestRaiseToLevel4AwaitsEveryReplica(t *testing.T) {
	t.Parallel()
	c := startUnfinishedUpgrade(t, intent.NewStateAtLevel(intent.Level3))
	c.commit(listTopology()...)
	require.ErrorContains(t, c.replicas[1].CheckFeatureLevel(t.Context(), intent.Level4), "supports at most 3")
	c.stops[0]()
	c.startReplica(0)
	testutil.WaitUntil(t, "the raise is permitted", func() bool { return c.replicas[1].CheckFeatureLevel(t.Context(), intent.Level4) == nil })
	c.replicas[1].ReadLocal(func(state *intent.State) { require.Equal(t, intent.Level3, state.FeatureLevel(), "no automatic raise") })
	snapshotCount := countSnapshots(t, c.replicas[1])
	c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level4})
	testutil.WaitUntil(t, "a snapshot follows the raise", func() bool { return countSnapshots(t, c.replicas[1]) > snapshotCount })
}
