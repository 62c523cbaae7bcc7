package intent

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestRejectionNamesOperationAndField(t *testing.T) {
	const port = `type: port_create, tenant: acme, port: {name: p2, network: web, `
	const rule = `type: rule_put, tenant: acme, rule: {name: r, network: web, direction: ingress, action: allow, `
	const p1 = `tenant: acme, name: p1, `
	for _, test := range []struct {
		code             ErrorCode
		field, operation string
	}{
		{CodeInvalid, "type", `type: port_make`},
		{CodeInvalid, "host", p1 + `type: port_move`},
		{CodeInvalid, "host", p1 + `type: port_delete, host: h1`},
		{CodeNotFound, "tenant", `type: tenant_delete, tenant: absent`},
		{CodeAlreadyExists, "tenant", `type: tenant_create, tenant: acme`},
		{CodeInvalid, "tenant", `type: tenant_create, tenant: a/b`},
		{CodeInvalid, "tenant", `type: tenant_create, tenant: "a\nb"`},
		{CodeInvalid, "tenant", `type: tenant_create, tenant: ".."`},
		{CodeInvalid, "tenant", `type: tenant_create, tenant: ` + strings.Repeat("x", 254)},
		{CodeInvalid, "quota.max_ports", `type: tenant_update, tenant: acme, quota: {max_ports: -1}`},
		{CodeInvalid, "networks[0].cidr", `type: tenant_create, tenant: t, networks: [{name: a, cidr: 10.0.0.1/24}]`},
		{CodeInvalid, "network.cidr", `type: network_create, tenant: acme, network: {name: a, cidr: 10.0.0.0/31}`},
		{CodeInvalid, "network.cidr", `type: network_create, tenant: acme, network: {name: a, cidr: "fd00::/8"}`},
		{CodeAlreadyExists, "network.name", `type: network_create, tenant: acme, network: {name: web, cidr: 10.9.0.0/24}`},
		{CodeInvalid, "network.cidr", `type: network_update, tenant: acme, network: {name: web, cidr: 10.0.0.0/16}`},
		{CodeInvalid, "network.mtu", `type: network_update, tenant: acme, network: {name: web, mtu: 100}`},
		{CodeInvalid, "network.dns_servers", `type: network_update, tenant: acme, network: {name: web, dns_servers: [dns]}`},
		{CodeStateConflict, "name", `type: network_delete, tenant: acme, name: web`},
		{CodeAlreadyExists, "port.name", `type: port_create, tenant: acme, port: {name: p1, network: db}`},
		{CodeNotFound, "port.network", `type: port_create, tenant: acme, port: {name: p2, network: absent}`},
		{CodeNotFound, "port.host", port + `host: absent}`},
		{CodeInvalid, "port.ip", port + `ip: 10.0.0.0}`},
		{CodeInvalid, "port.ip", port + `ip: 10.0.0.1}`},
		{CodeInvalid, "port.ip", port + `ip: 10.0.0.255}`},
		{CodeInvalid, "port.ip", port + `ip: 10.0.1.2}`},
		{CodeStateConflict, "port.ip", port + `ip: 10.0.0.2}`},
		{CodeStateConflict, "port.additional_ips", port + `additional_ips: [10.0.0.2]}`},
		{CodeInvalid, "port.additional_ips", port + `additional_ips: [10.0.0.9, 10.0.0.9]}`},
		{CodeInvalid, "port.additional_ips", port + `ip: 10.0.0.9, additional_ips: [10.0.0.9]}`},
		{CodeInvalid, "port.mac", port + `mac: "01:00:5e:00:00:01"}`},
		{CodeStateConflict, "port.mac", port + `mac: "02:00:00:00:00:01"}`},
		{CodeInvalid, "port.groups", port + `groups: [""]}`},
		{CodeStateConflict, "host", p1 + `type: migration_begin, host: h1`},
		{CodeStateConflict, "name", p1 + `type: migration_complete`},
		{CodePreconditionFailed, "expected_id", p1 + `type: port_delete, expected_id: 999`},
		{CodePreconditionFailed, "expected_version", p1 + `type: port_regroup, groups: [], expected_version: 0`},
		{CodeInvalid, "rule.priority", rule + `priority: 0}`},
		{CodeInvalid, "rule.priority", rule + `priority: 32768}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, protocol: igmp}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, protocol: "0"}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, protocol: "256"}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, protocol: gre, port_min: 80, port_max: 80}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, icmp_type: 8}`},
		{CodeInvalid, "rule.icmp_type", rule + `priority: 1, protocol: icmp, icmp_code: 0}`},
		{CodeInvalid, "rule.icmp_type", rule + `priority: 1, protocol: icmp, icmp_type: 256}`},
		{CodeInvalid, "rule.icmp_code", rule + `priority: 1, protocol: icmp, icmp_type: 3, icmp_code: -1}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, port_min: 80}`},
		{CodeInvalid, "rule.protocol", rule + `priority: 1, protocol: icmp, port_max: 80}`},
		{CodeInvalid, "rule.port_max", rule + `priority: 1, protocol: tcp, port_min: 81, port_max: 80}`},
		{CodeInvalid, "rule.port_max", rule + `priority: 1, protocol: tcp, port_min: 0, port_max: 0}`},
		{CodeInvalid, "rule.port_max", rule + `priority: 1, protocol: tcp, port_max: 65536}`},
		{CodeInvalid, "rule.remote_group", rule + `priority: 1, remote_cidr: 10.0.0.0/8, remote_group: app}`},
		{CodeInvalid, "rule.address_family", rule + `priority: 1, address_family: ipv6}`},
		{CodeNotFound, "rule.remote_network", rule + `priority: 1, remote_network: 999}`},
		{CodeInvalid, "rule.direction", `type: rule_put, tenant: acme, rule: {name: r, network: web, action: allow, priority: 1}`},
		{CodeInvalid, "rule.action", `type: rule_put, tenant: acme, rule: {name: r, network: web, direction: egress, priority: 1}`},
		{CodeNotFound, "name", `type: rule_delete, tenant: acme, name: absent`},
		{CodeInvalid, "a", `type: peering_create, tenant: acme, a: globex/web, b: acme/web`},
		{CodeInvalid, "b", `type: peering_create, tenant: acme, a: acme/web, b: acme/web`},
		{CodeInvalid, "b", `type: peering_create, tenant: acme, a: acme/web, b: db`},
		{CodeNotFound, "b", `type: peering_create, tenant: acme, a: acme/web, b: globex/absent`},
		{CodeStateConflict, "b", `type: peering_create, tenant: acme, a: acme/web, b: initech/web`},
		{CodeNotFound, "b", `type: peering_delete, tenant: acme, a: acme/web, b: globex/web`},
		{CodeStateConflict, "tunnel_address", `type: host_create, name: h5, tunnel_address: "192.0.2.1:6081"`},
		{CodeInvalid, "tunnel_address", `type: host_create, name: h5, tunnel_address: 0.0.0.0`},
		{CodeInvalid, "token.role", `type: token_create, token: {name: t, role: root}`},
		{CodeInvalid, "token.tenant", `type: token_create, token: {name: t, role: read-only, tenant: acme}`},
		{CodeInvalid, "token.expires_at", `type: token_create, token: {name: t, role: join}`},
		{CodeInvalid, "token.secret_hash", `type: token_create, token: {name: t, role: read-only, secret_hash: abcd}`},
		{CodeInvalid, "feature_level", `type: feature_level_set, feature_level: 99`},
		{CodeStateConflict, "", `type: restore_confirm`},
	} {
		t.Run(test.operation, func(t *testing.T) {
			rejection := newFixture(t).expectRejection(test.code, `type: host_fence, name: h1`, test.operation)
			require.Equal(t, test.field, rejection.Field)
			require.Equal(t, 1, rejection.OperationIndex)
		})
	}
}

