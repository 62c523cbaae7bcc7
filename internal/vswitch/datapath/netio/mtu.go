package netio

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const ethernetMTU = 1500

// ErrUnderlayDown means that the host lacks its tunnel address or its routes, as while its link has no carrier.
var ErrUnderlayDown = errors.New("the underlay is down")

// FindAddressLink returns the device that has address.
func FindAddressLink(address netip.Addr) (netlink.Link, error) {
	route, err := getRoute(address, netlink.RouteGetOptions{FIBMatch: true})
	if route.Type != unix.RTN_LOCAL {
		return nil, fmt.Errorf("%w: %w", ErrUnderlayDown, cmp.Or(err, fmt.Errorf("no device has the address %s", address)))
	}
	link, err := netlink.LinkByIndex(route.LinkIndex)
	if err != nil {
		return nil, fmt.Errorf("find the device with address %s: %w", address, err)
	}
	return link, nil
}

func getRoute(destination netip.Addr, options netlink.RouteGetOptions) (netlink.Route, error) {
	routes, err := netlink.RouteGetWithOptions(destination.AsSlice(), &options)
	if len(routes) == 0 {
		return netlink.Route{}, fmt.Errorf("get the route to %s: %w", destination, cmp.Or[error](err, unix.ENETUNREACH))
	}
	return routes[0], nil
}

// listPeerRoutes omits unreachable peers. A route's MTU is the configured one, not one that the kernel learned by ICMP.
func listPeerRoutes(source netip.Addr, peers []netip.Addr) (routes []netlink.Route) {
	for _, peer := range peers {
		selected, err := getRoute(peer, netlink.RouteGetOptions{SrcAddr: source.AsSlice()})
		if err != nil {
			continue
		}
		configured, err := getRoute(peer, netlink.RouteGetOptions{SrcAddr: source.AsSlice(), FIBMatch: true})
		if err == nil {
			configured.LinkIndex = selected.LinkIndex
			routes = append(routes, configured)
		}
	}
	return routes
}

// getSmallestMTU returns 0 if no route leaves the host.
func getSmallestMTU(routes []netlink.Route) int {
	var mtus []int
	linkIndexes := make(map[int]bool)
	for _, route := range routes {
		linkIndexes[route.LinkIndex] = true
		for _, nextHop := range route.MultiPath {
			linkIndexes[nextHop.LinkIndex] = true
		}
		if route.MTU > 0 {
			mtus = append(mtus, route.MTU)
		}
	}
	for index := range linkIndexes {
		if link, err := netlink.LinkByIndex(index); err == nil && canReachPeers(link) {
			mtus = append(mtus, link.Attrs().MTU)
		}
	}
	if len(mtus) == 0 {
		return 0
	}
	return slices.Min(mtus)
}

func canReachPeers(link netlink.Link) bool {
	return link.Attrs().RawFlags&unix.IFF_LOOPBACK == 0 && link.Type() != "dummy"
}

// GetPathMTU returns the kernel's MTU for the path from source to destination, which includes what ICMP errors have reported.
func GetPathMTU(source [4]byte, destination Address) (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: source}); err != nil {
		return 0, err
	}
	if err := unix.Connect(fd, &unix.SockaddrInet4{Addr: destination.IP, Port: int(destination.Port)}); err != nil {
		return 0, err
	}
	return unix.GetsockoptInt(fd, unix.SOL_IP, unix.IP_MTU)
}
