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

// IsGateway reports whether address is a gateway of the network.
func (t *Table) IsGateway(networkID uint64, address netip.Addr) bool {
	network, _ := t.GetNetwork(networkID)
	subnet, found := FindSubnet(&network, address)
	return found && GetGatewayIP(subnet) == address
}

// TraceFlow is Decide for a diagnosis, in which ICMP means an echo request. It also sets IsGatewayPing.
func (t *Table) TraceFlow(flow *Flow) Decision {
	decision := t.Decide(flow)
	decision.IsGatewayPing = decision.Drop == DropNoDestination && flow.Protocol == protocolICMP && !decision.Source.Disabled &&
		t.IsGateway(decision.Source.NetworkID, flow.DestinationIP)
	return decision
}
