package record

import (
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An AddressPool is a prefix of public addresses.
type AddressPool struct {
	ID, Version uint64
	Name        string
	CIDR        netip.Prefix
}

// AddressPoolCodec is the stored form of an AddressPool.
var AddressPoolCodec = newCodec(
	func(p *AddressPool, _ *MessageBuffers) *storedpb.AddressPool {
		return &storedpb.AddressPool{Id: p.ID, Version: p.Version, Name: p.Name, Cidr: encodePrefix(p.CIDR, new(storedpb.Prefix))}
	},
	func(m *storedpb.AddressPool) *AddressPool {
		return &AddressPool{ID: m.Id, Version: m.Version, Name: m.Name, CIDR: decodePrefix(m.Cidr)}
	})

// A PublicIP allocates an address to a tenant. Its ID is the allocation id.
type PublicIP struct {
	ID, Version      uint64
	TenantID, PoolID uint64
	Name             string
	Address          netip.Addr
	Attachment
	// IsDisabled keeps the address out of the gateways' tables.
	IsDisabled bool
}

// An Attachment is the target of a PublicIP. It is zero for none, and has only NetworkID for shared NAT.
type Attachment struct{ NetworkID, PortID, VirtualIPID uint64 }

// IsShared reports whether the target is a whole network.
func (a Attachment) IsShared() bool {
	return a.NetworkID != 0 && a == Attachment{NetworkID: a.NetworkID}
}

// GetPublicAddress returns the allocation as table entries name it.
func (p *PublicIP) GetPublicAddress() flowtable.PublicAddress {
	return flowtable.PublicAddress{Address: p.Address, AllocationID: p.ID}
}

// PublicIPCodec is the stored form of a PublicIP.
var PublicIPCodec = newCodec(
	func(p *PublicIP, _ *MessageBuffers) *storedpb.PublicIp {
		return &storedpb.PublicIp{
			Id: p.ID, Version: p.Version, Name: p.Name, TenantId: p.TenantID, PoolId: p.PoolID, Address: p.Address.AsSlice(),
			NetworkId: p.NetworkID, PortId: p.PortID, VirtualIpId: p.VirtualIPID, IsDisabled: p.IsDisabled,
		}
	},
	func(m *storedpb.PublicIp) *PublicIP {
		return &PublicIP{
			ID: m.Id, Version: m.Version, Name: m.Name, TenantID: m.TenantId, PoolID: m.PoolId, Address: decodeAddress(m.Address),
			Attachment: Attachment{NetworkID: m.NetworkId, PortID: m.PortId, VirtualIPID: m.VirtualIpId}, IsDisabled: m.IsDisabled,
		}
	})

// A ReleasedAddress is an address that had an owner until Version, and has none now. Ids ascend with the time of the release.
type ReleasedAddress struct {
	ID, Version    uint64
	FormerTenantID uint64
	Address        netip.Addr
}

// ReleasedAddressCodec is the stored form of a ReleasedAddress.
var ReleasedAddressCodec = newCodec(
	func(r *ReleasedAddress, _ *MessageBuffers) *storedpb.ReleasedAddress {
		return &storedpb.ReleasedAddress{Id: r.ID, Version: r.Version, FormerTenantId: r.FormerTenantID, Address: r.Address.AsSlice()}
	},
	func(m *storedpb.ReleasedAddress) *ReleasedAddress {
		return &ReleasedAddress{ID: m.Id, Version: m.Version, FormerTenantID: m.FormerTenantId, Address: decodeAddress(m.Address)}
	})

// PortBlockSize is the number of ports in a block of a shared address. It is a result of Apply.
const PortBlockSize = 1024

// NewPortBlock returns the block of public that starts at firstPort.
func NewPortBlock(public flowtable.PublicAddress, firstPort uint16) flowtable.PortBlock {
	return flowtable.PortBlock{PublicAddress: public, FirstPort: firstPort, LastPort: firstPort + (PortBlockSize - 1)}
}

// GetPublicAddress returns the address that the port has or shares, or the zero value.
func (p *Port) GetPublicAddress() flowtable.PublicAddress {
	if p.Outside.Shared.AllocationID != 0 {
		return p.Outside.Shared.PublicAddress
	}
	return p.Outside.OneToOne
}

// NeedsGateways reports whether the hosts of the port exchange packets with the gateways. It is false for nil.
func (p *Port) NeedsGateways() bool {
	return p != nil && (p.GetPublicAddress().AllocationID != 0 || len(p.VirtualPublicAddresses) > 0)
}

func encodeOutsideAccess(p *Port, m *storedpb.Port) {
	public := p.GetPublicAddress()
	m.AllocationId, m.PublicAddress, m.FirstSharedPort = public.AllocationID, public.Address.AsSlice(), uint32(p.Outside.Shared.FirstPort)
	m.VirtualPublicAddresses = collection.MapSlice(p.VirtualPublicAddresses, netip.Addr.AsSlice)
}

func decodeOutsideAccess(m *storedpb.Port) flowtable.OutsideAccess {
	public := flowtable.PublicAddress{Address: decodeAddress(m.PublicAddress), AllocationID: m.AllocationId}
	if m.FirstSharedPort != 0 {
		return flowtable.OutsideAccess{Shared: NewPortBlock(public, uint16(m.FirstSharedPort))}
	}
	return flowtable.OutsideAccess{OneToOne: public}
}
