package agreement

import (
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/testutil"
)

var testVoters = []consensus.Member{{Name: "local", Voter: true}, {Name: "a", Voter: true}, {Name: "b", Voter: true}}

// A fakeReplica is the voter "local" at log index 50 and version 5. Its peers send only what the test passes to the monitor.
type fakeReplica struct{ Node }

func (fakeReplica) ReadAppliedState(read func(clusterID, index uint64)) { read(1, 50) }
func (fakeReplica) GetMembership() consensus.Membership {
	return consensus.Membership{Members: testVoters}
}
func (fakeReplica) Name() string                                       { return "local" }
func (fakeReplica) Broadcast(transport.Kind, []byte)                   {}
func (fakeReplica) HandleMessage(transport.Kind, func(string, []byte)) {}
func (fakeReplica) OnDisconnect(func(string))                          {}

func newTestMonitor(t *testing.T, directory string) *Monitor {
	history, err := hashchain.Decode(5, []byte{7: 4, 15: 5})
	require.NoError(t, err)
	m, err := NewMonitor(Config{
		Directory: directory, Peers: fakeReplica{}, GetHashChain: func() hashchain.Chain { return history }, Logger: testutil.NewLogger(t),
	})
	require.NoError(t, err)
	m.SetNode(fakeReplica{})
	return m
}

// compareSummaries has m compare its state with the summaries of the voters "a" and "b".
func compareSummaries(t *testing.T, m *Monitor, a, b stateSummary) {
	for name, summary := range map[string]stateSummary{"a": a, "b": b} {
		summary.FormatVersion, summary.ClusterID = stateSummaryFormatVersion, 1
		payload, err := json.Marshal(summary)
		require.NoError(t, err)
		m.receiveSummary(name, payload)
	}
	m.exchangeSummaries()
}

var (
	equalSummary     = stateSummary{Index: 50, Version: 5, Hash: 5}
	differingSummary = stateSummary{Index: 50, Version: 5, Hash: 9}
	laggingSummary   = stateSummary{Index: 40, Version: 4, Hash: 4}
)

func TestLaggingVoterDoesNotEndADispute(t *testing.T) {
	m := newTestMonitor(t, t.TempDir())
	compareSummaries(t, m, differingSummary, laggingSummary)
	require.ErrorIs(t, m.CheckAgreement(), ErrStatesDiffer)
	compareSummaries(t, m, differingSummary, equalSummary)
	require.NoError(t, m.CheckAgreement())
}

func TestCopyMarkerOutlastsAgreementBeforeTheDisputedEntry(t *testing.T) {
	directory := t.TempDir()
	m := newTestMonitor(t, directory)
	compareSummaries(t, m, differingSummary, laggingSummary)
	isDisputed, err := m.RecordSnapshotRequest("b")
	require.NoError(t, err)
	require.True(t, isDisputed)

	restarted := newTestMonitor(t, directory)
	compareSummaries(t, restarted, laggingSummary, laggingSummary) // All voters agree at the start of their replay.
	require.Equal(t, "local", restarted.GetCopySource("b"))
	compareSummaries(t, restarted, equalSummary, equalSummary)
	require.Empty(t, restarted.GetCopySource("b"))
	require.Empty(t, newTestMonitor(t, directory).GetCopySource("b"))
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

func TestCopyOfADisputedStateDoesNotConfirmItsSource(t *testing.T) {
	m := newTestMonitor(t, t.TempDir())
	for _, name := range []string{"source", "copy"} {
		m.receiveSummary(name,
			[]byte(`{"format_version":1,"cluster_id":1,"version":1,"equal_peers":["source","copy"],"copy_sources":{"copy":"source"}}`))
	}
	tally := m.compareVoters(appliedState{clusterID: 1}, "intact", []consensus.Member{{Name: "source"}, {Name: "copy"}, {Name: "intact"}})
	require.Len(t, tally.opposing, 2)
	require.Equal(t, 1, tally.countIndependent(tally.opposing))
}
