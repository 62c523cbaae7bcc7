package flowtable

import (
	"net/netip"
	"slices"
)

// FindSubnet returns the CIDR of network that contains address.
func FindSubnet(network *Network, address netip.Addr) (netip.Prefix, bool) {
	index := slices.IndexFunc(network.CIDRs, func(cidr netip.Prefix) bool { return cidr.Contains(address) })
	if index < 0 {
		return netip.Prefix{}, false
	}
	return network.CIDRs[index], true
}

// GetGatewayIP returns the address for which the switches answer in subnet.
func GetGatewayIP(subnet netip.Prefix) netip.Addr {
	return subnet.Masked().Addr().Next()
}

// IsGateway reports whether address is a gateway of the network. It does not allocate.
func (t *Table) IsGateway(networkID uint64, address netip.Addr) bool {
	fields, found := t.openNetwork(networkID)
	if !found {
		return false
	}
	fields.readUvarint() // The tenant id.
	fields.readUint16()  // The MTU.
	for range fields.readCount() {
		if subnet := fields.readPrefix(); subnet.Contains(address) {
			return GetGatewayIP(subnet) == address
		}
	}
	return false
}

// TraceFlow is Decide for a diagnosis. It also sets IsAnswered.
// A flow from an outside id without a tunnel source asks whether a gateway maps its destination to that id and port.
func (t *Table) TraceFlow(flow *Flow) Decision {
	if IsOutsideID(flow.SourcePortID) && !flow.TunnelSource.IsValid() {
		return Decision{Drop: t.traceMapping(flow)}
	}
	decision := t.Decide(flow)
	isPing := flow.Protocol == protocolICMP && flow.ICMPType == ICMPEchoRequest && flow.DestinationIP != broadcastIP
	decision.IsAnswered = decision.NextHop == NextHopService && decision.Drop == DropNoDestination &&
		(isPing || flow.SelectService(&decision.Source) != ServiceNone)
	return decision
}
