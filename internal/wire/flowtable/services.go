package flowtable

import (
	"cmp"
	"net/netip"
)

// A Service is a server that each switch runs for its guests.
type Service uint8

// The services.
const (
	ServiceNone Service = iota
	ServiceDNS
	ServiceMetadata
)

// DNSPort is that of the DNS server on each network's gateway address.
const DNSPort = 53

// MetadataAddress is where guests expect the metadata service.
var MetadataAddress = netip.MustParseAddrPort("169.254.169.254:80")

// SelectService returns the service of a flow with NextHopService whose source address is permitted.
// A routed or a virtual address gets no metadata, because it can belong to another machine than the port's guest.
func (f *Flow) SelectService(source *Endpoint) Service {
	switch {
	case f.DestinationIP == MetadataAddress.Addr():
		if f.Protocol == protocolTCP && f.DestinationPort == MetadataAddress.Port() && source.HasAddress(f.SourceIP) {
			return ServiceMetadata
		}
	case f.DestinationIP != broadcastIP && (f.Protocol == protocolUDP || f.Protocol == protocolTCP) && f.DestinationPort == DNSPort:
		return ServiceDNS
	}
	return ServiceNone
}

// AllowsOutsideNames reports whether the egress rules of source allow UDP to DNSPort of gatewayIP, as an outside address.
// A forwarded query carries data to the outside, so a port that may send nothing there must not cause one. An allow rule for a
// range of addresses, such as the network's CIDR, is therefore skipped: it includes gatewayIP, but does not open the outside.
func (t *Table) AllowsOutsideNames(source *Endpoint, gatewayIP netip.Addr) bool {
	installed, found := t.segments.Get(source.NetworkID)
	if !found {
		return false
	}
	var queries policyQueries
	defer queries.release()
	forward, _ := queries.build(&Flow{DestinationIP: gatewayIP, Protocol: protocolUDP, DestinationPort: DNSPort}, &Decision{Source: *source})
	for _, current := range installed.classifiers[Egress].chunks {
		for index := range current.rules {
			rule := &current.rules[index]
			addresses := rule.bounds[addressField]
			isSkipped := rule.action == Allow && addresses != unbounded && addresses.lower != addresses.upper
			if !isSkipped && rule.containsFields(&forward[Egress]) && rule.selects(&forward[Egress]) {
				return rule.action == Allow
			}
		}
	}
	return true
}

// GetGuestMTU returns the MTU that DHCP announces if the underlay permits maxMTU.
func (n *Network) GetGuestMTU(maxMTU int) int { return min(cmp.Or(int(n.MTU), maxMTU), maxMTU) }

// ListRoutedPrefixes returns the destinations of a network's routes, in the order of their creation.
func (t *Table) ListRoutedPrefixes(networkID uint64) (prefixes []netip.Prefix) {
	if set := t.GetSegment(networkID); set != nil {
		for _, entry := range set.iterateKind(KindRoute) {
			prefixes = append(prefixes, entry.decodeRoute().Destination)
		}
	}
	return prefixes
}
