package api_test

import (
	"fmt"
	"iter"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestResponseFormats(t *testing.T) {
	testutil.Simulate(t, testResponseFormats)
}

func testResponseFormats(t *testing.T) {
	f := newFixture(t)
	version := f.commit(newRulePut("acme", "acme-rule", client.ActionAllow)) + 1
	rule := `{"name":"ssh","network":"acme-network","direction":"ingress","priority":100,"action":"allow",` +
		`"protocol":"tcp","port_min":22,"port_max":22}`
	transaction := `{"operations":[{"type":"rule_put","tenant":"acme","rule":` + rule + `}]}`
	require.JSONEq(t, fmt.Sprintf(`{"version":%d}`, version),
		f.send(f.Token, http.MethodPost, "/v1/transactions", "\ufeff"+transaction+"\r\n").body)

	conflict := f.send(f.Token, http.MethodPost, "/v1/transactions", strings.Replace(transaction, "allow", "deny", 1))
	require.Equal(t, http.StatusConflict, conflict.status)
	require.Contains(t, conflict.body, `"conflicts_with":"acme-rule"`)

	pending := `{"enforced":false,"pending":[{"host":"hypervisor-1","applied_version":null,"reason":"disconnected"}]}`
	for target, expectedFields := range map[string]string{
		fmt.Sprintf("/v1/versions/%d/enforcement?wait=1ms", version):          pending,
		fmt.Sprintf("/v1/versions/%d/enforcement?host=hypervisor-1", version): pending,

		"/v1/versions/1/enforcement?wait=10m": `{"enforced":true,"pending":[]}`,
		"/v1/hosts/hypervisor-1":              `{"name":"hypervisor-1","connected":false,"applied_version":null}`,
		"/v1/tenants/acme/rules/ssh":          rule,
		"/v1/tenants/acme/ports/acme-port": `{"name":"acme-port","network":"acme-network","host":"hypervisor-1",` +
			`"ip":"10.0.0.2","groups":["acme-group"]}`,
	} {
		var expected, actual map[string]any
		require.NoError(t, json.Unmarshal([]byte(expectedFields), &expected))
		require.NoError(t, json.Unmarshal([]byte(f.send(f.Token, http.MethodGet, target, "").body), &actual))
		assert.Subset(t, actual, expected, target)
	}
}

func TestMalformedRequests(t *testing.T) {
	testutil.Simulate(t, testMalformedRequests)
}

func testMalformedRequests(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct{ request, body, expectedCode, expectedDetail string }{
		{"POST /v1/transactions", ``, "invalid", "unexpected EOF"},
		{"POST /v1/transactions", `[]`, "invalid", "expected an object"},
		{"POST /v1/transactions", `null`, "invalid", "operations: has 0 elements"},
		{"POST /v1/transactions", `{"operations":[{}]} {}`, "invalid", "invalid JSON at byte 20"},
		{"POST /v1/transactions", `{"operations":[{"type":"rule_update"}]}`, "invalid", "rule_update"},
		{"POST /v1/transactions", `{"operations":[{},{"rule":{"port":22}}]}`, "invalid", "operation 1: rule.port: unknown field"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"Action":"deny"}}]}`, "invalid", "rule.Action: unknown field"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"action":"deny","action":"allow"}}]}`, "invalid", "duplicate"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"priority":"1"}}]}`, "invalid",
			"rule.priority: wrong type, expected an integer"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"port_min":1.5}}]}`, "invalid", "rule.port_min: invalid value 1.5"},
		{"POST /v1/transactions", "{\"operations\":[{\"name\":\"\xff\"}]}", "invalid", "invalid UTF-8"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"target_group":""}}]}`, "invalid",
			"operation 0: rule.target_group: empty value"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"remote_cidr":""}}]}`, "invalid", "operation 0: rule.remote_cidr: empty value"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"remote_group":""}}]}`, "invalid",
			"operation 0: rule.remote_group: empty value"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"remote_network":0}}]}`, "invalid",
			"operation 0: rule.remote_network: empty value"},
		{"POST /v1/transactions", `{"operations":[{"rule":{"protocol":""}}]}`, "invalid", "operation 0: rule.protocol: empty value"},
		{"POST /v1/transactions?dryrun=true", `{}`, "invalid", `unknown query parameter "dryrun"`},
		{"POST /v1/transactions?dry_run=", `{}`, "invalid", "dry_run: empty value"},
		{"POST /v1/transactions?dry_run=perhaps", `{}`, "invalid", "expected true or false"},
		{"GET /v1/history?tenant=", "", "invalid", "tenant: empty value"},
		{"GET /v1/history?before=", "", "invalid", "before: empty value"},
		{"GET /v1/history?before=0", "", "invalid", "before: invalid value 0"},
		{"GET /v1/history?before=5&after=3", "", "invalid", "after: excludes"},
		{"GET /v1/watch?tenant", "", "invalid", "tenant: empty value"},
		{"GET /v1/watch?after=", "", "invalid", "after: empty value"},
		{"GET /v1/tenants/acme/ports?network=", "", "invalid", "network: empty value"},
		{"GET /v1/versions/1/enforcement?host=", "", "invalid", "host: empty value"},
		{"POST /v1/transactions?dry_run=false&dry_run=true", `{}`, "invalid", "occurs 2 times"},
		{"POST /v1/replicas", `{"name":"new","api_address":"host"}`, "invalid", `api_address: invalid value "host"`},
		{"GET /v1/transactions", "", "method_not_allowed", "expected POST"},
		{"GET /v2/hosts", "", "not_found", "no route"},
		{"GET /v1/hosts?limit=0", "", "invalid", `limit: invalid value "0"`},
		{"GET /v1/hosts?after=%zz", "", "invalid", "invalid query string"},
		{"GET /v1/tenants/%ff", "", "not_found", "does not exist"},
		{"GET /v1/versions/-1/enforcement", "", "invalid", `version: invalid value "-1"`},
		{"GET /v1/versions/1/enforcement?wait=2", "", "invalid", "expected a duration"},
		{"GET /v1/versions/1/enforcement?wait=1h", "", "invalid", "at most 10m"},
		{"GET /v1/versions/1/enforcement?host=absent", "", "not_found", "absent"},
		{"GET /v1/versions/999/enforcement", "", "not_found", "999"},
	} {
		method, target, _ := strings.Cut(test.request, " ")
		actual := f.send(f.Token, method, target, test.body).problem
		assert.Equal(t, test.expectedCode, actual.Code, "%s %s", test.request, test.body)
		assert.Contains(t, actual.Detail, test.expectedDetail)
	}
}

