package api_test

import (
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestTenantEnforcementCoversEarlierChanges(t *testing.T) {
	testutil.Simulate(t, testTenantEnforcementCoversEarlierChanges)
}

func testTenantEnforcementCoversEarlierChanges(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme",
		Network: &client.Network{Name: "new", CIDR: "10.1.0.0/24"}})
	options := client.EnforcementOptions{Wait: time.Millisecond}
	enforcement, err := f.Client.GetTenantEnforcement(t.Context(), "acme", options)
	require.NoError(t, err)
	require.Equal(t, []client.PendingHost{{Host: hostName, Reason: "disconnected"}}, enforcement.Pending)
	enforcement, err = f.NewClient(f.tokens[client.RoleTenant]).GetTenantEnforcement(t.Context(), "acme", options)
	require.NoError(t, err)
	require.Equal(t, []client.PendingHost{{Reason: "pending"}}, enforcement.Pending)

	const target = "/v1/tenants/acme/enforcement"
	require.Contains(t, f.send(f.Token, http.MethodGet, target+"?cursor="+enforcement.Cursor, "").body, hostName)
	f.recreateTenant("acme")
	require.JSONEq(t, `{"enforced":true,"pending":[]}`, f.send(f.Token, http.MethodGet, target, "").body)
	require.Equal(t, http.StatusNotFound, f.send(f.Token, http.MethodGet, target+"?cursor="+enforcement.Cursor, "").status)
	require.Equal(t, http.StatusBadRequest, f.send(f.Token, http.MethodGet, target+"?cursor=1.2x", "").status)
}

func (f *fixture) recreateTenant(name string) (deletionVersion uint64) {
	deletionVersion = f.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: name})
	f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: name})
	return deletionVersion
}

func TestWaitsEndWithTheirToken(t *testing.T) {
	testutil.Simulate(t, testWaitsEndWithTheirToken)
}

func testWaitsEndWithTheirToken(t *testing.T) {
	f := newFixture(t)
	responses := make(chan response, 3)
	startWait := func(method, target, body string) {
		go func() { responses <- f.send(f.tokens[client.RoleTenant], method, target+"?wait=10m", body) }()
	}
	startWait(http.MethodGet, fmt.Sprintf("/v1/versions/%d/enforcement", f.versions["acme"]), "")
	startWait(http.MethodGet, "/v1/tenants/acme/enforcement", "")
	transaction := client.Transaction{Operations: []client.Operation{newRulePut("acme", "new", client.ActionAllow)}}
	startWait(http.MethodPost, "/v1/transactions", encodeJSON(t, transaction))
	var rule client.Rule
	testutil.WaitUntil(t, "the rule is committed", func() bool {
		rule, _ = f.Client.GetRule(t.Context(), "acme", "new")
		return rule.Version != 0
	})

	f.commit(client.Operation{Type: client.OperationTokenDelete, Name: "acme-token"})
	var committedVersions []uint64
	for range cap(responses) {
		actual := testutil.Receive(t, responses)
		require.Equal(t, http.StatusUnauthorized, actual.status)
		committedVersions = append(committedVersions, actual.problem.CommittedVersion)
	}
	require.ElementsMatch(t, []uint64{0, 0, rule.Version}, committedVersions)
}

func TestWatchShowsTheDeletionOfItsTenant(t *testing.T) {
	testutil.Simulate(t, testWatchShowsTheDeletionOfItsTenant)
}

func testWatchShowsTheDeletionOfItsTenant(t *testing.T) {
	f := newFixture(t)
	expectedVersions := []uint64{f.commit(newRulePut("acme", "new", client.ActionAllow))}
	options := client.HistoryOptions{Tenant: "acme", After: f.getTokenVersion("acme-token")}
	// The first watch runs during the deletion, and the second starts after it.
	for _, isRunning := range []bool{true, false} {
		readEntry, stop := iter.Pull2(f.Client.Watch(t.Context(), options))
		for index := range 2 {
			entry, err, _ := readEntry()
			require.NoError(t, err)
			require.Equal(t, expectedVersions[index], entry.Version)
			if isRunning && index == 0 {
				expectedVersions = append(expectedVersions, f.recreateTenant("acme"))
			}
		}
		stop()
	}
}

// The rule exists in every second version. A short dry run holds the state's lock, and a long one runs on a fork.
func TestDryRunReportsTheVersionThatItChecked(t *testing.T) {
	testutil.Simulate(t, testDryRunReportsTheVersionThatItChecked)
}

func testDryRunReportsTheVersionThatItChecked(t *testing.T) {
	f := newFixture(t)
	creation := newRulePut("acme", "new", client.ActionAllow)
	deletion := client.Operation{Type: client.OperationRuleDelete, Tenant: "acme", Name: "new"}
	firstVersion := f.commit(creation)
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer isStopped.Store(true)
	writer.Go(func() {
		for !isStopped.Load() {
			f.commit(deletion)
			f.commit(creation)
		}
	})
	for validCount := 0; validCount < 40; {
		pairCount := []int{10, 150}[validCount%2]
		operations := slices.Repeat([]client.Operation{deletion, creation}, pairCount)
		result, err := f.Client.CommitWithOptions(t.Context(), operations, client.CommitOptions{DryRun: true})
		if err != nil {
			requireProblem(t, err, "not_found")
			continue
		}
		require.Equal(t, firstVersion%2, result.Version%2)
		validCount++
	}
}
