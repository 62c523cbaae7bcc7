// Package hashchain identifies a version of the state together with its history.
package hashchain

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// A chain retains minRetainedCount versions, which take 2 MiB. With checkpoints it also retains those of retentionSeconds, up to
	// maxRetainedCount: 64 MiB, or 15 minutes at 9,300 changes per second.
	minRetainedCount, maxRetainedCount = 1 << 18, 1 << 23
	retentionSeconds                   = 15 * 60
	checkpointIntervalSeconds          = 60
	maxCheckpointCount                 = retentionSeconds/checkpointIntervalSeconds + 2
	hashSize                           = 8
)

// A Hash identifies a version together with every version before it. Two histories that reuse a
// version number give it different hashes. 0 means no hash.
type Hash uint64

// String returns 16 hexadecimal digits, or "" for 0.
func (h Hash) String() string {
	if h == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(h))
}

// A Chain holds the hashes of the latest versions. It starts with the first version at feature level 2, so it does
// not depend on when a replica was upgraded. A copy is immutable and may be read without a lock.
type Chain struct {
	version     uint64
	hashes      []Hash       // Of consecutive versions up to version. Only appended to.
	checkpoints []Checkpoint // In version order. Only appended to.
}

// A Checkpoint is the time of a version.
type Checkpoint struct {
	Version     uint64
	UnixSeconds int64
}

// Checkpoints returns a list that must not be modified.
func (c Chain) Checkpoints() []Checkpoint { return c.checkpoints }

// RecordTime must precede the Append of next.Version for the chain to retain hashes by their age. A step of the clock in either direction
// counts as age, so it can reduce the chain to minRetainedCount.
func (c *Chain) RecordTime(next Checkpoint) {
	getAge := func(checkpoint Checkpoint) int64 { return next.UnixSeconds - checkpoint.UnixSeconds }
	if count := len(c.checkpoints); count > 0 {
		if age := getAge(c.checkpoints[count-1]); age < checkpointIntervalSeconds && age >= -retentionSeconds {
			return
		}
	}
	c.checkpoints = append(c.checkpoints, next)
	// The first checkpoint is the last one that is older than the retention.
	for len(c.checkpoints) > maxCheckpointCount || len(c.checkpoints) > 1 && max(getAge(c.checkpoints[1]), -getAge(c.checkpoints[1])) > retentionSeconds {
		c.checkpoints = c.checkpoints[1:]
	}
}

// Trim drops the hashes that the chain no longer retains.
func (c *Chain) Trim() {
	count := uint64(minRetainedCount)
	if len(c.checkpoints) > 0 {
		count = min(max(count, c.version+1-c.checkpoints[0].Version), maxRetainedCount)
	}
	c.hashes = c.hashes[max(0, len(c.hashes)-int(count)):]
}

// New returns a chain that ends at version and has no hash.
func New(version uint64, checkpoints ...Checkpoint) Chain {
	return Chain{version: version, checkpoints: checkpoints}
}

// Append adds version. input must start with the hash of the previous version. A gap in the versions discards the earlier hashes.
func (c *Chain) Append(version uint64, input []byte) {
	if version != c.version+1 {
		c.hashes = nil
	}
	c.version, c.hashes = version, append(c.hashes, Hash(max(xxh3.Hash(input), 1)))
	c.Trim()
}

// Version returns the last version of the chain's history.
func (c Chain) Version() uint64 { return c.version }

// GetHash returns 0 if version is in the future, or precedes the retained hashes.
func (c Chain) GetHash(version uint64) Hash {
	if version > c.version || c.version-version >= uint64(len(c.hashes)) {
		return 0
	}
	return c.hashes[len(c.hashes)-1-int(c.version-version)]
}

// IsExpired reports whether version is too old for its hash to be retained.
func (c Chain) IsExpired(version uint64) bool {
	return version+uint64(max(len(c.hashes), minRetainedCount)) <= c.version
}

// GetLastHash returns the hash of Version.
func (c Chain) GetLastHash() Hash { return c.GetHash(c.version) }

// Encode returns the chain's snapshot section: the hashes, oldest first and big-endian.
func (c Chain) Encode() []byte { return c.EncodeAfter(0) }

// EncodeAfter is Encode for the hashes above version, which must not exceed Version.
func (c Chain) EncodeAfter(version uint64) []byte {
	hashes := c.hashes[len(c.hashes)-int(min(c.version-version, uint64(len(c.hashes)))):]
	encoded := make([]byte, 0, hashSize*len(hashes))
	for _, hash := range hashes {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(hash))
	}
	return encoded
}

// Decode returns the chain that ends at version and has the snapshot section encoded.
func Decode(version uint64, encoded []byte) (Chain, error) {
	chain := New(version)
	err := chain.LoadHashes(encoded)
	return chain, err
}

// LoadHashes adds the next part of the hashes of a chain that already has its final version. Trim must follow the last part.
func (c *Chain) LoadHashes(encoded []byte) error {
	if maxCount := c.version - uint64(len(c.hashes)); len(encoded)%hashSize != 0 || uint64(len(encoded)/hashSize) > maxCount {
		return fmt.Errorf("version hashes have %d bytes, expected %d for each of at most %d versions", len(encoded), hashSize, maxCount)
	}
	c.hashes = slices.Grow(c.hashes, len(encoded)/hashSize)
	for hash := range slices.Chunk(encoded, hashSize) {
		c.hashes = append(c.hashes, Hash(binary.BigEndian.Uint64(hash)))
	}
	return nil
}
