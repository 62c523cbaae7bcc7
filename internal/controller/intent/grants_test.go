package intent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

const firstPort = `tenant: acme, name: p1, type: `

func (f *fixture) authenticateHost(name string) *fixture {
	actor, err := f.AuthenticateHost(f.FindHost(name).ID)
	require.NoError(f.t, err)
	return &fixture{f.State, f.t, actor}
}

// formatBindings returns such as "h1", "h1 offered" or "h1>h2".
func formatBindings(port apitypes.Port) string {
	return port.Host + selectText(port.MigrationHost != "", ">"+port.MigrationHost) + selectText(port.MigrationOffered, " offered")
}

// The table lists every operation of a host that succeeds. All other combinations must fail.
func TestEveryOperationOfAHostInEveryState(t *testing.T) {
	setups := map[string][]string{
		"":           {firstPort + "port_unbind"},
		"h1":         nil,
		"h1 offered": {firstPort + "migration_offer"},
		"h1>h2":      {firstPort + "migration_begin, host: h2"},
	}
	type attempt struct{ bindings, host, operation string }
	withBinding := map[attempt]string{
		{"h1", "h1", "migration_offer"}:            "h1 offered",
		{"h1", "h1", "migration_withdraw"}:         "h1",
		{"h1 offered", "h1", "migration_offer"}:    "h1 offered",
		{"h1 offered", "h1", "migration_withdraw"}: "h1",
		{"h1>h2", "h1", "migration_withdraw"}:      "h1>h2",
		{"h1>h2", "h1", "migration_complete"}:      "h2",
		{"h1>h2", "h2", "migration_abort"}:         "h1",
	}
	withGrant := map[attempt]string{
		{"", "h1", "port_move, host: h1"}:                 "h1",
		{"", "h2", "port_move, host: h2"}:                 "h2",
		{"", "h3", "port_move, host: h3"}:                 "h3",
		{"h1", "h1", "port_unbind"}:                       "",
		{"h1 offered", "h1", "port_unbind"}:               "",
		{"h1 offered", "h2", "migration_begin, host: h2"}: "h1>h2",
		{"h1 offered", "h3", "migration_begin, host: h3"}: "h1>h3",
		{"h1>h2", "h1", "port_unbind"}:                    "h2",
		{"h1>h2", "h2", "port_unbind"}:                    "h1",
	}
	hosts, operations := []string{"h1", "h2", "h3"}, []string{}
	for operationType := range hostPermissions {
		operations = append(operations, operationType)
		for _, host := range hosts {
			operations = append(operations, operationType+", host: "+host)
		}
	}
	for _, standing := range []string{"granted", "ungranted", "fenced"} {
		for bindings, setup := range setups {
			for _, host := range hosts {
				for _, operation := range operations {
					f := newFixture(t)
					f.commit(append(setup, firstPort+"port_grant, hosts: "+map[bool]string{true: "[]", false: "[h1, h2, h3]"}[standing == "ungranted"])...)
					key := attempt{bindings, host, operation}
					expected, isAccepted := withBinding[key]
					if !isAccepted && standing == "granted" {
						expected, isAccepted = withGrant[key]
					}
					if standing == "fenced" {
						f.commit("type: host_fence, name: " + host)
						isAccepted = false
					}
					if !isAccepted {
						expected = bindings
					}
					_, err := f.Apply(f.authenticateHost(host).newCommand("", firstPort+operation))
					require.Equal(t, isAccepted, err == nil, "%s %v: %v", standing, key, err)
					require.Equal(t, expected, formatBindings(f.readPort("p1")), "%s %v", standing, key)
				}
			}
		}
	}
}

func TestOfferPermitsOneMigration(t *testing.T) {
	f := newFixture(t)
	source, destination := f.authenticateHost("h1"), f.authenticateHost("h2")
	f.commit(firstPort + "port_grant, hosts: [h2]")
	source.commit(firstPort + "migration_offer")
	destination.commit(firstPort+"migration_begin, host: h2", firstPort+"migration_abort")
	destination.expectRejection(CodeStateConflict, firstPort+"migration_begin, host: h2")

	source.commit(firstPort + "migration_offer")
	f.commit(firstPort + "port_move, host: h3")
	destination.expectRejection(CodeStateConflict, firstPort+"migration_begin, host: h2")
}

