package intent

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/history"
)

func formatNetworkRulePut(name, network string) string {
	return fmt.Sprintf(`type: rule_put, tenant: acme, rule: {name: %s, network: %s, direction: ingress, priority: 1, action: allow}`,
		name, network)
}

func TestDeletionOfAPeeringRequestAwaitsTheEndOfThePeering(t *testing.T) {
	const deletion = `type: peering_delete, tenant: acme, a: acme/db, b: globex/web`
	for level := Level1; level <= MaxFeatureLevel; level++ {
		for _, paddingCount := range []int{0, history.MaxSummaryCount} {
			f := newFixtureAtLevel(t, level)
			tenant := f.createTenantActor("acme")
			f.commit(`type: port_create, tenant: globex, port: {name: p, network: web, host: h2}`,
				`type: peering_create, tenant: acme, a: acme/db, b: globex/web`)
			endVersion := f.commit(`type: peering_delete, tenant: globex, a: globex/web, b: acme/db`).Version
			f.commit(`type: peering_request, tenant: globex, a: globex/web, b: acme/db`)
			version := tenant.commit(append(slices.Repeat([]string{`type: tenant_check, tenant: acme`}, paddingCount), deletion)...).Version
			for _, viewer := range []Actor{SystemActor, tenant.actor} {
				requirements, err := f.listVersionRequirements(viewer, version)
				require.NoError(t, err)
				assert.Contains(t, requirements, Requirement{HostID: 2, Version: endVersion}, "level %d, %d other operations", level, paddingCount)
				if paddingCount == 0 {
					assert.Len(t, requirements, 1, "h1 holds only another network")
				}
			}
		}
	}
}

func TestMovedRuleDoesNotAwaitChangesAfterTheMove(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: network_create, tenant: acme, network: {name: third, cidr: 10.0.2.0/24}`)
	thirdVersion := f.commit(`type: port_create, tenant: acme, port: {name: p3, network: third, host: h3}`).Version
	f.commit(formatNetworkRulePut("moved", "web"))
	moveVersion := f.commit(formatNetworkRulePut("moved", "db")).Version
	f.commit(formatNetworkRulePut("later", "third"), formatNetworkRulePut("other", "web"))
	version := f.commit(`type: rule_delete, tenant: acme, name: moved`).Version
	require.Equal(t, []Requirement{{HostID: 1, Version: moveVersion}, {HostID: 3, Version: thirdVersion}}, f.readRequirements(version))

	// An expired entry may have changed any network.
	for f.GetWindowStart() < moveVersion-1 {
		windowSize, _ := f.scopeHistory.GetSizes()
		f.setHistoryLimits(windowSize-1, 0)
		f.commit(`type: tenant_check, tenant: globex`)
	}
	require.Equal(t, []Requirement{{HostID: 1, Version: moveVersion}, {HostID: 3, Version: moveVersion - 1}}, f.readRequirements(version))
}
