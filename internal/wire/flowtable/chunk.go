package flowtable

import (
	"math"
	"math/bits"
	"slices"
)

// A chunk holds consecutive rules and their index. It is immutable once isFrozen is set.
//
// The numeric fields use the bit vector scheme: the rules' bounds divide a field's values into intervals, and each
// interval has the set of rules that include it. The rules in all three sets then have their selectors tested.
type chunk struct {
	rules    []indexedRule
	isFrozen bool
	// chunkIndex is nil for at most maxUnindexedRuleCount rules.
	*chunkIndex
}

type chunkIndex struct {
	fields [MatchFieldCount]fieldIndex
	octets []ruleOctet
	// selectors has the target and the remote selector of each rule.
	selectors [][2]sharedSelector
}

// A sharedSelector has the rules that use a selector, from one rule to the end of its word in a ruleSet.
// A false positive of a filter then costs one exact test for each word, however many rules name that group.
type sharedSelector struct {
	selector selector
	ruleBits uint64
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
	targetIndexes, remoteIndexes [8]uint16
}

func (c *chunk) buildIndex() {
	c.isFrozen = true
	if len(c.rules) <= maxUnindexedRuleCount {
		return
	}
	c.chunkIndex = new(chunkIndex)
	for field := range c.fields {
		c.fields[field] = c.buildFieldIndex(field)
	}
	c.octets = make([]ruleOctet, (len(c.rules)+7)/8)
	for index := range c.rules {
		octet := &c.octets[index/8]
		octet.targetIndexes[index%8] = c.rules[index].target.getFilterIndex()
		octet.remoteIndexes[index%8] = c.rules[index].remote.getFilterIndex()
	}
	c.selectors = make([][2]sharedSelector, len(c.rules))
	for index := len(c.rules) - 1; index >= 0; index-- {
		later := c.selectors[index+1 : min((index/64+1)*64, len(c.rules))]
		for side, current := range [2]selector{c.rules[index].target, c.rules[index].remote} {
			c.selectors[index][side] = sharedSelector{current, 1<<(index%64) | findRuleBits(later, side, current)}
		}
	}
}

func findRuleBits(selectors [][2]sharedSelector, side int, shared selector) uint64 {
	for index := range selectors {
		if candidate := &selectors[index][side]; candidate.selector == shared {
			return candidate.ruleBits
		}
	}
	return 0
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
	if c.chunkIndex == nil || expected.chunkIndex == nil {
		return c.chunkIndex == expected.chunkIndex
	}
	areFieldsEqual := slices.EqualFunc(c.fields[:], expected.fields[:], func(a, b fieldIndex) bool {
		return slices.Equal(a.starts, b.starts) && slices.Equal(a.rules, b.rules)
	})
	return areFieldsEqual && slices.Equal(c.octets, expected.octets) && slices.Equal(c.selectors, expected.selectors)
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

// scanRules returns the first rule that matches, or nil. It needs no index.
func (c *chunk) scanRules(query *ruleQuery) (match *indexedRule, scannedRuleCount int) {
	for index := range c.rules {
		if rule := &c.rules[index]; rule.containsFields(query) {
			scannedRuleCount++
			if rule.selects(query) {
				return rule, scannedRuleCount
			}
		}
	}
	return nil, scannedRuleCount
}

// matchFields sets matches to the rules whose numeric fields include those of query.
func (c *chunk) matchFields(query *ruleQuery, matches *ruleSet) {
	byPort := c.fields[portField].findRules(query.fields[portField])
	byProtocol := c.fields[protocolField].findRules(query.fields[protocolField])
	byAddress := c.fields[addressField].findRules(query.fields[addressField])
	for wordIndex := range matches {
		matches[wordIndex] = byPort[wordIndex] & byProtocol[wordIndex] & byAddress[wordIndex]
	}
}

// findRule returns the first of matches that selects both ports, or nil.
func (c *chunk) findRule(query *ruleQuery, matches *ruleSet, scannedRuleCount *int) *indexedRule {
	for wordIndex, candidates := range matches {
		if candidates == 0 {
			continue
		}
		firstOctet := 8*wordIndex + bits.TrailingZeros64(candidates)/8
		candidates >>= firstOctet % 8 * 8
		octets := c.octets[firstOctet:][:(bits.Len64(candidates)+7)/8]
		*scannedRuleCount += bits.Len64(candidates)
		candidates &= filterOctets(octets, &query.target.getIndex().filter, &query.remote.getIndex().filter)
		if rule := c.testCandidates(query, 64*wordIndex, candidates<<(firstOctet%8*8)); rule != nil {
			return rule
		}
	}
	return nil
}

// testCandidates returns the first rule that selects both ports. Bit 0 of candidates is the rule at firstIndex.
func (c *chunk) testCandidates(query *ruleQuery, firstIndex int, candidates uint64) *indexedRule {
	for candidates != 0 {
		index := firstIndex + bits.TrailingZeros64(candidates)
		switch target, remote := &c.selectors[index][0], &c.selectors[index][1]; {
		case !query.remote.contains(remote.selector):
			candidates &^= remote.ruleBits
		case !query.target.contains(target.selector):
			candidates &^= target.ruleBits
		case c.rules[index].selects(query):
			return &c.rules[index]
		default:
			candidates &= candidates - 1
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
			return uint64(target[o.targetIndexes[rule]]) & uint64(remote[o.remoteIndexes[rule]])
		}
		passing = 2*(2*(2*(2*passing+getBit(7))+getBit(6))+getBit(5)) + getBit(4)
		passing = 2*(2*(2*(2*passing+getBit(3))+getBit(2))+getBit(1)) + getBit(0)
	}
	return passing
}
