package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestLongStoredRejectionCountsTowardRateLimit(t *testing.T) {
	testutil.Simulate(t, testLongStoredRejectionCountsTowardRateLimit)
}

func testLongStoredRejectionCountsTowardRateLimit(t *testing.T) {
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{ChangesPerSecond: 1}})
	body := `{"operations":[{"type":"rule_delete","tenant":"acme","name":"` + strings.Repeat("a", 253) + `"}]}`
	sendTransaction := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.Replicas[0].URL+"/v1/transactions", strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + f.tokens[client.RoleTenant]}, "Idempotency-Key": {"key"}}
		response, err := f.transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	testutil.WaitUntil(t, "one rejection takes a burst of two transactions", func() bool {
		if sendTransaction() == http.StatusNotFound && sendTransaction() == http.StatusTooManyRequests {
			return true
		}
		time.Sleep(4 * time.Second) // Refills the bucket.
		return false
	})
}
