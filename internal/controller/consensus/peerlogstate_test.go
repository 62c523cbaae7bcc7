package consensus

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

// newStoppedEngine has id 1, term 3 and vote 2. Its entries have terms 2, 2, 3, 3; three are committed.
func newStoppedEngine(t *testing.T) *engine {
	e := &engine{node: &Node{}, id: 1, log: memoryLog{raft.NewMemoryStorage()}, state: raftstore.State{Term: 3, Vote: 2, Commit: 3}}
	e.node.metrics = newMetrics(e.node)
	for offset, term := range []uint64{2, 2, 3, 3} {
		require.NoError(t, e.log.Append([]*raftpb.Entry{{Term: &term, Index: new(uint64(offset + 1))}}))
	}
	return e
}

func TestAcknowledgmentsExposeOnlyForgottenState(t *testing.T) {
	e := newStoppedEngine(t)
	for acknowledgment, expected := range map[raftstore.Acknowledgment]bool{
		{ID: 1, Term: 3, Vote: 2, Index: 4, LogTerm: 3}: false,
		{ID: 1, Term: 2, Vote: 3, Index: 9, LogTerm: 2}: false,
		{ID: 2, Term: 9}:                       false,
		{ID: 1, Term: 4}:                       true,
		{ID: 1, Term: 3, Vote: 3}:              true,
		{ID: 1, Term: 3, Index: 5, LogTerm: 3}: true,
		{ID: 1, Term: 3, Index: 2, LogTerm: 3}: true,
	} {
		require.Equal(t, expected, e.lacksAcknowledgedState(acknowledgment), "%+v", acknowledgment)
	}
}

func TestCommitProofsGateVotesAndExposeDivergence(t *testing.T) {
	e := newStoppedEngine(t)
	require.ErrorIs(t, e.addCommitProof(Position{Term: 2, Index: 3}), ErrDiverged)
	require.ErrorIs(t, e.addCommitProof(Position{Term: 2, Index: 9}), ErrDiverged)
	require.NoError(t, e.addCommitProof(Position{Term: 2, Index: 2}))
	require.False(t, e.isOwnLogBehindCommitProofs())

	require.NoError(t, e.addCommitProof(Position{Term: 4, Index: 4}), "an uncommitted entry may differ")
	require.True(t, e.isOwnLogBehindCommitProofs())
	require.True(t, e.isBehindCommitProofs(5, 3))
	require.False(t, e.isBehindCommitProofs(4, 4))
}

func TestContradictoryLeaderMessagesMakeStateSuspect(t *testing.T) {
	e := newStoppedEngine(t)
	checkAppend := func(previousTerm, previousIndex uint64) error {
		entry := &raftpb.Entry{Term: new(uint64(4)), Index: new(previousIndex + 1)}
		return e.checkLeaderMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: entry.Term, LogTerm: &previousTerm, Index: &previousIndex, Entries: []*raftpb.Entry{entry},
		})
	}
	require.NoError(t, checkAppend(3, 3))
	require.ErrorIs(t, checkAppend(2, 2), ErrDiverged)
	require.True(t, isStateUnusable(checkAppend(4, 3)))

	checkHeartbeat := func(commit uint64) error {
		return e.checkLeaderMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(3)), Commit: &commit})
	}
	require.NoError(t, checkHeartbeat(4))
	require.True(t, isStateUnusable(checkHeartbeat(5)))
}

func TestStoppingEngineReportsNoLogState(t *testing.T) {
	e := newStoppedEngine(t)
	e.ctx, e.stop = context.WithCancelCause(t.Context())
	e.stop(ErrDiverged)
	_, err := e.serveLogState(t.Context(), "peer", peerLogState{Committed: Position{Term: 1, Index: 2}})
	require.ErrorIs(t, err, errStopped)
}

func TestLogStateHasTheFlagsThatThePreviousReleaseReads(t *testing.T) {
	testutil.Simulate(t, testLogStateHasTheFlagsThatThePreviousReleaseReads)
}

func testLogStateHasTheFlagsThatThePreviousReleaseReads(t *testing.T) {
	c := startCluster(t, 1, Config{})
	peer, requests := c.peers.NewTransport(1), make(chan []byte, 1)
	peer.HandleCall(transport.KindLogState, func(_ context.Context, _ string, request []byte) ([]byte, error) {
		requests <- bytes.Clone(request)
		return []byte("{}"), nil
	})
	transporttest.Run(t, peer)
	require.NoError(t, c.getReplica(0).engine.Load().exchangeLogState(t.Context(), c.getMember(1)))
	require.Contains(t, string(<-requests), `"echoes_probes":true,"monitors_links":true,"accepts_idle":true`)
}
