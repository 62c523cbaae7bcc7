package flowtable

import "hash/maphash"

// A selector identifies a group of a network, or the whole network, by a keyed 64-bit hash. 0 selects every port.
type selector uint64

// selectorSeed is secret, so a tenant cannot choose names whose hashes collide.
var selectorSeed = maphash.MakeSeed()

const (
	maxGroupCount     = 256
	selectorSlotCount = 4 * maxGroupCount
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

// A selectorSet holds the selectors of one port, as an open-addressed hash table and a Bloom filter.
type selectorSet struct {
	networkID       uint64
	filter          *selectorFilter
	usedSlotIndexes []uint16
	slots           [selectorSlotCount]selector
}

// A selectorPair holds the sets of a flow's two ports. Pairs are reused, so that a miss
// touches memory in proportion to the groups of its ports.
type selectorPair struct {
	source, destination selectorSet
}

// idleSelectorPairs is not a sync.Pool, because that would make a switch with few misses allocate after garbage collections.
var idleSelectorPairs = make(chan *selectorPair, 64)

func newSelectorPair() *selectorPair {
	filters := make([]uint8, selectorFilterSize+len(selectorFilter{}))
	pair := new(selectorPair)
	pair.source.filter, pair.destination.filter = (*selectorFilter)(filters), (*selectorFilter)(filters[selectorFilterSize:])
	return pair
}

func acquireSelectorPair(source, destination *Endpoint) (pair *selectorPair) {
	select {
	case pair = <-idleSelectorPairs:
	default:
		pair = newSelectorPair()
	}
	pair.source.addEndpoint(source)
	pair.destination.addEndpoint(destination)
	return pair
}

func (p *selectorPair) release() {
	p.source.removeAll()
	p.destination.removeAll()
	select {
	case idleSelectorPairs <- p:
	default:
	}
}

// addEndpoint requires an empty set.
func (s *selectorSet) addEndpoint(endpoint *Endpoint) {
	s.networkID = endpoint.NetworkID
	s.filter[selector(0).getFilterIndex()] = 1
	s.add(newSelector(s.networkID, ""))
	for items, group := endpoint.groups, ""; items != ""; {
		group, items = cutString(items)
		s.add(newSelector(s.networkID, group))
	}
}

func (s *selectorSet) add(added selector) {
	slotIndex := s.findSlot(added)
	s.slots[slotIndex] = added
	s.filter[added.getFilterIndex()] = 1
	s.usedSlotIndexes = append(s.usedSlotIndexes, slotIndex)
}

func (s *selectorSet) removeAll() {
	for _, slotIndex := range s.usedSlotIndexes {
		s.filter[s.slots[slotIndex].getFilterIndex()] = 0
		s.slots[slotIndex] = 0
	}
	s.usedSlotIndexes = s.usedSlotIndexes[:0]
}

func (s *selectorSet) contains(member selector) bool {
	return member == 0 || s.slots[s.findSlot(member)] == member
}

// findSlot returns the index of the slot that has member, or else of the empty one that would.
func (s *selectorSet) findSlot(member selector) uint16 {
	for index := uint16(member); ; index++ {
		if slot := s.slots[index%selectorSlotCount]; slot == member || slot == 0 {
			return index % selectorSlotCount
		}
	}
}
