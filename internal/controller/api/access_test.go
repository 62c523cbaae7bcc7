package api_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// permittedRoutes is the specification of access control, written independently of the route declarations.
// Each key lists the initials of the permitted roles: administrator, orchestrator, read-only, tenant, join, host.
var permittedRoutes = map[string][]string{
	"a":     {"list_tokens", "add_replica", "remove_replica", "get_snapshot", "get_restore", "fence_former_replicas", "advance_authority"},
	"aj":    {"enroll_host"},
	"aoth":  {"commit_transaction"},
	"aorth": {"get_enforcement", "get_identity", "get_port"},
	"aot":   {"create_session", "commit_batch"},
	"aor": {
		"list_hosts", "get_host", "list_host_ports", "get_host_table", "get_host_difference", "get_host_connections",
		"get_host_counters", "get_authority", "get_status", "list_pending_changes", "list_latency_samples", "list_tenant_usage", "list_usage", "get_metrics",
	},
	"aort": {
		"get_version", "list_history", "watch_history", "trace_packet", "list_tenants", "get_tenant", "get_policy",
		"list_networks", "get_network", "list_ports", "list_rules", "get_rule", "list_groups", "list_peerings",
		"get_tenant_enforcement", "stream_enforcement", "list_address_pools", "list_public_ips", "get_public_ip",
		"get_usage", "get_port_usage", "list_port_usage", "list_usage_samples", "get_port_status", "get_rule_hits",
		"search", "list_routes", "get_route", "list_virtual_ips", "get_virtual_ip",
	},
}

// expectedCodes lists the routes on which a permitted request to the fixture fails.
var expectedCodes = map[string]string{
	"get_host_table":        "host_unreachable",
	"get_host_difference":   "host_unreachable",
	"get_host_connections":  "host_unreachable",
	"get_host_counters":     "host_unreachable",
	"commit_batch":          "unknown_session",
	"fence_former_replicas": "not_found",
	"get_restore":           "not_found",
	"remove_replica":        "not_found",
}

type documentedRoute struct {
	ID         string `json:"operationId"`
	Parameters []struct {
		Name string `json:"name"`
		In   string `json:"in"`
	} `json:"parameters"`
	RequestBody  any `json:"requestBody"`
	method, path string
}

func (f *fixture) listDocumentedRoutes() []documentedRoute {
	var document struct {
		Paths map[string]map[string]documentedRoute `json:"paths"`
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.send("", http.MethodGet, "/openapi.json", "").body), &document))
	var routes []documentedRoute
	for path, methods := range document.Paths {
		for method, route := range methods {
			route.method, route.path = strings.ToUpper(method), path
			routes = append(routes, route)
		}
	}
	slices.SortFunc(routes, func(a, b documentedRoute) int { return strings.Compare(a.ID, b.ID) })
	return routes
}

// buildRequest returns a valid request that names tenant's resources wherever route takes a name.
func (f *fixture) buildRequest(route documentedRoute, tenant string) (target, body string) {
	target = strings.NewReplacer(
		"{tenant}", tenant,
		"ports/{name}", "ports/"+tenant+"-port",
		"networks/{name}", "networks/"+tenant+"-network",
		"{name}", tenant+"-"+strings.TrimPrefix(route.ID, "get_"),
		"{version}", fmt.Sprint(f.versions[tenant]),
		"{host}", hostName,
		"{replica}", "absent",
	).Replace(route.path)
	require.NotContains(f.t, target, "{")
	for _, parameter := range route.Parameters {
		if parameter.In == "query" && parameter.Name == "tenant" {
			target += "?tenant=" + tenant
		}
	}
	if route.ID == "search" {
		target += "&query=e"
	}
	if route.RequestBody != nil {
		body = encodeJSON(f.t, f.buildBody(route.ID, tenant))
	}
	return target, body
}

func (f *fixture) buildBody(routeID, tenant string) any {
	address := f.Loopback.GetAddress(101).String()
	switch routeID {
	case "commit_transaction":
		return client.Transaction{Operations: []client.Operation{newRulePut(tenant, tenant+"-rule", client.ActionAllow)}}
	case "commit_batch":
		return newBatch("absent", 1, newRulePut(tenant, tenant+"-rule", client.ActionAllow))
	case "stream_enforcement":
		return client.VersionList{Versions: []uint64{f.versions[tenant]}}
	case "trace_packet":
		return client.TraceRequest{Port: tenant + "-port", DestinationIP: "10.0.0.2", Protocol: client.ProtocolICMP}
	case "advance_authority":
		return client.AuthorityStep{Phase: client.AuthorityPrepared}
	case "add_replica":
		return client.Replica{Name: "spare", APIAddress: address + ":7443", PeerAddress: address + ":7444",
			SwitchAddress: address + ":7445"}
	case "enroll_host":
		hosts, err := f.Client.ListHosts(f.t.Context())
		require.NoError(f.t, err)
		_, signingRequest, err := pki.NewSigningRequest()
		require.NoError(f.t, err)
		port := fmt.Sprint(6000 + len(hosts))
		return client.EnrollmentRequest{Name: "host-" + port, TunnelAddress: address + ":" + port, SigningRequest: string(signingRequest)}
	}
	f.t.Fatalf("buildBody has no request body for route %s", routeID)
	return nil
}

