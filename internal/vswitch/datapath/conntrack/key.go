package conntrack

import (
	"encoding/binary"
	"hash/maphash"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// ipv4MappedPrefix is the low half of ::ffff:0.0.0.0.
const ipv4MappedPrefix = 0xffff << 32

// An Address is an IPv6 address, or an IPv4-mapped one. Unlike netip.Addr, it has no pointer.
type Address struct {
	high, low uint64
}

// NewAddress converts an address in network byte order.
func NewAddress(bytes [16]byte) Address {
	return Address{binary.BigEndian.Uint64(bytes[:]), binary.BigEndian.Uint64(bytes[8:])}
}

func mapIPv4(bytes [4]byte) Address {
	return Address{low: ipv4MappedPrefix | uint64(binary.BigEndian.Uint32(bytes[:]))}
}

// ToAddr converts the address, and unmaps an IPv4 address.
func (a Address) ToAddr() netip.Addr {
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:], a.high)
	binary.BigEndian.PutUint64(bytes[8:], a.low)
	return netip.AddrFrom16(bytes).Unmap()
}

// A Key identifies one direction of a connection. Its layout is part of the file format: see record.
type Key struct {
	SourcePortID, DestinationPortID uint64
	SourceIP, DestinationIP         Address
	SourcePort, DestinationPort     uint16
	Protocol                        uint8
}

// NewKey returns the key of an IPv4 packet.
func NewKey(sourcePortID, destinationPortID uint64, tuple *packet.Tuple) (key Key) {
	key.Set(sourcePortID, destinationPortID, tuple)
	return key
}

// Set is NewKey without a copy.
func (k *Key) Set(sourcePortID, destinationPortID uint64, tuple *packet.Tuple) {
	k.SourcePortID, k.DestinationPortID = sourcePortID, destinationPortID
	k.SourceIP, k.DestinationIP = mapIPv4(tuple.SourceIP), mapIPv4(tuple.DestinationIP)
	k.SourcePort, k.DestinationPort, k.Protocol = tuple.SourcePort, tuple.DestinationPort, tuple.Protocol
}

// Reverse returns the key of the opposite direction.
func (k *Key) Reverse() Key {
	return Key{k.DestinationPortID, k.SourcePortID, k.DestinationIP, k.SourceIP, k.DestinationPort, k.SourcePort, k.Protocol}
}

// HasPort reports whether either end is portID.
func (k *Key) HasPort(portID uint64) bool {
	return k.SourcePortID == portID || k.DestinationPortID == portID
}

func (k *Key) isReverseOf(other *Key) bool {
	return k.SourcePort == other.DestinationPort && k.DestinationPort == other.SourcePort && k.Protocol == other.Protocol &&
		k.SourcePortID == other.DestinationPortID && k.DestinationPortID == other.SourcePortID &&
		k.SourceIP == other.DestinationIP && k.DestinationIP == other.SourceIP
}

// getHash is equal for both directions.
func (k *Key) getHash(seed maphash.Seed) uint32 {
	first, second := k.SourceIP, k.DestinationIP
	firstPort, secondPort := uint64(k.SourcePort), uint64(k.DestinationPort)
	if first.low > second.low || first.low == second.low && (first.high > second.high || first == second && firstPort > secondPort) {
		first, second, firstPort, secondPort = second, first, secondPort, firstPort
	}
	// The sum and the product determine the unordered pair of port ids.
	return uint32(maphash.Comparable(seed, [...]uint64{
		k.SourcePortID + k.DestinationPortID, k.SourcePortID * k.DestinationPortID,
		first.high, first.low, second.high, second.low, firstPort<<24 | secondPort<<8 | uint64(k.Protocol),
	}))
}

// A role is one end of a connection.
type role uint8

const (
	initiator role = iota
	responder
)

func (r role) getOpposite() role { return r ^ 1 }