func TestRuleMatchFieldsSurviveDecoding(t *testing.T) {
	const encoded = `{"name":"r","target_group":"a","remote_cidr":"b","remote_group":"c","remote_network":7,"protocol":null,"port_min":0}`
	var actual client.Rule
	require.NoError(t, json.Unmarshal([]byte(encoded), &actual, client.StrictDecoding))
	require.Equal(t, client.Rule{Name: "r", TargetGroup: "a", RemoteCIDR: "b", RemoteGroup: "c", RemoteNetwork: 7, PortMin: new(0)}, actual)
}

func TestIdempotencyKey(t *testing.T) {
	testutil.Simulate(t, testIdempotencyKey)
}

func testIdempotencyKey(t *testing.T) {
	f := newFixture(t)
	commitRule := func(name, key string) (client.TransactionResult, error) {
		operations := []client.Operation{newRulePut("acme", name, client.ActionAllow)}
		return f.Client.CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: key})
	}
	first, err := commitRule("a", "key")
	require.NoError(t, err)
	second, err := commitRule("a", "key")
	require.NoError(t, err)
	require.Equal(t, first, second)
	_, err = commitRule("b", "key")
	requireProblem(t, err, "idempotency_key_reused")
	_, err = commitRule("b", strings.Repeat("k", 256))
	requireProblem(t, err, "invalid")
	_, err = commitRule("b", "not UTF-8: \xff")
	require.NoError(t, err)
}

func TestDryRunCommitsNothing(t *testing.T) {
	testutil.Simulate(t, testDryRunCommitsNothing)
}

func testDryRunCommitsNothing(t *testing.T) {
	f := newFixture(t)
	version := f.commit(newRulePut("acme", "acme-rule", client.ActionAllow))
	dryRun := client.CommitOptions{DryRun: true}
	result, err := f.Client.CommitWithOptions(t.Context(), []client.Operation{newRulePut("acme", "new", client.ActionAllow)}, dryRun)
	require.NoError(t, err)
	require.Equal(t, client.TransactionResult{Version: version, DryRun: true, AffectedHosts: []string{hostName}, AffectedHostCount: 1},
		result)
	_, err = f.Client.GetRule(t.Context(), "acme", "new")
	requireProblem(t, err, "not_found")
	_, err = f.Client.CommitWithOptions(t.Context(), []client.Operation{newRulePut("acme", "new", client.ActionDeny)}, dryRun)
	require.Equal(t, "acme-rule", requireProblem(t, err, "rule_conflict").ConflictsWith)
}

