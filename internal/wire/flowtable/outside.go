package flowtable

import (
	"encoding/binary"
	"iter"
	"net/netip"
)

// The provider's segments belong to no network. Each has a Network entry without CIDRs. The id counter never reaches their ids.
const (
	// GatewayListID is the segment of Gateway entries. The gateways hold it, and each host with a port that has a public address.
	GatewayListID = 1<<62 + iota
	// GatewayTableID is the segment of Pool and Mapping entries. Only the gateways hold it.
	GatewayTableID
)

// IsProviderSegment reports whether networkID is GatewayListID or GatewayTableID.
func IsProviderSegment(networkID uint64) bool {
	return networkID == GatewayListID || networkID == GatewayTableID
}

// A PublicAddress is an address of a pool in the hands of one owner. The zero value means none.
type PublicAddress struct {
	Address netip.Addr `json:"address"`
	// AllocationID differs for each owner of Address, and from the id of every endpoint. It is never reused.
	AllocationID uint64 `json:"allocation_id"`
}

func appendPublicAddress(buffer []byte, public PublicAddress) []byte {
	return binary.AppendUvarint(appendAddress(buffer, public.Address), public.AllocationID)
}

func (d *decoder) readPublicAddress() PublicAddress {
	public := PublicAddress{d.readAddress(), d.readUvarint()}
	if !public.Address.Is4() || public.AllocationID == 0 {
		d.fail("a public address is not IPv4, or has no allocation id")
	}
	return public
}

// A PortBlock is the part of a shared address that one port may send from: a range of TCP and UDP ports, and of ICMP echo identifiers.
// The zero value means none.
type PortBlock struct {
	PublicAddress
	FirstPort uint16 `json:"first_port"`
	LastPort  uint16 `json:"last_port"`
}

// ContainsPort reports whether port is in the block.
func (b PortBlock) ContainsPort(port uint16) bool {
	return b.FirstPort != 0 && b.FirstPort <= port && port <= b.LastPort
}

// OutsideAccess holds the public addresses of a port. With both, only its secondary addresses use Shared.
type OutsideAccess struct {
	// OneToOne stands for the port's primary address, in both directions.
	OneToOne PublicAddress `json:"one_to_one,omitzero"`
	// Shared carries only connections that the port opens.
	Shared PortBlock `json:"shared,omitzero"`
}

func (a OutsideAccess) appendExtensions(buffer []byte) []byte {
	if a.OneToOne.AllocationID != 0 {
		buffer = appendPublicAddress(append(buffer, tagPublicAddress), a.OneToOne)
	}
	if block := a.Shared; block.AllocationID != 0 {
		buffer = appendPublicAddress(append(buffer, tagPortBlock), block.PublicAddress)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(block.FirstPort)), uint64(block.LastPort))
	}
	return buffer
}

func (d *decoder) readOutsideAccess() (access OutsideAccess) {
	if d.readTag(tagPublicAddress) {
		access.OneToOne = d.readPublicAddress()
	}
	if d.readTag(tagPortBlock) {
		access.Shared = PortBlock{d.readPublicAddress(), d.readUint16(), d.readUint16()}
		if !access.Shared.ContainsPort(access.Shared.FirstPort) {
			d.fail("a port block is empty, or starts at port 0")
		}
	}
	return access
}

// GetOutsideAccess returns Port.Outside. It does not allocate.
func (e *Endpoint) GetOutsideAccess() OutsideAccess {
	if e.extensions == "" {
		return OutsideAccess{}
	}
	fields := e.skipLevel2Extensions()
	fields.readTunnelMTUs()
	fields.skipMoves()
	return fields.readOutsideAccess()
}

// A Gateway entry names a host that forwards between the tunnel and the outside. Its key is the id of the host.
type Gateway struct{ Binding }

// Encode returns the gateway's entry.
func (g Gateway) Encode() Entry {
	return Entry(appendWholeBinding(beginEntry(KindGateway, g.HostID), g.Binding))
}

func (e Entry) decodeGateway() Gateway {
	_, fields := e.open()
	return Gateway{fields.readWholeBinding()}
}

func appendWholeBinding(buffer []byte, binding Binding) []byte {
	return binary.AppendUvarint(appendFormerBinding(buffer, binding), uint64(binding.TunnelMTU))
}

func (d *decoder) readWholeBinding() Binding {
	binding := d.readFormerBinding()
	binding.TunnelMTU = d.readUint16()
	return binding
}

// Gateways iterates over the gateways in host id order, fenced ones included.
func (t *Table) Gateways() iter.Seq[Gateway] {
	return func(yield func(Gateway) bool) {
		if set := t.GetSegment(GatewayListID); set != nil {
			set.iterateKind(KindGateway)(func(_ uint64, entry Entry) bool { return yield(entry.decodeGateway()) })
		}
	}
}

// GetGateway returns a gateway by the id of its host. It does not allocate.
func (t *Table) GetGateway(hostID uint64) (Gateway, bool) {
	if set := t.GetSegment(GatewayListID); set != nil {
		if entry, found := set.Get(Key{KindGateway, hostID}); found {
			return entry.decodeGateway(), true
		}
	}
	return Gateway{}, false
}

// HasGatewayTable reports whether the table's host is a gateway.
func (t *Table) HasGatewayTable() bool { return t.GetSegment(GatewayTableID) != nil }

// A Pool entry holds a prefix that the gateways announce.
type Pool struct {
	ID   uint64       `json:"id"`
	CIDR netip.Prefix `json:"cidr"`
}

// Encode returns the pool's entry.
func (p Pool) Encode() Entry { return Entry(appendPrefix(beginEntry(KindPool, p.ID), p.CIDR)) }

func (e Entry) decodePool() Pool {
	key, fields := e.open()
	return Pool{key.ID, fields.readPrefix()}
}

// ListPools returns the pools in id order. Only a gateway has any.
func (t *Table) ListPools() (pools []Pool) {
	if set := t.GetSegment(GatewayTableID); set != nil {
		for _, entry := range set.iterateKind(KindPool) {
			pools = append(pools, entry.decodePool())
		}
	}
	return pools
}
