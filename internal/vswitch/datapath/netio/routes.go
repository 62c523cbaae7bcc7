package netio

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	rawnetlink "github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// loopbackIndex is LOOPBACK_IFINDEX.
const loopbackIndex = 1

// ReversePaths says on which devices a source address is plausible. Any route to the source counts, not
// only the best one, so routing may be asymmetric: the feasible paths of RFC 3704. It is immutable.
type ReversePaths struct {
	// trustedDevices may carry any source.
	trustedDevices []int
	routes         map[deviceRoute]bool
	prefixLengths  []int
}

type deviceRoute struct {
	deviceIndex int
	destination netip.Prefix
}

// LoadReversePaths reads the routes of all tables. It trusts lo and the devices that have localAddress.
// If deviceNames is not empty, it trusts those devices instead of any route.
func LoadReversePaths(localAddress netip.Addr, deviceNames []string) (*ReversePaths, error) {
	paths := &ReversePaths{trustedDevices: []int{loopbackIndex}, routes: make(map[deviceRoute]bool)}
	for _, name := range deviceNames {
		if link, err := findLink(name); err == nil {
			paths.trustedDevices = append(paths.trustedDevices, link.Attrs().Index)
		} else if !isLinkNotFound(err) {
			return nil, err
		}
	}
	usesNextHopIDs := false
	err := netlink.RouteListFilteredIter(netlink.FAMILY_V4, new(netlink.Route), netlink.RT_FILTER_TABLE, func(route netlink.Route) bool {
		destination, _ := netip.ParsePrefix(route.Dst.String())
		if route.Type == unix.RTN_LOCAL && destination.Contains(localAddress) {
			paths.trustedDevices = append(paths.trustedDevices, route.LinkIndex)
		} else if route.Type == unix.RTN_UNICAST && len(deviceNames) == 0 {
			paths.addRoute(destination, &route)
			usesNextHopIDs = usesNextHopIDs || route.LinkIndex == 0 && len(route.MultiPath) == 0
		}
		return true
	})
	// The change that interrupts a listing is also reported by WatchRoutes.
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, fmt.Errorf("list routes: %w", err)
	}
	if usesNextHopIDs {
		if err := visitNextHopRoutes(paths.addDevice); err != nil {
			return nil, err
		}
	}
	return paths, nil
}

func (p *ReversePaths) addRoute(destination netip.Prefix, route *netlink.Route) {
	p.addDevice(destination, route.LinkIndex)
	for _, nextHop := range route.MultiPath {
		p.addDevice(destination, nextHop.LinkIndex)
	}
}

func (p *ReversePaths) addDevice(destination netip.Prefix, deviceIndex int) {
	p.routes[deviceRoute{deviceIndex, destination}] = true
	if !slices.Contains(p.prefixLengths, destination.Bits()) {
		p.prefixLengths = append(p.prefixLengths, destination.Bits())
	}
}

// IsFeasible reports whether a packet from source may arrive on a device.
func (p *ReversePaths) IsFeasible(source [4]byte, deviceIndex int) bool {
	return slices.Contains(p.trustedDevices, deviceIndex) || slices.ContainsFunc(p.prefixLengths, func(length int) bool {
		return p.routes[deviceRoute{deviceIndex, netip.PrefixFrom(netip.AddrFrom4(source), length).Masked()}]
	})
}

// WatchRoutes calls onChange after each change of a device, an IPv4 route or a next hop, until ctx ends.
func WatchRoutes(ctx context.Context, onChange func()) error {
	return watchGroups(ctx, unix.RTMGRP_LINK|unix.RTMGRP_IPV4_ROUTE|1<<(unix.RTNLGRP_NEXTHOP-1), func([]rawnetlink.Message) { onChange() })
}
