package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestDiagnosticsCompareInstalledAndDesiredStateThroughAnyReplica(t *testing.T) {
	testutil.Simulate(t, testDiagnosticsCompareInstalledAndDesiredStateThroughAnyReplica)
}

func testDiagnosticsCompareInstalledAndDesiredStateThroughAnyReplica(t *testing.T) {
	c := startCluster(t, 3, nil)
	installedVersion := c.commit(append(listTopology(), newPeering(client.OperationPeeringCreate), newAllowRule("red", "revoked"))...)
	answerQueries(t, c.startSwitch("h0", 0))
	answerQueries(t, c.startSwitch("h2", 1))
	version := c.commit(client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"})
	replica := c.replicas[0]

	table, err := retryUntilAvailable(t, func() (client.HostTable, error) { return replica.GetHostTable(t.Context(), "h2") })
	require.NoError(t, err)
	require.Len(t, table.Entries, 2+2+3+1, "networks, peers, ports and rules")
	difference, err := retryUntilAvailable(t, func() (client.HostDifference, error) { return replica.GetHostDifference(t.Context(), "h2") })
	require.NoError(t, err)
	require.Empty(t, difference.Missing)
	require.Len(t, difference.Unexpected, 1)
	require.Equal(t, "red/main", difference.Unexpected[0].Network)
	require.Equal(t, "revoked", difference.Unexpected[0].Value.(flowtable.Rule).Name)

	request := client.TraceRequest{Port: "p0", DestinationIP: "10.1.0.2", Protocol: "TCP", DestinationPort: 80}
	traceFlow := func(actor intent.Actor) (trace client.Trace) {
		testutil.WaitUntil(t, "both switches answer", func() bool {
			trace, err = replica.Trace(t.Context(), actor, "blue", request)
			return err == nil && trace.Source.Verdict != client.VerdictUnknown && trace.Destination.Verdict != client.VerdictUnknown
		})
		return trace
	}
	trace := traceFlow(intent.SystemActor)
	require.Equal(t, version, trace.Desired.Version)
	require.Equal(t, "ingress_denied", trace.Desired.Reason)
	expected := client.TraceResult{
		Host: "h2", Version: installedVersion, Verdict: client.VerdictDeliver, DestinationPort: "red/p2",
		Egress: &client.TraceRule{Action: "allow"}, Ingress: &client.TraceRule{Action: "allow", Rule: "revoked", Priority: 1},
	}
	require.Equal(t, expected, *trace.Destination)

	var blue client.Tenant
	replica.ReadLocal(func(state *intent.State) { blue, err = state.GetTenant(intent.SystemActor, "blue") })
	require.NoError(t, err)
	expected.Version = 0
	expected.Host, expected.DestinationPort, expected.Ingress = "", "", &client.TraceRule{Action: "allow", Hidden: true}
	require.Equal(t, expected, *traceFlow(intent.Actor{Role: client.RoleTenant, TenantID: blue.ID, TenantName: "blue"}).Source)

	request.DestinationIP = "::1"
	_, err = replica.Trace(t.Context(), intent.SystemActor, "blue", request)
	requireCode(t, intent.CodeInvalid, err)
}

func TestRestoreHoldsSwitchesUntilReleased(t *testing.T) {
	testutil.Simulate(t, testRestoreHoldsSwitchesUntilReleased)
}

func testRestoreHoldsSwitchesUntilReleased(t *testing.T) {
	c, lost := startRestoredCluster(t, 1, append(listTopology(), newAllowRule("red", "revoked")),
		client.Operation{Type: client.OperationRuleDelete, Tenant: "red", Name: "revoked"})
	answerQueries(t, c.connectLostSwitch(lost, "h2", 0))
	restoredVersion := c.replicas[0].Version()
	var impacts []client.HostImpact
	testutil.WaitUntil(t, "the report includes h2", func() bool {
		var err error
		impacts, _, err = c.replicas[0].GetRestoreImpact(t.Context())
		return err == nil && impacts[2].Error == ""
	})
	require.Equal(t, client.HostImpact{
		Host: "h2", InstalledVersion: 2, AddedEntryCount: 1, AddedRules: []string{"red/main/revoked"},
	}, impacts[2])
	require.Contains(t, impacts[0].Error, "not connected")
	_, err := c.getEnforcement(0, status.EnforcementQuery{Version: lost.Version()})
	requireCode(t, intent.CodeGone, err)
	c.waitForPending(restoredVersion, "h0", "h1", "h2", "h3")
	status, err := c.getEnforcement(0, status.EnforcementQuery{Version: restoredVersion, Host: "h2"})
	require.NoError(t, err)
	require.Equal(t, []client.PendingHost{{Host: "h2", Reason: "restore_hold"}}, status.Pending)

	version := c.commit(client.Operation{Type: client.OperationRestoreRelease})
	require.Zero(t, c.replicas[0].Tracker().CountStreams()[enforcement.LocalReplica], "the held stream is still open")
	c.connectLostSwitch(lost, "h2", 0).Synchronize(version)
	c.waitForPending(version, "h0", "h1", "h3")
}