func TestEveryRouteWithEveryRole(t *testing.T) {
	testutil.Simulate(t, testEveryRouteWithEveryRole)
}

func testEveryRouteWithEveryRole(t *testing.T) {
	f := newFixture(t)
	invalidTokens := []string{
		"",
		client.NewTokenSecret(),
		f.createToken(client.Token{Name: "revoked", Role: client.RoleAdministrator}),
		f.createToken(client.Token{Name: "expired", Role: client.RoleAdministrator, ExpiresAt: time.Now().Add(-time.Hour)}),
	}
	f.commit(client.Operation{Type: client.OperationTokenDelete, Name: "revoked"})
	invalidTokens = append(invalidTokens, f.listInvalidHostTokens()...)
	f.tokens[client.RoleOrchestrator] = f.createToken(client.Token{Name: "portal", Role: client.RoleOrchestrator})
	f.tokens[client.RoleHost] = f.signHostToken(hostName, time.Now())
	initialsByRoute := map[string]string{}
	for initials, routeIDs := range permittedRoutes {
		for _, routeID := range routeIDs {
			initialsByRoute[routeID] = initials
		}
	}

	var testedRouteIDs []string
	for _, route := range f.listDocumentedRoutes() {
		testedRouteIDs = append(testedRouteIDs, route.ID)
		for role, token := range f.tokens {
			expectedCode := expectedCodes[route.ID]
			if !strings.Contains(initialsByRoute[route.ID], role[:1]) {
				expectedCode = "forbidden"
			}
			target, body := f.buildRequest(route, "acme")
			if role == client.RoleHost && route.ID == "commit_transaction" {
				body = `{"operations": [{"type": "migration_withdraw", "tenant": "acme", "name": "acme-port"}]}`
			}
			actual := f.send(token, route.method, target, body)
			assert.Equal(t, expectedCode, actual.problem.Code, "%s as %s: %s", route.ID, role, actual.body)
		}
		for index, token := range invalidTokens {
			target, body := f.buildRequest(route, "acme")
			assert.Equal(t, http.StatusUnauthorized, f.send(token, route.method, target, body).status, "%s with invalid token %d",
				route.ID, index)
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(initialsByRoute)), testedRouteIDs)
}

// A tenant must get the same response for another tenant's names as for names that do not exist.
func TestEveryRouteWithAnotherTenantsNames(t *testing.T) {
	testutil.Simulate(t, testEveryRouteWithAnotherTenantsNames)
}

func testEveryRouteWithAnotherTenantsNames(t *testing.T) {
	f := newFixture(t)
	f.versions["absent"] = 987654
	renameAbsent := strings.NewReplacer("absent", "globex", fmt.Sprint(f.versions["absent"]), fmt.Sprint(f.versions["globex"]))
	for _, route := range f.listDocumentedRoutes() {
		responses, targets := map[string]response{}, map[string]string{}
		for tenant := range f.versions {
			target, body := f.buildRequest(route, tenant)
			responses[tenant], targets[tenant] = f.send(f.tokens[client.RoleTenant], route.method, target, body), target
		}
		assert.NotContains(t, responses["acme"].body, "globex", route.ID)
		assert.NotContains(t, responses["acme"].body, hostName, route.ID)
		if targets["acme"] != targets["globex"] || route.ID == "commit_transaction" {
			assert.Equal(t, http.StatusNotFound, responses["globex"].status, route.ID)
			assert.Equal(t, renameAbsent.Replace(responses["absent"].body), responses["globex"].body, route.ID)
		}
	}
}

func TestTenantCannotChooseOrSeeHosts(t *testing.T) {
	testutil.Simulate(t, testTenantCannotChooseOrSeeHosts)
}

