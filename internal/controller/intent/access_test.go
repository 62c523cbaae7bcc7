package intent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func TestRolesLimitOperationTypes(t *testing.T) {
	f := newFixture(t)
	tenantTypes := []string{
		"tenant_check", "network_create", "network_update", "network_delete", "port_create", "port_regroup", "port_update",
		"port_delete", "rule_put", "rule_delete", "peering_create", "peering_request", "peering_accept", "peering_delete",
		"public_ip_create", "public_ip_attach", "public_ip_detach", "public_ip_delete",
		"route_put", "route_delete", "virtual_ip_put", "virtual_ip_delete",
	}
	hostTypes := []string{
		"port_move", "port_unbind", "migration_offer", "migration_withdraw", "migration_begin", "migration_complete", "migration_abort",
	}
	for actor, allowedTypes := range map[*fixture][]string{
		f.createActor("reader", "role: read-only"):                                nil,
		f.createActor("viewer", "role: tenant-read-only, tenant: acme"):           nil,
		f.createActor("joiner", `role: join, expires_at: "2030-01-01T00:00:00Z"`): {"host_enroll"},
		f.createTenantActor("acme"):                                               tenantTypes,
		f.authenticateHost("h1"):                                                  hostTypes,
		f.createActor("portal", "role: orchestrator"): slices.Concat(tenantTypes, hostTypes,
			[]string{"tenant_create", "tenant_update", "tenant_delete", "port_grant", "host_drain", "host_undrain"}),
	} {
		for operationType := range operationDescriptors {
			expected := CodeForbidden
			if slices.Contains(allowedTypes, operationType) {
				expected = CodeInvalid // The required fields are absent.
			}
			actor.expectRejection(expected, "type: "+operationType)
		}
	}
}

func TestTenantSeesNoHostsAndNoOtherTenant(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	require.Empty(t, acme.readPort("p1").Host)
	acme.expectRejection(CodeForbidden, `type: port_create, tenant: acme, port: {name: p2, network: web, host: h1}`)
	acme.expectRejection(CodeNotFound, `type: port_create, tenant: globex, port: {name: p2, network: web}`)
	acme.expectRejection(CodeNotFound, fmt.Sprintf(
		`type: rule_put, tenant: acme, rule: {name: r, network: web, direction: egress, action: deny, priority: 1, remote_network: %d}`,
		f.readNetworkID("globex", "web")))

	tenants, _, err := f.ListTenants(acme.actor, Page{})
	require.NoError(t, err)
	require.Len(t, tenants, 1)
	_, err = f.GetTenant(acme.actor, "globex")
	requireCode(t, CodeNotFound, err)
	_, _, err = f.CaptureHosts().ListPage(acme.actor, Page{})
	requireCode(t, CodeForbidden, err)
	_, _, err = f.ListTokens(acme.actor, Page{})
	requireCode(t, CodeForbidden, err)

	foreign := f.commit(`type: network_delete, tenant: globex, name: web`).Version
	requireCode(t, CodeNotFound, f.CheckVersionAccess(acme.actor, foreign, nil))
	require.NoError(t, f.CheckVersionAccess(acme.actor, 1, nil))
	entries, _, err := f.listHistory(acme.actor, HistoryQuery{})
	require.NoError(t, err)
	require.Equal(t, []apitypes.HistoryEntry{{
		Version: 1, Time: testTime, Actor: "administrator", OperationCount: 2,
		Operations: []apitypes.OperationSummary{{Type: "tenant_create", Tenant: "acme"}, {Type: "port_create", Tenant: "acme", Name: "p1"}},
	}, {
		Version: 2, Time: testTime, Actor: "administrator", OperationCount: 1,
		Operations: []apitypes.OperationSummary{{Type: "token_create", Tenant: "acme", Name: "acme-token"}},
	}}, entries)
}

func TestTokensEndByRevocationExpiryAndTenantDeletion(t *testing.T) {
	f := newFixture(t)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	f.commit(`type: token_delete, name: acme-token`, `type: tenant_delete, tenant: globex`, `type: tenant_create, tenant: globex`)
	acme.expectRejection(CodeUnauthenticated, `type: tenant_check, tenant: acme`)
	globex.expectRejection(CodeUnauthenticated, `type: tenant_check, tenant: globex`)
	(&fixture{f.State, t, Actor{}}).expectRejection(CodeUnauthenticated, `type: tenant_check, tenant: acme`)

	f.createActor("temporary", `role: administrator, expires_at: "2027-01-08T01:00:00Z"`)
	_, err := f.Authenticate("temporary", testTime.Add(time.Hour))
	requireCode(t, CodeUnauthenticated, err)

	f.createActor("first", "role: administrator")
	f.expectRejection(CodeStateConflict, `type: token_delete, name: first`)
	f.createActor("second", "role: administrator").commit(`type: token_delete, name: first`)
}

