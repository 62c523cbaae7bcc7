package netio

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
)

// An MTUTracker follows the underlay MTU. It remembers the routes to the peers, because the kernel never raises the MTU of a guest's
// device again after a fallback route has lowered it. The zero value is usable. It is not safe for concurrent use.
type MTUTracker struct {
	mtu int
	// uplinks has one route per device that led to the peers, with only LinkIndex set. minPreference is the lowest of those routes.
	uplinks       []netlink.Route
	minPreference int64
	// isRestored means that uplinks is yet to be listed, which few hosts need.
	isRestored bool
}

// RestoreMTU adopts the result of an earlier process. Any device that fits mtu may have been its uplink, by a route other than the default.
func (t *MTUTracker) RestoreMTU(mtu int) {
	*t = MTUTracker{mtu: mtu, minPreference: 1, isRestored: true}
}

func (t *MTUTracker) restoreUplinks() {
	t.isRestored = false
	links, _ := ListLinks()
	for _, link := range links {
		if canReachPeers(link) && link.Attrs().MTU >= t.mtu {
			t.uplinks = append(t.uplinks, netlink.Route{LinkIndex: link.Attrs().Index})
		}
	}
}

// GetUnderlayMTU returns the MTU of the device that has address. A loopback or dummy device carries no packets to
// other hosts. Then it returns the smallest MTU of the routes to the peers or, without any, of all routes.
// Neither a fallback route nor the loss of the last peer lowers the result.
func (t *MTUTracker) GetUnderlayMTU(address netip.Addr, listPeers func() []netip.Addr) (int, error) {
	link, err := FindAddressLink(address)
	if err != nil {
		return 0, err
	}
	if address.IsLoopback() || canReachPeers(link) {
		return link.Attrs().MTU, nil
	}
	if t.isRestored {
		t.restoreUplinks()
	}
	peers := listPeers()
	routes := listPeerRoutes(address, peers)
	if len(peers) > 0 && len(routes) == 0 {
		return 0, fmt.Errorf("%w: no route leads to any of the peers %s", ErrUnderlayDown, peers)
	}
	preferred := slices.DeleteFunc(slices.Clone(routes), t.isFallback)
	if mtu := getSmallestMTU(preferred); mtu > 0 {
		*t = MTUTracker{mtu: mtu, minPreference: math.MaxInt64}
		for _, route := range preferred {
			t.uplinks, t.minPreference = append(t.uplinks, netlink.Route{LinkIndex: route.LinkIndex}), min(t.minPreference, getPreference(&route))
		}
		return mtu, nil
	}
	mtu := getSmallestMTU(routes)
	if mtu == 0 {
		routes, err = netlink.RouteList(nil, netlink.FAMILY_V4)
		// A routing daemon often interrupts the listing, and a partial one serves as well.
		if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
			return 0, fmt.Errorf("list routes: %w", err)
		}
		mtu = cmp.Or(getSmallestMTU(routes), ethernetMTU)
	}
	return max(mtu, min(t.mtu, getSmallestMTU(t.uplinks))), nil
}

// isFallback reports whether route has a preference below minPreference, and an MTU of at most t.mtu.
func (t *MTUTracker) isFallback(route netlink.Route) bool {
	return len(t.uplinks) > 0 && getPreference(&route) < t.minPreference && getSmallestMTU([]netlink.Route{route}) <= t.mtu
}

// getPreference orders routes as the kernel does: by prefix length, and then by metric. It is positive unless route is a default route.
func getPreference(route *netlink.Route) int64 {
	prefixLength := 0
	if route.Dst != nil {
		prefixLength, _ = route.Dst.Mask.Size()
	}
	return int64(prefixLength)<<32 - int64(route.Priority)
}
