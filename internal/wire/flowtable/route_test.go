package flowtable

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const routedNetworkID, routedVirtualIPID = 100, 50

var routedVirtualIP = VirtualIP{ID: routedVirtualIPID, Address: netip.MustParseAddr("10.0.0.100"), PortIDs: []uint64{2, 3}}

// newRoutedSet has the ports 1 to 4 on host 1, with the addresses 10.0.0.11 to 10.0.0.14, and no rule.
func newRoutedSet(entries ...Entry) *EntrySet {
	entries = append(entries, Network{ID: routedNetworkID, CIDRs: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}}.Encode())
	for id := range uint64(4) {
		entries = append(entries, Port{ID: id + 1, Bindings: []Binding{{HostID: 1}}, Addresses: []netip.Addr{getRoutedPortIP(id + 1)}}.Encode())
	}
	return BuildEntrySet(routedNetworkID, entries)
}

func getRoutedPortIP(portID uint64) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, 0, byte(10 + portID)})
}

// searchRoutes returns the longest route for address, and whether portID is a next hop of that route and of any route for address.
func searchRoutes(routes map[netip.Prefix]Route, address netip.Addr, portID uint64) (longest Route, isLongestOwn, canSend bool) {
	for bits := 0; bits <= 32 && !netip.MustParsePrefix("10.0.0.0/24").Contains(address); bits++ {
		if route, exists := routes[netip.PrefixFrom(address, bits).Masked()]; exists {
			longest, isLongestOwn = route, route.PortID == portID || route.PortID == 0 && slices.Contains(routedVirtualIP.PortIDs, portID)
			canSend = canSend || isLongestOwn
		}
	}
	return longest, isLongestOwn, canSend
}

func TestRoutesEqualLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawAddress := func() netip.Addr {
		return netip.AddrFrom4([4]byte{byte(10 + random.IntN(2)), byte(random.IntN(2)), byte(random.IntN(2)), byte(200 + random.IntN(3))})
	}
	outcomeCounts := map[DropReason]int{}
	for range 300 {
		routes, entries := map[netip.Prefix]Route{}, []Entry{routedVirtualIP.Encode()}
		for id := range uint64(random.IntN(12)) {
			route := Route{ID: 200 + id, Destination: netip.PrefixFrom(drawAddress(), random.IntN(33)).Masked(), PortID: random.Uint64N(6)}
			if route.Name = route.Destination.String(); route.PortID == 0 {
				route.VirtualIPID = routedVirtualIPID
			}
			if _, exists := routes[route.Destination]; !exists {
				routes[route.Destination], entries = route, append(entries, route.Encode())
			}
		}
		set := newRoutedSet(entries...)
		table := BuildTable(1, 1, set)
		require.NoError(t, table.Audit())
		for range 30 {
			address, portID := drawAddress(), 1+random.Uint64N(4)
			longest, isLongestOwn, canSend := searchRoutes(routes, address, portID)
			expectedDrop, expectedPortID := DropIngressDenied, longest.PortID
			switch {
			case longest.ID == 0 || longest.PortID == 5:
				expectedDrop, expectedPortID = DropNoDestination, 0
			case isLongestOwn:
				expectedDrop, expectedPortID = DropRouteLoop, 0
			case longest.PortID == 0:
				expectedPortID = 3
			}
			flow := Flow{SourcePortID: portID, DestinationPortID: 3, SourceIP: getRoutedPortIP(portID), DestinationIP: address}
			for _, actual := range []Decision{table.Decide(&flow), DecideByScan(1, &flow, set)} {
				require.Equal(t, []any{expectedDrop, expectedPortID, longest.Name}, []any{actual.Drop, actual.Destination.ID, actual.RouteName})
			}
			outcomeCounts[expectedDrop]++
			flow.SourceIP, flow.DestinationIP = address, getRoutedPortIP(1)
			for _, actual := range []Decision{table.Decide(&flow), DecideByScan(1, &flow, set)} {
				require.Equal(t, canSend, actual.Drop != DropSpoofedSource)
			}
		}
	}
	require.Greater(t, min(outcomeCounts[DropIngressDenied], outcomeCounts[DropRouteLoop], outcomeCounts[DropNoDestination]), 500)
}

