package replica_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
)

func requireCode(t *testing.T, expected intent.ErrorCode, err error) {
	t.Helper()
	actual, isIntentError := errors.AsType[*intent.Error](err)
	require.True(t, isIntentError, "error: %v", err)
	require.Equal(t, expected, actual.Code)
}

func TestEveryReplicaListsOnlyAffectedPendingHosts(t *testing.T) {
	testutil.Simulate(t, testEveryReplicaListsOnlyAffectedPendingHosts)
}

func testEveryReplicaListsOnlyAffectedPendingHosts(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	first, second := c.startSwitch("h0", 0), c.startSwitch("h1", 1)
	version := c.commit(newAllowRule("blue", "allow"))
	first.Synchronize(version)
	second.ApplyUntil(version)
	c.waitForPending(version, "h1")

	for host, expected := range map[string]bool{"h0": true, "h1": false, "h2": true} {
		status, err := c.getEnforcement(2, status.EnforcementQuery{Version: version, Host: host})
		require.NoError(t, err)
		require.Equal(t, expected, status.Enforced, host)
	}
	_, err := c.getEnforcement(2, status.EnforcementQuery{Version: version, Host: "absent"})
	require.ErrorIs(t, err, replica.ErrUnknownHost)
	_, err = c.getEnforcement(2, status.EnforcementQuery{Version: version + 1})
	requireCode(t, intent.CodeNotFound, err)

	second.Acknowledge()
	status, err := c.getEnforcement(2, status.EnforcementQuery{Version: version, Wait: testutil.Timeout})
	require.NoError(t, err)
	require.Equal(t, client.Enforcement{Enforced: true, Pending: []client.PendingHost{}}, status)
	c.waitForPending(c.commit(newAllowRule("blue", "allow")), "h0", "h1") // It names the network, though no entry changes.
}

func TestPeeringAddsAndRemovesSegments(t *testing.T) {
	testutil.Simulate(t, testPeeringAddsAndRemovesSegments)
}

func testPeeringAddsAndRemovesSegments(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	red, empty := c.startSwitch("h2", 0), c.startSwitch("h3", 0)
	red.Synchronize(c.commit(newPeering(client.OperationPeeringCreate), newAllowRule("blue", "allow")))
	require.Len(t, slices.Collect(red.Table.Segments()), 2)

	version := c.commit(client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h3"})
	red.Synchronize(version)
	empty.Synchronize(version)
	require.Zero(t, red.Table.Len())
	require.Len(t, slices.Collect(empty.Table.Segments()), 2)

	version = c.commit(newPeering(client.OperationPeeringDelete))
	empty.Synchronize(version)
	require.Len(t, slices.Collect(empty.Table.Segments()), 1)
	c.waitForPending(version, "h0", "h1")
}

func (c *cluster) pruneUntil(expectedIntervalCount int) {
	pruneSpans := c.replicas[0].NewSpanPruner()
	testutil.WaitUntil(c.t, "the acknowledged intervals are pruned", func() (isPruned bool) {
		pruneSpans(c.t.Context())
		c.replicas[0].ReadLocal(func(state *intent.State) { isPruned = state.CountClosedIntervals() == expectedIntervalCount })
		return isPruned
	})
}

func TestAcknowledgedIntervalsOfLaggingHostArePruned(t *testing.T) {
	testutil.Simulate(t, testAcknowledgedIntervalsOfLaggingHostArePruned)
}

func testAcknowledgedIntervalsOfLaggingHostArePruned(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(append(listTopology(), client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "p2", Host: "h0"})...)
	s := c.startSwitch("h0", 0)
	s.ApplyUntil(c.commit(client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "p2"}))
	version := c.commit(client.Operation{Type: client.OperationPortDelete, Tenant: "blue", Name: "p0"})
	s.Acknowledge()
	c.pruneUntil(1)
	c.waitForPending(version, "h0", "h1")
}

func TestEvacuatedHostStaysPendingAcrossPruningAndRestartUntilDecommissioned(t *testing.T) {
	testutil.Simulate(t, testEvacuatedHostStaysPendingAcrossPruningAndRestartUntilDecommissioned)
}

func testEvacuatedHostStaysPendingAcrossPruningAndRestartUntilDecommissioned(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	cutOff, evacuated := c.startSwitch("h0", 0), c.startSwitch("h1", 0)
	cutOff.Close()
	evacuated.Synchronize(c.commit(
		client.Operation{Type: client.OperationPortMove, Tenant: "blue", Name: "p0", Host: "h2"},
		client.Operation{Type: client.OperationPortMove, Tenant: "blue", Name: "p1", Host: "h2"},
	))
	c.pruneUntil(1) // The departure of h0 remains.
	c.stops[0]()
	c.startReplica(0)

	blueVersion, redVersion := c.commit(newAllowRule("blue", "allow")), c.commit(newAllowRule("red", "allow"))
	c.waitForPending(blueVersion, "h0", "h2")
	c.startSwitch("h2", 0)
	c.waitForPending(redVersion)
	c.waitForPending(blueVersion, "h0")

	c.commit(client.Operation{Type: client.OperationHostFence, Name: "h0"}, client.Operation{
		Type: client.OperationHostDecommission, Name: "h0",
	})
	c.waitForPending(blueVersion)
	cutOff.Connect(c.members[0].SwitchAddress)
	cutOff.Synchronize(blueVersion)
	require.Contains(t, cutOff.ReceiveDisconnect().Reason, "not registered")
}

func TestMinorityListsPendingHostsWithoutVersions(t *testing.T) {
	testutil.Simulate(t, testMinorityListsPendingHostsWithoutVersions)
}

func testMinorityListsPendingHostsWithoutVersions(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	testutil.WaitUntil(t, "another replica reports the applied version", func() bool {
		applied := s.Synchronize(c.commit(newAllowRule("red", "allow"))).Version
		c.waitForPending(applied)
		status := c.replicas[1].getHostStatuses(t, []client.Host{{ID: s.Table.HostID()}})[0]
		return status.Replica == c.members[0].Name && status.AppliedVersion != nil && *status.AppliedVersion == applied
	})
	version := c.commit(newAllowRule("red", "other"))
	c.stops[1]()
	c.stops[2]()
	status, err := c.replicas[0].WaitForEnforcement(t.Context(), status.EnforcementQuery{Version: version})
	require.NoError(t, err)
	require.Len(t, status.Pending, 1)
	require.Nil(t, status.Pending[0].AppliedVersion)
}

func TestOnlyAnUnmodifiedCommitProofIsAuthentic(t *testing.T) {
	testutil.Simulate(t, testOnlyAnUnmodifiedCommitProofIsAuthentic)
}

func testOnlyAnUnmodifiedCommitProofIsAuthentic(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	commitProof := c.startSwitch("h0", 0).CommitProof
	claim, isAuthentic := c.replicas[0].DecodeCommitProof(commitProof)
	require.True(t, isAuthentic)
	require.NotZero(t, claim.Position.Index)
	for index := range commitProof {
		modified := bytes.Clone(commitProof)
		modified[index] ^= 1
		_, isAuthentic = c.replicas[0].DecodeCommitProof(modified)
		require.False(t, isAuthentic, "byte %d", index)
	}
}
