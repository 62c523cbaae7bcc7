package flowtable

import (
	"encoding/binary"
	"net/netip"
)

// A segment is an EntrySet with the indexes that a switch forwards by. The
// indexes share the entries' bytes.
type segment struct {
	EntrySet
	revision       uint64
	portsByAddress tree[Entry]
	// peersByAddress is keyed by the first address of each CIDR. The CIDRs are disjoint.
	peersByAddress tree[Entry]
	classifiers    [2]classifier // By Direction.
}

func newSegment(networkID, revision uint64) *segment {
	created := &segment{
		revision:       revision,
		portsByAddress: newTree[Entry](),
		peersByAddress: newTree[Entry](),
	}
	created.copyFrom(NewEntrySet(networkID))
	return created
}

func (s *segment) clone(revision uint64) *segment {
	cloned := &segment{revision: revision, portsByAddress: s.portsByAddress, peersByAddress: s.peersByAddress, classifiers: s.classifiers}
	cloned.copyFrom(&s.EntrySet)
	cloned.portsByAddress.cloneForWrite()
	cloned.peersByAddress.cloneForWrite()
	return cloned
}

// getAddressKey returns an IPv4 address as an integer, and 0 for any other address.
func getAddressKey(address netip.Addr) uint64 {
	if !address.Is4() {
		return 0
	}
	octets := address.As4()
	return uint64(binary.BigEndian.Uint32(octets[:]))
}

// visitAddressKeys calls visit with the index and key of each IPv4 address of
// a port entry, or of each IPv4 CIDR of a peer entry.
func (s *segment) visitAddressKeys(entry Entry, visit func(index *tree[Entry], key uint64)) {
	switch entry.Key().Kind {
	case KindPort:
		endpoint := entry.decodeEndpoint(s.networkID)
		for address := range endpoint.iterateAddresses {
			if address.Is4() {
				visit(&s.portsByAddress, getAddressKey(address))
			}
		}
	case KindPeer:
		for _, cidr := range entry.decodePeer().CIDRs {
			if cidr.Addr().Is4() {
				visit(&s.peersByAddress, getAddressKey(cidr.Addr()))
			}
		}
	}
}

func (s *segment) addToIndexes(entry Entry) {
	if entry.Key().Kind == KindRule {
		if direction, rule, canMatch := indexRule(s.networkID, entry); canMatch {
			s.classifiers[direction].insert(rule)
		}
		return
	}
	s.visitAddressKeys(entry, func(index *tree[Entry], key uint64) { index.Set(key, entry) })
}

func (s *segment) removeFromIndexes(entry Entry) {
	if entry.Key().Kind == KindRule {
		if direction, rule, canMatch := indexRule(s.networkID, entry); canMatch {
			s.classifiers[direction].remove(rule)
		}
		return
	}
	s.visitAddressKeys(entry, func(index *tree[Entry], key uint64) {
		// An earlier instruction of the same update may have reassigned the address.
		if owner, _ := index.Get(key); owner == entry {
			index.Delete(key)
		}
	})
}

// findPeer returns the id of the peered network whose CIDRs contain address.
func (s *segment) findPeer(address netip.Addr) (networkID uint64, found bool) {
	s.peersByAddress.Descend(getAddressKey(address), func(_ uint64, entry Entry) bool {
		key, fields := entry.open()
		for range fields.readCount() {
			if fields.readPrefix().Contains(address) {
				networkID, found = key.ID, true
			}
		}
		return false
	})
	return networkID, found
}
