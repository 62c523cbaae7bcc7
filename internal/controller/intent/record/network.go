package record

import (
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A Network is an address space of a tenant. Its name and CIDRs never change.
type Network struct {
	ID, Version uint64
	TenantID    uint64
	Name        string
	CIDRs       []netip.Prefix // Exactly one IPv4 prefix at feature level 1.
	MTU         uint16         // 0 selects the switch's default.
	DNSServers  []netip.Addr

	// Zero below feature level 4.
	DNSDomain    string
	DefaultRoute *bool // nil means true.
}

// NetworkCodec is the stored form of a Network.
var NetworkCodec = newCodec(encodeNetwork, decodeNetwork)

func encodeNetwork(n *Network, _ *MessageBuffers) *storedpb.Network {
	return &storedpb.Network{
		Id: n.ID, Version: n.Version, Name: n.Name, TenantId: n.TenantID,
		Cidrs: collection.MapSlice(n.CIDRs, func(cidr netip.Prefix) *storedpb.Prefix { return encodePrefix(cidr, new(storedpb.Prefix)) }),
		Mtu:   uint32(n.MTU), DnsServers: collection.MapSlice(n.DNSServers, netip.Addr.AsSlice),
		DnsDomain: n.DNSDomain, DefaultRoute: n.DefaultRoute,
	}
}

func decodeNetwork(m *storedpb.Network) *Network {
	return &Network{
		ID: m.Id, Version: m.Version, Name: m.Name, TenantID: m.TenantId,
		CIDRs: collection.MapSlice(m.Cidrs, decodePrefix), MTU: uint16(m.Mtu), DNSServers: collection.MapSlice(m.DnsServers, decodeAddress),
		DNSDomain: m.DnsDomain, DefaultRoute: m.DefaultRoute,
	}
}
