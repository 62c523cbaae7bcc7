package compiler

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

// listExpectedEntries builds a host's table from the definition of a span and a compilation from scratch.
func listExpectedEntries(state *intent.State, fromScratch *Compiler, hostID uint64) map[uint64][]flowtable.Entry {
	entries := map[uint64][]flowtable.Entry{}
	if host := state.GetHostByID(hostID); host != nil && host.IsGateway {
		for _, segmentID := range intent.ProviderSegmentIDs {
			entries[segmentID] = slices.Collect(fromScratch.GetSegment(segmentID).All())
		}
	}
	for port := range state.Ports() {
		if port.HostID == hostID || port.MigrationHostID == hostID {
			if port.NeedsGateways() {
				entries[flowtable.GatewayListID] = slices.Collect(fromScratch.GetSegment(flowtable.GatewayListID).All())
			}
			for _, networkID := range append(slices.Collect(state.PeerIDs(port.NetworkID)), port.NetworkID) {
				entries[networkID] = slices.Collect(fromScratch.GetSegment(networkID).All())
			}
		}
	}
	return entries
}

func listEntries(sets []*flowtable.EntrySet) map[uint64][]flowtable.Entry {
	entries := map[uint64][]flowtable.Entry{}
	for _, set := range sets {
		entries[set.NetworkID()] = slices.Collect(set.All())
	}
	return entries
}

// distributeUpdates appends the updates of one version to the delta of each host, as the reconciler does.
func distributeUpdates(state *intent.State, changes []SegmentChange, deltas map[uint64]flowtable.Delta) {
	appendUpdate := func(hostID uint64, update flowtable.Update) {
		delta := deltas[hostID]
		delta.Updates, delta.Digest = append(delta.Updates, update.Encoded...), delta.Digest.Add(update.DigestChange)
		deltas[hostID] = delta
	}
	for _, change := range changes {
		for _, hostID := range change.LeftHostIDs {
			appendUpdate(hostID, change.Previous.EncodeRemoval())
		}
		for hostID := range state.SpanHosts(change.NetworkID) {
			if slices.Contains(change.JoinedHostIDs, hostID) {
				appendUpdate(hostID, change.Current.EncodeAddition())
			} else if change.Affected {
				appendUpdate(hostID, change.Update)
			}
		}
	}
}

func TestIncrementalCompilationEqualsCompilationFromScratch(t *testing.T) {
	comparedSegmentCount := 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
		state := intent.NewState()
		incremental := New(state)
		deltas := map[uint64]flowtable.Delta{}
		for step := 1; step <= 400; step++ {
			result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: generator.GenerateTransaction()})
			if err == nil {
				distributeUpdates(state, incremental.Compile(result.Change), deltas)
			}
			if step%50 != 0 {
				continue
			}
			fromScratch := New(state)
			require.Len(t, incremental.segments, len(fromScratch.segments))
			for network := range state.Networks() {
				require.Equal(t, fromScratch.GetSegment(network.ID).Digest(), incremental.GetSegment(network.ID).Digest())
			}
			for hostID, delta := range deltas {
				expected := listExpectedEntries(state, fromScratch, hostID)
				require.Equal(t, expected, listEntries(incremental.ListSegments(hostID)))
				delta.Version = state.Version()
				table, err := flowtable.NewTable(hostID).Apply(delta)
				require.NoError(t, err)
				require.Equal(t, expected, listEntries(slices.Collect(table.Segments())))
				comparedSegmentCount += len(expected)
			}
		}
	})
	require.Greater(t, comparedSegmentCount, 100)
}

