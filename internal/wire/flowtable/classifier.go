package flowtable

import (
	"slices"
	"sort"
)

// A classifier finds the deciding rule among those of one segment and direction. It keeps them in order of
// precedence, divided into chunks that each have their own index.
//
// A lookup tests each rule at most once, whatever the groups of the ports. A change rebuilds at most two chunks.
type classifier struct {
	chunks []*chunk
	// isModified is set from the first change until buildIndexes. Before it, a published table may share chunks.
	isModified bool
}

// Unless it is the only one, a chunk has from minChunkSize to maxChunkSize rules.
const (
	minChunkSize = 112
	maxChunkSize = 256
	// Up to maxUnindexedRuleCount < minChunkSize rules, a scan is as fast as an index, which each change would have to build.
	maxUnindexedRuleCount = 64
)

// locateRule returns where a rule is or belongs.
func (c *classifier) locateRule(rule indexedRule) (chunkIndex, ruleIndex int, found bool) {
	if len(c.chunks) == 0 {
		return 0, 0, false
	}
	chunkIndex = sort.Search(len(c.chunks)-1, func(index int) bool { return comparePrecedence(c.chunks[index+1].rules[0], rule) > 0 })
	ruleIndex, found = slices.BinarySearchFunc(c.chunks[chunkIndex].rules, rule, comparePrecedence)
	return chunkIndex, ruleIndex, found
}

func (c *classifier) getWritableChunk(index int) *chunk {
	if !c.isModified {
		c.chunks = slices.Clone(c.chunks)
		c.isModified = true
	}
	if len(c.chunks) == 0 {
		c.chunks = []*chunk{{}}
	}
	if shared := c.chunks[index]; shared.isFrozen {
		c.chunks[index] = &chunk{rules: append(make([]indexedRule, 0, len(shared.rules)+1), shared.rules...)}
	}
	return c.chunks[index]
}

func (c *classifier) insert(rule indexedRule) {
	chunkIndex, ruleIndex, _ := c.locateRule(rule)
	target := c.getWritableChunk(chunkIndex)
	target.rules = slices.Insert(target.rules, ruleIndex, rule)
	if len(target.rules) > maxChunkSize {
		c.chunks = slices.Insert(c.chunks, chunkIndex+1, &chunk{rules: slices.Clone(target.rules[maxChunkSize/2:])})
		target.rules = slices.Clone(target.rules[:maxChunkSize/2])
	}
}

func (c *classifier) remove(rule indexedRule) {
	chunkIndex, ruleIndex, found := c.locateRule(rule)
	if !found {
		return
	}
	target := c.getWritableChunk(chunkIndex)
	target.rules = slices.Delete(target.rules, ruleIndex, ruleIndex+1)
	if len(target.rules) >= minChunkSize || len(c.chunks) == 1 {
		return
	}
	c.chunks = slices.Delete(c.chunks, chunkIndex, chunkIndex+1)
	for _, remaining := range target.rules {
		c.insert(remaining)
	}
}

// buildIndexes completes a series of changes. It must precede any lookup.
func (c *classifier) buildIndexes() {
	if !c.isModified {
		return
	}
	for _, current := range c.chunks {
		if !current.isFrozen {
			current.buildIndex()
		}
	}
	c.isModified = false
}

// A ruleQuery is an IPv4 packet as seen from the port whose rules are evaluated.
type ruleQuery struct {
	fields         [MatchFieldCount]uint32
	target, remote *selectorSet
}

// findRule returns the deciding rule, or nil, and the number of rules whose selectors it tested.
func (c *classifier) findRule(query *ruleQuery) (rule *indexedRule, scannedRuleCount int) {
	if len(c.chunks) == 1 && c.chunks[0].chunkIndex == nil {
		return c.chunks[0].scanRules(query)
	}
	// A search mostly waits for its own loads, so the processor overlaps those of consecutive chunks.
	var matches [8]ruleSet
	for chunks := range slices.Chunk(c.chunks, len(matches)) {
		for index, current := range chunks {
			current.matchFields(query, &matches[index])
		}
		for index, current := range chunks {
			if rule = current.findRule(query, &matches[index], &scannedRuleCount); rule != nil {
				return rule, scannedRuleCount
			}
		}
	}
	return nil, scannedRuleCount
}
