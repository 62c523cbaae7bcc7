package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestHistoryOfADeletedTenantIsCompleteInAnyNumberOfSteps(t *testing.T) {
	testutil.Simulate(t, testHistoryOfADeletedTenantIsCompleteInAnyNumberOfSteps)
}

func testHistoryOfADeletedTenantIsCompleteInAnyNumberOfSteps(t *testing.T) {
	f := newFixture(t)
	// An entry of this size ends a step of the scan.
	puts := slices.Repeat([]client.Operation{newRulePut("globex", fmt.Sprintf("%0250d", 0), client.ActionAllow)}, 900)
	expected := []uint64{f.commit(puts[0]), f.commit(append(puts, client.Operation{Type: client.OperationTenantDelete, Tenant: "globex"})...)}
	f.commit(newRulePut("acme", "later", client.ActionAllow))
	for _, limit := range []int{1, 1000} {
		var actual []uint64
		for after := fmt.Sprint(expected[0] - 1); after != ""; {
			response := f.send(f.Token, http.MethodGet, fmt.Sprintf("/v1/history?tenant=globex&after=%s&limit=%d", after, limit), "")
			var page client.Page[client.HistoryEntry]
			assert.Equal(t, http.StatusOK, response.status, "limit %d", limit)
			require.NoError(t, json.Unmarshal([]byte(response.body), &page))
			for _, entry := range page.Items {
				actual = append(actual, entry.Version)
			}
			after = page.Next
		}
		assert.Equal(t, expected, actual)
	}
	require.Equal(t, http.StatusNotFound, f.send(f.Token, http.MethodGet, "/v1/history?tenant=absent&after=3", "").status)
}

func TestVersionThatWasNeverCommittedIsNotFound(t *testing.T) {
	testutil.Simulate(t, testVersionThatWasNeverCommittedIsNotFound)
}

func testVersionThatWasNeverCommittedIsNotFound(t *testing.T) {
	f := newFixture(t)
	for _, token := range []string{f.Token, f.tokens[client.RoleTenant]} {
		for _, target := range []string{"/v1/watch?after=1000", "/v1/history?after=1000", "/v1/versions/0/enforcement"} {
			assert.Equal(t, http.StatusNotFound, f.send(token, http.MethodGet, target, "").status, target)
		}
		assert.Contains(t, f.send(token, http.MethodPost, "/v1/enforcement", `{"versions":[null]}`).body, "not_found")
	}
}