func TestFieldSetCoversEveryOperationField(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[apitypes.Operation]())[1:] {
		var operation apitypes.Operation
		switch value := reflect.ValueOf(&operation).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.String:
			value.SetString("x")
		case reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case reflect.Map:
			value.Set(reflect.MakeMap(field.Type))
		case reflect.Bool:
			value.SetBool(true)
		default:
			value.SetInt(1)
		}
		expected, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		require.Equal(t, expected, listPresentFields(&operation).getFirstName())
	}
}

func TestAddressAllocationTakesLowestFreeAddress(t *testing.T) {
	f := newFixture(t)
	createPort := func(name, fields string) string {
		return `type: port_create, tenant: acme, port: {network: db, name: ` + name + fields + `}`
	}
	f.commit(createPort("a", ", additional_ips: [10.0.1.2]"), createPort("b", ", ip: 10.0.1.5"), createPort("c", ""), createPort("d", ""))
	require.Equal(t, "10.0.1.3", f.readPort("a").IP)
	require.Equal(t, "10.0.1.4", f.readPort("c").IP)
	require.Equal(t, "10.0.1.6", f.readPort("d").IP)
	require.Contains(t, f.expectRejection(CodeStateConflict, createPort("e", "")).Message, "no free address")

	f.commit(`type: port_update, tenant: acme, name: a, disabled: true`)
	require.Equal(t, []string{"10.0.1.2"}, f.readPort("a").AdditionalIPs)
	f.commit(`type: port_update, tenant: acme, name: a, additional_ips: []`, createPort("e", ""))
	require.Equal(t, "10.0.1.2", f.readPort("e").IP)
	require.True(t, f.readPort("a").Disabled)
}

