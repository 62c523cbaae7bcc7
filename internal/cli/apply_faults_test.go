package cli_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestConcurrentRequestIsNotActivatedByApply(t *testing.T) {
	testutil.Simulate(t, testConcurrentRequestIsNotActivatedByApply)
}

func testConcurrentRequestIsNotActivatedByApply(t *testing.T) {
	f := newFixtureWithTenants(t)
	requestPeering := sync.OnceFunc(func() { f.runConcurrently("peering request globex/web acme/web -t globex") })
	f.interceptWrites(func(client.Transaction) *client.Problem {
		requestPeering()
		return nil
	}).requireFailure("modified concurrently", "apply -f -", "tenant: acme", "peerings: [{a: web, b: globex/web, state: requested}]")
	require.NotContains(t, f.requireSuccess("peering list -t acme"), client.PeeringActive)
}

func TestApplyIsPendingIfItsWaitLosesTheQuorum(t *testing.T) {
	t.Parallel()
	for answerCount, expected := range []string{`"reason": "no_quorum"`, `"host": "h1"`} {
		testutil.SimulateSubtest(t, expected, func(t *testing.T) {
			f := newFixtureWithTenants(t)
			f.requireSuccess("host create h1 --tunnel-address 127.0.0.1")
			var requestCount atomic.Int64
			output, err := f.startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
				if strings.HasSuffix(r.URL.Path, "/enforcement") && requestCount.Add(1) > int64(answerCount) {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				replica.ServeHTTP(writer, r)
			}).executeCommand("apply -f - --wait=2s -o json", "tenant: acme\nports: [{name: vm, network: web, host: h1}]")
			assert.ErrorContains(t, err, "is committed")
			assert.Contains(t, output, expected)
		})
	}
}

func TestApplyDoesNotReportTheEnforcementOfALaterTenant(t *testing.T) {
	testutil.Simulate(t, testApplyDoesNotReportTheEnforcementOfALaterTenant)
}

func testApplyDoesNotReportTheEnforcementOfALaterTenant(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("host create h1 --tunnel-address 127.0.0.1")
	const apply, policy = "apply -f - --wait=10ms", "tenant: acme\nports: [{name: vm, network: web, host: h1}]"
	f.requireFailure("not enforced", apply+" --idempotency-key key", policy)
	replaceTenant := sync.OnceFunc(func() {
		f.runConcurrently("tenant delete acme")
		f.runConcurrently("tenant create acme")
	})
	_, err := f.startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/enforcement") {
			replaceTenant()
		}
		replica.ServeHTTP(writer, r)
	}).executeCommand(apply, policy)
	assert.ErrorContains(t, err, "was deleted")
	f.requireFailure("not enforced", apply+" --idempotency-key key", policy)
}

func TestApplySendsNoFurtherQueryAfterItsWaitHasFailed(t *testing.T) {
	testutil.Simulate(t, testApplySendsNoFurtherQueryAfterItsWaitHasFailed)
}

func testApplySendsNoFurtherQueryAfterItsWaitHasFailed(t *testing.T) {
	var laterQueryCount atomic.Int64
	newFixtureWithTenants(t).startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/acme/enforcement") {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if strings.HasSuffix(r.URL.Path, "/enforcement") {
			laterQueryCount.Add(1)
		}
		replica.ServeHTTP(writer, r)
	}).requireFailure("only a replica with a quorum", "apply -f - --wait=10ms", "tenant: acme", "---", "tenant: globex")
	require.Zero(t, laterQueryCount.Load())
}

func TestRulePutIsRepeatedAfterItsTenantIsDeleted(t *testing.T) {
	testutil.Simulate(t, testRulePutIsRepeatedAfterItsTenantIsDeleted)
}

func testRulePutIsRepeatedAfterItsTenantIsDeleted(t *testing.T) {
	f := newFixtureWithTenants(t)
	const put = "rule put r -t acme --network web --direction ingress --priority 1 --action allow --target-group g --remote-network web"
	first := f.requireSuccess(put + " --idempotency-key key")
	f.requireSuccess("rule delete r -t acme")
	_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"})
	require.NoError(t, err)
	repeated := f.requireSuccess(put + " --idempotency-key key")
	require.Contains(t, repeated, "committed")
	require.Contains(t, first, repeated)
	f.requireFailure(`"acme"`, put)
}

func TestRulePutCommitsIfItsGroupsCannotBeRead(t *testing.T) {
	testutil.Simulate(t, testRulePutCommitsIfItsGroupsCannotBeRead)
}

func testRulePutCommitsIfItsGroupsCannotBeRead(t *testing.T) {
	output := newFixtureWithTenants(t).startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/groups") {
			writer.WriteHeader(http.StatusTooManyRequests)
			return
		}
		replica.ServeHTTP(writer, r)
	}).requireSuccess("rule put r -t acme --network web --direction ingress --priority 1 --action deny --target-group g")
	require.Contains(t, output, "committed")
}

func TestApplyIsPendingIfTheQuorumIsLostAfterEnforcement(t *testing.T) {
	testutil.Simulate(t, testApplyIsPendingIfTheQuorumIsLostAfterEnforcement)
}

func testApplyIsPendingIfTheQuorumIsLostAfterEnforcement(t *testing.T) {
	var isQuorumLost atomic.Bool
	newFixtureWithTenants(t).startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		if isQuorumLost.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if strings.HasSuffix(r.URL.Path, "/enforcement") {
			defer isQuorumLost.Store(true)
		}
		replica.ServeHTTP(writer, r)
	}).requireFailure("only a replica with a quorum", "apply -f - --wait --timeout 3s", "tenant: acme")
}
