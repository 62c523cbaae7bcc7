package api_test

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/testutil"
)

// openTenantWatch returns the stream of acme's future entries. It requires restartWithFairQueue.
func (f *fixture) openTenantWatch() *bufio.Scanner {
	testutil.WaitUntil(f.t, "the replica is ready", func() bool { return f.replica.CheckReady(f.t.Context()) == nil })
	server := httptest.NewServer(f.handler)
	f.t.Cleanup(server.Close)
	target := fmt.Sprint(server.URL, "/v1/watch?after=", f.replica.Version())
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, target, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.tokens[client.RoleTenant])
	server.Client().Timeout = 2 * testutil.Timeout
	actual, err := server.Client().Do(request)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { actual.Body.Close() })
	require.Equal(f.t, http.StatusOK, actual.StatusCode)
	stream := bufio.NewScanner(actual.Body)
	stream.Buffer(nil, 1<<20)
	return stream
}

// commitThroughHandler requires restartWithFairQueue.
func (f *fixture) commitThroughHandler(token string, operations ...client.Operation) {
	body := encodeJSON(f.t, map[string]any{"operations": operations})
	actual := f.callHandler(f.t.Context(), token, http.MethodPost, "/v1/transactions", strings.NewReader(body))
	require.Equal(f.t, http.StatusOK, actual.Code, actual.Body.String())
}

// readWatchEntry returns the next entry of stream, and requires that no progress line has reached its version.
func readWatchEntry(t *testing.T, stream *bufio.Scanner) *client.HistoryEntry {
	for progressVersion := uint64(0); ; {
		require.True(t, stream.Scan(), "the stream ended")
		var event client.WatchEvent
		require.NoError(t, json.Unmarshal(stream.Bytes(), &event))
		if event.Entry != nil {
			require.Less(t, progressVersion, event.Version)
			return event.Entry
		}
		progressVersion = event.Version
	}
}

func TestThrottledWatchContinuesUntilRevocation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	fairQueue, account := f.restartWithFairQueue(), admission.AccountKey{Tenant: "acme", Class: admission.ClassRead}
	stream := f.openTenantWatch()
	fairQueue.AddCharge(admission.Charge{AccountKey: account, Cost: 10 * time.Second})
	f.commitThroughHandler(f.Token, newRulePut("acme", "delayed", client.ActionAllow))
	require.Equal(t, "delayed", readWatchEntry(t, stream).Operations[0].Name)

	fairQueue.AddCharge(admission.Charge{AccountKey: account, Cost: 10 * time.Second})
	f.commitThroughHandler(f.Token,
		client.Operation{Type: client.OperationTokenDelete, Name: "acme-token"}, newRulePut("acme", "secret", client.ActionAllow))
	for stream.Scan() {
		require.NotContains(t, stream.Text(), "secret")
		fairQueue.AddCharge(admission.Charge{AccountKey: account, Cost: 10 * time.Second}) // The stream must end without an admitted step.
	}
	require.NoError(t, stream.Err())
}

func TestWatcherIsNotChargedForForeignPeeringRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	token := f.createToken(client.Token{Name: "globex-token", Role: client.RoleTenant, Tenant: "globex"})
	fairQueue := f.restartWithFairQueue()
	stream := f.openTenantWatch()
	f.commitThroughHandler(token, slices.Repeat([]client.Operation{
		{Type: client.OperationPeeringRequest, Tenant: "globex", A: "globex/globex-network", B: "acme/acme-network"},
		{Type: client.OperationPeeringDelete, Tenant: "globex", A: "globex/globex-network", B: "acme/acme-network"},
	}, 500)...)
	readWatchEntry(t, stream)
	isCharged := slices.ContainsFunc(fairQueue.ListTopUsage(10), func(usage admission.Usage) bool {
		return usage.Tenant == "acme" && time.Duration(usage.Shares[admission.ClassRead]*float64(time.Minute)) > 250*time.Microsecond
	})
	require.False(t, isCharged)
	require.Greater(t, fairQueue.GetTotalCost(admission.ClassRead), 250*time.Microsecond)
}

func TestPeeringRequestsToOtherTenantsAreLimitedWhateverTheirTarget(t *testing.T) {
	testutil.Simulate(t, testPeeringRequestsToOtherTenantsAreLimitedWhateverTheirTarget)
}

func testPeeringRequestsToOtherTenantsAreLimitedWhateverTheirTarget(t *testing.T) {
	f := newFixture(t)
	token := f.createToken(client.Token{Name: "globex-token", Role: client.RoleTenant, Tenant: "globex"})
	newRequests := func(target string, count int) []client.Operation {
		return slices.Repeat([]client.Operation{
			{Type: client.OperationPeeringRequest, Tenant: "globex", A: "globex/globex-network", B: target},
			{Type: client.OperationPeeringDelete, Tenant: "globex", A: "globex/globex-network", B: target},
		}, count)
	}
	sendRequests := func(token, target string, count int) int {
		return f.send(token, http.MethodPost, "/v1/transactions", encodeJSON(t, client.Transaction{Operations: newRequests(target, count)})).status
	}
	acceptedCount := 0
	for range 20 { // Without the limit, each of the target's watches would send 20,000 notices.
		if sendRequests(token, "acme/acme-network", 500) == http.StatusOK {
			acceptedCount++
		}
		time.Sleep(100 * time.Millisecond)
	}
	require.Equal(t, 2, acceptedCount)
	require.Equal(t, http.StatusTooManyRequests, sendRequests(token, "absent/network", 500))
	require.Equal(t, []int{429}, f.sendBatch(token, newRequests("acme/acme-network", 500)))
	require.Equal(t, http.StatusOK, sendRequests(f.Token, "acme/acme-network", 500))
	time.Sleep(15 * time.Second)
	require.Equal(t, http.StatusOK, sendRequests(token, "acme/acme-network", 50))
}
