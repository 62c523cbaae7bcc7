package partition

import (
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/workload/parallel"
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
	err := parallel.ForEach(len(affected), func(index int) error { return affected[index].filterListener(blockedPrefixes) })
	if err != nil {
		return err
	}
	// Finding the sockets takes far longer than updating them. Finding all first makes the change nearly atomic.
	numbers := make([][]int, len(affected))
	err = parallel.ForEach(len(affected), func(index int) error {
		return affected[index].visitConnections(remotes, changed, nil, func(s socket, _ *Endpoint) error {
			numbers[index] = append(numbers[index], s.number)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return parallel.ForEach(len(affected), func(index int) error {
		if len(numbers[index]) == 0 {
			return nil
		}
		return affected[index].visitConnections(remotes, changed, numbers[index], affected[index].filterConnection)
	})
}

// visitConnections visits the endpoint's connections that have a changed end. remotes maps a listening address,
// or a source IP address with port 0, to its endpoint. numbers is that of listSockets.
func (endpoint *Endpoint) visitConnections(
	remotes map[netip.AddrPort]*Endpoint, changed endpointSet, numbers []int, visit func(s socket, remote *Endpoint) error,
) error {
	for socket, err := range listSockets(endpoint.getPID(), unix.SOCK_STREAM, numbers...) {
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
		if err := visit(socket, remote); err != nil {
			return err
		}
	}
	return nil
}

func (endpoint *Endpoint) filterConnection(s socket, remote *Endpoint) error {
	return s.setInboundBlocked(endpoint.blocked&Inbound != 0 || remote.blocked&Outbound != 0)
}

func (s socket) setInboundBlocked(isBlocked bool) error {
	minTTL := 0
	if isBlocked {
		minTTL = blockingMinTTL
	}
	return os.NewSyscallError("setsockopt IP_MINTTL", unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IP, unix.IP_MINTTL, minTTL))
}

func removePort(address netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(address.Addr(), 0) }