func TestRaiseRemovesEntriesOfPortsThatWereNeverBound(t *testing.T) {
	state := intent.NewStateAtLevel(intent.Level1)
	incremental := New(state)
	const networkID, portID = 3, 4
	requireEntryAfter := func(expected bool, operations ...client.Operation) {
		t.Helper()
		result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
		incremental.Compile(result.Change)
		_, actual := incremental.GetSegment(networkID).Get(flowtable.Key{Kind: flowtable.KindPort, ID: portID})
		require.Equal(t, expected, actual)
		require.Equal(t, New(state).GetSegment(networkID).Digest(), incremental.GetSegment(networkID).Digest())
	}
	requireEntryAfter(true,
		client.Operation{Type: client.OperationHostCreate, Name: "h1", TunnelAddress: "192.0.2.1"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{
			{Name: "web", CIDR: "10.0.0.0/24"},
		}},
		client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "p", Network: "web"}})
	requireEntryAfter(false, client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level2})
	requireEntryAfter(false, client.Operation{Type: client.OperationPortRegroup, Tenant: "acme", Name: "p", Groups: []string{"app"}})
	requireEntryAfter(true, client.Operation{Type: client.OperationPortMove, Tenant: "acme", Name: "p", Host: "h1"})
	requireEntryAfter(true, client.Operation{Type: client.OperationPortUnbind, Tenant: "acme", Name: "p"})
}

func TestEntriesCarryEveryField(t *testing.T) {
	state := intent.NewState()
	_, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: []client.Operation{
		{Type: client.OperationHostCreate, Name: "h1", TunnelAddress: "192.0.2.1"},
		{Type: client.OperationHostCreate, Name: "h2", TunnelAddress: "192.0.2.2:7000"},
		{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{
			{Name: "web", CIDR: "10.0.0.0/24", MTU: 1400, DNSServers: []string{"10.0.0.53"}}, {Name: "db", CIDR: "10.0.1.0/24"},
		}},
		{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{
			Name: "p", Network: "web", Host: "h1", Groups: []string{"app"}, AdditionalIPs: []string{"10.0.0.9"}, Disabled: true,
		}},
		{Type: client.OperationMigrationBegin, Tenant: "acme", Name: "p", Host: "h2"},
		{Type: client.OperationHostFence, Name: "h1"},
		{Type: client.OperationRulePut, Tenant: "acme", Rule: &client.Rule{
			Name: "out", Network: "web", Direction: "egress", Priority: 9, Action: "allow", TargetGroup: "app",
			RemoteCIDR: "10.0.1.0/25", RemoteNetwork: 5, Protocol: "udp", PortMin: new(1024), PortMax: new(65535),
		}},
		{Type: client.OperationRulePut, Tenant: "acme", Rule: &client.Rule{
			Name: "in", Network: "web", Direction: "ingress", Priority: 1, Action: "deny", RemoteGroup: "app",
		}},
		{Type: client.OperationPeeringCreate, Tenant: "acme", A: "acme/web", B: "acme/db"},
	}})
	require.NoError(t, err)
	parseAddress, parsePrefix := netip.MustParseAddr, netip.MustParsePrefix
	require.Equal(t, []flowtable.Entry{
		flowtable.Network{
			ID: 4, TenantID: 3, MTU: 1400, CIDRs: []netip.Prefix{parsePrefix("10.0.0.0/24")},
			DNSServers: []netip.Addr{parseAddress("10.0.0.53")},
		}.Encode(),
		flowtable.Port{
			ID: 6, MAC: flowtable.MAC{6, 0, 0, 0, 0, 6}, Disabled: true, Groups: []string{"app"},
			Addresses: []netip.Addr{parseAddress("10.0.0.2"), parseAddress("10.0.0.9")},
			Bindings: []flowtable.Binding{
				{HostID: 1, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081"), Fenced: true},
				{HostID: 2, TunnelAddress: netip.MustParseAddrPort("192.0.2.2:7000")},
			},
		}.Encode(),
		flowtable.Peer{NetworkID: 5, CIDRs: []netip.Prefix{parsePrefix("10.0.1.0/24")}}.Encode(),
		flowtable.Rule{
			ID: 7, Name: "out", Direction: flowtable.Egress, Priority: 9, Action: flowtable.Allow, Family: flowtable.IPv4,
			TargetGroup: "app",
			RemoteCIDR:  parsePrefix("10.0.1.0/25"), RemoteNetworkID: 5, Protocol: 17, PortMin: 1024, PortMax: 65535,
		}.Encode(),
		flowtable.Rule{
			ID: 8, Name: "in", Direction: flowtable.Ingress, Priority: 1, Action: flowtable.Deny, Family: flowtable.IPv4,
			RemoteGroup: "app",
		}.Encode(),
	}, slices.Collect(New(state).GetSegment(4).All()))
}
