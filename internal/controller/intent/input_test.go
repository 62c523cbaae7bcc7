package intent

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/wire/flowtable"
)

func formatRulePut(name, action, fields string) string {
	const format = `type: rule_put, tenant: acme, rule: {name: %s, network: web, direction: ingress, priority: 1, action: %s, %s}`
	return fmt.Sprintf(format, name, action, fields)
}

func TestAmbiguousInputIsAcceptedOnlyAtLevel1(t *testing.T) {
	const createNetwork = `type: network_create, tenant: acme, network: {name: other, cidr: %s}`
	unrelatedNetwork := fmt.Sprint("remote_network: ", newFixture(t).readNetworkID("globex", "web"))
	for _, test := range []struct{ field, operation string }{
		{"rule.port_max", formatRulePut("r", "allow", "protocol: tcp, port_min: 5432")},
		{"rule.port_min", formatRulePut("r", "deny", "protocol: udp, port_max: 53")},
		{"rule.remote_network", formatRulePut("r", "deny", unrelatedNetwork)},
		{"network.cidr", fmt.Sprintf(createNetwork, "127.0.0.0/8")},
		{"network.cidr", fmt.Sprintf(createNetwork, "169.254.169.0/24")},
		{"network.cidr", fmt.Sprintf(createNetwork, "224.0.0.0/24")},
		{"network.cidr", fmt.Sprintf(createNetwork, "0.0.0.0/0")},
		{"network.cidr", fmt.Sprintf(createNetwork, "64.0.0.0/2")},
		{"networks[0].cidr", `type: tenant_create, tenant: other, networks: [{name: web, cidr: 255.255.255.0/24}]`},
		{"network.dns_servers", `type: network_update, tenant: acme, network: {name: web, dns_servers: [127.0.0.53, 0.0.0.0]}`},
		{"port.mac", `type: port_create, tenant: acme, port: {name: p2, network: web, mac: "06:fa:b1:00:00:01"}`},
		{"mac", `type: port_update, tenant: acme, name: p1, mac: 06-FA-B1-00-00-01`},
		{"groups", `type: port_regroup, tenant: acme, name: p1`},
		{"groups", `type: port_regroup, tenant: acme, name: p1, groups: null`},
		{"tunnel_address", `type: host_create, name: h5, tunnel_address: 255.255.255.255`},
	} {
		newFixtureAtLevel(t, Level1).commit(test.operation)
		for level := Level2; level <= MaxFeatureLevel; level++ {
			require.Equal(t, test.field, newFixtureAtLevel(t, level).expectRejection(CodeInvalid, test.operation).Field, test.operation)
		}
	}
	f := newFixture(t)
	f.commit(`type: port_regroup, tenant: acme, name: p1, groups: []`)
	require.Empty(t, f.readPort("p1").Groups)
}

func TestStoredRuleWithOneBoundReadsWithBoth(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	f.commit(formatRulePut("high", "allow", "protocol: tcp, port_min: 5432"), formatRulePut("low", "allow", "protocol: tcp, port_max: 22"))
	f.commit(raiseLevel)
	f.State = reloadState(t, f.State)
	for name, expected := range map[string][]*int{"high": {new(5432), new(65535)}, "low": {new(0), new(22)}} {
		rule, err := f.getRule(name)
		require.NoError(t, err)
		require.Equal(t, expected, []*int{rule.PortMin, rule.PortMax})
		_, err = f.Apply(&Command{Actor: f.actor, Operations: []apitypes.Operation{newRuleOperation(&rule)}})
		require.NoError(t, err)
	}
}

