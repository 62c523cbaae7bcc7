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
	entry := flowtable.Port{
		ID: port.ID, MAC: port.MAC, Disabled: port.Disabled, Addresses: port.Addresses, Groups: port.Groups,
		Limits: flowtable.PortLimits(port.Limits), Bindings: make([]flowtable.Binding, 0, 2), MoveCount: port.MoveCount,
	}
	for _, hostID := range port.ListHostIDs() {
		host := state.GetHostByID(hostID)
		binding := newBinding(host)
		binding.TunnelMTU = host.TunnelMTU
		entry.Bindings = append(entry.Bindings, binding)
	}
	for _, hostID := range port.EarlierHostIDs {
		if earlier := state.GetHostByID(hostID); earlier != nil {
			entry.EarlierBindings = append(entry.EarlierBindings, newBinding(earlier))
		}
	}
	if previous := state.GetHostByID(port.PreviousHostID); previous != nil {
		entry.PreviousBinding = newBinding(previous)
	}
	return entry.Encode()
}

func newBinding(host *intent.Host) flowtable.Binding {
	return flowtable.Binding{
		HostID: host.ID, TunnelAddress: host.TunnelAddress, Fenced: host.Fenced, HasPrivilegedTunnelPort: host.HasPrivilegedTunnelPort,
	}
}

func encodeRule(rule *intent.Rule) flowtable.Entry {
	entry := flowtable.Rule{
		ID: rule.ID, Name: rule.Name, Direction: flowtable.Ingress, Priority: rule.Priority, Action: flowtable.Deny,
		Family: flowtable.Family(rule.IPVersion), TargetGroup: rule.TargetGroup, RemoteGroup: rule.RemoteGroup,
		RemoteCIDR: rule.RemoteCIDR, RemoteNetworkID: rule.RemoteNetworkID, Protocol: rule.Protocol,
		IsRemoteGroupInRemoteNetwork: rule.RemoteGroup != "" && rule.GetRemoteGroupNetworkID() != rule.NetworkID,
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