func TestMACAllocationSkipsChosenAddress(t *testing.T) {
	f := newFixture(t)
	chosen := fmt.Sprintf("06:00:00:00:00:%02X", f.metadata.LastID+2)
	f.commit(`type: port_create, tenant: acme, port: {network: db, name: a, mac: "`+chosen+`"}`,
		`type: port_create, tenant: acme, port: {network: db, name: b}`)
	require.Equal(t, strings.ToLower(chosen), f.readPort("a").MAC)
	require.NotEqual(t, f.readPort("a").MAC, f.readPort("b").MAC)
}

func TestPreconditionsDetectReusedNames(t *testing.T) {
	f := newFixture(t)
	original := f.readPort("p1")
	f.commit(`type: port_delete, tenant: acme, name: p1`, `type: port_create, tenant: acme, port: {name: p1, network: web}`)
	replacement := f.readPort("p1")
	require.Equal(t, original.IP, replacement.IP)
	const deletion = `type: port_delete, tenant: acme, name: p1, expected_id: %d, expected_version: %d`
	f.expectRejection(CodePreconditionFailed, fmt.Sprintf(deletion, original.ID, replacement.Version))
	f.expectRejection(CodePreconditionFailed, fmt.Sprintf(deletion, replacement.ID, original.Version))
	f.commit(fmt.Sprintf(deletion, replacement.ID, replacement.Version))

	const creation = `type: rule_put, tenant: acme, expected_id: 0, ` +
		`rule: {name: r, network: web, direction: egress, action: deny, priority: 1}`
	version := f.commit(creation).Version
	f.expectRejection(CodePreconditionFailed, creation)

	const check = `type: tenant_check, tenant: acme, expected_version: %d`
	f.commit(fmt.Sprintf(check, version))
	f.commit(fmt.Sprintf(check, version), `type: rule_delete, tenant: acme, name: r`)
	f.expectRejection(CodePreconditionFailed, fmt.Sprintf(check, version))
}

