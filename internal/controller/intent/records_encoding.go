package intent

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A recordCodec converts between a record and its message in storedpb/records.proto.
type recordCodec[R any] struct {
	// encode returns a message that is valid until buffers is used again.
	encode func(record *R, buffers *messageBuffers) storedMessage
	decode func(encoded []byte) (*R, error)
}

// messageBuffers holds the messages of the frequent kinds, so that encoding them allocates nothing.
type messageBuffers struct {
	port                 storedpb.Port
	rule                 storedpb.Rule
	portRange            storedpb.PortRange
	remoteCIDR, peerCIDR storedpb.Prefix
}

func newRecordCodec[R, M any, P messagePointer[M]](encode func(*R, *messageBuffers) P, decode func(P) *R) recordCodec[R] {
	return recordCodec[R]{
		encode: func(record *R, buffers *messageBuffers) storedMessage { return encode(record, buffers) },
		decode: func(encoded []byte) (*R, error) {
			message, err := decodeMessage[M, P](encoded)
			if err != nil {
				return nil, err
			}
			return decode(message), nil
		},
	}
}

func encodeHost(h *Host, _ *messageBuffers) *storedpb.Host {
	return &storedpb.Host{
		Id: h.ID, Version: h.Version, Name: h.Name, CreatedVersion: h.CreatedVersion, Rack: h.Rack,
		TunnelIp: h.TunnelAddress.Addr().AsSlice(), TunnelPort: uint32(h.TunnelAddress.Port()), Fenced: h.Fenced,
		HasPrivilegedTunnelPort: h.HasPrivilegedTunnelPort, TunnelMtu: uint32(h.TunnelMTU), EnrolledVersion: h.EnrolledVersion,
	}
}

func decodeHost(m *storedpb.Host) *Host {
	return &Host{
		ID: m.Id, Version: m.Version, Name: m.Name, CreatedVersion: m.CreatedVersion, Rack: m.Rack,
		TunnelAddress: netip.AddrPortFrom(decodeAddress(m.TunnelIp), uint16(m.TunnelPort)), Fenced: m.Fenced,
		HasPrivilegedTunnelPort: m.HasPrivilegedTunnelPort, TunnelMTU: uint16(m.TunnelMtu), EnrolledVersion: m.EnrolledVersion,
	}
}

func encodeTenant(t *Tenant, _ *messageBuffers) *storedpb.Tenant {
	return &storedpb.Tenant{
		Id: t.ID, Version: t.Version, Name: t.Name, CreatedVersion: t.CreatedVersion, NotifiedVersion: t.NotifiedVersion,
		MaxNetworks: uint32(t.Quota.MaxNetworks), MaxPorts: uint32(t.Quota.MaxPorts), MaxRules: uint32(t.Quota.MaxRules),
		MaxPeerings: uint32(t.Quota.MaxPeerings), ChangesPerSecond: uint32(t.Quota.ChangesPerSecond),
		MaxTableBytes: uint32(t.Quota.MaxTableBytes),
	}
}

func decodeTenant(m *storedpb.Tenant) *Tenant {
	return &Tenant{
		ID: m.Id, Version: m.Version, Name: m.Name, CreatedVersion: m.CreatedVersion, NotifiedVersion: m.NotifiedVersion,
		Quota: client.Quota{
			MaxNetworks: int(m.MaxNetworks), MaxPorts: int(m.MaxPorts), MaxRules: int(m.MaxRules),
			MaxPeerings: int(m.MaxPeerings), ChangesPerSecond: int(m.ChangesPerSecond), MaxTableBytes: int(m.MaxTableBytes),
		},
	}
}

func encodeNetwork(n *Network, _ *messageBuffers) *storedpb.Network {
	return &storedpb.Network{
		Id: n.ID, Version: n.Version, Name: n.Name, TenantId: n.TenantID,
		Cidrs: collection.MapSlice(n.CIDRs, func(cidr netip.Prefix) *storedpb.Prefix { return encodePrefix(cidr, new(storedpb.Prefix)) }),
		Mtu:   uint32(n.MTU), DnsServers: collection.MapSlice(n.DNSServers, netip.Addr.AsSlice),
	}
}

func decodeNetwork(m *storedpb.Network) *Network {
	return &Network{
		ID: m.Id, Version: m.Version, Name: m.Name, TenantID: m.TenantId,
		CIDRs: collection.MapSlice(m.Cidrs, decodePrefix), MTU: uint16(m.Mtu), DNSServers: collection.MapSlice(m.DnsServers, decodeAddress),
	}
}

func encodePort(p *Port, buffers *messageBuffers) *storedpb.Port {
	addresses := slices.Grow(buffers.port.Addresses[:0], len(p.Addresses))[:len(p.Addresses)]
	for index, address := range p.Addresses {
		addresses[index] = appendAddress(addresses[index][:0], address)
	}
	buffers.port = storedpb.Port{
		Id: p.ID, Version: p.Version, Name: p.Name, NetworkId: p.NetworkID,
		HostId: p.HostID, MigrationHostId: p.MigrationHostID, PreviousHostId: p.PreviousHostID,
		EarlierHostIds: p.listEarlierHostIDs(), MoveCount: p.MoveCount,
		Addresses: addresses, Groups: p.Groups, Mac: p.MAC[:], Disabled: p.Disabled,
		MaxBitsPerSecond: p.Limits.BitsPerSecond, MaxPacketsPerSecond: p.Limits.PacketsPerSecond,
		MaxNewConnectionsPerSecond: p.Limits.NewConnectionsPerSecond, MaxConcurrentConnections: p.Limits.ConcurrentConnections,
	}
	return &buffers.port
}

