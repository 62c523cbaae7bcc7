package intent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadsOfManyVersionsScanTheHistoryOnce(t *testing.T) {
	f := newFixture(t)
	putRule := func(name, network string) {
		f.commit(fmt.Sprintf("type: rule_put, tenant: acme, rule: {name: %s, network: %s, direction: ingress, priority: 1, action: allow}", name, network))
	}
	f.commit("type: network_create, tenant: acme, network: {name: third, cidr: 10.0.9.0/24}",
		"type: port_create, tenant: acme, port: {name: p3, network: third, host: h3}")
	for _, network := range []string{"web", "db", "db"} { // Each rule is created, moved and updated.
		for index := range 300 {
			putRule(fmt.Sprint("rule", index*7%300), network)
		}
		putRule("other", "third")
	}
	var cache NarrowingCache
	var cachedWork, uncachedWork Work
	for stored := range f.CaptureScopes(0) {
		expected, work, err := f.ResolveVersionScope(SystemActor, stored.Version, nil)
		require.NoError(t, err)
		uncachedWork += work
		actual, work := f.NarrowScope(stored.Scope, &cache)
		require.Equal(t, expected, actual)
		cachedWork += work
	}
	require.Less(t, 10*cachedWork, uncachedWork)
}
