package model

import (
	"slices"
)

// A hostPorts is the number of one network's ports on one host.
type hostPorts struct {
	host      int
	portCount timeline[int]
}

func (n *Network) findHost(host int) (index int, exists bool) {
	return slices.BinarySearchFunc(n.hosts, host, func(entry hostPorts, host int) int { return entry.host - host })
}

func (n *Network) addPortCount(version uint64, host, difference int) {
	index, exists := n.findHost(host)
	if !exists {
		n.hosts = slices.Insert(n.hosts, index, hostPorts{host: host})
	}
	portCount := &n.hosts[index].portCount
	previous := portCount.getValue(Latest)
	portCount.setValue(version, previous+difference)
	n.hostCount += min(previous+difference, 1) - min(previous, 1)
}

// CountHosts returns the number of hosts that have a port in n at the latest version.
func (n *Network) CountHosts() int {
	return n.hostCount
}

func (n *Network) hasPortOn(version uint64, host int) bool {
	index, exists := n.findHost(host)
	return exists && n.hosts[index].portCount.getValue(version) > 0
}

func (n *Network) appendHosts(hosts []int, version uint64) []int {
	hosts = slices.Grow(hosts, len(n.hosts))
	for index := range n.hosts {
		if entry := &n.hosts[index]; entry.portCount.getValue(version) > 0 {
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
		hosts = append(append(hosts, network.ListSpan(e.Version)...), network.ListDepartures(e.Version)...)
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