func TestJoinTokenCannotEnrollAnotherHost(t *testing.T) {
	f := newFixture(t)
	general := f.createActor("general", `role: join, expires_at: "2030-01-01T00:00:00Z"`)
	general.commit(`type: host_enroll, name: h5, tunnel_address: 192.0.2.5, rack: r1`)
	general.expectRejection(CodeAlreadyExists, `type: host_enroll, name: h1`)

	specific := f.createActor("specific", `role: join, host: h1, expires_at: "2030-01-01T00:00:00Z"`)
	specific.expectRejection(CodeForbidden, `type: host_enroll, name: h2`)
	specific.commit(`type: host_enroll, name: h1, rack: r9`)
	require.Equal(t, "r9", f.GetHostByID(1).Rack)
}

func TestQuotaRejectsOnlyGrowthByTenants(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	const createPort = `type: port_create, tenant: acme, port: {network: web, name: %s}`
	f.commit(`type: tenant_update, tenant: acme, quota: {max_ports: 2}`)
	acme.commit(fmt.Sprintf(createPort, "p2"))
	require.Contains(t, acme.expectRejection(CodeQuotaExceeded, fmt.Sprintf(createPort, "p3")).Message, "max_ports is 2")
	f.commit(fmt.Sprintf(createPort, "p3"))
	acme.commit(fmt.Sprintf(createPort, "p4"), `type: port_delete, tenant: acme, name: p3`)
}

const (
	acmeToGlobex = `tenant: acme, a: acme/web, b: globex/web, type: `
	globexToAcme = `tenant: globex, a: globex/web, b: acme/web, type: `
)

func TestPeeringNeedsConsentOfBothTenants(t *testing.T) {
	f := newFixture(t)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	acmeID, globexID := f.readNetworkID("acme", "web"), f.readNetworkID("globex", "web")
	acme.expectRejection(CodeForbidden, acmeToGlobex+"peering_create")
	globex.expectRejection(CodeNotFound, globexToAcme+"peering_accept")

	acme.commit(acmeToGlobex + "peering_request")
	acme.expectRejection(CodeNotFound, acmeToGlobex+"peering_accept")
	acme.expectRejection(CodeForbidden, acmeToGlobex+"peering_create")
	require.False(t, f.ArePeered(acmeID, globexID))
	require.Equal(t, apitypes.PeeringRequested, globex.readPeerings("globex")[0].State)

	globex.commit(globexToAcme + "peering_accept")
	require.True(t, f.ArePeered(acmeID, globexID))
	require.Equal(t, globexID, acme.readPeerings("acme")[0].BID)
	acme.expectRejection(CodeAlreadyExists, acmeToGlobex+"peering_request")

	version := globex.commit(globexToAcme + "peering_delete").Version
	require.False(t, f.ArePeered(acmeID, globexID))
	entries, _, err := f.listHistory(acme.actor, HistoryQuery{After: version - 1})
	require.NoError(t, err)
	require.Equal(t, "tenant", entries[0].Actor)
	require.Equal(t, []apitypes.OperationSummary{{Type: "peering_delete", Tenant: "acme", Name: "acme/web globex/web"}},
		entries[0].Operations)
}

func TestPeeringRequestDoesNotRevealOrFollowItsTarget(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	acme.commit(acmeToGlobex+"peering_request", `type: peering_request, tenant: acme, a: acme/web, b: absent/web`)
	requests := acme.readPeerings("acme")
	require.Zero(t, requests[1].BID)
	require.Empty(t, requests[1].BCIDR)

	f.commit(`type: tenant_delete, tenant: globex`, `type: tenant_create, tenant: globex, networks: [{name: web, cidr: 10.1.0.0/24}]`)
	require.Equal(t, requests, acme.readPeerings("acme"))
	f.createTenantActor("globex").expectRejection(CodeNotFound, globexToAcme+"peering_accept")
}

func TestPeersMustBeDisjointWithoutRevealingThirdParties(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: peering_create, tenant: globex, a: globex/web, b: initech/web`, globexToAcme+"peering_request")
	require.Contains(t, f.expectRejection(CodeStateConflict, acmeToGlobex+"peering_create").Message, "initech/web")
	f.expectRejection(CodeStateConflict, `type: peering_create, tenant: acme, a: acme/db, b: globex/web`)
	message := f.createTenantActor("acme").expectRejection(CodeStateConflict, acmeToGlobex+"peering_accept").Message
	require.Equal(t, `network "acme/web" (10.0.0.0/24) overlaps another peer of "globex/web"`, message)
}
