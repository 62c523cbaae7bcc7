package intent

import (
	"net/netip"
	"time"

	"norvale.example/fabric/client/apitypes"
)

// Snapshot format 1 is a gob stream of these types. Gob matches fields by name and silently skips the others, so no
// field may be renamed or added.

type format1Header struct {
	Metadata       format1Metadata
	HistorySymbols []string
}

type format1Metadata struct {
	Version, LastID uint64
	FeatureLevel    int
	Restores        []format1Restore
}

type format1Restore struct {
	BackupVersion, Version uint64
	Confirmed              bool
}

type format1SpanInterval struct{ NetworkID, HostID, JoinedAt, LeftAt uint64 }

type format1Quota struct{ MaxNetworks, MaxPorts, MaxRules, MaxPeerings, ChangesPerSecond int }

func newFormat1Quota(q apitypes.Quota) format1Quota {
	return format1Quota{q.MaxNetworks, q.MaxPorts, q.MaxRules, q.MaxPeerings, q.ChangesPerSecond}
}

func (q format1Quota) toQuota() apitypes.Quota {
	return apitypes.Quota{
		MaxNetworks: q.MaxNetworks, MaxPorts: q.MaxPorts, MaxRules: q.MaxRules, MaxPeerings: q.MaxPeerings,
		ChangesPerSecond: q.ChangesPerSecond,
	}
}

type format1Host struct {
	ID, Version, CreatedVersion uint64
	Name, Rack                  string
	TunnelAddress               netip.AddrPort
	Fenced                      bool
}

func encodeFormat1Host(h *Host) *format1Host {
	return &format1Host{
		ID: h.ID, Version: h.Version, CreatedVersion: h.CreatedVersion, Name: h.Name, Rack: h.Rack,
		TunnelAddress: h.TunnelAddress, Fenced: h.Fenced,
	}
}

func decodeFormat1Host(h *format1Host) *Host {
	return &Host{
		ID: h.ID, Version: h.Version, CreatedVersion: h.CreatedVersion, Name: h.Name, Rack: h.Rack,
		TunnelAddress: h.TunnelAddress, Fenced: h.Fenced,
	}
}

type format1Tenant struct {
	ID, Version uint64
	Name        string
	Quota       format1Quota
}

func encodeFormat1Tenant(t *Tenant) *format1Tenant {
	return &format1Tenant{
		ID: t.ID, Version: t.Version, Name: t.Name, Quota: newFormat1Quota(t.Quota),
	}
}

func decodeFormat1Tenant(t *format1Tenant) *Tenant {
	return &Tenant{
		ID: t.ID, Version: t.Version, Name: t.Name, Quota: t.Quota.toQuota(),
	}
}

type format1Network struct {
	ID, Version, TenantID uint64
	Name                  string
	CIDRs                 []netip.Prefix
	MTU                   uint16
	DNSServers            []netip.Addr
}

func encodeFormat1Network(n *Network) *format1Network {
	return &format1Network{n.ID, n.Version, n.TenantID, n.Name, n.CIDRs, n.MTU, n.DNSServers}
}

func decodeFormat1Network(n *format1Network) *Network {
	return &Network{ID: n.ID, Version: n.Version, TenantID: n.TenantID, Name: n.Name, CIDRs: n.CIDRs, MTU: n.MTU, DNSServers: n.DNSServers}
}

type format1Port struct {
	ID, Version, NetworkID, HostID, MigrationHostID uint64
	Name                                            string
	Addresses                                       []netip.Addr
	Groups                                          []string
	MAC                                             [6]byte
	Disabled                                        bool
}

func encodeFormat1Port(p *Port) *format1Port {
	return &format1Port{
		ID: p.ID, Version: p.Version, NetworkID: p.NetworkID, HostID: p.HostID, MigrationHostID: p.MigrationHostID,
		Name: p.Name, Addresses: p.Addresses, Groups: p.Groups, MAC: p.MAC, Disabled: p.Disabled,
	}
}

func decodeFormat1Port(p *format1Port) *Port {
	return &Port{
		ID: p.ID, Version: p.Version, NetworkID: p.NetworkID, HostID: p.HostID, MigrationHostID: p.MigrationHostID,
		Name: p.Name, Addresses: p.Addresses, Groups: p.Groups, MAC: p.MAC, Disabled: p.Disabled,
	}
}

type format1Rule struct {
	ID, Version, NetworkID, RemoteNetworkID uint64
	Name, TargetGroup, RemoteGroup          string
	RemoteCIDR                              netip.Prefix
	Priority, PortMin, PortMax              uint16
	HasPortMin, HasPortMax, Egress, Allow   bool
	IPVersion, Protocol                     uint8
}

func encodeFormat1Rule(r *Rule) *format1Rule {
	return &format1Rule{
		ID: r.ID, Version: r.Version, NetworkID: r.NetworkID, RemoteNetworkID: r.RemoteNetworkID, Name: r.Name,
		TargetGroup: r.TargetGroup, RemoteGroup: r.RemoteGroup, RemoteCIDR: r.RemoteCIDR, Priority: r.Priority,
		PortMin: r.PortMin, PortMax: r.PortMax, HasPortMin: r.HasPortMin, HasPortMax: r.HasPortMax, Egress: r.Egress,
		Allow: r.Allow, IPVersion: r.IPVersion, Protocol: r.Protocol,
	}
}

func decodeFormat1Rule(r *format1Rule) *Rule {
	return &Rule{
		ID: r.ID, Version: r.Version, NetworkID: r.NetworkID, RemoteNetworkID: r.RemoteNetworkID, Name: r.Name,
		TargetGroup: r.TargetGroup, RemoteGroup: r.RemoteGroup, RemoteCIDR: r.RemoteCIDR, Priority: r.Priority,
		PortMin: r.PortMin, PortMax: r.PortMax, HasPortMin: r.HasPortMin, HasPortMax: r.HasPortMax, Egress: r.Egress,
		Allow: r.Allow, IPVersion: r.IPVersion, Protocol: r.Protocol,
	}
}

type format1Peering struct {
	ID, Version uint64
	A, B        string
	AID, BID    uint64
	Active      bool
}

func encodeFormat1Peering(p *Peering) *format1Peering { return (*format1Peering)(p) }

func decodeFormat1Peering(p *format1Peering) *Peering { return (*Peering)(p) }

type format1Token struct {
	ID, Version, TenantID            uint64
	Name, Role, HostName, SecretHash string
	ExpiresAt                        time.Time
}

func encodeFormat1Token(t *Token) *format1Token { return (*format1Token)(t) }

func decodeFormat1Token(t *format1Token) *Token { return (*Token)(t) }
