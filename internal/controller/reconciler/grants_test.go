package reconciler

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func TestHostGetsGrantOnlyForItsUnfencedBinding(t *testing.T) {
	testutil.Simulate(t, testHostGetsGrantOnlyForItsUnfencedBinding)
}

func testHostGetsGrantOnlyForItsUnfencedBinding(t *testing.T) {
	f := newFixture(t)
	var entries []flowtable.Entry
	for index, bindings := range [][]flowtable.Binding{
		nil, {{HostID: 2, TunnelAddress: tunnelAddress}}, {{HostID: 1, TunnelAddress: tunnelAddress, Fenced: true}},
		{{HostID: 1, TunnelAddress: tunnelAddress}},
	} {
		entries = append(entries, flowtable.Port{ID: uint64(index + 2), Bindings: bindings}.Encode())
	}
	const ownPortID = 5
	f.update(func() { f.segments[1], _ = flowtable.NewEntrySet(1).Apply(entries, nil) })
	s := f.startSwitch(1)
	s.Send(&protocol.SwitchMessage{GrantRequest: &protocol.GrantRequest{NetworkId: 2, PortId: 1}})
	for portID := range uint64(ownPortID + 1) {
		s.Send(&protocol.SwitchMessage{GrantRequest: &protocol.GrantRequest{NetworkId: 1, PortId: portID}})
	}
	response := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GrantResponse != nil }).GrantResponse
	require.EqualValues(t, ownPortID, response.PortId)
	verifier := protocoltest.IssueCredentials(t, f.authority, pki.Identity{Role: pki.RoleHost, Name: "verifier", ID: 2})
	require.NoError(t, verifier.VerifyGrant(response.Grant, ownPortID, tunnelAddress))
	require.Equal(t, s.Table.Version(), pki.Grant(response.Grant).GetVersion())
}

// A switch of 0.3.0 accepts pulls without a grant unless the last delta had this flag.
func TestResyncAndDeltasRequireGrants(t *testing.T) {
	testutil.Simulate(t, testResyncAndDeltasRequireGrants)
}

func testResyncAndDeltasRequireGrants(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address)
	require.True(t, s.Synchronize(1).UsesGrants)
	require.True(t, s.Synchronize(f.putRules(1, 1, 1)).UsesGrants)
}

func (f *fixture) HasUnfencedHost(address netip.AddrPort) bool { return address == tunnelAddress }

func TestOnlyRegisteredGranteeIsConfirmed(t *testing.T) {
	testutil.Simulate(t, testOnlyRegisteredGranteeIsConfirmed)
}

func testOnlyRegisteredGranteeIsConfirmed(t *testing.T) {
	s := newFixture(t).startSwitch(1)
	for index, address := range []string{"", "127.0.0.2:6081", tunnelAddress.String()} {
		s.Send(&protocol.SwitchMessage{GranteeCheck: &protocol.GranteeCheck{PortId: uint64(index), TunnelAddress: address}})
	}
	confirmation := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.GranteeConfirmation != nil }).GranteeConfirmation
	require.EqualValues(t, 2, confirmation.PortId)
	require.Equal(t, tunnelAddress.String(), confirmation.TunnelAddress)
}
