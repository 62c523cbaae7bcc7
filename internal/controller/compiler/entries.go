package compiler

import (
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

func encodeNetwork(network *intent.Network) flowtable.Entry {
	return flowtable.Network{
		ID: network.ID, TenantID: network.TenantID, MTU: network.MTU, CIDRs: network.CIDRs, DNSServers: network.DNSServers,
	}.Encode()
}

func encodePeer(peer *intent.Network) flowtable.Entry {
	return flowtable.Peer{NetworkID: peer.ID, CIDRs: peer.CIDRs}.Encode()
}

func encodePort(state *intent.State, port *intent.Port) flowtable.Entry {
	bindings := make([]flowtable.Binding, 0, 2)
	for _, hostID := range port.ListHostIDs() {
		host := state.GetHostByID(hostID)
		bindings = append(bindings, flowtable.Binding{HostID: hostID, TunnelAddress: host.TunnelAddress, Fenced: host.Fenced})
	}
	return flowtable.Port{
		ID: port.ID, MAC: port.MAC, Disabled: port.Disabled, Bindings: bindings, Addresses: port.Addresses, Groups: port.Groups,
	}.Encode()
}

func encodeRule(rule *intent.Rule) flowtable.Entry {
	entry := flowtable.Rule{
		ID: rule.ID, Name: rule.Name, Direction: flowtable.Ingress, Priority: rule.Priority, Action: flowtable.Deny,
		Family: flowtable.Family(rule.IPVersion), TargetGroup: rule.TargetGroup, RemoteGroup: rule.RemoteGroup,
		RemoteCIDR: rule.RemoteCIDR, RemoteNetworkID: rule.RemoteNetworkID, Protocol: rule.Protocol,
	}
	if rule.Egress {
		entry.Direction = flowtable.Egress
	}
	if rule.Allow {
		entry.Action = flowtable.Allow
	}
	if rule.HasPortMin || rule.HasPortMax {
		entry.PortMin, entry.PortMax = rule.PortMin, rule.PortMax
	}
	return entry.Encode()
}