// readAllPages follows the pages of target, passing each page's next value in cursorParameter.
func readAllPages[Item any](f *fixture, target, cursorParameter, cursor string) (pages [][]Item) {
	for {
		var page client.Page[Item]
		actual := f.send(f.Token, http.MethodGet, target+"&"+cursorParameter+"="+cursor, "")
		require.NoError(f.t, json.Unmarshal([]byte(actual.body), &page, json.RejectUnknownMembers(true)), actual.body)
		if pages, cursor = append(pages, page.Items), page.Next; cursor == "" {
			return pages
		}
	}
}

func TestPaging(t *testing.T) {
	testutil.Simulate(t, testPaging)
}

func testPaging(t *testing.T) {
	f := newFixture(t)
	f.commit(newRulePut("acme", "b", client.ActionAllow))
	f.commit(newRulePut("acme", "c", client.ActionAllow))

	rules, err := f.Client.ListRules(t.Context(), "acme")
	require.NoError(t, err)
	require.Len(t, rules, 3)
	require.Equal(t, [][]client.Rule{rules[:2], rules[2:]}, readAllPages[client.Rule](f, "/v1/tenants/acme/rules?limit=2", "after", ""))

	entries, err := f.Client.ListHistory(t.Context(), client.HistoryOptions{Tenant: "acme"})
	require.NoError(t, err)
	require.Len(t, entries, 4) // The second one creates the token.
	const target = "/v1/history?tenant=acme&limit=3"
	require.Equal(t, [][]client.HistoryEntry{entries[:3], entries[3:]}, readAllPages[client.HistoryEntry](f, target, "after", "0"))
	require.Equal(t, [][]client.HistoryEntry{{entries[3], entries[2], entries[1]}, {entries[0]}},
		readAllPages[client.HistoryEntry](f, target, "before", fmt.Sprint(uint64(math.MaxUint64))))
}

func TestWatchShowsOwnTenantUntilRevocation(t *testing.T) {
	testutil.Simulate(t, testWatchShowsOwnTenantUntilRevocation)
}

func testWatchShowsOwnTenantUntilRevocation(t *testing.T) {
	f := newFixture(t)
	readEntry, stop := iter.Pull2(f.NewClient(f.tokens[client.RoleTenant]).Watch(t.Context(), client.HistoryOptions{}))
	defer stop()
	requireNextVersion := func(expected uint64) {
		entry, err, _ := readEntry()
		require.NoError(t, err)
		require.Equal(t, expected, entry.Version)
	}
	requireNextVersion(f.versions["acme"])
	requireNextVersion(f.getTokenVersion("acme-token"))
	f.commit(newRulePut("globex", "new", client.ActionAllow))
	requireNextVersion(f.commit(newRulePut("acme", "new", client.ActionAllow)))

	f.commit(client.Operation{Type: client.OperationTokenDelete, Name: "acme-token"}, newRulePut("acme", "secret", client.ActionAllow))
	_, err, _ := readEntry()
	requireProblem(t, err, "unauthenticated")
}

func TestRateLimitAppliesOnlyToTheTenantsOwnTokens(t *testing.T) {
	testutil.Simulate(t, testRateLimitAppliesOnlyToTheTenantsOwnTokens)
}

func testRateLimitAppliesOnlyToTheTenantsOwnTokens(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{ChangesPerSecond: 1}})
	body := encodeJSON(t, f.buildBody("commit_transaction", "acme"))
	var actual response
	testutil.WaitUntil(t, "a transaction is refused", func() bool {
		actual = f.send(f.tokens[client.RoleTenant], http.MethodPost, "/v1/transactions?dry_run=true", body)
		return actual.status != http.StatusOK
	})
	require.Equal(t, "rate_limited", actual.problem.Code)
	require.Equal(t, "1", actual.header.Get("Retry-After"))
	require.Equal(t, http.StatusOK, f.send(f.tokens[client.RoleTenant], http.MethodGet, "/v1/tenants/acme", "").status)
	require.Equal(t, http.StatusOK, f.send(f.Token, http.MethodPost, "/v1/transactions", body).status)
}

func TestMonitoringRoutes(t *testing.T) {
	testutil.Simulate(t, testMonitoringRoutes)
}

func testMonitoringRoutes(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "ok\n", f.send("", http.MethodGet, "/livez", "").body)
	testutil.WaitUntil(t, "the readiness check ends within its timeout", func() bool {
		return strings.Contains(f.send("", http.MethodGet, "/readyz?verbose", "").body, "linearizable_read: ok")
	})
	require.Equal(t, http.StatusNotFound, f.send(f.Token, http.MethodGet, "/debug/pprof/", "").status)
	f.send("", http.MethodGet, "/v1/hosts", "")
	testutil.WaitUntil(t, "the request is counted", func() bool {
		return strings.Contains(f.send(f.Token, http.MethodGet, "/metrics", "").body,
			`fabric_api_requests_total{route="list_hosts",status="401"} 1`)
	})
}