func testTenantCannotChooseOrSeeHosts(t *testing.T) {
	f := newFixture(t)
	tenant := f.NewClient(f.tokens[client.RoleTenant])

	_, err := tenant.Commit(t.Context(),
		client.Operation{Type: client.OperationPortMove, Tenant: "acme", Name: "acme-port", Host: hostName})
	requireProblem(t, err, "forbidden")
	_, err = tenant.Commit(t.Context(), client.Operation{
		Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "second", Network: "acme-network", Host: hostName},
	})
	requireProblem(t, err, "forbidden")
	_, err = tenant.GetEnforcement(t.Context(), f.versions["acme"], client.EnforcementOptions{Host: hostName})
	requireProblem(t, err, "forbidden")

	operations := []client.Operation{newRulePut("acme", "second", client.ActionAllow)}
	result, err := tenant.CommitWithOptions(t.Context(), operations, client.CommitOptions{DryRun: true})
	require.NoError(t, err)
	require.Equal(t, client.TransactionResult{Version: result.Version, DryRun: true}, result)
	result, err = tenant.CommitWithOptions(t.Context(), operations, client.CommitOptions{Wait: time.Millisecond})
	require.NoError(t, err)
	require.Equal(t, &client.Enforcement{Pending: []client.PendingHost{{Reason: "pending"}}}, result.Enforcement)
}

func TestIdempotencyKeysAreSeparatePerTenant(t *testing.T) {
	testutil.Simulate(t, testIdempotencyKeysAreSeparatePerTenant)
}

func testIdempotencyKeysAreSeparatePerTenant(t *testing.T) {
	f := newFixture(t)
	var versions []uint64
	for _, tenant := range []string{"acme", "globex"} {
		tenantClient := f.NewClient(f.createToken(client.Token{Name: tenant, Role: client.RoleTenant, Tenant: tenant}))
		operations := []client.Operation{newRulePut(tenant, "second", client.ActionAllow)}
		result, err := tenantClient.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: "shared"})
		require.NoError(t, err)
		versions = append(versions, result.Version)
	}
	require.Less(t, versions[0], versions[1])
}

func TestTokenOfDeletedTenantIsInvalidForItsSuccessor(t *testing.T) {
	testutil.Simulate(t, testTokenOfDeletedTenantIsInvalidForItsSuccessor)
}

func testTokenOfDeletedTenantIsInvalidForItsSuccessor(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
	require.Equal(t, http.StatusUnauthorized, f.send(f.tokens[client.RoleTenant], http.MethodGet, "/v1/tenants/acme", "").status)
}

func TestEnrollment(t *testing.T) {
	testutil.Simulate(t, testEnrollment)
}

func testEnrollment(t *testing.T) {
	f := newFixture(t)
	installer := f.NewClient(f.tokens[client.RoleJoin])
	request := client.EnrollmentRequest{Name: "new", Rack: "rack-1", TunnelAddress: f.Loopback.GetAddress(101).String(),
		SigningRequest: "invalid"}
	_, err := installer.Enroll(t.Context(), request)
	require.Equal(t, "signing_request", requireProblem(t, err, "invalid").Field)
	_, err = f.Client.GetHost(t.Context(), "new")
	requireProblem(t, err, "not_found")

	key, signingRequest, err := pki.NewSigningRequest()
	require.NoError(t, err)
	request.SigningRequest = string(signingRequest)
	_, err = installer.Enroll(t.Context(), request)
	require.NoError(t, err)
	enrollment, err := installer.Enroll(t.Context(), request)
	require.NoError(t, err, "a retry with the same key")

	directory := t.TempDir()
	require.NoError(t, pki.Bundle{AuthorityPEM: []byte(enrollment.Authority), CertificatePEM: []byte(enrollment.Certificate),
		KeyPEM: key}.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	host, err := f.Client.GetHost(t.Context(), "new")
	require.NoError(t, err)
	require.Equal(t, pki.Identity{Role: pki.RoleHost, Name: "new", ID: host.ID}, credentials.Identity())

	_, signingRequest, err = pki.NewSigningRequest()
	require.NoError(t, err)
	request.SigningRequest = string(signingRequest)
	_, err = installer.Enroll(t.Context(), request)
	requireProblem(t, err, "already_exists")
}

func TestReadOnlyTenantTokenReadsWhatItsTenantReadsAndWritesNothing(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		token := f.createToken(client.Token{Name: "viewer", Role: client.RoleTenantReadOnly, Tenant: "acme"})
		for _, route := range f.listDocumentedRoutes() {
			for tenant := range f.versions {
				target, body := f.buildRequest(route, tenant)
				actual := f.send(token, route.method, target, body)
				if slices.Contains([]string{"commit_transaction", "create_session", "commit_batch"}, route.ID) {
					assert.Equal(t, http.StatusForbidden, actual.status, route.ID)
					continue
				}
				expected := f.send(f.tokens[client.RoleTenant], route.method, target, body)
				assert.Equal(t, expected.status, actual.status, route.ID)
				if route.ID != "get_identity" && actual.status != http.StatusForbidden {
					assert.Equal(t, expected.body, actual.body, route.ID)
				}
			}
		}
	})
}

func (f *fixture) getTokenVersion(name string) uint64 {
	tokens, err := f.Client.ListTokens(f.t.Context())
	require.NoError(f.t, err)
	return tokens[slices.IndexFunc(tokens, func(token client.Token) bool { return token.Name == name })].Version
}
