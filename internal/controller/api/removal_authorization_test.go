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

func TestTokenRevokedDuringTheChecksOfARemovalIsRefused(t *testing.T) {
	testutil.Simulate(t, testTokenRevokedDuringTheChecksOfARemovalIsRefused)
}

func testTokenRevokedDuringTheChecksOfARemovalIsRefused(t *testing.T) {
	f := newFixture(t)
	secret := f.createToken(client.Token{Name: "revoked", Role: client.RoleAdministrator})
	f.AddReplica("second")
	f.restartWithFairQueue()
	revokeToken := sync.OnceFunc(func() { f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: "revoked"}) })
	ctx := hookContext{t.Context(), func() {
		if strings.Contains(string(debug.Stack()), "removeReplica") { // The request has passed its authorization.
			revokeToken()
		}
	}}
	actual := f.callHandler(ctx, secret, http.MethodDelete, "/v1/replicas/second", nil)
	require.Equal(t, http.StatusUnauthorized, actual.Code, actual.Body)
	_, isMember := f.replica.Consensus().GetMembership().FindByName("second")
	require.True(t, isMember)
}

func TestRemovalRejectsEmptyOrRepeatedExpectedID(t *testing.T) {
	testutil.Simulate(t, testRemovalRejectsEmptyOrRepeatedExpectedID)
}

func testRemovalRejectsEmptyOrRepeatedExpectedID(t *testing.T) {
	f := newFixture(t)
	f.AddReplica("second")
	f.restartWithFairQueue()
	for _, values := range [][]string{{""}, {"", "1"}, {"1", "2"}} {
		request, actual := newHandlerRequest(t.Context(), f.Token, http.MethodDelete, "/v1/replicas/second", nil), httptest.NewRecorder()
		request.Header[client.ExpectedReplicaIDHeader] = values
		f.handler.ServeHTTP(actual, request)
		require.Equal(t, http.StatusBadRequest, actual.Code, actual.Body)
		require.Contains(t, actual.Body.String(), client.ExpectedReplicaIDHeader)
	}
	_, isMember := f.replica.Consensus().GetMembership().FindByName("second")
	require.True(t, isMember)
}
