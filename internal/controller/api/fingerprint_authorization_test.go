package api_test

import (
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestRevokedTokenGetsNoVersionForAFingerprint(t *testing.T) {
	testutil.Simulate(t, testRevokedTokenGetsNoVersionForAFingerprint)
}

func testRevokedTokenGetsNoVersionForAFingerprint(t *testing.T) {
	f := newFixture(t)
	secret, operations := f.tokens[client.RoleTenant], []client.Operation{{Type: client.OperationTenantCheck, Tenant: "acme"}}
	_, err := f.NewClient(secret).CommitWithOptions(t.Context(), operations, client.CommitOptions{IdempotencyKey: "key", Fingerprint: "files"})
	require.NoError(t, err)
	f.restartWithFairQueue()
	revokeToken := sync.OnceFunc(func() { f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: "acme-token"}) })
	ctx := doneHookContext{t.Context(), func() {
		if strings.Contains(string(debug.Stack()), "addFingerprint") { // A lagging replica applies the revocation in this read.
			revokeToken()
		}
	}}
	body := strings.NewReader(encodeJSON(t, client.Transaction{Operations: operations}))
	request, recorder := newHandlerRequest(ctx, secret, http.MethodPost, "/v1/transactions?dry_run=true", body), httptest.NewRecorder()
	request.Header.Set("Idempotency-Key", "key")
	request.Header.Set(client.FingerprintHeader, "files")
	f.handler.ServeHTTP(recorder, request)
	require.Equal(t, http.StatusUnauthorized, recorder.Code, recorder.Body)
}