func decodePort(m *storedpb.Port) *Port {
	port := &Port{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId,
		HostID: m.HostId, MigrationHostID: m.MigrationHostId, PreviousHostID: m.PreviousHostId, MoveCount: m.MoveCount,
		Addresses: collection.MapSlice(m.Addresses, decodeAddress), Groups: m.Groups, Disabled: m.Disabled,
		Limits: client.PortLimits{
			BitsPerSecond: m.MaxBitsPerSecond, PacketsPerSecond: m.MaxPacketsPerSecond,
			NewConnectionsPerSecond: m.MaxNewConnectionsPerSecond, ConcurrentConnections: m.MaxConcurrentConnections,
		},
	}
	copy(port.MAC[:], m.Mac)
	copy(port.EarlierHostIDs[:], m.EarlierHostIds)
	return port
}

func encodeRule(r *Rule, buffers *messageBuffers) *storedpb.Rule {
	message := &buffers.rule
	*message = storedpb.Rule{
		Id: r.ID, Version: r.Version, Name: r.Name, NetworkId: r.NetworkID, RemoteNetworkId: r.RemoteNetworkID,
		TargetGroup: r.TargetGroup, RemoteGroup: r.RemoteGroup, RemoteCidr: encodePrefix(r.RemoteCIDR, &buffers.remoteCIDR),
		Priority: uint32(r.Priority), Egress: r.Egress, Allow: r.Allow,
		IpVersion: uint32(r.IPVersion), Protocol: uint32(r.Protocol), MovedVersion: r.MovedVersion,
		PeerCidr: encodePrefix(r.PeerCIDR, &buffers.peerCIDR),
	}
	if r.HasPortMin || r.HasPortMax {
		message.PortRange = &buffers.portRange
		message.PortRange.Min, message.PortRange.Max = uint32(r.PortMin), uint32(r.PortMax)
	}
	return message
}

func decodeRule(m *storedpb.Rule) *Rule {
	rule := &Rule{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId, RemoteNetworkID: m.RemoteNetworkId,
		TargetGroup: m.TargetGroup, RemoteGroup: m.RemoteGroup, RemoteCIDR: decodePrefix(m.RemoteCidr),
		Priority: uint16(m.Priority), Egress: m.Egress, Allow: m.Allow, PortMax: math.MaxUint16,
		IPVersion: uint8(m.IpVersion), Protocol: uint8(m.Protocol), MovedVersion: m.MovedVersion, PeerCIDR: decodePrefix(m.PeerCidr),
	}
	if m.PortRange != nil {
		rule.PortMin, rule.PortMax = uint16(m.PortRange.Min), uint16(m.PortRange.Max)
		rule.HasPortMin, rule.HasPortMax = true, true
	}
	return rule
}

func encodePeering(p *Peering, _ *messageBuffers) *storedpb.Peering {
	return &storedpb.Peering{Id: p.ID, Version: p.Version, A: p.A, B: p.B, AId: p.AID, BId: p.BID, Active: p.Active}
}

func decodePeering(m *storedpb.Peering) *Peering {
	return &Peering{ID: m.Id, Version: m.Version, A: m.A, B: m.B, AID: m.AId, BID: m.BId, Active: m.Active}
}

func encodeToken(t *Token, _ *messageBuffers) *storedpb.Token {
	message := &storedpb.Token{
		Id: t.ID, Version: t.Version, Name: t.Name, TenantId: t.TenantID, Role: t.Role, HostName: t.HostName, SecretHash: t.SecretHash,
	}
	if !t.ExpiresAt.IsZero() {
		message.ExpiresAt = &storedpb.Time{UnixSeconds: t.ExpiresAt.Unix(), Nanoseconds: uint32(t.ExpiresAt.Nanosecond())}
	}
	return message
}

func decodeToken(m *storedpb.Token) *Token {
	token := &Token{
		ID: m.Id, Version: m.Version, Name: m.Name, TenantID: m.TenantId, Role: m.Role, HostName: m.HostName, SecretHash: m.SecretHash,
	}
	if m.ExpiresAt != nil {
		token.ExpiresAt = time.Unix(m.ExpiresAt.UnixSeconds, int64(m.ExpiresAt.Nanoseconds)).UTC()
	}
	return token
}

// decodeAddress returns the invalid address unless encoded has 4 or 16 bytes.
func decodeAddress(encoded []byte) netip.Addr {
	address, _ := netip.AddrFromSlice(encoded)
	return address
}

func appendAddress(buffer []byte, address netip.Addr) []byte {
	octets := address.As16()
	return append(buffer, octets[len(octets)-address.BitLen()/8:]...)
}

// encodePrefix returns message with the value of prefix, or nil if prefix is invalid.
func encodePrefix(prefix netip.Prefix, message *storedpb.Prefix) *storedpb.Prefix {
	if !prefix.IsValid() {
		return nil
	}
	message.Address, message.Length = appendAddress(message.Address[:0], prefix.Addr()), uint32(prefix.Bits())
	return message
}

func decodePrefix(m *storedpb.Prefix) netip.Prefix {
	return netip.PrefixFrom(decodeAddress(m.GetAddress()), int(m.GetLength()))
}
