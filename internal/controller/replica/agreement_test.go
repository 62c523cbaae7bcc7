package replica

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/hashchain"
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
	history, err := hashchain.Decode(5, []byte{7: 4, 15: 5})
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

func TestDisputedLeaderDoesNotWinByItsSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	c.stops[2]()
	c.snapshotEntryCount = 40
	for index := range 2 {
		c.stops[index]()
		c.startReplica(index)
	}
	// The log is compacted three times, and the fault then precedes the next snapshot.
	for c.replicas[0].node.GetStatus().CommitIndex < 135 {
		c.commit(newAllowRule("blue", "repeated"))
	}
	leader := 0
	if c.replicas[1].node.GetStatus().Leader == c.members[1].Name {
		leader = 1
	}
	c.applyOnOneReplica(leader, newAllowRule("blue", "rejected"))
	for _, r := range c.replicas[:2] {
		testutil.WaitUntil(t, "the state is disputed", r.agreement.isDisputed.Load)
	}
	c.startReplica(2)
	testutil.WaitUntil(t, "a replica has stopped", func() bool {
		m := c.replicas[2].agreement
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.copySources[c.members[2].Name] == c.members[1-leader].Name {
			t.Skip("an election preceded the transfer")
		}
		return len(c.divergedIndexes) > 0
	})
	require.Equal(t, leader, <-c.divergedIndexes)
}

func TestCopyOfADisputedStateDoesNotConfirmItsSource(t *testing.T) {
	m := &agreementMonitor{peers: map[string]*peerComparison{}, copySources: map[string]string{}, clocks: peerClocks{samples: map[string]clockSample{}}}
	for _, name := range []string{"source", "copy"} {
		m.receiveSummary(name,
			[]byte(`{"format_version":1,"cluster_id":1,"version":1,"equal_peers":["source","copy"],"copy_sources":{"copy":"source"}}`))
	}
	tally := m.compareVoters(appliedState{clusterID: 1}, "intact", []consensus.Member{{Name: "source"}, {Name: "copy"}, {Name: "intact"}})
	require.Len(t, tally.opposing, 2)
	require.Equal(t, 1, tally.countIndependent(tally.opposing))
}

func TestSourceRemembersItsCopyAcrossRestartsUntilAllVotersAgree(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	c.stops[2]()
	c.applyOnOneReplica(0, newAllowRule("blue", "rejected"))
	source, recipient := c.members[0], c.members[2]
	hasCopySource := func() bool {
		return c.replicas[0].agreement.compareVoters(appliedState{}, source.Name, nil).copySources[recipient.Name] == source.Name
	}
	caller := c.replicas[2].transport
	testutil.WaitUntil(t, "the disputed replica has sent a snapshot", func() bool {
		request := transport.Request{Address: source.PeerAddress, Kind: transport.KindSnapshot}
		return caller.CallTransfer(t.Context(), request, io.Discard) == nil && hasCopySource()
	})
	c.stops[0]()
	c.stops[1]()
	c.beforeRun = func(r *Replica, _ Config) {
		// All voters agree at the start of their replay.
		for marker := range r.agreement.copyMarkers {
			for _, member := range c.members[1:] {
				r.agreement.receiveSummary(member.Name, fmt.Appendf(nil, `{"format_version":1,"cluster_id":%d,"index":1}`, marker.clusterID))
			}
			require.Len(t, r.agreement.compareVoters(appliedState{clusterID: marker.clusterID, index: marker.index}, source.Name, c.members).equal, 3)
		}
	}
	c.startReplica(0)
	require.True(t, hasCopySource())

	c.beforeRun = nil
	c.startReplica(1)
	c.startReplica(2)
	testutil.WaitUntil(t, "the marker is removed", func() bool {
		paths, err := filepath.Glob(filepath.Join(c.directories[0], "disputed-copy-*"))
		return err == nil && len(paths) == 0 && !hasCopySource()
	})
}

func TestLaggingVoterDoesNotEndADispute(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	c.stops[2]()
	r := c.replicas[0]
	require.NoError(t, r.node.WaitReady(t.Context()))
	lagging := stateSummary{FormatVersion: stateSummaryFormatVersion}
	r.node.ReadAppliedState(func(clusterID, index uint64) {
		history := r.GetHashChain()
		lagging.ClusterID, lagging.Index, lagging.Version, lagging.Hash = clusterID, index, history.Version(), history.GetLastHash()
	})
	payload, err := json.Marshal(lagging)
	require.NoError(t, err)
	version := c.commit(newAllowRule("blue", "accepted"))
	testutil.WaitUntil(t, "both replicas are current", func() bool { return min(r.Version(), c.replicas[1].Version()) >= version })
	c.applyOnOneReplica(0, newAllowRule("blue", "rejected"))
	testutil.WaitUntil(t, "the state is disputed while the lagging voter's summary is valid", func() bool {
		r.agreement.receiveSummary(c.members[2].Name, payload)
		r.agreement.exchangeSummaries()
		return r.agreement.isDisputed.Load()
	})
}
