package flowtable

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A Digest is a sum of entry hashes modulo 2^128. It detects accidental
// divergence and is not a cryptographic hash.
type Digest struct {
	High, Low uint64
}

// Add returns d + other.
func (d Digest) Add(other Digest) Digest {
	low, carry := bits.Add64(d.Low, other.Low, 0)
	return Digest{High: d.High + other.High + carry, Low: low}
}

// Subtract returns d - other.
func (d Digest) Subtract(other Digest) Digest {
	low, borrow := bits.Sub64(d.Low, other.Low, 0)
	return Digest{High: d.High - other.High - borrow, Low: low}
}

func (d Digest) String() string { return fmt.Sprintf("%016x%016x", d.High, d.Low) }

// A SegmentDigest summarizes one segment of a table.
type SegmentDigest struct {
	NetworkID uint64
	Digest    Digest
}

func hashEntry(networkID uint64, entry Entry) Digest {
	hash := xxh3.HashString128Seed(string(entry), mixBits(networkID))
	return Digest{High: hash.Hi, Low: hash.Lo}
}

// mixBits is a bijection that maps close integers to distant ones. XXH3 adds
// its seed to input words, so close seeds could cancel a small input difference.
func mixBits(value uint64) uint64 {
	value *= 0x9e3779b97f4a7c15
	return value ^ value>>32
}
