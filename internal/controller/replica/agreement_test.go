package replica_test

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/agreement"
	"norvale.example/fabric/internal/testutil"
)

// applyOnOneReplica has the effect of a log entry that only one replica accepts.
func (c *cluster) applyOnOneReplica(index int, operation client.Operation) {
	r := c.replicas[index]
	require.NoError(c.t, r.Consensus().WaitReady(c.t.Context()))
	require.NoError(c.t, r.ApplyLocally(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{operation}}))
}

func TestReplicaThatDiffersFromMajorityStopsAndRejoins(t *testing.T) {
	t.Parallel()
	for _, level := range []int{intent.Level3, intent.Level4} {
		testutil.SimulateSubtest(t, fmt.Sprint("level ", level), func(t *testing.T) {
			c := startCluster(t, 3, intent.NewStateAtLevel(level))
			c.commit(listTopology()...)
			c.stops[1]()
			c.applyOnOneReplica(2, newAllowRule("blue", "rejected"))
			for _, r := range []*testReplica{c.replicas[0], c.replicas[2]} {
				testutil.WaitUntil(t, "neither of two differing replicas accepts requests", func() bool {
					_, err := r.Commit(t.Context(), intent.Command{Actor: intent.SystemActor})
					return errors.Is(err, agreement.ErrStatesDiffer) && errors.Is(r.CheckReady(t.Context()), agreement.ErrStatesDiffer)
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

func TestDisputedLeaderDoesNotWinByItsSnapshot(t *testing.T) {
	testutil.Simulate(t, testDisputedLeaderDoesNotWinByItsSnapshot)
}

func testDisputedLeaderDoesNotWinByItsSnapshot(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	c.stops[2]()
	c.snapshotEntryCount = 40
	for index := range 2 {
		c.stops[index]()
		c.startReplica(index)
	}
	// The log is compacted three times, and the fault then precedes the next snapshot.
	for c.replicas[0].Consensus().GetStatus().CommitIndex < 135 {
		c.commit(newAllowRule("blue", "repeated"))
	}
	leader := 0
	if c.replicas[1].Consensus().GetStatus().Leader == c.members[1].Name {
		leader = 1
	}
	c.applyOnOneReplica(leader, newAllowRule("blue", "rejected"))
	for _, r := range c.replicas[:2] {
		testutil.WaitUntil(t, "the state is disputed", func() bool { return r.CheckAgreement() != nil })
	}
	c.startReplica(2)
	testutil.WaitUntil(t, "a replica has stopped", func() bool {
		if c.replicas[2].Agreement().GetCopySource(c.members[2].Name) == c.members[1-leader].Name {
			t.Skip("an election preceded the transfer")
		}
		return len(c.divergedIndexes) > 0
	})
	require.Equal(t, leader, <-c.divergedIndexes)
}

func TestSourceRemembersItsCopyAcrossRestartsUntilAllVotersAgree(t *testing.T) {
	testutil.Simulate(t, testSourceRemembersItsCopyAcrossRestartsUntilAllVotersAgree)
}

func testSourceRemembersItsCopyAcrossRestartsUntilAllVotersAgree(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	c.stops[2]()
	c.applyOnOneReplica(0, newAllowRule("blue", "rejected"))
	source, recipient := c.members[0], c.members[2]
	hasCopySource := func() bool {
		return c.replicas[0].Agreement().GetCopySource(recipient.Name) == source.Name
	}
	caller := c.replicas[2].Transport()
	testutil.WaitUntil(t, "the disputed replica has sent a snapshot", func() bool {
		request := transport.Request{Address: source.PeerAddress, Kind: transport.KindSnapshot}
		return caller.CallTransfer(t.Context(), request, io.Discard) == nil && hasCopySource()
	})
	c.stops[0]()
	c.stops[1]()
	c.startReplica(0)
	require.True(t, hasCopySource())

	c.startReplica(1)
	c.startReplica(2)
	testutil.WaitUntil(t, "the marker is removed", func() bool {
		paths, err := filepath.Glob(filepath.Join(c.directories[0], "disputed-copy-*"))
		return err == nil && len(paths) == 0 && !hasCopySource()
	})
}
