package flowtable

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedSelectorSetIsEmpty(t *testing.T) {
	endpoint := Port{ID: 1, Groups: []string{"web", "database", "web"}}.Encode().decodeEndpoint(1)
	set := &newSelectorPair().source
	set.addEndpoint(&endpoint)
	require.True(t, set.contains(newSelector(1, "web")))
	set.removeAll()
	require.Zero(t, set.slots)
	require.NotContains(t, set.filter[1:], uint8(1))
}

// All selectors here have one filter index, so only the exact tests decide.
func TestFalsePositivesHideNoMatchingRule(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawSelector := func() selector { return selector(1<<16 + random.IntN(16)) }
	pair, matchCount := newSelectorPair(), 0
	query := ruleQuery{target: &pair.source, remote: &pair.destination}
	for range 100 {
		var rules classifier
		var ordered []indexedRule
		for id := range uint64(300) {
			ordered = append(ordered, indexedRule{id: id, target: drawSelector(), remote: drawSelector()})
			rules.insert(ordered[id])
		}
		rules.buildIndexes()
		pair.source.add(drawSelector())
		pair.destination.add(drawSelector())
		var expected *indexedRule
		if index := slices.IndexFunc(ordered, func(rule indexedRule) bool { return rule.selects(&query) }); index >= 0 {
			expected = &ordered[index]
			matchCount++
		}
		actual, _ := rules.findRule(&query)
		require.Equal(t, expected, actual)
		pair.source.removeAll()
		pair.destination.removeAll()
	}
	require.Greater(t, matchCount, 50)
}
