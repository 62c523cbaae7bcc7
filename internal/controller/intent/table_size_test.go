package intent

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestTableQuotaLimitsOnlyGrowthOfOwnEntries(t *testing.T) {
	f := newFixture(t)
	tenant := f.createTenantActor("acme")
	f.commit(`type: tenant_update, tenant: acme, quota: {max_table_bytes: 270}`)
	tenant.commit(formatAllowRule("a", "db"), formatPortCreation("name: unbound, groups: [a, b, c]"))
	usage, err := reloadState(t, f.State).GetTenant(tenant.actor, "acme")
	require.NoError(t, err)
	require.Equal(t, []int{267, 270}, []int{usage.TableBytes, usage.Quota.MaxTableBytes})

	tenant.expectRejection(CodeQuotaExceeded, formatAllowRule("b", "web"))
	tenant.expectRejection(CodeQuotaExceeded, `type: port_regroup, tenant: acme, name: p1, groups: [app, sql]`)
	tenant.commit(formatAllowRule("b", "web"), `type: network_delete, tenant: acme, name: db`)
	f.commit(`type: port_move, tenant: acme, name: unbound, host: h1`)
	tenant.commit(`type: rule_delete, tenant: acme, name: b`)
}

func TestFullHostRefusesOnlyNewBindings(t *testing.T) {
	f := newFixture(t)
	var groups []string
	for index := range 16 {
		groups = append(groups, fmt.Sprintf("%0*d", syntax.MaxNameLength, index))
	}
	// Each host gets over half of its limit, and then the peering puts both segments on both.
	f.commit(`type: network_create, tenant: globex, network: {name: large, cidr: 10.2.0.0/16}`,
		`type: network_create, tenant: initech, network: {name: large, cidr: 10.3.0.0/16}`)
	for tenant, host := range map[string]string{"globex": "h1", "initech": "h2"} {
		command := &Command{Actor: SystemActor}
		for index := range 16_000 {
			command.Operations = append(command.Operations, apitypes.Operation{
				Type: apitypes.OperationPortCreate, Tenant: tenant,
				Port: &apitypes.Port{Name: fmt.Sprint(index), Network: "large", Host: host, Groups: groups},
			})
		}
		_, err := f.Apply(command)
		require.NoError(t, err)
	}
	f.commit(`type: peering_create, tenant: globex, a: globex/large, b: initech/large`)

	f.createTenantActor("acme").commit(formatAllowRule("a", "web"), `type: port_regroup, tenant: acme, name: p1, groups: [app, sql]`)
	require.Contains(t, f.expectRejection(CodeStateConflict, formatPortCreation("name: p2, host: h1")).Message, `table of host "h1"`)
	f.expectRejection(CodeStateConflict, `type: migration_begin, tenant: acme, name: p1, host: h2`)
	prepared := f.prepareCommand(formatPortCreation("name: p2, host: h1"))
	_, err := f.Apply(prepared)
	requireCode(t, CodeStateConflict, err)
	prepared = f.prepareCommand(`type: port_move, tenant: acme, name: p1, host: h3`)
	require.NotNil(t, prepared.preparation, "all tables together exceed the limit of one")
	require.False(t, f.IsPreparationOutdated(prepared))
	_, err = f.Apply(prepared)
	require.NoError(t, err)
	f.commit(formatPortCreation("name: p2, host: h1"), `type: peering_delete, tenant: globex, a: globex/large, b: initech/large`)
}

func TestCachedBoundsCoverTheTablesOfHosts(t *testing.T) {
	checkedCount := 0
	for seed := range uint64(10) {
		generator, state := intenttest.NewGenerator(seed), NewState()
		for step := range 1000 {
			command := generateCommand(generator)
			if fork := state.ForkForTransaction(command); fork != nil && step%2 == 0 {
				fork.Prepare(command)
			}
			_, _ = state.Apply(command)
			for _, host := range state.hostsByID {
				size := state.getHostTableSize(host)
				if host.tableSizeBound.isSet && size > 0 {
					require.False(t, state.isCachedBoundWithin(host, size-1), "%+v", command.Operations)
					checkedCount++
				}
				host.tableSizeBound = tableSizeBound{true, size - state.tableGrowth}
			}
		}
	}
	require.Greater(t, checkedCount, 1000)
}

func TestTableSizesBoundTheLargestEntries(t *testing.T) {
	const id = math.MaxUint64
	name, prefix := strings.Repeat("n", syntax.MaxNameLength), netip.MustParsePrefix("10.0.0.0/8")
	binding := flowtable.Binding{HostID: id, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:65535"), HasPrivilegedTunnelPort: true}
	port := &Port{HostID: 1, Addresses: slices.Repeat([]netip.Addr{prefix.Addr()}, 1+syntax.MaxAdditionalIPCount), Groups: []string{name}}
	moved := binding
	moved.HostID, moved.TunnelMTU = 1<<34, math.MaxUint16
	rule := &Rule{Name: name, TargetGroup: name, RemoteGroup: name}
	for entry, size := range map[flowtable.Entry]int{
		flowtable.Network{
			ID: id, TenantID: id, MTU: maxMTU, CIDRs: []netip.Prefix{prefix}, DNSServers: port.Addresses[:syntax.MaxDNSServerCount],
		}.Encode(): record.NetworkEntrySize,
		flowtable.Peer{NetworkID: id, CIDRs: []netip.Prefix{prefix}}.Encode(): record.PeerEntrySize,
		flowtable.Port{
			ID: id, Bindings: []flowtable.Binding{binding, binding}, PreviousBinding: binding,
			Addresses: port.Addresses, Groups: port.Groups,
			Limits: flowtable.PortLimits{BitsPerSecond: id, PacketsPerSecond: id, NewConnectionsPerSecond: id, ConcurrentConnections: id},
		}.Encode(): port.GetTableSize(),
		// A size must not depend on placement, so the fields of level 3 have room only with ids and rates that can occur.
		flowtable.Port{
			ID: moved.HostID, Bindings: []flowtable.Binding{moved, moved}, PreviousBinding: moved,
			EarlierBindings: []flowtable.Binding{moved, moved, moved}, MoveCount: moved.HostID,
			Addresses: port.Addresses, Groups: port.Groups,
			Limits: flowtable.PortLimits{BitsPerSecond: id, PacketsPerSecond: id, NewConnectionsPerSecond: 1 << 48, ConcurrentConnections: 1 << 48},
		}.Encode(): port.GetTableSize(),
		flowtable.Rule{
			ID: id, Name: name, TargetGroup: name, RemoteGroup: name, RemoteCIDR: prefix, RemoteNetworkID: id, Protocol: 17,
			Priority: math.MaxInt16, PortMin: math.MaxUint16, PortMax: math.MaxUint16, IsRemoteGroupInRemoteNetwork: true,
		}.Encode(): rule.GetTableSize(),
	} {
		require.LessOrEqual(t, len(entry), size, entry.Key())
	}
	port.Groups = slices.Repeat([]string{name[:syntax.MaxGroupListSize/syntax.MaxGroupCount]}, syntax.MaxGroupCount)
	quota := NewState().getEffectiveQuota(new(Tenant))
	require.Less(t, quota.MaxPorts*port.GetTableSize()+quota.MaxRules*rule.GetTableSize(), defaultMaxTableSize)
}
