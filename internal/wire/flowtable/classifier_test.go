package flowtable

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// A change copies one slice, so one slice for all rules with equal keys would make their insertion quadratic.
func TestRulesWithEqualKeysAreSharded(t *testing.T) {
	const ruleCount = 10_000
	encodeRule := func(id uint64, action Action) Entry {
		return Rule{ID: id, Name: "rule", Direction: Ingress, Family: IPv4, Priority: 100, Action: action}.Encode()
	}
	c := classifier{rules: newTree[[]candidate]()}
	for index := range uint64(ruleCount) {
		c.insert(encodeRule(index+1, Allow))
	}
	for _, candidates := range c.rules.Scan {
		require.Less(t, len(candidates), ruleCount/100)
	}

	query := ruleQuery{direction: Ingress, remoteIP: netip.MustParseAddr("10.0.0.2")}
	for _, shard := range []uint64{0, 1, shardMask} {
		id := 1<<20 + shard*idsPerShard
		c.insert(encodeRule(id, Deny))
		var best RuleMatch
		c.classify(&query, &best)
		require.Equal(t, id, best.RuleID, "shard=%d", shard)
		c.remove(encodeRule(id, Deny))
	}
}
