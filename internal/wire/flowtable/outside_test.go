package flowtable_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	oneToOneAddress = flowtable.PublicAddress{Address: netip.MustParseAddr("203.0.113.5"), AllocationID: 50}
	sharedAddress   = flowtable.PublicAddress{Address: netip.MustParseAddr("203.0.113.6"), AllocationID: 60}
	outsideBinding  = flowtable.Binding{
		HostID: 3, TunnelAddress: netip.MustParseAddrPort("192.0.2.3:6081"), HasPrivilegedTunnelPort: true, TunnelMTU: 1430,
	}
)

func newMapping(public flowtable.PublicAddress, firstPort, lastPort uint16, portIDs ...uint64) flowtable.Mapping {
	mapping := flowtable.Mapping{PortBlock: flowtable.PortBlock{PublicAddress: public, FirstPort: firstPort, LastPort: lastPort}, TenantID: 9, MTU: 1400}
	for _, portID := range portIDs {
		mapping.Targets = append(mapping.Targets, flowtable.Target{PortID: portID, BindingCount: 1, Bindings: [2]flowtable.Binding{outsideBinding}})
	}
	return mapping
}

func newOutsidePort() flowtable.Port {
	return flowtable.Port{
		ID: 7, Bindings: []flowtable.Binding{outsideBinding}, Addresses: []netip.Addr{netip.MustParseAddr("10.0.0.2")},
		MoveCount: 2, EarlierBindings: []flowtable.Binding{{HostID: 4, TunnelAddress: outsideBinding.TunnelAddress}},
		Outside: flowtable.OutsideAccess{OneToOne: oneToOneAddress, Shared: newMapping(sharedAddress, 1024, 2047).PortBlock},
	}
}

func TestOutsideEntriesDecodeToTheirValues(t *testing.T) {
	for _, expected := range []interface{ Encode() flowtable.Entry }{
		newOutsidePort(), flowtable.Gateway{Binding: outsideBinding}, flowtable.Pool{ID: 2, CIDR: netip.MustParsePrefix("203.0.113.0/24")},
		newMapping(oneToOneAddress, 0, 0), newMapping(oneToOneAddress, 0, 0, 7, 8), newMapping(sharedAddress, 1024, 2047, 7),
	} {
		entry := expected.Encode()
		actual, err := entry.Decode()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = entry[:len(entry)-1].Decode()
		require.ErrorIs(t, err, flowtable.ErrMalformed)
	}
}

func TestGatewayFindsTheTargetOfAnAddressAndPort(t *testing.T) {
	table := flowtable.BuildTable(1, 1, flowtable.BuildEntrySet(flowtable.GatewayTableID, []flowtable.Entry{
		newMapping(oneToOneAddress, 0, 0, 7).Encode(), newMapping(sharedAddress, 0, 0).Encode(),
		newMapping(sharedAddress, 1024, 2047, 8).Encode(), newMapping(sharedAddress, 3072, 4095, 9).Encode(),
	}))
	getPortID := func(view flowtable.MappingView, found bool) (portID uint64) {
		require.True(t, found)
		for target := range view.Targets {
			portID = target.PortID
		}
		return portID
	}
	for port, expected := range map[uint16]uint64{0: 0, 1023: 0, 1024: 8, 2047: 8, 2048: 0, 3072: 9, 4096: 0, 65535: 0} {
		require.Equal(t, expected, getPortID(table.FindMapping(sharedAddress.Address, port)), port)
		require.EqualValues(t, 7, getPortID(table.FindMapping(oneToOneAddress.Address, port)), port)
	}
	for _, address := range []netip.Addr{oneToOneAddress.Address.Prev(), sharedAddress.Address.Next(), netip.IPv6Loopback()} {
		_, found := table.FindMapping(address, 1024)
		require.False(t, found, address)
	}
	selected := map[uint64]bool{}
	for hash := range uint32(5000) {
		selected[getPortID(table.SelectMapping(sharedAddress.Address, hash))] = true
	}
	require.Equal(t, map[uint64]bool{8: true, 9: true}, selected)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		view, _ := table.FindMapping(sharedAddress.Address, 1024)
		for target := range view.Targets {
			selected[target.PortID] = true
		}
	}))
}

func TestHostFindsItsPublicAddressesAndTheGateways(t *testing.T) {
	port, gateway := newOutsidePort(), flowtable.Gateway{Binding: flowtable.Binding{HostID: 5, TunnelAddress: outsideBinding.TunnelAddress}}
	table := flowtable.BuildTable(outsideBinding.HostID, 1, flowtable.BuildEntrySet(2, []flowtable.Entry{port.Encode()}),
		flowtable.BuildEntrySet(flowtable.GatewayListID, []flowtable.Entry{gateway.Encode()}))
	require.NoError(t, table.Audit())
	endpoint, _ := table.GetLocalEndpoint(port.ID)
	require.Equal(t, port.Outside, endpoint.GetOutsideAccess())
	require.Equal(t, []flowtable.Gateway{gateway}, slices.Collect(table.Gateways()))
	require.False(t, table.HasGatewayTable())
}
