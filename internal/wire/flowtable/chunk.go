package flowtable

import (
	"math"
	"math/bits"
	"slices"
)

// A chunk holds consecutive rules and their index. It is immutable once isIndexed is set.
//
// The numeric fields use the bit vector scheme: the rules' bounds divide a field's values into intervals, and each
// interval has the set of rules that include it. The rules in all three sets then have their selectors tested.
type chunk struct {
	rules     []indexedRule
	isIndexed bool
	fields    [fieldCount]fieldIndex
	octets    []ruleOctet
}

// A ruleSet has one bit for each rule of a chunk.
type ruleSet [maxChunkSize / 64]uint64

// A fieldIndex has the first value of each interval, starting with 0, and its rules.
type fieldIndex struct {
	starts []uint32
	rules  []ruleSet
}

// A ruleOctet holds where the selectors of eight rules are in a selectorFilter.
type ruleOctet struct {
	targetMasks, remoteMasks             [8]uint32
	targetWordIndexes, remoteWordIndexes [8]uint8
}

func (c *chunk) buildIndex() {
	for field := range c.fields {
		c.fields[field] = c.buildFieldIndex(field)
	}
	c.octets = make([]ruleOctet, (len(c.rules)+7)/8)
	for index := range c.rules {
		octet := &c.octets[index/8]
		octet.targetWordIndexes[index%8], octet.targetMasks[index%8] = c.rules[index].target.getFilterBits()
		octet.remoteWordIndexes[index%8], octet.remoteMasks[index%8] = c.rules[index].remote.getFilterBits()
	}
	c.isIndexed = true
}

func (c *chunk) buildFieldIndex(field int) fieldIndex {
	// An edge is the value at which a rule starts or stops matching, and then 8 bits of the rule's index.
	edges := make([]uint64, 0, 2*maxChunkSize)
	for index := range c.rules {
		bounds := c.rules[index].bounds[field]
		edges = append(edges, uint64(bounds.lower)<<8|uint64(index))
		if bounds.upper != math.MaxUint32 {
			edges = append(edges, uint64(bounds.upper+1)<<8|uint64(index))
		}
	}
	slices.Sort(edges)
	starts := make([]uint32, 1, 2*maxChunkSize+1)
	for _, edge := range edges {
		starts = append(starts, uint32(edge>>8))
	}
	starts = slices.Compact(starts)
	index := fieldIndex{starts: append([]uint32(nil), starts...), rules: make([]ruleSet, 1, len(starts))}
	for _, edge := range edges {
		if last := len(index.rules) - 1; starts[last] != uint32(edge>>8) {
			index.rules = append(index.rules, index.rules[last])
		}
		index.rules[len(index.rules)-1][uint8(edge)/64] ^= 1 << (edge % 64)
	}
	return index
}

func (c *chunk) hasValidIndex() bool {
	expected := chunk{rules: c.rules}
	expected.buildIndex()
	return slices.Equal(c.octets, expected.octets) && slices.EqualFunc(c.fields[:], expected.fields[:], func(a, b fieldIndex) bool {
		return slices.Equal(a.starts, b.starts) && slices.Equal(a.rules, b.rules)
	})
}

// findRules is a binary search without a branch on the data, which a tenant could make unpredictable.
func (f *fieldIndex) findRules(value uint32) *ruleSet {
	index := 0
	for count := len(f.starts); count > 1; count -= count >> 1 {
		isBelow := (int(value) - int(f.starts[index+count>>1])) >> 63
		index += count >> 1 &^ isBelow
	}
	return &f.rules[index]
}

// findRule returns the first rule that matches, or nil.
func (c *chunk) findRule(query *ruleQuery, scannedRuleCount *int) *indexedRule {
	byPort := c.fields[portField].findRules(query.fields[portField])
	byProtocol := c.fields[protocolField].findRules(query.fields[protocolField])
	byAddress := c.fields[addressField].findRules(query.fields[addressField])
	for wordIndex := range byPort {
		candidates := byPort[wordIndex] & byProtocol[wordIndex] & byAddress[wordIndex]
		if candidates == 0 {
			continue
		}
		firstOctet := 8*wordIndex + bits.TrailingZeros64(candidates)/8
		candidates >>= firstOctet % 8 * 8
		octets := c.octets[firstOctet:][:(bits.Len64(candidates)+7)/8]
		*scannedRuleCount += bits.Len64(candidates)
		candidates &= filterOctets(octets, &query.target.filter, &query.remote.filter)
		for ; candidates != 0; candidates &= candidates - 1 {
			if rule := &c.rules[8*firstOctet+bits.TrailingZeros64(candidates)]; rule.selects(query) {
				return rule
			}
		}
	}
	return nil
}

// filterOctets returns one bit for each rule whose selectors pass both filters. It is unrolled because it is
// most of the cost of the most expensive miss.
func filterOctets(octets []ruleOctet, target, remote *selectorFilter) (passing uint64) {
	for index := len(octets) - 1; index >= 0; index-- {
		o := &octets[index]
		getBit := func(rule int) uint64 {
			absentBits := target[o.targetWordIndexes[rule]]&o.targetMasks[rule] | remote[o.remoteWordIndexes[rule]]&o.remoteMasks[rule]
			return (uint64(absentBits) - 1) >> 63
		}
		passing = 2*(2*(2*(2*passing+getBit(7))+getBit(6))+getBit(5)) + getBit(4)
		passing = 2*(2*(2*(2*passing+getBit(3))+getBit(2))+getBit(1)) + getBit(0)
	}
	return passing
}
