package flowtable

import (
	"cmp"
	"slices"
	"sort"
)

// A classifier finds the deciding rule among those of one segment and direction.
//
// The rules are partitioned into chunks by their lower bounds, so that rules for similar ports and addresses
// are together. A lookup skips each chunk whose bounds exclude the packet or whose rules cannot take
// precedence. It scans the others in order of precedence, without a branch on any single field.
//
// A lookup therefore tests each rule at most once, whatever the groups of the ports, and a change copies
// at most two chunks and the list of chunks.
type classifier struct {
	chunks []chunk
}

// Unless it is the only one, a chunk has from minChunkSize to maxChunkSize rules.
const (
	minChunkSize = 48
	maxChunkSize = 128
)

type chunk struct {
	// bounds encloses those of all rules.
	bounds fieldBounds
	// firstKey is above the keys of the previous chunk's rules and, except in the first chunk, not above its own.
	firstKey partitionKey
	// filters and rules are parallel and in order of precedence.
	filters []ruleFilter
	rules   []indexedRule
	// isShared is set if a published table may read the slices.
	isShared bool
}

type partitionKey struct{ lowerBounds, ruleID uint64 }

func (k partitionKey) compare(other partitionKey) int {
	return cmp.Or(cmp.Compare(k.lowerBounds, other.lowerBounds), cmp.Compare(k.ruleID, other.ruleID))
}

func (c *chunk) getKey(index int) partitionKey {
	return partitionKey{c.filters[index].bounds.lower, c.rules[index].id}
}

// cloneForWrite makes later changes copy the chunks that c shares with its original.
func (c *classifier) cloneForWrite() {
	c.chunks = slices.Clone(c.chunks)
	for index := range c.chunks {
		c.chunks[index].isShared = true
	}
}

// locateRule returns where a rule is or belongs.
func (c *classifier) locateRule(filter *ruleFilter, rule indexedRule) (chunkIndex, ruleIndex int, found bool) {
	if len(c.chunks) == 0 {
		return 0, 0, false
	}
	key := partitionKey{filter.bounds.lower, rule.id}
	chunkIndex = sort.Search(len(c.chunks)-1, func(index int) bool { return c.chunks[index+1].firstKey.compare(key) > 0 })
	ruleIndex, found = slices.BinarySearchFunc(c.chunks[chunkIndex].rules, rule, comparePrecedence)
	return chunkIndex, ruleIndex, found
}

func (c *classifier) getWritableChunk(index int) *chunk {
	target := &c.chunks[index]
	if target.isShared {
		target.filters = append(make([]ruleFilter, 0, len(target.filters)+1), target.filters...)
		target.rules = append(make([]indexedRule, 0, len(target.rules)+1), target.rules...)
		target.isShared = false
	}
	return target
}

func (c *classifier) insert(filter ruleFilter, rule indexedRule) {
	if len(c.chunks) == 0 {
		c.chunks = []chunk{{}}
	}
	chunkIndex, ruleIndex, _ := c.locateRule(&filter, rule)
	target := c.getWritableChunk(chunkIndex)
	target.insertAt(ruleIndex, filter, rule)
	if len(target.rules) > maxChunkSize {
		lower, upper := target.split()
		c.chunks = slices.Replace(c.chunks, chunkIndex, chunkIndex+1, lower, upper)
	}
}

func (c *chunk) insertAt(index int, filter ruleFilter, rule indexedRule) {
	if len(c.rules) == 0 {
		c.bounds = filter.bounds
	}
	c.bounds = c.bounds.enclose(filter.bounds)
	c.filters = slices.Insert(c.filters, index, filter)
	c.rules = slices.Insert(c.rules, index, rule)
}

func (c *chunk) split() (lower, upper chunk) {
	keys := make([]partitionKey, len(c.rules))
	for index := range keys {
		keys[index] = c.getKey(index)
	}
	slices.SortFunc(keys, partitionKey.compare)
	lower.firstKey, upper.firstKey = c.firstKey, keys[len(keys)/2]
	for index, rule := range c.rules {
		half := &upper
		if c.getKey(index).compare(upper.firstKey) < 0 {
			half = &lower
		}
		half.insertAt(len(half.rules), c.filters[index], rule)
	}
	return lower, upper
}

// remove does not shrink the chunk's bounds. Bounds that are too wide only cost a scan.
func (c *classifier) remove(filter ruleFilter, rule indexedRule) {
	chunkIndex, ruleIndex, found := c.locateRule(&filter, rule)
	if !found {
		return
	}
	target := c.getWritableChunk(chunkIndex)
	target.filters = slices.Delete(target.filters, ruleIndex, ruleIndex+1)
	target.rules = slices.Delete(target.rules, ruleIndex, ruleIndex+1)
	if len(target.rules) >= minChunkSize || len(c.chunks) == 1 {
		return
	}
	dissolved := *target
	c.chunks = slices.Delete(c.chunks, chunkIndex, chunkIndex+1)
	for index, remaining := range dissolved.rules {
		c.insert(dissolved.filters[index], remaining)
	}
}

func (c *classifier) contains(filter ruleFilter, rule indexedRule) bool {
	chunkIndex, ruleIndex, found := c.locateRule(&filter, rule)
	if !found {
		return false
	}
	owner := &c.chunks[chunkIndex]
	return owner.rules[ruleIndex] == rule && owner.filters[ruleIndex] == filter && owner.bounds.enclose(filter.bounds) == owner.bounds
}

// A ruleQuery is an IPv4 packet as seen from the port whose rules are evaluated.
type ruleQuery struct {
	fields         uint64
	target, remote *selectorSet
}

// findRule returns the deciding rule, or nil, and the number of rules in the chunks that it scanned.
func (c *classifier) findRule(query ruleQuery) (best *indexedRule, scannedRuleCount int) {
	for index := range c.chunks {
		current := &c.chunks[index]
		if len(current.rules) == 0 || current.bounds.findMismatches(query.fields) != 0 || !current.rules[0].hasPrecedence(best) {
			continue
		}
		scannedRuleCount += len(current.rules)
		if rule := current.findRule(query); rule != nil && rule.hasPrecedence(best) {
			best = rule
		}
	}
	return best, scannedRuleCount
}

func (c *chunk) findRule(query ruleQuery) *indexedRule {
	for index := 0; ; index++ {
		index += countMismatches(c.filters[index:], query)
		if index == len(c.rules) {
			return nil
		}
		if rule := &c.rules[index]; rule.selects(query) {
			return rule
		}
	}
}
