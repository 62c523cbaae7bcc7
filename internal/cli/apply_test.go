package cli_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func newFixtureWithTenants(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	f.requireSuccess("tenant create globex --network web=10.1.0.0/24")
	return f
}

// createMutualRequests leaves a request of each tenant. That of acme went to an earlier tenant with the name globex.
func (f *fixture) createMutualRequests() {
	f.requireSuccess("peering request acme/web globex/web")
	f.requireSuccess("tenant delete globex")
	f.requireSuccess("tenant create globex --network web=10.1.0.0/24")
	f.requireSuccess("peering request globex/web acme/web")
}

const putRule = "rule put ssh -t acme --network web --direction ingress --priority 1 --action "

func TestListWithoutValueIsAnError(t *testing.T) {
	testutil.Simulate(t, testListWithoutValueIsAnError)
}

func testListWithoutValueIsAnError(t *testing.T) {
	f := newFixtureWithTenants(t)
	for _, list := range []string{"networks", "ports", "rules", "peerings"} {
		f.requireFailure("stdin:2: "+list+": the value is empty", "apply --prune -f -", "tenant: acme", list+":", "# - {}")
		f.requireSuccess("apply --prune -f -", "tenant: acme", list+": null")
	}
}

func TestNullElementIsAnError(t *testing.T) {
	testutil.Simulate(t, testNullElementIsAnError)
}

func testNullElementIsAnError(t *testing.T) {
	f := newFixtureWithTenants(t)
	for _, element := range []string{"null", "~", "NULL"} {
		f.requireFailure("stdin:1: ports[0].groups: ", "apply -t acme -f -", `{"ports": [{"name": "vm", "network": "web", "groups": [`+element+`]}]}`)
	}
	f.requireSuccess("apply -t acme -f -", `ports: [{name: vm, network: web, groups: ["null"]}]`)
}

func TestStaleExportDoesNotRecreateTenantAfterPeerAccepted(t *testing.T) {
	testutil.Simulate(t, testStaleExportDoesNotRecreateTenantAfterPeerAccepted)
}

func testStaleExportDoesNotRecreateTenantAfterPeerAccepted(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering request acme/web globex/web")
	f.requireSuccess("peering accept globex/web acme/web")
	exported := f.requireSuccess("export -t acme")
	f.requireSuccess("tenant delete acme")
	f.requireFailure("HTTP 412", "apply -f -", exported)
}

func TestCopyDoesNotActivateMutualRequests(t *testing.T) {
	testutil.Simulate(t, testCopyDoesNotActivateMutualRequests)
}

func testCopyDoesNotActivateMutualRequests(t *testing.T) {
	source := newFixtureWithTenants(t)
	source.createMutualRequests()
	acme, globex := source.requireSuccess("export -t acme"), source.requireSuccess("export -t globex")
	copied := wrapCluster(t, controllertest.StartCluster(t, 1))
	for _, input := range []string{acme + "---\n" + globex, acme + "---\n" + globex, globex} {
		require.Contains(t, copied.requireSuccess("apply --force -f -", input), "would activate")
		require.NotContains(t, copied.requireSuccess("peering list -t acme"), "active")
	}
}

func TestPruneWithdrawsOnlyItsOwnRequest(t *testing.T) {
	testutil.Simulate(t, testPruneWithdrawsOnlyItsOwnRequest)
}

func testPruneWithdrawsOnlyItsOwnRequest(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.createMutualRequests()
	f.requireSuccess("apply --prune -t acme -f -", "peerings: []")
	peerings, err := f.Client.ListPeerings(t.Context(), "acme")
	require.NoError(t, err)
	require.Len(t, peerings, 1)
	require.Equal(t, "globex/web", peerings[0].A)
}

func TestPruneKeepsPeeringThatListedRuleNames(t *testing.T) {
	testutil.Simulate(t, testPruneKeepsPeeringThatListedRuleNames)
}

func testPruneKeepsPeeringThatListedRuleNames(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering create acme/web globex/web")
	const rules = "tenant: acme\nrules: [{name: peer, network: web, direction: ingress, priority: 1, action: allow, remote_network: globex/web}]"
	f.requireSuccess("apply --prune -f -", rules)
	for _, pruning := range []string{"peerings: []", "---\ntenant: globex\npeerings: []"} {
		f.requireFailure("stdin:2: rules[0].remote_network: ", "apply --prune -f -", rules, pruning)
	}
	ruleWithID := f.requireSuccess("rule get peer -t acme -o json")
	f.requireFailure("pruning would delete it", "apply --prune -t acme -f -", `{"peerings": [], "rules": [`+ruleWithID+"]}")
	f.requireSuccess("apply --prune -f -", rules, "peerings: [{a: globex/web, b: web}]")
}

