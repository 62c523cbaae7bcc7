package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A hookReader calls beforeRead in each Read.
type hookReader struct {
	io.Reader
	beforeRead func()
}

func (r hookReader) Read(data []byte) (int, error) {
	r.beforeRead()
	return r.Reader.Read(data)
}

// A hookContext calls beforeValue in each Value. A handler's first call follows its local authentication.
type hookContext struct {
	context.Context
	beforeValue func()
}

func (c hookContext) Value(key any) any {
	c.beforeValue()
	return c.Context.Value(key)
}

func newHandlerRequest(ctx context.Context, token, method, target string, body io.Reader) *http.Request {
	request := httptest.NewRequestWithContext(ctx, method, target, body)
	request.Header.Set("Authorization", "Bearer "+token)
	return request
}

// callHandler requires restartWithFairQueue.
func (f *fixture) callHandler(ctx context.Context, token, method, target string, body io.Reader) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.handler.ServeHTTP(recorder, newHandlerRequest(ctx, token, method, target, body))
	return recorder
}

func TestTokenRevokedBeforeTheBodyArrivesIsRefused(t *testing.T) {
	testutil.Simulate(t, testTokenRevokedBeforeTheBodyArrivesIsRefused)
}

func testTokenRevokedBeforeTheBodyArrivesIsRefused(t *testing.T) {
	f := newFixture(t)
	routes, bodies := f.listDocumentedRoutes(), map[string]string{}
	targets, secrets := map[string]string{}, map[string]string{}
	for _, route := range routes {
		targets[route.ID], bodies[route.ID] = f.buildRequest(route, "acme")
		secrets[route.ID] = f.createToken(client.Token{Name: route.ID, Role: client.RoleAdministrator})
	}
	f.restartWithFairQueue()
	for _, route := range routes {
		if route.RequestBody == nil {
			continue
		}
		revokeToken := sync.OnceFunc(func() { f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: route.ID}) })
		body := hookReader{strings.NewReader(bodies[route.ID]), revokeToken}
		actual := f.callHandler(t.Context(), secrets[route.ID], route.method, targets[route.ID], body)
		assert.Equal(t, http.StatusUnauthorized, actual.Code, route.ID)
	}
	require.Len(t, f.replica.Consensus().GetMembers(), 1)
}

// sendOperations is commit for a replica that restartWithFairQueue has started.
func (f *fixture) sendOperations(operations ...client.Operation) {
	actual := f.send(f.Token, http.MethodPost, "/v1/transactions", encodeJSON(f.t, client.Transaction{Operations: operations}))
	require.Equal(f.t, http.StatusOK, actual.status, actual.body)
}

func TestReusedSecretDoesNotKeepTheDeletedTokensRole(t *testing.T) {
	testutil.Simulate(t, testReusedSecretDoesNotKeepTheDeletedTokensRole)
}

func testReusedSecretDoesNotKeepTheDeletedTokensRole(t *testing.T) {
	for target, expectedStatus := range map[string]int{"/v1/tokens": http.StatusForbidden, "/v1/snapshot": http.StatusUnauthorized} {
		f := newFixture(t)
		secret := f.createToken(client.Token{Name: "demoted", Role: client.RoleAdministrator})
		f.restartWithFairQueue()
		ctx := hookContext{t.Context(), sync.OnceFunc(func() { f.demoteToken("demoted", secret) })}
		assert.Equal(t, expectedStatus, f.callHandler(ctx, secret, http.MethodGet, target, nil).Code, target)
	}
}

func (f *fixture) demoteToken(name, secret string) {
	token := &client.Token{Name: name, Role: client.RoleReadOnly, SecretHash: client.HashTokenSecret(secret)}
	f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: name},
		client.Operation{Type: client.OperationTokenCreate, Token: token})
}

func TestStreamsEndWhenTheirSecretIsReused(t *testing.T) {
	testutil.Simulate(t, testStreamsEndWhenTheirSecretIsReused)
}

func testStreamsEndWhenTheirSecretIsReused(t *testing.T) {
	f := newFixture(t)
	// The line of the absent version shows that the wait has begun.
	wait, err := f.openRequest(http.MethodPost, "/v1/enforcement?wait=10m", fmt.Sprintf(`{"versions":[9999,%d]}`, f.versions["acme"]))
	require.NoError(t, err)
	watch, err := f.openRequest(http.MethodGet, "/v1/watch", "")
	require.NoError(t, err)
	f.demoteToken("acme-token", f.tokens[client.RoleTenant])
	for _, stream := range []*http.Response{wait, watch} {
		defer stream.Body.Close()
		readErrors := make(chan error, 1)
		go func() {
			_, err := io.Copy(io.Discard, stream.Body)
			readErrors <- err
		}()
		require.NoError(t, testutil.Receive(t, readErrors))
	}
}

func TestEnrollmentWithACollidingBodyHashGetsNoCertificate(t *testing.T) {
	testutil.Simulate(t, testEnrollmentWithACollidingBodyHashGetsNoCertificate)
}