func TestMigrationBindsBothHosts(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct{ fields, host, migrationHost string }{
		{"type: migration_begin, host: h2", "h1", "h2"},
		{"type: migration_abort", "h1", ""},
		{"type: migration_begin, host: h2", "h1", "h2"},
		{"type: migration_complete", "h2", ""},
		{"type: migration_begin, host: h3", "h2", "h3"},
		{"type: port_move, host: h4", "h4", ""},
		{"type: port_unbind", "", ""},
	} {
		f.commit("tenant: acme, name: p1, " + step.fields)
		port := f.readPort("p1")
		require.Equal(t, []string{step.host, step.migrationHost}, []string{port.Host, port.MigrationHost}, step.fields)
	}
}

func TestDecommissionNeedsFencedHostWithoutPorts(t *testing.T) {
	f := newFixture(t)
	const decommission = `type: host_decommission, name: h1`
	require.Contains(t, f.expectRejection(CodeStateConflict, decommission).Message, "must be fenced")
	change := f.commit(`type: host_fence, name: h1`).Change
	require.Equal(t, []uint64{1}, change.HostIDs)
	require.Equal(t, []uint64{f.readPort("p1").ID}, change.Networks[0].listEntryIDs(flowtable.KindPort))
	require.Contains(t, f.expectRejection(CodeStateConflict, decommission).Message, "still has 1 ports")

	moved := f.commit(`type: port_move, tenant: acme, name: p1, host: h2`).Version
	joiner := f.createActor("join-h1", `role: join, host: h1, expires_at: "2030-01-01T00:00:00Z"`)
	f.commit(decommission)
	require.Nil(t, f.GetHostByID(1))
	require.Equal(t, []Requirement{{HostID: 2, Version: moved}}, f.readRequirements(moved))
	joiner.expectRejection(CodeUnauthenticated, `type: host_enroll, name: h1, tunnel_address: 192.0.2.1`)
}

func TestDeletingRemoteNetworkDoesNotWidenRule(t *testing.T) {
	f := newFixture(t)
	remoteID := f.readNetworkID("acme", "db")
	put := formatRulePut("r", "allow", fmt.Sprint("remote_network: ", remoteID))
	f.commit(put, `type: network_delete, tenant: acme, name: db`,
		`type: network_create, tenant: acme, network: {name: db, cidr: 10.0.1.0/29}`)
	rule, err := f.getRule("r")
	require.NoError(t, err)
	require.Equal(t, remoteID, rule.RemoteNetwork)
	require.NotEqual(t, remoteID, f.readNetworkID("acme", "db"))
	f.commit(put)
}

func TestListsArePagedByName(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: port_create, tenant: acme, port: {name: p3, network: web, groups: [app, app]}`,
		`type: port_create, tenant: acme, port: {name: p2, network: db, host: h1}`,
		`type: rule_put, tenant: acme, rule: {name: r, network: db, direction: egress, action: deny, priority: 1, target_group: app}`)
	for _, test := range []struct {
		page        Page
		names, next string
	}{
		{Page{Limit: 2}, "p1p2", "p2"},
		{Page{Limit: 2, After: "p2"}, "p3", ""},
		{Page{Limit: 3}, "p1p2p3", ""},
		{Page{Network: "web"}, "p1p3", ""},
	} {
		ports, next, err := listResources[apitypes.Port](f, "acme", test.page)
		require.NoError(t, err)
		names := ""
		for _, port := range ports {
			names += port.Name
		}
		require.Equal(t, []string{test.names, test.next}, []string{names, next})
	}
	groups, _, err := f.ListGroups(f.actor, "acme", Page{})
	require.NoError(t, err)
	require.Equal(t, []apitypes.Group{{Name: "app", Network: "db"}, {Name: "app", Network: "web", PortCount: 2}}, groups)
	hostPorts, _, err := f.ListHostPorts(f.actor, "h1", Page{After: "acme/p1"})
	require.NoError(t, err)
	require.Equal(t, []apitypes.HostPort{{Tenant: "acme", Port: f.readPort("p2")}}, hostPorts)
}
