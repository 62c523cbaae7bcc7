package intent

import (
	"cmp"
	"math"
	"net"
	"net/netip"

	"norvale.example/fabric/client/apitypes"
)

// The format functions convert records to API resources that share no mutable memory with the state.

func formatHost(host *Host) apitypes.Host {
	return apitypes.Host{
		ID: host.ID, Version: host.Version, Name: host.Name, Rack: host.Rack,
		TunnelAddress: host.TunnelAddress.String(), Fenced: host.Fenced,
		PrivilegedTunnelPort: host.HasPrivilegedTunnelPort, TunnelMTU: int(host.TunnelMTU), Gateway: host.IsGateway,
	}
}

func (s *State) formatTenant(tenant *tenantIndex) apitypes.Tenant {
	return apitypes.Tenant{
		ID: tenant.ID, Version: tenant.Version, Name: tenant.Name, Quota: s.getEffectiveQuota(tenant.Tenant),
		NetworkCount: tenant.networks.Len(), PortCount: tenant.ports.Len(), RuleCount: tenant.rules.Len(),
		TableBytes:   tenant.tableSize,
		PeeringCount: tenant.initiatedPeeringCount, PublicIPCount: tenant.publicIPs.Len(),
	}
}

func (s *State) formatNetwork(_ Actor, network *networkIndex) apitypes.Network {
	return apitypes.Network{
		ID: network.ID, Version: network.Version, Name: network.Name, CIDR: network.CIDRs[0].String(),
		MTU: int(network.MTU), DNSServers: formatAddresses(network.DNSServers),
		EffectiveMTU: int(min(cmp.Or(network.MTU, math.MaxUint16), s.getMinTunnelMTU())),
	}
}

func formatAddresses(addresses []netip.Addr) (texts []string) {
	for _, address := range addresses {
		texts = append(texts, address.String())
	}
	return texts
}

func (s *State) formatPort(viewer Actor, port *Port) apitypes.Port {
	result := apitypes.Port{
		ID: port.ID, Version: port.Version, Name: port.Name, Network: s.networksByID[port.NetworkID].Name,
		MAC: net.HardwareAddr(port.MAC[:]).String(), IP: port.Addresses[0].String(),
		AdditionalIPs: formatAddresses(port.Addresses[1:]), Groups: append([]string{}, port.Groups...), Disabled: port.Disabled,
		Outside: s.formatPortOutside(port),
	}
	if port.Limits != (apitypes.PortLimits{}) {
		result.Limits = new(port.Limits)
	}
	if !viewer.IsTenant() {
		result.Host, result.MigrationHost = s.getHostName(port.HostID), s.getHostName(port.MigrationHostID)
	}
	return result
}

func (s *State) formatRule(_ Actor, rule *Rule) apitypes.Rule {
	result := apitypes.Rule{
		ID: rule.ID, Version: rule.Version, Name: rule.Name, Network: s.networksByID[rule.NetworkID].Name,
		Direction: apitypes.DirectionIngress, Priority: int(rule.Priority), Action: apitypes.ActionDeny,
		TargetGroup: rule.TargetGroup, RemoteGroup: rule.RemoteGroup, RemoteNetwork: rule.RemoteNetworkID,
		Protocol: apitypes.FormatProtocol(rule.Protocol),
	}
	if rule.Egress {
		result.Direction = apitypes.DirectionEgress
	}
	if rule.Allow {
		result.Action = apitypes.ActionAllow
	}
	if rule.RemoteCIDR.IsValid() {
		result.RemoteCIDR = rule.RemoteCIDR.String()
	}
	if rule.HasPortMin || rule.HasPortMax {
		result.PortMin, result.PortMax = new(int(rule.PortMin)), new(int(rule.PortMax))
	}
	if rule.ICMP.HasType {
		result.ICMPType = new(int(rule.ICMP.Type))
	}
	if rule.ICMP.HasCode {
		result.ICMPCode = new(int(rule.ICMP.Code))
	}
	return result
}

// formatPeering discloses network B only after its owner has accepted.
func (s *State) formatPeering(_ Actor, peering *Peering) apitypes.Peering {
	result := apitypes.Peering{
		ID: peering.ID, Version: peering.Version, A: peering.A, B: peering.B, State: apitypes.PeeringRequested,
		AID: peering.AID, ACIDR: s.GetNetworkByID(peering.AID).CIDRs[0].String(),
	}
	if peering.Active {
		result.State, result.BID, result.BCIDR = apitypes.PeeringActive, peering.BID, s.GetNetworkByID(peering.BID).CIDRs[0].String()
	}
	return result
}

func (s *State) formatToken(token *Token) apitypes.Token {
	return apitypes.Token{
		ID: token.ID, Version: token.Version, Name: token.Name, Role: token.Role,
		Tenant: s.getTokenActor(token).TenantName, Host: token.HostName, ExpiresAt: clampExpiryTime(token.ExpiresAt),
	}
}