func testEnrollmentWithACollidingBodyHashGetsNoCertificate(t *testing.T) {
	for _, tokenHost := range []string{"", "host-2"} {
		f := newFixture(t)
		f.commit(client.Operation{Type: client.OperationHostCreate, Name: "host-1", TunnelAddress: "192.0.2.11"})
		token := client.Token{Name: "join", Role: client.RoleJoin, Host: tokenHost, ExpiresAt: time.Now().Add(time.Hour)}
		installer := f.NewClient(f.createToken(token))
		_, signingRequest, err := pki.NewSigningRequest()
		require.NoError(t, err)
		// The first 64 bits of the SHA-256 of these two commands are equal.
		_, err = installer.Enroll(t.Context(), client.EnrollmentRequest{
			Name: "host-2", Rack: "rr-ldbjjlpmnahaknng", TunnelAddress: "192.0.2.12", SigningRequest: string(signingRequest),
		})
		require.NoError(t, err)
		_, err = installer.Enroll(t.Context(), client.EnrollmentRequest{
			Name: "host-1", Rack: "rr-gdfcjoehhijleamj", TunnelAddress: "192.0.2.11", SigningRequest: string(signingRequest),
		})
		requireProblem(t, err, "idempotency_key_reused")
	}
}

func TestEnforcedAnswerWithoutQuorumIsLocal(t *testing.T) {
	testutil.Simulate(t, testEnforcedAnswerWithoutQuorumIsLocal)
}

func testEnforcedAnswerWithoutQuorumIsLocal(t *testing.T) {
	f := newFixture(t)
	version := f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "initech"})
	require.NoError(t, f.AddReplica("replica-1").Stop())
	actual := f.send(f.Token, http.MethodGet, fmt.Sprintf("/v1/versions/%d/enforcement", version), "")
	require.JSONEq(t, `{"enforced":true,"pending":[],"local":true}`, actual.body)
	actual = f.send(f.Token, http.MethodPost, "/v1/enforcement", fmt.Sprintf(`{"versions":[%d]}`, version))
	require.Contains(t, actual.body, `"local":true`)
}

func TestBatchWaitReportsTheRevocationOfItsToken(t *testing.T) {
	testutil.Simulate(t, testBatchWaitReportsTheRevocationOfItsToken)
}

func testBatchWaitReportsTheRevocationOfItsToken(t *testing.T) {
	f := newFixture(t)
	token := f.tokens[client.RoleTenant]
	body := encodeJSON(t, newBatch(createSession(t, f.NewClient(token)), 1, newRulePut("acme", "new", client.ActionAllow)))
	responses := make(chan response, 1)
	go func() { responses <- f.send(token, http.MethodPost, "/v1/batches?wait=10m", body) }()
	var rule client.Rule
	testutil.WaitUntil(t, "the batch is committed", func() bool {
		rule, _ = f.Client.GetRule(t.Context(), "acme", "new")
		return rule.Version != 0
	})
	f.commit(client.Operation{Type: client.OperationTokenDelete, Name: "acme-token"})
	actual := testutil.Receive(t, responses).body
	require.Contains(t, actual, fmt.Sprintf(`{"version":%d,"wait_error":{`, rule.Version))
	require.Contains(t, actual, "unauthenticated")
}

func TestTokenExpiredBeforeTheBodyArrivesIsRefused(t *testing.T) {
	testutil.Simulate(t, testTokenExpiredBeforeTheBodyArrivesIsRefused)
}

func testTokenExpiredBeforeTheBodyArrivesIsRefused(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	token := &client.Token{
		Name: "expiring", Role: client.RoleAdministrator, SecretHash: client.HashTokenSecret("secret"), ExpiresAt: time.Now().Add(time.Second),
	}
	f.sendOperations(client.Operation{Type: client.OperationTokenCreate, Token: token})
	body := hookReader{strings.NewReader(encodeJSON(t, f.buildBody("commit_transaction", "acme"))), func() {
		testutil.WaitUntil(t, "the token has expired", func() bool { return time.Now().After(token.ExpiresAt) })
	}}
	require.Equal(t, http.StatusUnauthorized, f.callHandler(t.Context(), "secret", http.MethodPost, "/v1/transactions", body).Code)
}

func TestWriteWithARenewedSecretCanBeRepeated(t *testing.T) {
	testutil.Simulate(t, testWriteWithARenewedSecretCanBeRepeated)
}

func testWriteWithARenewedSecretCanBeRepeated(t *testing.T) {
	f := newFixture(t)
	token := client.Token{Name: "renewed", Role: client.RoleAdministrator}
	secret := f.createToken(token)
	token.SecretHash = client.HashTokenSecret(secret)
	f.restartWithFairQueue()
	body := encodeJSON(t, client.Transaction{Operations: []client.Operation{newRulePut("acme", "new", client.ActionAllow)}})
	renewToken := sync.OnceFunc(func() {
		f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: token.Name},
			client.Operation{Type: client.OperationTokenCreate, Token: &token})
	})
	first := f.callHandler(t.Context(), secret, http.MethodPost, "/v1/transactions", hookReader{strings.NewReader(body), renewToken})
	require.Equal(t, http.StatusServiceUnavailable, first.Code)
	require.Contains(t, first.Body.String(), `"outcome":"refused"`)
	require.Equal(t, http.StatusOK, f.callHandler(t.Context(), secret, http.MethodPost, "/v1/transactions", strings.NewReader(body)).Code)
}
