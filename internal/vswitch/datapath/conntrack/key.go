package conntrack

import (
	"math/bits"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// A Key identifies one direction of a connection. Its layout is part of the file format: see record.
type Key struct {
	SourcePortID, DestinationPortID uint64
	SourceIP, DestinationIP         packet.Address
	SourcePort, DestinationPort     uint16
	Protocol                        uint8
}

// NewKey returns the key of a packet.
func NewKey(sourcePortID, destinationPortID uint64, tuple *packet.Tuple) (key Key) {
	key.Set(sourcePortID, destinationPortID, tuple)
	return key
}

// Set is NewKey without a copy.
func (k *Key) Set(sourcePortID, destinationPortID uint64, tuple *packet.Tuple) {
	k.SourcePortID, k.DestinationPortID = sourcePortID, destinationPortID
	k.SourceIP, k.DestinationIP = tuple.SourceIP, tuple.DestinationIP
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

// isEqualTo is faster than ==, whose wide loads stall on the fields that Set has just stored.
func (k *Key) isEqualTo(other *Key) bool {
	return k.SourcePort == other.SourcePort && k.SourcePortID == other.SourcePortID && k.SourceIP == other.SourceIP &&
		k.DestinationPort == other.DestinationPort && k.DestinationPortID == other.DestinationPortID &&
		k.DestinationIP == other.DestinationIP && k.Protocol == other.Protocol
}

func (k *Key) isReverseOf(other *Key) bool {
	return k.SourcePort == other.DestinationPort && k.DestinationPort == other.SourcePort && k.Protocol == other.Protocol &&
		k.SourcePortID == other.DestinationPortID && k.DestinationPortID == other.SourcePortID &&
		k.SourceIP == other.DestinationIP && k.DestinationIP == other.SourceIP
}

// A hashSeed is random, so that a guest cannot choose keys that collide.
type hashSeed [4]uint64

// getHash is equal for both directions. hash/maphash was slower: see journal/tcp-tracking.md.
func (k *Key) getHash(seed *hashSeed) uint32 {
	sum := seed.hashEnd(k.SourcePortID, k.SourceIP, k.SourcePort) + seed.hashEnd(k.DestinationPortID, k.DestinationIP, k.DestinationPort)
	hash := uint32(mixWords(sum, uint64(k.Protocol)^seed[3]))
	if k.isShared() {
		return k.colocateSharedEntries(hash, seed)
	}
	return hash
}

func (s *hashSeed) hashEnd(portID uint64, address packet.Address, port uint16) uint64 {
	return mixWords(mixWords(portID^s[0], address.High^s[1])^uint64(port), address.Low^s[2])
}

// mixWords is the folded multiplication of wyhash.
func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// A role is one end of a connection.
type role uint8

const (
	initiator role = iota
	responder
)

func (r role) getOpposite() role { return r ^ 1 }
