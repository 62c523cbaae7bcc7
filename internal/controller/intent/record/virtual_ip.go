package record

import (
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// virtualIPEntrySize includes all candidates and a public address.
const virtualIPEntrySize = 128

// A VirtualIP is an address of a network that any of its candidate ports may claim.
type VirtualIP struct {
	ID, Version, NetworkID uint64
	Name                   string
	Address                netip.Addr
	// PortIDs has the candidates in ascending order. The id of a deleted port stays until the next write.
	PortIDs []uint64
	// Public is zero unless a public IP is attached.
	Public flowtable.PublicAddress
}

// GetTableSize bounds the bytes of the virtual IP's entry.
func (*VirtualIP) GetTableSize() int { return virtualIPEntrySize }

// VirtualIPCodec is the stored form of a VirtualIP.
var VirtualIPCodec = newCodec(encodeVirtualIP, decodeVirtualIP)

func encodeVirtualIP(v *VirtualIP, _ *MessageBuffers) *storedpb.VirtualIp {
	return &storedpb.VirtualIp{
		Id: v.ID, Version: v.Version, Name: v.Name, NetworkId: v.NetworkID, Address: AppendAddress(nil, v.Address), PortIds: v.PortIDs,
		AllocationId: v.Public.AllocationID, PublicAddress: v.Public.Address.AsSlice(),
	}
}

func decodeVirtualIP(m *storedpb.VirtualIp) *VirtualIP {
	return &VirtualIP{
		ID: m.Id, Version: m.Version, Name: m.Name, NetworkID: m.NetworkId, Address: decodeAddress(m.Address), PortIDs: m.PortIds,
		Public: flowtable.PublicAddress{Address: decodeAddress(m.PublicAddress), AllocationID: m.AllocationId},
	}
}
