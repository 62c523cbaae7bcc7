package flowcache

import (
	"encoding/binary"
	"hash/maphash"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// The flags in the last word of a packedKey.
const (
	tunnelFlag = 1 << (56 + iota)
	unprivilegedPortFlag
	// wideFlag means that an address is not IPv4, so that the key also has a wideKey.
	wideFlag
)

// A packedKey is a Key without padding, which is hashed and compared in one step. It has the low 32 bits of each address.
type packedKey [5]uint64

// A wideKey has the source and the destination address. It is stored apart, so that an IPv4 hit does not read it.
type wideKey [2]packet.Address

func (p *packedKey) pack(key *Key) {
	last := uint64(key.SourcePort) | uint64(key.DestinationPort)<<16 |
		uint64(binary.LittleEndian.Uint16(key.SourceMAC[4:]))<<32 | uint64(key.Protocol)<<48
	if key.Protocol == packet.ProtocolICMP { // No decision reads its DestinationPort.
		last = last&^(0xffff<<16) | uint64(key.ICMPType)<<24 | uint64(key.ICMPCode)<<16
	}
	if key.IsTunnel {
		last |= tunnelFlag
	}
	if key.IsTunnelPortUnprivileged {
		last |= unprivilegedPortFlag
	}
	if !key.SourceIP.Is4() || !key.DestinationIP.Is4() {
		last |= wideFlag
	}
	p[0], p[1], p[2] = key.SourcePortID, key.DestinationPortID, uint64(uint32(key.SourceIP.Low))|key.DestinationIP.Low<<32
	p[3] = uint64(binary.LittleEndian.Uint32(key.TunnelSource[:])) | uint64(binary.LittleEndian.Uint32(key.SourceMAC[:]))<<32
	p[4] = last
}

func (p *packedKey) isWide() bool { return p[4]&wideFlag != 0 }

// isEqualTo is faster than ==, which calls the runtime.
func (p *packedKey) isEqualTo(other *packedKey) bool {
	return (p[0]^other[0])|(p[1]^other[1])|(p[2]^other[2])|(p[3]^other[3])|(p[4]^other[4]) == 0
}

func (k *Key) getWideKey() wideKey { return wideKey{k.SourceIP, k.DestinationIP} }

// hashKey requires that packed is that of key.
func (c *Cache) hashKey(key *Key, packed *packedKey) uint32 {
	hash := maphash.Comparable(c.seed, *packed)
	if packed.isWide() {
		hash += maphash.Comparable(c.seed, key.getWideKey())
	}
	return uint32(hash)
}

// hasKey reports whether the entry at index has key. It requires that packed is that of key.
func (c *Cache) hasKey(index uint32, key *Key, packed *packedKey) bool {
	return c.entries[index].key.isEqualTo(packed) && (!packed.isWide() || c.wideKeys[index] == key.getWideKey())
}
