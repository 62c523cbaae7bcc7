package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) tracePing(role, destinationIP string) client.Trace {
	trace, err := f.NewClient(f.tokens[role]).Trace(f.t.Context(), "acme",
		client.TraceRequest{Port: "acme-port", DestinationIP: destinationIP, Protocol: client.ProtocolICMP})
	require.NoError(f.t, err)
	return trace
}

var sourceDisabling = client.Operation{Type: client.OperationPortUpdate, Tenant: "acme", Name: "acme-port", Disabled: new(true)}

func TestTraceHidesWhyAPeerDropsAPacket(t *testing.T) {
	testutil.Simulate(t, testTraceHidesWhyAPeerDropsAPacket)
}

func testTraceHidesWhyAPeerDropsAPacket(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationNetworkCreate, Tenant: "globex", Network: &client.Network{Name: "peer", CIDR: "10.1.0.0/24"}},
		client.Operation{Type: client.OperationPeeringCreate, Tenant: "acme", A: "acme/acme-network", B: "globex/peer"})
	for _, port := range []client.Port{
		{Name: "denying", IP: "10.1.0.2", Host: hostName},
		{Name: "disabled", IP: "10.1.0.3", Host: hostName, Disabled: true},
		{Name: "unbound", IP: "10.1.0.4"},
	} {
		port.Network = "peer"
		f.commit(client.Operation{Type: client.OperationPortCreate, Tenant: "globex", Port: &port})
	}
	requireEqualTraces := func(expectedReason string) {
		expected := f.tracePing(client.RoleTenant, "10.1.0.5")
		for _, destinationIP := range []string{"10.1.0.2", "10.1.0.3", "10.1.0.4"} {
			require.Equal(t, expected, f.tracePing(client.RoleTenant, destinationIP), destinationIP)
		}
		require.Equal(t, expectedReason, expected.Desired.Reason)
	}
	requireEqualTraces("not_accepted_by_peer")
	require.Equal(t, "port_disabled", f.tracePing(client.RoleAdministrator, "10.1.0.3").Desired.Reason)
	f.commit(client.Operation{Type: client.OperationRulePut, Tenant: "acme", RemoteNetworkName: "globex/peer",
		Rule: &client.Rule{Name: "block", Network: "acme-network", Direction: client.DirectionEgress, Priority: 1, Action: client.ActionDeny}})
	requireEqualTraces("egress_denied")
	f.commit(sourceDisabling)
	requireEqualTraces("port_disabled")
}

func TestTraceDeliversAPingOfTheGateway(t *testing.T) {
	testutil.Simulate(t, testTraceDeliversAPingOfTheGateway)
}

func testTraceDeliversAPingOfTheGateway(t *testing.T) {
	f := newFixture(t)
	actual := f.tracePing(client.RoleTenant, "10.0.0.1").Desired
	require.Equal(t, client.TraceResult{Version: actual.Version, Verdict: client.VerdictDeliver, Reason: "gateway"}, actual)
	require.Equal(t, client.VerdictDrop, f.tracePing(client.RoleTenant, "10.0.0.99").Desired.Verdict)
	f.commit(sourceDisabling)
	require.Equal(t, client.VerdictDrop, f.tracePing(client.RoleTenant, "10.0.0.1").Desired.Verdict)
}
