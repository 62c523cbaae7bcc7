package partition

import (
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// blockingMinTTL exceeds the default TTL, so a socket that requires it drops every segment (RFC 5082).
const blockingMinTTL = 255

// installTCPFilters updates the sockets of the changed endpoints and of those that they can be
// connected to. Listeners come first, so that no connection appears behind the second scan.
func installTCPFilters(endpoints []*Endpoint, changed endpointSet) error {
	remotes := make(map[netip.AddrPort]*Endpoint, len(endpoints))
	var blockedSources []netip.Addr
	hasListenerChanged := false
	for _, endpoint := range endpoints {
		remotes[endpoint.address] = endpoint
		if source := removePort(endpoint.address); remotes[source] == nil {
			remotes[source] = endpoint
		}
		if endpoint.blocked != 0 {
			blockedSources = append(blockedSources, endpoint.address.Addr())
		}
		hasListenerChanged = hasListenerChanged || changed[endpoint] && endpoint.isListener()
	}
	affected := slices.DeleteFunc(slices.Clone(endpoints), func(endpoint *Endpoint) bool {
		return !hasListenerChanged && !changed[endpoint] && !endpoint.isListener()
	})

	blockedPrefixes := aggregatePrefixes(blockedSources)
	for _, endpoint := range affected {
		if err := endpoint.filterListener(blockedPrefixes); err != nil {
			return err
		}
	}
	for _, endpoint := range affected {
		if err := endpoint.filterConnections(remotes, changed); err != nil {
			return err
		}
	}
	return nil
}

// filterConnections updates the endpoint's connections that have a changed end. remotes maps a
// listening address, or a source IP address with port 0, to its endpoint.
func (endpoint *Endpoint) filterConnections(remotes map[netip.AddrPort]*Endpoint, changed endpointSet) error {
	for socket, err := range listSockets(endpoint.getPID(), unix.SOCK_STREAM) {
		if err != nil {
			return err
		}
		remoteAddress := socket.getRemoteAddress()
		if socket.local == endpoint.address {
			remoteAddress = removePort(remoteAddress)
		}
		remote := remotes[remoteAddress]
		if remote == nil || !changed[endpoint] && !changed[remote] {
			continue
		}
		minTTL := 0
		if endpoint.blocked&Inbound != 0 || remote.blocked&Outbound != 0 {
			minTTL = blockingMinTTL
		}
		if err := unix.SetsockoptInt(socket.descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, minTTL); err != nil {
			return os.NewSyscallError("setsockopt IP_MINTTL", err)
		}
	}
	return nil
}

func removePort(address netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(address.Addr(), 0) }