func TestRemoteGroupOfAnotherNetworkOfTheTenant(t *testing.T) {
	f := newFixture(t)
	f.commit(acmeToGlobex+"peering_create", formatRulePut("r", "deny", "remote_group: replicas")+", remote_network_name: db")
	groups, _, err := f.ListGroups(f.actor, "acme", Page{Network: "db"})
	require.NoError(t, err)
	require.Equal(t, []apitypes.Group{{Name: "replicas", Network: "db"}}, groups)
	f.commit(formatRulePut("own", "allow", "remote_group: replicas"))
	f.expectRejection(CodeRuleConflict, formatRulePut("prefix", "allow", "remote_cidr: 10.0.1.0/30"))
	f.expectRejection(CodeInvalid, formatRulePut("peer", "deny", "remote_group: app")+", remote_network_name: globex/web")

	fields := fmt.Sprint("remote_group: replicas, remote_network: ", f.readNetworkID("acme", "db"))
	f.commit(`type: network_delete, tenant: acme, name: db`, formatRulePut("r", "allow", fields))
	groups, _, err = f.ListGroups(f.actor, "acme", Page{})
	require.NoError(t, err)
	require.Len(t, groups, 2)
}

func TestRemoteNetworkNameDisclosesNothingAndMayPrecedeItsPeering(t *testing.T) {
	putRule := formatRulePut("r", "deny", "protocol: tcp") + ", remote_network_name: globex/web"
	f, withoutTarget := newFixture(t), newFixture(t)
	withoutTarget.commit(`type: tenant_delete, tenant: globex`)
	expected := withoutTarget.createTenantActor("acme").expectRejection(CodeNotFound, putRule)
	require.Equal(t, expected, f.createTenantActor("acme").expectRejection(CodeNotFound, putRule))

	f.commit(putRule, acmeToGlobex+"peering_create")
	rule, err := f.getRule("r")
	require.NoError(t, err)
	require.Equal(t, f.readNetworkID("globex", "web"), rule.RemoteNetwork)
}

func TestConflictDoesNotRevealDeletionOfFormerPeer(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	f.commit(acmeToGlobex+"peering_create", formatRulePut("peer", "allow", "protocol: tcp")+", remote_network_name: globex/web")
	f.commit(acmeToGlobex + "peering_delete")
	putRule := formatRulePut("probe", "deny", "protocol: tcp")
	expected := acme.expectRejection(CodeRuleConflict, putRule)
	f.commit(`type: tenant_delete, tenant: globex`)
	require.Equal(t, expected, acme.expectRejection(CodeRuleConflict, putRule))
	f.commit(putRule)
}

func TestAddressesAreJudgedByFinalState(t *testing.T) {
	f := newFixture(t)
	const update = `type: port_update, tenant: acme, name: `
	f.commit(`type: port_create, tenant: acme, port: {name: p2, network: web, mac: "02:00:00:00:00:02", additional_ips: [10.0.0.9]}`)
	f.commit(
		update+`p1, ip: 10.0.0.3, mac: "02:00:00:00:00:02", additional_ips: [10.0.0.9]`,
		update+`p2, ip: 10.0.0.2, mac: "02:00:00:00:00:01", additional_ips: []`,
	)
	require.Equal(t, []string{"10.0.0.3", "10.0.0.2"}, []string{f.readPort("p1").IP, f.readPort("p2").IP})

	expected := dumpState(reloadState(t, f.State))
	rejection := f.expectRejection(CodeStateConflict, regroupPort, update+`p2, additional_ips: [10.0.0.9]`, update+`p2, disabled: true`)
	require.Equal(t, []any{1, "additional_ips"}, []any{rejection.OperationIndex, rejection.Field})
	require.Contains(t, f.expectRejection(CodeStateConflict, update+`p1, mac: "02:00:00:00:00:01"`).Message, `port "p2"`)
	require.Equal(t, expected, dumpState(f.State))
}

func TestAllocationAvoidsAddressesThatLaterOperationsName(t *testing.T) {
	f := newFixture(t)
	nextMAC := net.HardwareAddr{0x06, 0, 0, 0, 0, byte(f.metadata.LastID + 1)}
	f.commit(
		`type: port_create, tenant: acme, port: {name: allocated, network: web}`,
		fmt.Sprintf(`type: port_create, tenant: acme, port: {name: chosen, network: web, ip: 10.0.0.3, mac: %q}`, nextMAC),
		`type: port_update, tenant: acme, name: p1, additional_ips: [10.0.0.4]`,
	)
	require.Equal(t, "10.0.0.5", f.readPort("allocated").IP)
	require.Equal(t, dumpState(reloadState(t, f.State)), dumpState(f.State))
}

