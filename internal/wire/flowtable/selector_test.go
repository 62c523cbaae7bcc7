package flowtable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedSelectorSetIsEmpty(t *testing.T) {
	endpoint := Port{ID: 1, Groups: []string{"web", "database", "web"}}.Encode().decodeEndpoint(1)
	var set selectorSet
	set.addEndpoint(&endpoint)
	index := set.getIndex()
	require.True(t, set.contains(newSelector(1, "web")))
	index.removeAll()
	require.Zero(t, index.slots)
	require.NotContains(t, index.filter[1:], uint8(1))
}

// All selectors here have one filter index, so only the exact tests decide.
func TestFalsePositivesHideNoMatchingRule(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSelector := func() selector { return selector(1<<16 + random.IntN(16)) }
	matchCount := 0
	for range 100 {
		query := ruleQuery{target: new(selectorSet), remote: new(selectorSet)}
		var rules classifier
		var ordered []indexedRule
		for id := range uint64(300) {
			ordered = append(ordered, indexedRule{id: id, target: drawSelector(), remote: drawSelector()})
			rules.insert(ordered[id])
		}
		rules.buildIndexes()
		query.target.add(drawSelector())
		query.remote.add(drawSelector())
		var expected *indexedRule
		if index := slices.IndexFunc(ordered, func(rule indexedRule) bool { return rule.selects(&query) }); index >= 0 {
			expected = &ordered[index]
			matchCount++
		}
		actual, _ := rules.findRule(&query)
		require.Equal(t, expected, actual)
		query.target.release()
		query.remote.release()
	}
	require.Greater(t, matchCount, 50)
}

func TestCorruptedChunkIndexIsInvalid(t *testing.T) {
	for name, corrupt := range map[string]func(*chunk){
		"missing":   func(c *chunk) { c.chunkIndex = nil },
		"bounds":    func(c *chunk) { c.fields[portField].starts[1]++ },
		"octets":    func(c *chunk) { c.octets[0].remoteIndexes[0]++ },
		"selectors": func(c *chunk) { c.selectors[0][0].ruleBits++ },
	} {
		indexed := chunk{rules: make([]indexedRule, maxUnindexedRuleCount+1)}
		indexed.buildIndex()
		require.True(t, indexed.hasValidIndex())
		corrupt(&indexed)
		require.False(t, indexed.hasValidIndex(), name)
	}
}
