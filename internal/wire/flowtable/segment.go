package flowtable

import (
	"cmp"
	"encoding/binary"
	"net/netip"
)

// A segment is an EntrySet with the indexes that a switch forwards by.
type segment struct {
	EntrySet
	revision uint64
	// endpointsByAddress also has the virtual IPs.
	endpointsByAddress tree[Entry]
	// portsByName has the ids of the bound ports with a DNS name, by getNameKey.
	portsByName tree[uint64]
	// prefixes has the peers, by the first address of each of their disjoint CIDRs, and the routes, by getRouteKey.
	prefixes                  tree[Entry]
	classifiers               [2]classifier // By Direction.
	ruleCount, virtualIPCount int32
	// ruleChangeCount and needsRebuild describe the delta that creates this revision.
	ruleChangeCount int32
	needsRebuild    bool
}

func newSegment(networkID, revision uint64) *segment {
	return &segment{EntrySet: EntrySet{networkID: networkID}, revision: revision}
}

func (s *segment) clone(revision uint64) *segment {
	cloned := &segment{revision: revision, endpointsByAddress: s.endpointsByAddress, prefixes: s.prefixes, classifiers: s.classifiers}
	cloned.ruleCount, cloned.virtualIPCount = s.ruleCount, s.virtualIPCount
	cloned.copyFrom(&s.EntrySet)
	cloned.endpointsByAddress.cloneForWrite()
	cloned.prefixes.cloneForWrite()
	cloned.portsByName = s.portsByName
	cloned.portsByName.cloneForWrite()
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

// visitAddressKeys calls visit with the index and key of each IPv4 address of an endpoint entry, of each IPv4 CIDR of
// a peer entry, or of a virtual IP or a route. It returns the entry's key in portsByName, or 0.
func (s *segment) visitAddressKeys(entry Entry, visit func(index *tree[Entry], key uint64)) (nameKey uint64) {
	switch kind := entry.Key().Kind; {
	case kind.IsEndpoint():
		endpoint := entry.decodeEndpoint(s.networkID)
		for address := range endpoint.iterateAddresses {
			if address.Is4() {
				visit(&s.endpointsByAddress, getAddressKey(address))
			}
		}
		return endpoint.getNameKey()
	case kind == KindVirtualIP:
		visit(&s.endpointsByAddress, getAddressKey(entry.decodeVirtualIPView().address))
	case kind == KindRoute:
		visit(&s.prefixes, getRouteKey(entry.decodeRoute().Destination))
	case kind == KindPeer:
		for _, cidr := range entry.decodePeer().CIDRs {
			if cidr.Addr().Is4() {
				visit(&s.prefixes, getAddressKey(cidr.Addr()))
			}
		}
	}
	return 0
}

// updateIndexes replaces removed with added, which has the same key. Either entry may be "".
func (s *segment) updateIndexes(removed, added Entry) {
	if cmp.Or(removed, added).Key().Kind == KindRule {
		s.ruleCount += int32(min(len(added), 1) - min(len(removed), 1))
		s.updateClassifier(removed, (*classifier).remove)
		s.updateClassifier(added, (*classifier).insert)
		return
	}
	if cmp.Or(removed, added).Key().Kind == KindVirtualIP {
		s.virtualIPCount += int32(min(len(added), 1) - min(len(removed), 1))
	}
	// Adding first overwrites the addresses that remain, which is cheaper than deleting them.
	var removedNameKey, addedNameKey uint64
	if added != "" {
		addedNameKey = s.visitAddressKeys(added, func(index *tree[Entry], key uint64) { index.Set(key, added) })
	}
	if removed != "" && removed != added {
		removedNameKey = s.visitAddressKeys(removed, func(index *tree[Entry], key uint64) {
			// An earlier instruction of the same update may have reassigned the address too.
			if owner, _ := index.Get(key); owner == removed {
				index.Delete(key)
			}
		})
	}
	if removedNameKey != addedNameKey {
		s.replaceNameKey(cmp.Or(removed, added).Key().ID, removedNameKey, addedNameKey)
	}
}

// findPeer returns the id of the peered network whose CIDRs contain address.
func (s *segment) findPeer(address netip.Addr) (networkID uint64, found bool) {
	entry, found := s.prefixes.GetFloor(getAddressKey(address))
	if !found {
		return 0, false
	}
	key, fields := entry.open()
	for range fields.readCount() {
		if fields.readPrefix().Contains(address) {
			return key.ID, true
		}
	}
	return 0, false
}
