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
		PrivilegedTunnelPort: host.HasPrivilegedTunnelPort, TunnelMTU: int(host.TunnelMTU), Gateway: host.IsGateway, Draining: host.IsDraining,
	}
}

func (s *State) formatTenant(tenant *tenantIndex) apitypes.Tenant {
	return apitypes.Tenant{
		ID: tenant.ID, Version: tenant.Version, Name: tenant.Name, Quota: s.getEffectiveQuota(tenant.Tenant),
		NetworkCount: tenant.networks.Len(), PortCount: tenant.ports.Len(), RuleCount: tenant.rules.Len(),
		TableBytes:   tenant.tableSize,
		PeeringCount: tenant.initiatedPeeringCount, PublicIPCount: tenant.publicIPs.Len(), Suspended: tenant.IsSuspended,
	}
}

// formatTenantValue has the quota as it was set, and no counts.
func formatTenantValue(_ nameResolver, _ Actor, tenant *Tenant) (string, any) {
	return tenant.Name, struct {
		Name      string         `json:"name"`
		Quota     apitypes.Quota `json:"quota"`
		ID        uint64         `json:"id"`
		Version   uint64         `json:"version"`
		Suspended bool           `json:"suspended,omitzero"`
	}{tenant.Name, tenant.Quota, tenant.ID, tenant.Version, tenant.IsSuspended}
}

func (s *State) formatNetwork(_ Actor, network *networkIndex) apitypes.Network {
	result := formatNetworkRecord(network.Network)
	result.EffectiveMTU = int(min(cmp.Or(network.MTU, math.MaxUint16), s.getMinTunnelMTU()))
	return result
}

func formatNetworkRecord(network *Network) apitypes.Network {
	return apitypes.Network{
		ID: network.ID, Version: network.Version, Name: network.Name, CIDR: network.CIDRs[0].String(),
		MTU: int(network.MTU), DNSServers: formatAddresses(network.DNSServers), DNSDomain: network.DNSDomain, DefaultRoute: clonePointer(network.DefaultRoute),
	}
}

func formatAddresses(addresses []netip.Addr) (texts []string) {
	for _, address := range addresses {
		texts = append(texts, address.String())
	}
	return texts
}

func (s *State) formatPort(viewer Actor, port *Port) apitypes.Port {
	result := formatPortRecord(s, viewer, port)
	result.Outside, result.TenantSuspended = s.formatPortOutside(port), s.networksByID[port.NetworkID].tenant.IsSuspended
	return result
}

func formatPortRecord(names nameResolver, viewer Actor, port *Port) apitypes.Port {
	result := apitypes.Port{
		ID: port.ID, Version: port.Version, Name: port.Name, Network: names.getNetworkName(port.NetworkID),
		MAC: net.HardwareAddr(port.MAC[:]).String(), IP: port.Addresses[0].String(),
		AdditionalIPs: formatAddresses(port.Addresses[1:]), Groups: append([]string{}, port.Groups...), Disabled: port.Disabled,
		DNSName: port.DNSName,
		Labels:  formatLabels(port.Labels), Suspended: port.IsSuspended,
	}
	if port.Limits != (apitypes.PortLimits{}) {
		result.Limits = new(port.Limits)
	}
	if !viewer.IsTenant() {
		result.Host, result.MigrationHost = names.getHostName(port.HostID), names.getHostName(port.MigrationHostID)
		result.GrantedHosts, result.MigrationOffered = formatGrantedHosts(names, port), port.IsMigrationOffered
	}
	return result
}

func (s *State) formatRule(_ Actor, rule *Rule) apitypes.Rule { return formatRuleRecord(s, rule) }

func formatRuleRecord(names nameResolver, rule *Rule) apitypes.Rule {
	result := apitypes.Rule{
		ID: rule.ID, Version: rule.Version, Name: rule.Name, Network: names.getNetworkName(rule.NetworkID),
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
	result.Log = rule.Log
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
	result := formatPeeringRecord(peering)
	result.ACIDR = s.GetNetworkByID(peering.AID).CIDRs[0].String()
	if peering.Active {
		result.BCIDR = s.GetNetworkByID(peering.BID).CIDRs[0].String()
	}
	return result
}

func formatPeeringRecord(peering *Peering) apitypes.Peering {
	result := apitypes.Peering{
		ID: peering.ID, Version: peering.Version, A: peering.A, B: peering.B, State: apitypes.PeeringRequested, AID: peering.AID,
	}
	if peering.Active {
		result.State, result.BID = apitypes.PeeringActive, peering.BID
	}
	return result
}

func (s *State) formatToken(token *Token) apitypes.Token { return formatTokenRecord(s, token) }

func formatTokenRecord(names nameResolver, token *Token) apitypes.Token {
	return apitypes.Token{
		ID: token.ID, Version: token.Version, Name: token.Name, Role: token.Role,
		Tenant: names.getTenantName(token.TenantID), Host: token.HostName, ExpiresAt: clampExpiryTime(token.ExpiresAt),
	}
}
