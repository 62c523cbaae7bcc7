package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// sampleOutsideAddress is only looked up, never sent to. Its prefix is retired (RFC 7526), so only a default route covers it.
var sampleOutsideAddress = netip.MustParseAddr("192.88.99.1")

// unroutableRanges are neither the source nor the destination of outside traffic (RFC 1812, section 5.3.7; RFC 3927).
var unroutableRanges = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("127.0.0.0/8"),
	netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("224.0.0.0/3"),
}

// sharedAddressSpace is private to a provider (RFC 6598).
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// findUplinks returns the devices on which the kernel would forward a packet of pool to the outside.
// The lookup covers the forwarding setting, reverse path filters and routing rules.
func findUplinks(deviceIndex int, pool netip.Prefix) (uplinkIndexes []int, err error) {
	routes, err := netlink.RouteGetWithOptions(sampleOutsideAddress.AsSlice(), &netlink.RouteGetOptions{
		IifIndex: deviceIndex, SrcAddr: pool.Addr().AsSlice(), FIBMatch: true,
	})
	if err != nil {
		return nil, fmt.Errorf("the host has no default route, or net.ipv4.ip_forward is 0: %w", err)
	}
	for _, route := range routes {
		for _, nextHop := range listNextHops(&route) {
			if nextHop.Flags&(unix.RTNH_F_LINKDOWN|unix.RTNH_F_DEAD) == 0 {
				uplinkIndexes = append(uplinkIndexes, nextHop.LinkIndex)
			}
		}
	}
	if len(uplinkIndexes) == 0 {
		return nil, errors.New("the device of the default route has no carrier")
	}
	return uplinkIndexes, nil
}

func listNextHops(route *netlink.Route) []*netlink.NexthopInfo {
	if len(route.MultiPath) > 0 {
		return route.MultiPath
	}
	return []*netlink.NexthopInfo{{LinkIndex: route.LinkIndex, Flags: route.Flags}}
}

// listRoutes returns the IPv4 routes of all tables.
func listRoutes() ([]netlink.Route, error) {
	routes, err := netlink.RouteListFiltered(netlink.FAMILY_V4, new(netlink.Route), netlink.RT_FILTER_TABLE)
	// The change that interrupts a listing causes another one.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list routes: %w", err)
	}
	return routes, nil
}

func getDestination(route *netlink.Route) netip.Prefix {
	destination, _ := netip.ParsePrefix(route.Dst.String()) // The library gives a default route 0.0.0.0/0.
	return destination
}

// listProtectedPrefixes returns what no guest may reach through the gateway: the unroutable ranges, the host's own addresses, each private
// prefix that is routed to a device other than an uplink, and the underlay. That is the subnet of the tunnel address's device and, if
// the device is no uplink, its other routes.
func listProtectedPrefixes(routes []netlink.Route, tunnelAddress netip.Addr, uplinkIndexes []int) []netip.Prefix {
	prefixes, underlayIndex := slices.Clone(unroutableRanges), -1
	if link, err := netio.FindAddressLink(tunnelAddress); err == nil {
		underlayIndex = link.Attrs().Index
	}
	isUnderlaySeparate := len(uplinkIndexes) > 0 && !slices.Contains(uplinkIndexes, underlayIndex)
	for _, route := range routes {
		isViaUnderlay := slices.ContainsFunc(listNextHops(&route), func(hop *netlink.NexthopInfo) bool { return hop.LinkIndex == underlayIndex })
		isUnderlay := isViaUnderlay && (route.Scope == netlink.SCOPE_LINK || isUnderlaySeparate)
		isInternal := slices.ContainsFunc(listNextHops(&route), func(hop *netlink.NexthopInfo) bool { return !slices.Contains(uplinkIndexes, hop.LinkIndex) })
		destination := getDestination(&route)
		isPrivate := destination.Addr().IsPrivate() || sharedAddressSpace.Contains(destination.Addr())
		if destination.Bits() > 0 && (route.Table == unix.RT_TABLE_LOCAL || isUnderlay || isInternal && isPrivate) {
			prefixes = append(prefixes, destination)
		}
	}
	return prefixes
}
