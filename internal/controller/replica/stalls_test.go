package replica_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/testutil"
)

func TestKeyedWriteOnAConnectionFromBeforeAStallIsRefused(t *testing.T) {
	testutil.Simulate(t, testKeyedWriteOnAConnectionFromBeforeAStallIsRefused)
}

func testKeyedWriteOnAConnectionFromBeforeAStallIsRefused(t *testing.T) {
	var server *httptest.Server
	var stalled *testReplica
	startReplicaPair(t, "secret", func(opened *testReplica, config replica.Config) {
		server, stalled = startAPIServer(t, opened, config), opened
	})
	sendWrite := func() int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/v1/transactions",
			strings.NewReader(`{"operations":[{"type":"tenant_check","tenant":"blue"}]}`))
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer secret"}, "Idempotency-Key": {"key"}}
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body) // The connection is then reused.
		require.NoError(t, err)
		return response.StatusCode
	}
	testutil.WaitUntil(t, "a write is committed", func() bool { return sendWrite() == http.StatusOK })
	stalled.Agreement().DetectStall(time.Now().Add(-time.Hour)) // The next observation follows a gap of an hour.
	require.Equal(t, http.StatusServiceUnavailable, sendWrite())
	testutil.WaitUntil(t, "a new connection is served", func() bool { return sendWrite() == http.StatusOK })
}
