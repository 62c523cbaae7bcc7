package packet

import (
	"math"
	"net/netip"
)

// ipv4MappedPrefix is the low half of ::ffff:0.0.0.0.
const ipv4MappedPrefix = 0xffff << 32

// An Address is an IPv6 address, or an IPv4-mapped one, as two integers. Unlike netip.Addr, it has no
// pointer, so it can be stored outside the heap. Its layout is part of the connection file's format.
type Address struct {
	High, Low uint64
}

// NewAddress converts an address in network byte order.
func NewAddress(bytes [16]byte) Address {
	return Address{byteOrder.Uint64(bytes[:]), byteOrder.Uint64(bytes[8:])}
}

// MapIPv4 converts an IPv4 address in network byte order.
func MapIPv4(bytes [4]byte) Address {
	return Address{Low: ipv4MappedPrefix | uint64(byteOrder.Uint32(bytes[:]))}
}

// Is4 reports whether a is IPv4-mapped.
func (a Address) Is4() bool { return a.High|(a.Low&^math.MaxUint32^ipv4MappedPrefix) == 0 }

// As4 requires Is4.
func (a Address) As4() (bytes [4]byte) {
	byteOrder.PutUint32(bytes[:], uint32(a.Low))
	return bytes
}

// ToAddr converts the address, and unmaps an IPv4 address.
func (a Address) ToAddr() netip.Addr {
	if a.Is4() {
		return netip.AddrFrom4(a.As4())
	}
	var bytes [16]byte
	byteOrder.PutUint64(bytes[:], a.High)
	byteOrder.PutUint64(bytes[8:], a.Low)
	return netip.AddrFrom16(bytes)
}
