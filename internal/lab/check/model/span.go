package model

import (
	"slices"
)

// A hostPorts is the number of one network's ports on one host.
type hostPorts struct {
	host      int
	portCount timeline[int]
	// occupiedSince is the version from which portCount has stayed positive, or 0 while it is not.
	// It spares most reads of a large span the cache miss of portCount.
	occupiedSince uint64
}

func (h *hostPorts) isOccupied(version uint64) bool {
	return h.occupiedSince != 0 && version >= h.occupiedSince || h.portCount.getValue(version) > 0
}

func (n *Network) findHost(host int) (index int, exists bool) {
	return slices.BinarySearchFunc(n.hosts, host, func(entry hostPorts, host int) int { return entry.host - host })
}

func (n *Network) addPortCount(version uint64, host, difference int) {
	index, exists := n.findHost(host)
	if !exists {
		n.hosts = slices.Insert(n.hosts, index, hostPorts{host: host})
	}
	entry := &n.hosts[index]
	previous := entry.portCount.getValue(Latest)
	entry.portCount.setValue(version, previous+difference)
	if previous == 0 {
		n.hostCount, entry.occupiedSince = n.hostCount+1, version
	} else if previous+difference == 0 {
		n.hostCount, entry.occupiedSince = n.hostCount-1, 0
		n.lossVersions = append(n.lossVersions, version)
	}
}

// CountHosts returns the number of hosts that have a port in n at the latest version.
func (n *Network) CountHosts() int {
	return n.hostCount
}

func (n *Network) hasPortOn(version uint64, host int) bool {
	index, exists := n.findHost(host)
	return exists && n.hosts[index].isOccupied(version)
}

func (n *Network) appendHosts(hosts []int, version uint64) []int {
	hosts = slices.Grow(hosts, len(n.hosts))
	for index := range n.hosts {
		if entry := &n.hosts[index]; entry.isOccupied(version) {
			hosts = append(hosts, entry.host)
		}
	}
	return hosts
}

// ListSpan returns the sorted hosts that have a port in n or in one of its peers at version.
func (n *Network) ListSpan(version uint64) []int {
	span := n.appendHosts(nil, version)
	for _, peer := range n.ListPeers(version) {
		span = peer.appendHosts(span, version)
	}
	slices.Sort(span)
	return slices.Compact(span)
}

// IsInSpan reports whether ListSpan(version) contains host.
func (n *Network) IsInSpan(version uint64, host int) bool {
	return n.hasPortOn(version, host) || slices.ContainsFunc(n.ListPeers(version), func(peer *Network) bool { return peer.hasPortOn(version, host) })
}

// ListDepartures returns the sorted hosts that version removed from the span of n.
func (n *Network) ListDepartures(version uint64) (departed []int) {
	hasLoss := func(network *Network) bool {
		_, exists := slices.BinarySearch(network.lossVersions, version)
		return exists
	}
	if !hasLoss(n) && !slices.ContainsFunc(n.ListPeers(version), hasLoss) {
		return nil
	}
	span := n.ListSpan(version)
	for _, host := range n.ListSpan(version - 1) {
		for len(span) > 0 && span[0] < host {
			span = span[1:]
		}
		if len(span) == 0 || span[0] != host {
			departed = append(departed, host)
		}
	}
	return departed
}

// ListAffectedHosts returns the sorted union of the old and new spans of e.Networks.
func (e Effect) ListAffectedHosts() []int {
	var hosts []int
	for _, network := range e.Networks {
		if span := append(network.ListSpan(e.Version), network.ListDepartures(e.Version)...); hosts == nil {
			hosts = span
		} else {
			hosts = append(hosts, span...)
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// AffectsHost reports whether ListAffectedHosts contains host.
func (e Effect) AffectsHost(host int) bool {
	return slices.ContainsFunc(e.Networks, func(n *Network) bool { return n.IsInSpan(e.Version, host) || n.IsInSpan(e.Version-1, host) })
}

// IndexNetworksByHost returns, for each host, the networks in which it has a port at some version.
func (m *Model) IndexNetworksByHost() [][]*Network {
	networks := make([][]*Network, len(m.hosts))
	for _, entry := range m.tenants.entries {
		for _, t := range entry.values {
			if t.value == nil {
				continue
			}
			for _, network := range t.value.networks {
				for _, ports := range network.hosts {
					networks[ports.host] = append(networks[ports.host], network)
				}
			}
		}
	}
	return networks
}
