package flowtable

import "hash/maphash"

// A selector identifies a group of a network, or the whole network, by a keyed 64-bit hash. 0 selects every port.
type selector uint64

// selectorSeed is secret, so a tenant cannot choose names whose hashes collide.
var selectorSeed = maphash.MakeSeed()

const (
	maxGroupCount = 256
	// With maxGroupCount groups, a bitmap admits 1 in 128 other selectors, and half of the slots are free.
	selectorBitmapSize = 4096
	selectorSlotCount  = 2 * maxGroupCount
)

// newSelector returns the selector of the whole network if group is empty.
func newSelector(networkID uint64, group string) selector {
	return selector(max(mixBits(maphash.String(selectorSeed, group)+networkID), 1))
}

// A selectorBit locates a selector in a selectorBitmap.
type selectorBit struct {
	byteIndex uint16
	mask      uint8
}

func (s selector) getBit() selectorBit {
	if s == 0 {
		return selectorBit{}
	}
	return selectorBit{byteIndex: uint16(s>>32) % selectorBitmapSize, mask: 1 << (s >> 61)}
}

type selectorBitmap [selectorBitmapSize]uint8

// findAbsent returns 0 if the bit is set.
func (b *selectorBitmap) findAbsent(bit selectorBit) uint8 {
	return bit.mask &^ b[bit.byteIndex%selectorBitmapSize]
}

// A selectorSet holds the selectors of one port, as an open-addressed hash table and a Bloom filter.
type selectorSet struct {
	networkID uint64
	bitmap    selectorBitmap
	slots     [selectorSlotCount]selector
}

// addEndpoint requires an empty set.
func (s *selectorSet) addEndpoint(endpoint *Endpoint) {
	s.networkID = endpoint.NetworkID
	s.add(newSelector(s.networkID, ""))
	for group := range endpoint.iterateGroups {
		s.add(newSelector(s.networkID, group))
	}
}

func (s *selectorSet) add(added selector) {
	bit := added.getBit()
	s.bitmap[bit.byteIndex] |= bit.mask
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
