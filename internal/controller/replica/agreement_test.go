package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

// applyOnOneReplica has the effect of a log entry that only one replica accepts.
func (c *cluster) applyOnOneReplica(index int, operation client.Operation) {
	r := c.replicas[index]
	require.NoError(c.t, r.node.WaitReady(c.t.Context()))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, err := r.state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{operation}})
	require.NoError(c.t, err)
}

func TestReplicaThatDiffersFromMajorityStopsAndRejoins(t *testing.T) {
	for _, level := range []int{intent.Level1, intent.Level2} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, intent.NewStateAtLevel(level))
			c.commit(listTopology()...)
			c.stops[1]()
			c.applyOnOneReplica(2, newAllowRule("blue", "rejected"))
			for _, r := range []*Replica{c.replicas[0], c.replicas[2]} {
				testutil.WaitUntil(t, "neither of two differing replicas accepts requests", func() bool {
					_, err := r.Commit(t.Context(), intent.Command{Actor: intent.SystemActor})
					return errors.Is(err, errStatesDiffer) && errors.Is(r.CheckReady(t.Context()), errStatesDiffer)
				})
			}

			c.startReplica(1)
			require.Equal(t, 2, testutil.Receive(t, c.divergedIndexes))
			c.stops[2]()
			c.startReplica(2)
			version := c.commit(newAllowRule("blue", "accepted"))
			testutil.WaitUntil(t, "the replica has rejoined", func() bool { return c.replicas[2].Version() == version })
			require.Equal(t, c.replicas[0].GetHashChain(), c.replicas[2].GetHashChain())
			keptLogs, err := filepath.Glob(filepath.Join(c.directories[2], "suspect-*", "log", "*.wal"))
			require.NoError(t, err)
			require.NotEmpty(t, keptLogs)
		})
	}
}

func TestStateSummaryComparison(t *testing.T) {
	history, err := intent.DecodeHashChain(5, []byte{7: 4, 15: 5})
	require.NoError(t, err)
	local := appliedState{clusterID: 1, index: 50, history: history}
	for name, test := range map[string]struct {
		remote   stateSummary
		expected comparison
	}{
		"equal":             {stateSummary{ClusterID: 1, Index: 51, Version: 5, Hash: 5}, statesEqual},
		"lagging":           {stateSummary{ClusterID: 1, Index: 40, Version: 4, Hash: 4}, statesEqual},
		"before the raise":  {stateSummary{ClusterID: 1, Index: 30, Version: 3}, statesEqual},
		"ahead":             {stateSummary{ClusterID: 1, Index: 60, Version: 6, Hash: 6}, incomparable},
		"another cluster":   {stateSummary{ClusterID: 2, Index: 50, Version: 5, Hash: 9}, incomparable},
		"another hash":      {stateSummary{ClusterID: 1, Index: 40, Version: 4, Hash: 9}, statesDiffer},
		"accepted an entry": {stateSummary{ClusterID: 1, Index: 50, Version: 6, Hash: 6}, statesDiffer},
		"rejected an entry": {stateSummary{ClusterID: 1, Index: 50, Version: 4, Hash: 4}, statesDiffer},
	} {
		require.Equal(t, test.expected, local.compareSummary(test.remote), name)
	}
}
