package intent

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// retainedHashCount versions take 2 MiB, and about 15 minutes at 300 changes per second.
	retainedHashCount = 1 << 18
	versionHashSize   = 8
)

// A VersionHash identifies a version together with every version before it. Two histories that reuse a
// version number give it different hashes. 0 means no hash.
type VersionHash uint64

// String returns 16 hexadecimal digits, or "" for 0.
func (h VersionHash) String() string {
	if h == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", uint64(h))
}

// A HashChain holds the hashes of the latest versions. It starts with the first version at Level2, so it does
// not depend on when a replica was upgraded. A copy is immutable and may be read without a lock.
type HashChain struct {
	version uint64
	hashes  []VersionHash // Of consecutive versions up to version. Only appended to.
}

// Version returns the last version of the chain's history.
func (c HashChain) Version() uint64 { return c.version }

// GetHash returns 0 if version is in the future, or precedes Level2, the last restore or the retained hashes.
func (c HashChain) GetHash(version uint64) VersionHash {
	if version > c.version || c.version-version >= uint64(len(c.hashes)) {
		return 0
	}
	return c.hashes[len(c.hashes)-1-int(c.version-version)]
}

// IsExpired reports whether version is too old for its hash to be retained.
func (c HashChain) IsExpired(version uint64) bool { return version+retainedHashCount <= c.version }

// GetLastHash returns the hash of Version.
func (c HashChain) GetLastHash() VersionHash { return c.GetHash(c.version) }

// appendVersion adds the version that command has just committed to state.
func (c *HashChain) appendVersion(state *State, command *Command, change *Change, addressHash uint64) {
	previous := c.GetLastHash()
	if change.Version != c.version+1 {
		c.hashes = nil
	}
	c.version = change.Version
	if !state.HasLevel(Level2) {
		return
	}
	var buffer [256]byte
	input := binary.BigEndian.AppendUint64(buffer[:0], uint64(previous))
	input = appendHashedEntry(input, command)
	input = appendHashedResults(input, state, change)
	input = binary.BigEndian.AppendUint64(input, addressHash)
	c.hashes = append(c.hashes, VersionHash(max(xxh3.Hash(input), 1)))
	c.hashes = c.hashes[max(0, len(c.hashes)-retainedHashCount):]
}

// The hashed bytes are a format that replicas of different builds must agree on. They consist of logged bytes
// and integers only, never of text that the standard library formats.

func appendHashedEntry(input []byte, command *Command) []byte {
	body, _ := command.encodeBody() // It cannot fail for a command from the log, which keeps its encoded body.
	input = appendNumbers(input, []uint64{command.Actor.TokenID, uint64(command.Time.UnixMilli()), xxh3.Hash(body)})
	return appendString(input, command.IdempotencyKey)
}

// appendHashedResults covers what Apply decides beyond the entry: the written records, spans and allocations.
func appendHashedResults(input []byte, state *State, change *Change) []byte {
	input = appendNumbers(input, []uint64{change.Version, state.metadata.LastID})
	input = appendNumbers(input, change.HostIDs)
	hostCount := 0
	for _, network := range change.Networks {
		hostCount += len(network.JoinedHostIDs) + len(network.LeftHostIDs)
	}
	input = slices.Grow(input, hostCount*binary.MaxVarintLen16)
	for _, network := range change.Networks {
		input = binary.AppendUvarint(input, network.NetworkID)
		for _, ids := range [...][]uint64{network.PortIDs, network.RuleIDs, network.PeerIDs, network.JoinedHostIDs, network.LeftHostIDs} {
			input = appendNumbers(input, ids)
		}
	}
	return input
}

// hashAddresses covers the MAC and IP addresses of the written ports. It requires mergeWrites.
func (t *transaction) hashAddresses() uint64 {
	input := make([]byte, 0, 64)
	for _, write := range t.writes {
		if port, _ := write.next.(*Port); port != nil {
			input = append(input, port.MAC[:]...)
			for _, address := range port.Addresses {
				input = appendAddress(input, address)
			}
		}
	}
	return xxh3.Hash(input)
}

// encode returns the chain's snapshot section: the hashes, oldest first and big-endian. It is empty below Level2.
func (c HashChain) encode() []byte {
	encoded := make([]byte, 0, versionHashSize*len(c.hashes))
	for _, hash := range c.hashes {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(hash))
	}
	return encoded
}

// DecodeHashChain returns the chain that ends at version and has the snapshot section encoded.
func DecodeHashChain(version uint64, encoded []byte) (HashChain, error) {
	if len(encoded)%versionHashSize != 0 || uint64(len(encoded)/versionHashSize) > version {
		return HashChain{}, fmt.Errorf("version hashes have %d bytes, expected %d for each of at most %d versions",
			len(encoded), versionHashSize, version)
	}
	chain := HashChain{version: version}
	for hash := range slices.Chunk(encoded, versionHashSize) {
		chain.hashes = append(chain.hashes, VersionHash(binary.BigEndian.Uint64(hash)))
	}
	return chain, nil
}
