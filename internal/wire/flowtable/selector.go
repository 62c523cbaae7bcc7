package flowtable

import (
	"hash/maphash"
	"slices"
)

// A selector identifies a group of a network, or the whole network, by a keyed 64-bit hash. 0 selects every port.
type selector uint64

// selectorSeed is secret, so a tenant cannot choose names whose hashes collide.
var selectorSeed = maphash.MakeSeed()

const (
	maxGroupCount = 256
	// maxListedSelectorCount fills two cache lines.
	maxListedSelectorCount = 16
	selectorSlotCount      = 4 * maxGroupCount
	// selectorFilterSize lets 1.6% of the other selectors pass, for a port with maxGroupCount groups.
	selectorFilterSize = 16 << 10
)

// newSelector returns the selector of the whole network if group is empty.
func newSelector(networkID uint64, group string) selector {
	return selector(max(mixBits(maphash.String(selectorSeed, group)+networkID), 1))
}

// A selectorFilter is a Bloom filter with one hash function. Each element is 0 or 1, so a test is one load.
// Only the first selectorFilterSize elements belong to it. The length saves the bounds check of a 16-bit index.
type selectorFilter [1 << 16]uint8

func (s selector) getFilterIndex() uint16 { return uint16(s>>16) % selectorFilterSize }

// A selectorSet holds the selectors of one port. Most ports and policies are so small that a list is faster
// than the index, above all with cold caches.
type selectorSet struct {
	networkID uint64
	// listed[:listedCount] has all selectors while index is nil.
	listedCount int
	index       *selectorIndex
	listed      [maxListedSelectorCount]selector
}

// isOutside reports whether the set is empty, as that of an address which belongs to no port.
func (s *selectorSet) isOutside() bool { return s.networkID == 0 }

// addEndpoint requires an empty set, and leaves it empty for an endpoint without a network. The caller must call release.
func (s *selectorSet) addEndpoint(endpoint *Endpoint) {
	if s.networkID = endpoint.NetworkID; s.isOutside() {
		return
	}
	s.add(newSelector(s.networkID, ""))
	for items, group := endpoint.groups, ""; items != ""; {
		group, items = cutString(items)
		s.add(newSelector(s.networkID, group))
	}
}

func (s *selectorSet) add(added selector) {
	if s.index == nil && s.listedCount < len(s.listed) {
		s.listed[s.listedCount] = added
		s.listedCount++
	} else {
		s.getIndex().add(added)
	}
}

func (s *selectorSet) contains(member selector) bool {
	if s.index == nil {
		return member == 0 || slices.Contains(s.listed[:s.listedCount], member)
	}
	return member == 0 || s.index.slots[s.index.findSlot(member)] == member
}

func (s *selectorSet) getIndex() *selectorIndex {
	if s.index == nil {
		s.index = acquireSelectorIndex(s)
	}
	return s.index
}

// release ends the use of the set.
func (s *selectorSet) release() {
	if s.index == nil {
		return
	}
	s.index.removeAll()
	select {
	case idleSelectorIndexes <- s.index:
	default:
	}
}

// A selectorIndex holds selectors as an open-addressed hash table and a Bloom filter.
// Indexes are reused, so that a miss touches memory only in proportion to the groups of its ports.
type selectorIndex struct {
	usedSlotCount   int
	usedSlotIndexes [maxGroupCount + 1]uint16
	slots           [selectorSlotCount]selector
	filter          selectorFilter
}

// idleSelectorIndexes is not a sync.Pool, because that would make a switch with few misses allocate after garbage collections.
var idleSelectorIndexes = make(chan *selectorIndex, 64)

func acquireSelectorIndex(set *selectorSet) (index *selectorIndex) {
	select {
	case index = <-idleSelectorIndexes:
	default:
		index = new(selectorIndex)
	}
	index.filter[selector(0).getFilterIndex()] = 1
	for _, listed := range set.listed[:set.listedCount] {
		index.add(listed)
	}
	return index
}

func (s *selectorIndex) add(added selector) {
	slotIndex := s.findSlot(added)
	s.slots[slotIndex] = added
	s.filter[added.getFilterIndex()] = 1
	s.usedSlotIndexes[s.usedSlotCount] = slotIndex
	s.usedSlotCount++
}

func (s *selectorIndex) removeAll() {
	for _, slotIndex := range s.usedSlotIndexes[:s.usedSlotCount] {
		s.filter[s.slots[slotIndex].getFilterIndex()] = 0
		s.slots[slotIndex] = 0
	}
	s.usedSlotCount = 0
}

// findSlot returns the index of the slot that has member, or else of the empty one that would.
func (s *selectorIndex) findSlot(member selector) uint16 {
	for index := uint16(member); ; index++ {
		if slot := s.slots[index%selectorSlotCount]; slot == member || slot == 0 {
			return index % selectorSlotCount
		}
	}
}
