package flowtable

import "slices"

// A delta updates a segment's classifiers rule by rule until it has made more than
// minRebuildChangeCount + rule count/rebuildDivisor changes. Building them again is cheaper from there on.
const (
	minRebuildChangeCount = 64
	rebuildDivisor        = 16
)

// updateClassifier inserts or removes the rule entry, unless that is "".
func (s *segment) updateClassifier(entry Entry, update func(*classifier, indexedRule)) {
	if entry == "" || s.needsRebuild {
		return
	}
	s.ruleChangeCount++
	s.needsRebuild = int(s.ruleChangeCount) > minRebuildChangeCount+int(s.ruleCount)/rebuildDivisor
	if direction, rule, canMatch := indexRule(s.networkID, entry); canMatch {
		update(&s.classifiers[direction], rule)
	}
}

// finishClassifiers follows the last change of a delta.
func (s *segment) finishClassifiers() {
	if s.needsRebuild {
		s.rebuildClassifiers()
	}
	s.classifiers[Ingress].buildIndexes()
	s.classifiers[Egress].buildIndexes()
}

func (s *segment) rebuildClassifiers() {
	rules := make([]indexedRule, 0, int(s.ruleCount))
	var keysByDirection [2][]sortKey
	for _, entry := range s.iterateKind(KindRule) {
		if direction, rule, canMatch := indexRule(s.networkID, entry); canMatch {
			keysByDirection[direction] = append(keysByDirection[direction], newSortKey(&rule, len(rules)))
			rules = append(rules, rule)
		}
	}
	for direction, keys := range keysByDirection {
		slices.Sort(keys)
		s.classifiers[direction] = classifier{chunks: splitIntoChunks(rules, keys), isModified: true}
	}
}

// A sortKey orders rules as comparePrecedence does, several times faster. Its low 32 bits are the rule's index in id order.
type sortKey uint64

func newSortKey(rule *indexedRule, index int) sortKey {
	return sortKey(^rule.priority)<<40 | sortKey(rule.action)<<32 | sortKey(index)
}

// splitIntoChunks divides the rules of keys evenly among the fewest chunks.
func splitIntoChunks(rules []indexedRule, keys []sortKey) []*chunk {
	chunks := make([]*chunk, (len(keys)+maxChunkSize-1)/maxChunkSize)
	for index := range chunks {
		selected := keys[index*len(keys)/len(chunks) : (index+1)*len(keys)/len(chunks)]
		chunks[index] = &chunk{rules: make([]indexedRule, len(selected))}
		for offset, key := range selected {
			chunks[index].rules[offset] = rules[uint32(key)]
		}
	}
	return chunks
}
