package intent

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
)

// These tests cover the results of the shortcuts that keep operations cheap. The compiler's tests measure the cost.

func formatAllowRule(name, network string) string {
	return `type: rule_put, tenant: acme, rule: {name: ` + name + `, network: ` + network +
		`, direction: ingress, priority: 5, action: allow}`
}

func formatPortCreation(fields string) string {
	return `type: port_create, tenant: acme, port: {network: web, ` + fields + `}`
}

func TestRulesOfDeletedNetworkAreInvisibleToLaterOperations(t *testing.T) {
	const deleteNetwork = `type: network_delete, tenant: acme, name: db`
	f := newFixture(t)
	tenant := f.createTenantActor("acme")
	f.commit(`type: tenant_update, tenant: acme, quota: {max_rules: 2}`, formatAllowRule("a", "db"), formatAllowRule("b", "db"))
	expected := dumpState(reloadState(t, f.State))
	tenant.expectRejection(CodeNotFound, deleteNetwork, `type: rule_delete, tenant: acme, name: a`)
	tenant.expectRejection(CodeQuotaExceeded, deleteNetwork,
		formatAllowRule("a", "web"), formatAllowRule("c", "web"), formatAllowRule("d", "web"))
	f.expectRejection(CodeNotFound, deleteNetwork, `type: tenant_delete, tenant: acme`, deleteNetwork)
	require.Equal(t, expected, dumpState(f.State))

	tenant.commit(deleteNetwork, formatAllowRule("a", "web")+`, expected_id: 0`, formatAllowRule("c", "web"))
	require.Equal(t, 2, f.GetCounts().Rules)
	require.Equal(t, dumpState(reloadState(t, f.State)), dumpState(f.State))
}

func TestQuotaIsCheckedBeforeAnyWrite(t *testing.T) {
	f := newFixture(t)
	tenant := f.createTenantActor("acme")
	f.commit(`type: tenant_update, tenant: acme, quota: {max_ports: 2, max_rules: 1}`)
	for _, operations := range [][]string{
		{formatPortCreation("name: p2"), formatPortCreation("name: p3")}, {formatAllowRule("a", "web"), formatAllowRule("b", "web")},
	} {
		transaction := f.beginTransaction(tenant.newCommand("", operations...))
		require.Equal(t, CodeQuotaExceeded, transaction.execute().Code)
		require.Empty(t, transaction.writes)
		transaction.rollBack()
	}
	tenant.expectRejection(CodeAlreadyExists, formatPortCreation("name: p1"), formatPortCreation("name: p2"))
	tenant.commit(formatPortCreation("name: p2"), formatPortCreation("name: p3"), `type: port_delete, tenant: acme, name: p1`)
	tenant.commit(formatAllowRule("a", "web"), formatAllowRule("a", "db"))
}

func TestMACAllocationSkipsUsedAndNamedAddresses(t *testing.T) {
	f := newFixture(t) // Its last id is 12.
	f.commit(formatPortCreation(`name: a, mac: "06:00:00:00:00:0f"`), formatPortCreation(`name: b, mac: "06:00:00:00:00:10"`))
	f.commit(formatPortCreation("name: c"), formatPortCreation(`name: d, mac: "06:00:00:00:00:11"`), formatPortCreation("name: e"))
	require.Equal(t, []string{"06:00:00:00:00:12", "06:00:00:00:00:13"}, []string{f.readPort("c").MAC, f.readPort("e").MAC})

	const usedMAC = `, mac: "06:00:00:00:00:10"`
	rejection := f.expectRejection(CodeStateConflict, formatPortCreation("name: x"+usedMAC), formatPortCreation("name: y"+usedMAC))
	require.Contains(t, rejection.Message, `in use by port "b"`)
}

func TestPagesOfGroupsAreOrderedByQualifiedName(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: network_create, tenant: acme, network: {name: web-2, cidr: 10.9.0.0/24}`,
		`type: port_create, tenant: acme, port: {name: p2, network: web-2, groups: [z, app]}`,
		formatPortCreation("name: p3, groups: [app, b]"))
	expected := []apitypes.Group{
		{Network: "web-2", Name: "app", PortCount: 1}, {Network: "web-2", Name: "z", PortCount: 1},
		{Network: "web", Name: "app", PortCount: 2}, {Network: "web", Name: "b", PortCount: 1},
	}
	for limit := range 6 {
		var actual []apitypes.Group
		for page := (Page{Limit: limit}); actual == nil || page.After != ""; {
			groups, next, err := f.ListGroups(f.actor, "acme", page)
			require.NoError(t, err)
			require.NotEmpty(t, groups)
			actual, page.After = append(actual, groups...), next
		}
		require.Equal(t, expected, actual)
	}
}

func TestQueriesOfAVersionDecodeNoOperations(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	countAllocations := func(version uint64) float64 {
		return testing.AllocsPerRun(10, func() {
			require.NoError(t, f.CheckVersionAccess(acme.actor, version, nil))
			for _, viewer := range []Actor{acme.actor, SystemActor} {
				requirements, err := f.listVersionRequirements(viewer, version)
				require.True(t, err == nil && slices.Equal(requirements, []Requirement{{HostID: 1, Version: version}}))
			}
		})
	}
	small, large := f.commit(regroupPort).Version, f.commit(slices.Repeat([]string{regroupPort}, history.MaxSummaryCount)...).Version
	require.Less(t, countAllocations(large), 2*countAllocations(small))
}