func TestDefaultRouteTakesOnlyUnicastWithoutPublicIP(t *testing.T) {
	public := routedVirtualIP
	public.Public = PublicAddress{netip.MustParseAddr("203.0.113.1"), 60}
	table := BuildTable(1, 1, newRoutedSet(public.Encode(),
		Route{ID: 200, Destination: netip.MustParsePrefix("0.0.0.0/0"), PortID: 4}.Encode(),
		Route{ID: 201, Destination: netip.MustParsePrefix("192.168.0.0/16"), PortID: 1}.Encode()))
	getNextHopID := func(sourceIP netip.Addr, destinationIP string) uint64 {
		flow := Flow{SourcePortID: 2, SourceIP: sourceIP, DestinationIP: netip.MustParseAddr(destinationIP)}
		require.Zero(t, testing.AllocsPerRun(1, func() { table.Decide(&flow) }))
		return table.Decide(&flow).Destination.ID
	}
	require.EqualValues(t, 4, getNextHopID(getRoutedPortIP(2), "198.51.100.1"))
	require.Equal(t, NewOutsideID(60, false), getNextHopID(public.Address, "198.51.100.1"))
	require.EqualValues(t, 1, getNextHopID(public.Address, "192.168.0.1"))
	nextHop, _ := table.GetLocalEndpoint(4)
	for _, address := range []string{"0.0.0.0", "127.0.0.1", "169.254.0.1", "224.0.0.1", "255.255.255.255", "10.0.0.1", "10.0.0.77"} {
		require.Zero(t, getNextHopID(getRoutedPortIP(2), address), address)
		isPermitted, _ := table.CheckSourceIP(&nextHop, netip.MustParseAddr(address))
		require.False(t, isPermitted, address)
	}
}

func TestVRRPNeedsNoRuleOnlyAmongCandidates(t *testing.T) {
	table := BuildTable(1, 1, newRoutedSet(routedVirtualIP.Encode()))
	require.Equal(t, []uint64{3}, table.ListFellowCandidates(2))
	require.Empty(t, table.ListFellowCandidates(1))
	for sourceID := uint64(1); sourceID <= 4; sourceID++ {
		for destinationID := uint64(1); destinationID <= 4; destinationID++ {
			for _, destinationIP := range []netip.Addr{vrrpGroup, getRoutedPortIP(destinationID)} {
				flow := Flow{SourcePortID: sourceID, DestinationPortID: destinationID, SourceIP: getRoutedPortIP(sourceID), DestinationIP: destinationIP}
				require.NotEqual(t, DropNone, table.Decide(&flow).Drop)
				flow.Protocol = protocolVRRP
				require.Equal(t, sourceID*destinationID == 6, table.Decide(&flow).Drop == DropNone, "%+v", flow)
			}
		}
	}
}

func TestTableCountsItsVirtualIPs(t *testing.T) {
	set := newRoutedSet(routedVirtualIP.Encode())
	table := BuildTable(1, 1, set)
	require.True(t, table.HasVirtualIPs())
	_, deletion := set.Apply(nil, []Key{{KindVirtualIP, routedVirtualIPID}})
	for _, update := range []Update{deletion, set.EncodeRemoval()} {
		next, err := table.Apply(Delta{1, 2, table.Digest().Add(update.DigestChange), update.Encoded})
		require.NoError(t, err)
		require.False(t, next.HasVirtualIPs())
	}
}

// FuzzRoutingEntry checks that a table decides with any entry that it accepts.
func FuzzRoutingEntry(f *testing.F) {
	f.Add(string(routedVirtualIP.Encode()))
	f.Add(string(Route{ID: 200, Name: "route", Destination: netip.MustParsePrefix("0.0.0.0/0"), VirtualIPID: routedVirtualIPID}.Encode()))
	f.Add(string(Rule{ID: 201, Family: IPv4, Protocol: protocolICMP, ICMP: ICMPMatch{true, 200, true, 4}}.Encode()))
	f.Fuzz(func(t *testing.T, encoded string) {
		entry := Entry(encoded)
		decoded, err := entry.Decode()
		if kind := entry.Key().Kind; err != nil || kind != KindRoute && kind != KindVirtualIP && kind != KindRule {
			return
		}
		canonical, err := decoded.(interface{ Encode() Entry }).Encode().Decode()
		require.NoError(t, err)
		require.Equal(t, decoded.(interface{ Encode() Entry }).Encode(), canonical.(interface{ Encode() Entry }).Encode())
		table := BuildTable(1, 1, newRoutedSet(entry))
		for _, address := range []netip.Addr{routedVirtualIP.Address, netip.MustParseAddr("192.0.2.1"), vrrpGroup} {
			table.Decide(&Flow{SourcePortID: 1, SourceIP: getRoutedPortIP(1), DestinationIP: address, Protocol: protocolVRRP})
			table.Decide(&Flow{SourcePortID: 2, SourceIP: address, DestinationIP: getRoutedPortIP(1), Protocol: protocolICMP})
		}
	})
}