func TestEffectiveMTUIsBoundedByEveryTunnel(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		operation string
		expected  int
	}{
		{`type: network_update, tenant: acme, network: {name: web, mtu: 9000}`, 0},
		{`type: host_update, name: h1, tunnel_mtu: 8930`, 8930},
		{`type: host_update, name: h4, tunnel_mtu: 1430`, 1430},
		{`type: network_update, tenant: acme, network: {name: web, mtu: 1300}`, 1300},
		{`type: network_update, tenant: acme, network: {name: web}`, 1430},
		{`type: host_update, name: h4, tunnel_mtu: 9000`, 8930},
	} {
		f.commit(step.operation)
		network, err := f.GetNetwork(f.actor, "acme", "web")
		require.NoError(t, err)
		require.Equal(t, step.expected, network.EffectiveMTU, step.operation)
	}
	f.expectRejection(CodeInvalid, `type: host_update, name: h1, tunnel_mtu: 65536`)
}

func TestTenantReadsButCannotChangePortLimits(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	const update = `type: port_update, tenant: acme, name: p1, `
	const limits = `limits: {bits_per_second: 1, packets_per_second: 2, new_connections_per_second: 3, concurrent_connections: 4}`
	f.commit(update + limits)
	acme.expectRejection(CodeForbidden, update+`limits: {}`)
	acme.expectRejection(CodeForbidden, update+`limits: {bits_per_second: 1}`)
	acme.expectRejection(CodeForbidden, `type: port_create, tenant: acme, port: {name: p2, network: web, `+limits+`}`)
	acme.commit(update+limits, update+`ip: 10.0.0.7`, regroupPort)
	f.commit(`type: port_move, tenant: acme, name: p1, host: h2`)
	expected := apitypes.PortLimits{BitsPerSecond: 1, PacketsPerSecond: 2, NewConnectionsPerSecond: 3, ConcurrentConnections: 4}
	require.Equal(t, &expected, acme.readPort("p1").Limits)

	f.expectRejection(CodeInvalid, update+`limits: {packets_per_second: 1000000001}`)
	f.commit(update + `limits: {}`)
	require.Nil(t, acme.readPort("p1").Limits)
}

func TestPreviousHostFollowsMovesAndRecompilesWithItsHost(t *testing.T) {
	f := newFixture(t)
	portID := f.readPort("p1").ID
	for _, step := range []struct {
		operation string
		expected  uint64
	}{
		{"port_unbind", 1}, {"port_move, host: h1", 0}, {"port_unbind", 1}, {"port_move, host: h2", 1}, {"port_move, host: h2", 1},
		{"migration_begin, host: h3", 1}, {"migration_abort", 1}, {"migration_begin, host: h3", 1}, {"migration_complete", 2},
	} {
		f.commit(`tenant: acme, name: p1, type: ` + step.operation)
		require.Equal(t, step.expected, f.findPortRecord("p1").PreviousHostID, step.operation)
	}
	f.pruneSpans(nil)
	const readdress = "host_update, tunnel_address: 192.0.2.9, former_machine_stopped: true"
	for _, operation := range []string{readdress, "host_fence", "host_decommission"} {
		require.Equal(t, []uint64{portID}, f.commit(`name: h2, type: ` + operation).Change.Networks[0].listEntryIDs(flowtable.KindPort), operation)
	}
}

func TestTokenThatAnEarlierReleaseAcceptedIsListedWithAValidExpiry(t *testing.T) {
	f := newFixtureAtLevel(t, Level2)
	f.createActor("late", `role: join, expires_at: "9999-12-31T23:59:59-05:00"`)
	tokens, _, err := f.ListTokens(f.actor, Page{})
	require.NoError(t, err)
	require.Equal(t, maxExpiryTime, tokens[0].ExpiresAt)
}