func TestPruneRetryKeepsConcurrentlyChangedResource(t *testing.T) {
	testutil.Simulate(t, testPruneRetryKeepsConcurrentlyChangedResource)
}

func testPruneRetryKeepsConcurrentlyChangedResource(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess(putRule + "allow")
	changeRule := sync.OnceFunc(func() { f.runConcurrently(putRule + "deny") })
	f.interceptWrites(func(client.Transaction) *client.Problem {
		changeRule()
		return nil
	}).requireFailure("modified concurrently", "apply --prune -t acme -f -", "rules: []")
	f.requireSuccess("rule get ssh -t acme")
}

func TestExportWithOwnPeeringCanBeRenamed(t *testing.T) {
	testutil.Simulate(t, testExportWithOwnPeeringCanBeRenamed)
}

func testExportWithOwnPeeringCanBeRenamed(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("network create 8 -t acme --cidr 10.0.1.0/24")
	f.requireSuccess("peering create acme/web acme/8")
	f.requireSuccess("apply -f -", strings.Replace(f.requireSuccess("export -t acme"), "tenant: acme", "tenant: staging", 1))
	require.Regexp(t, `staging/8 +staging/web +active`, f.requireSuccess("peering list -t staging"))
}

func TestApplyWarnsAboutUnacceptedRequest(t *testing.T) {
	testutil.Simulate(t, testApplyWarnsAboutUnacceptedRequest)
}

func testApplyWarnsAboutUnacceptedRequest(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("peering request acme/web globex/later")
	f.requireSuccess("network create later -t globex --cidr 10.2.0.0/24")
	output := f.requireSuccess("apply -f -", f.requireSuccess("export -t acme"))
	require.Contains(t, output, "fabricctl peering request acme/web globex/later")
	_, err := f.executeCommand("peering accept globex/later acme/web", "")
	testutil.ExpectKnownBug(t, "apply-never-repeats-peering-request", err == nil)
}

func TestPruneKeepsNetworkThatListedRuleNamesByID(t *testing.T) {
	testutil.Simulate(t, testPruneKeepsNetworkThatListedRuleNamesByID)
}

func testPruneKeepsNetworkThatListedRuleNamesByID(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("network create db -t acme --cidr 10.0.1.0/24")
	f.requireSuccess(putRule + "allow --remote-network db")
	ruleWithID := f.requireSuccess("rule get ssh -t acme -o json")
	f.requireFailure("pruning would delete it", "apply --prune -t acme -f -", `{"networks": [{"name": "web"}], "rules": [`+ruleWithID+"]}")
}

func TestExportWithNumericRemoteNetworkCanBeRenamed(t *testing.T) {
	testutil.Simulate(t, testExportWithNumericRemoteNetworkCanBeRenamed)
}

func testExportWithNumericRemoteNetworkCanBeRenamed(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("network create 100 -t acme --cidr 10.0.1.0/24")
	f.requireSuccess(putRule + "allow --remote-network acme/100")
	exported := f.requireSuccess("export -t acme")
	require.Contains(t, f.requireSuccess("apply -f -", exported), "no changes")
	f.requireSuccess("apply -f -", strings.Replace(exported, "tenant: acme", "tenant: staging", 1))
	require.Contains(t, f.requireSuccess("export -t staging"), "./100")
}

func TestRepeatedApplyReturnsItsFirstResultAfterAnotherChange(t *testing.T) {
	testutil.Simulate(t, testRepeatedApplyReturnsItsFirstResultAfterAnotherChange)
}

func testRepeatedApplyReturnsItsFirstResultAfterAnotherChange(t *testing.T) {
	f := newFixtureWithTenants(t)
	const keyed, policy = "apply -t acme -f - --idempotency-key key", "ports: [{name: a, network: web}, {name: b, network: web}]"
	first := f.requireSuccess(keyed, policy)
	expected := first[strings.LastIndex(first, "version "):]
	require.Equal(t, expected, f.requireSuccess(keyed, policy))
	f.requireSuccess("port delete a -t acme")
	require.Equal(t, expected, f.requireSuccess(keyed, policy))
	f.requireFailure("HTTP 422", keyed, "ports: [{name: a, network: web}]")
	f.requireFailure("HTTP 422", keyed+" --prune", policy)
	f.requireFailure("HTTP 404", "port get a -t acme")

	const creation = "apply -t new -f - --idempotency-key creation"
	first = f.requireSuccess(creation, "rules: []")
	f.requireSuccess("tenant delete new")
	require.Contains(t, first, f.requireSuccess(creation, "rules: []"))
	f.requireFailure("HTTP 404", "tenant get new")
}

