package flowtable

import (
	"hash/maphash"
	"math"
	"slices"
)

// A selector identifies a group of a network, or the whole network, by a keyed 64-bit hash. 0 selects every port.
type selector uint64

// selectorSeed is secret, so a tenant cannot choose names whose hashes collide.
var selectorSeed = maphash.MakeSeed()

const (
	maxGroupCount     = 256
	selectorSlotCount = 2 * maxGroupCount
)

// newSelector returns the selector of the whole network if group is empty.
func newSelector(networkID uint64, group string) selector {
	return selector(max(mixBits(maphash.String(selectorSeed, group)+networkID), 1))
}

// A selectorFilter is a blocked Bloom filter in which adding a selector clears four bits of one word.
type selectorFilter [256]uint32

var emptySelectorFilter = selectorFilter(slices.Repeat([]uint32{math.MaxUint32}, len(selectorFilter{})))

func (s selector) getFilterBits() (wordIndex uint8, mask uint32) {
	if s == 0 {
		return 0, 0
	}
	return uint8(s >> 16), 1<<(s>>24%32) | 1<<(s>>32%32) | 1<<(s>>40%32) | 1<<(s>>48%32)
}

// A selectorSet holds the selectors of one port, as an open-addressed hash table and a Bloom filter.
type selectorSet struct {
	networkID uint64
	filter    selectorFilter
	slots     [selectorSlotCount]selector
}

// addEndpoint requires an empty set.
func (s *selectorSet) addEndpoint(endpoint *Endpoint) {
	s.networkID = endpoint.NetworkID
	s.filter = emptySelectorFilter
	s.add(newSelector(s.networkID, ""))
	for items, group := endpoint.groups, ""; items != ""; {
		group, items = cutString(items)
		s.add(newSelector(s.networkID, group))
	}
}

func (s *selectorSet) add(added selector) {
	wordIndex, mask := added.getFilterBits()
	s.filter[wordIndex] &^= mask
	*s.findSlot(added) = added
}

func (s *selectorSet) contains(member selector) bool {
	return member == 0 || *s.findSlot(member) == member
}

func (s *selectorSet) findSlot(member selector) *selector {
	for index := member; ; index++ {
		if slot := &s.slots[index%selectorSlotCount]; *slot == member || *slot == 0 {
			return slot
		}
	}
}