func TestHostCannotDistinguishAbsentFromUngrantedPorts(t *testing.T) {
	f := newFixture(t)
	host := f.authenticateHost("h2")
	const format = `type: port_move, tenant: %s, name: %s, host: h2, expected_id: 1`
	expected := host.expectRejection(CodeForbidden, fmt.Sprintf(format, "acme", "p1")).Message
	require.Equal(t, strings.Replace(expected, "p1", "p9", 1), host.expectRejection(CodeForbidden, fmt.Sprintf(format, "acme", "p9")).Message)
	require.Equal(t, strings.Replace(expected, "acme", "none", 1), host.expectRejection(CodeForbidden, fmt.Sprintf(format, "none", "p1")).Message)
	_, err := f.GetHostPort(host.actor, "acme", "p1")
	requireCode(t, CodeForbidden, err)
}

func TestGrantEndsWithItsHostAndItsPort(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: host_create, name: spare, tunnel_address: 192.0.2.99`, firstPort+"port_unbind", firstPort+"port_grant, hosts: [spare, h2, h2]")
	require.Equal(t, []string{"h2", "spare"}, f.readPort("p1").GrantedHosts)
	require.Empty(t, f.createTenantActor("acme").readPort("p1").GrantedHosts)
	f.expectRejection(CodeNotFound, firstPort+"port_grant, hosts: [absent]")
	f.expectRejection(CodeInvalid, firstPort+"port_grant")
	f.expectRejection(CodeInvalid, firstPort+"port_grant, hosts: ["+strings.Repeat("h1,", apitypes.MaxGrantedHostCount)+"h1]")

	former := f.authenticateHost("spare")
	f.commit(`type: host_fence, name: spare`, `type: host_decommission, name: spare`, `type: host_create, name: spare, tunnel_address: 192.0.2.98`)
	require.Equal(t, []string{"h2"}, f.readPort("p1").GrantedHosts)
	former.expectRejection(CodeUnauthenticated, firstPort+"port_move, host: spare")
	f.authenticateHost("spare").expectRejection(CodeForbidden, firstPort+"port_move, host: spare")

	f.commit(firstPort+"port_delete", `type: port_create, tenant: acme, port: {name: p1, network: web, granted_hosts: [h2]}`)
	f.authenticateHost("h2").expectRejection(CodeForbidden, firstPort+"port_move, host: h2")
}

func TestDrainingHostAcceptsNoNewPort(t *testing.T) {
	f := newFixture(t)
	f.commit(firstPort + "migration_begin, host: h2")
	f.commit(`type: host_drain, name: h2`)
	f.commit(firstPort + "migration_complete")
	f.commit(firstPort + "port_regroup, groups: [a]")
	f.commit(firstPort+"migration_begin, host: h1", firstPort+"migration_complete")
	for _, operation := range []string{
		firstPort + "port_move, host: h2", firstPort + "migration_begin, host: h2", `type: port_create, tenant: acme, port: {name: p2, network: web, host: h2}`,
	} {
		require.Contains(t, f.expectRejection(CodeStateConflict, operation).Message, "draining")
	}
	f.commit(`type: host_undrain, name: h2`, firstPort+"port_move, host: h2")
}

// A replica of the previous release would take a host for an unknown token, and reject the role.
func TestHostsAndOrchestratorsNeedLevel4(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	_, err := f.AuthenticateHost(f.FindHost("h1").ID)
	requireCode(t, CodeStateConflict, err)
	token := &apitypes.Token{Name: "portal", Role: apitypes.RoleOrchestrator, SecretHash: apitypes.HashTokenSecret("portal")}
	command := &Command{Actor: SystemActor, Operations: []apitypes.Operation{{Type: apitypes.OperationTokenCreate, Token: token}}}
	_, err = command.Encode(Level3)
	require.Equal(t, "token.role", requireCode(t, CodeStateConflict, err).Field)
}