func TestReplayedApplyPrintsNoChangesOfItsOwnPlan(t *testing.T) {
	t.Parallel()
	const keyed, policy = "apply -t acme -f - --idempotency-key key", "ports: [{name: a, network: web}, {name: b, network: web}]"
	for name, isCommittedBeforePlan := range map[string]bool{"before the plan": true, "after the plan": false} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixtureWithTenants(t)
			var first string
			commitFirst := sync.OnceFunc(func() {
				f.requireSuccess("apply -t acme -f -", "ports: [{name: a, network: web}]")
				first = f.requireSuccess(keyed, policy)
				f.requireSuccess("port delete a -t acme")
			})
			output := f.startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
				if isCommittedBeforePlan && strings.HasSuffix(r.URL.Path, "/policy") || r.Method == http.MethodPost && !r.URL.Query().Has("dry_run") {
					commitFirst()
				}
				replica.ServeHTTP(writer, r)
			}).requireSuccess(keyed, policy)
			require.Contains(t, first, "+ port acme/b")
			require.Contains(t, output, first[strings.LastIndex(first, "version "):])
			require.NotContains(t, output, "acme/a")
			require.NotContains(t, output, "no changes")
		})
	}
}

func TestPruneCreatesNoPeeringThatThePeerOmits(t *testing.T) {
	testutil.Simulate(t, testPruneCreatesNoPeeringThatThePeerOmits)
}

func testPruneCreatesNoPeeringThatThePeerOmits(t *testing.T) {
	f := newFixtureWithTenants(t)
	const listing = "{tenant: acme, peerings: [{a: web, b: globex/web}]}"
	f.requireFailure(`tenant "globex" does not list this peering`, "apply --prune -f -", listing, "---", "{tenant: globex, peerings: []}")
	f.requireSuccess("apply --prune -f -", listing, "---", "{tenant: globex, rules: []}")
}

func TestPruneKeepsAListedRequestWhoseTargetItDeletes(t *testing.T) {
	testutil.Simulate(t, testPruneKeepsAListedRequestWhoseTargetItDeletes)
}

func testPruneKeepsAListedRequestWhoseTargetItDeletes(t *testing.T) {
	const networks = "networks: [{name: a, cidr: 10.8.0.0/24}"
	const request = "peerings: [{a: a, b: b, state: requested}]"
	f := newFixtureWithTenants(t)
	for _, initialPeerings := range []string{"peerings: []", request, "peerings: [{a: a, b: b}]"} {
		f.requireSuccess("apply --prune -f -", "{tenant: initech, "+networks+", {name: b, cidr: 10.9.0.0/24}], "+initialPeerings+"}")
		const policy = "{tenant: initech, " + networks + "], " + request + "}"
		f.requireSuccess("apply --prune -f -", policy)
		f.requireSuccess("diff --prune -f -", policy)
	}
}

func TestStaleExportWithoutADifferenceIsRejected(t *testing.T) {
	testutil.Simulate(t, testStaleExportWithoutADifferenceIsRejected)
}

func testStaleExportWithoutADifferenceIsRejected(t *testing.T) {
	f := newFixtureWithTenants(t)
	acme := f.requireSuccess("export -t acme")
	globex := strings.Replace(f.requireSuccess("export -t globex"), "ports: []", "ports: [{name: vm, network: web}]", 1)
	f.requireSuccess(putRule + "deny")
	for _, flags := range []string{"", "--wait", "--dry-run"} {
		f.requireFailure("HTTP 412", "apply -f - "+flags, acme)
		f.requireFailure("HTTP 412", "apply -f - "+flags, acme, "---", globex)
	}
	f.requireFailure("HTTP 404", "port get vm -t globex")
	f.requireSuccess("diff -f -", acme)
	f.requireSuccess("apply --force -f -", acme)
	f.requireSuccess("apply -f -", globex)
	require.Equal(t, "no changes\n", f.requireSuccess("apply -f -", globex))
}

func TestExportIsStaleAfterAPortMove(t *testing.T) {
	testutil.Simulate(t, testExportIsStaleAfterAPortMove)
}

func testExportIsStaleAfterAPortMove(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("host create first --tunnel-address 192.0.2.1")
	f.requireSuccess("host create second --tunnel-address 192.0.2.2")
	f.requireSuccess("port create vm -t acme --network web --host first")
	exported := f.requireSuccess("export -t acme")
	f.requireSuccess("port move vm second -t acme")
	f.requireFailure("HTTP 412", "apply -f -", exported)
}

func TestExportIsStaleAfterAPortIsBound(t *testing.T) {
	testutil.Simulate(t, testExportIsStaleAfterAPortIsBound)
}

func testExportIsStaleAfterAPortIsBound(t *testing.T) {
	f := newFixtureWithTenants(t)
	f.requireSuccess("host create first --tunnel-address 192.0.2.1")
	f.requireSuccess("port create vm -t acme --network web")
	exported := f.requireSuccess("export -t acme")
	f.requireSuccess("port move vm first -t acme")
	f.requireFailure("HTTP 412", "apply -f -", exported)
}
