package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestTokenExpiryMustBeAValidTimeInUTC(t *testing.T) {
	testutil.Simulate(t, testTokenExpiryMustBeAValidTimeInUTC)
}

func testTokenExpiryMustBeAValidTimeInUTC(t *testing.T) {
	f := newFixture(t)
	for name, text := range map[string]string{"late": "9999-12-31T23:59:59-05:00", "early": "0000-01-01T00:00:00+05:00"} {
		token := &client.Token{Name: name, Role: client.RoleJoin, SecretHash: client.HashTokenSecret(name)}
		require.NoError(t, token.ExpiresAt.UnmarshalText([]byte(text)))
		operations := []client.Operation{{Type: client.OperationTokenCreate, Token: token}}

		actual := f.send(f.Token, http.MethodPost, "/v1/transactions", encodeJSON(t, client.Transaction{Operations: operations}))
		assert.Equal(t, "token.expires_at", actual.problem.Field)
		assert.Equal(t, []int{http.StatusBadRequest}, f.sendBatch(f.Token, operations))
	}
}

func (f *fixture) createSpareHost() {
	f.commit(client.Operation{Type: client.OperationHostCreate, Name: "spare", TunnelAddress: "192.0.2.1"})
}

func TestPortCannotBeBoundToAFencedHost(t *testing.T) {
	testutil.Simulate(t, testPortCannotBeBoundToAFencedHost)
}

func testPortCannotBeBoundToAFencedHost(t *testing.T) {
	f := newFixture(t)
	f.createSpareHost()
	editPort := func(operationType, host string) []client.Operation {
		return []client.Operation{{Type: operationType, Tenant: "acme", Name: "acme-port", Host: host}}
	}
	move, options := editPort(client.OperationPortMove, "spare"), client.CommitOptions{IdempotencyKey: "move"}
	fence := []client.Operation{{Type: client.OperationHostFence, Name: "spare"}}
	first, err := f.Client.CommitWithOptions(t.Context(), move, options)
	require.NoError(t, err)
	f.commit(editPort(client.OperationPortMove, hostName)[0], editPort(client.OperationMigrationBegin, "spare")[0], fence[0])

	retry, err := f.Client.CommitWithOptions(t.Context(), move, options)
	require.NoError(t, err)
	require.Equal(t, first.Version, retry.Version)
	_, err = f.Client.Commit(t.Context(), move...)
	require.Contains(t, requireProblem(t, err, "state_conflict").Detail, "fenced")
	require.Equal(t, []int{409, 200, 409, 409, 200, 200, 200, 200}, f.sendBatch(f.Token,
		editPort(client.OperationMigrationComplete, ""), editPort(client.OperationMigrationAbort, ""),
		editPort(client.OperationMigrationBegin, "spare"),
		[]client.Operation{{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "new", Network: "acme-network", Host: "spare"}}},
		[]client.Operation{{Type: client.OperationHostUnfence, Name: "spare"}}, move, move, fence))
	f.commit(move...) // The port is already there.
}

func TestDesiredVerdictOfATraceIncludesAFence(t *testing.T) {
	testutil.Simulate(t, testDesiredVerdictOfATraceIncludesAFence)
}

func testDesiredVerdictOfATraceIncludesAFence(t *testing.T) {
	f := newFixture(t)
	f.createSpareHost()
	for _, port := range []client.Port{{Name: "local", IP: "10.0.0.8", Host: hostName}, {Name: "remote", IP: "10.0.0.9", Host: "spare"}} {
		port.Network = "acme-network"
		f.commit(client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &port})
	}
	f.commit(client.Operation{Type: client.OperationHostFence, Name: hostName})
	for _, test := range []struct{ port, destinationIP, expectedReason string }{
		{"acme-port", "10.0.0.9", "fenced_host"}, {"acme-port", "10.0.0.8", ""}, {"remote", "10.0.0.8", ""},
	} {
		trace, err := f.Client.Trace(t.Context(), "acme",
			client.TraceRequest{Port: test.port, DestinationIP: test.destinationIP, Protocol: client.ProtocolICMP})
		require.NoError(t, err)
		assert.Equal(t, test.expectedReason, trace.Desired.Reason)
		assert.Equal(t, test.expectedReason == "", trace.Desired.Verdict == client.VerdictDeliver)
	}

	var tenantTraces []string
	for destinationIP, portName := range map[string]string{"10.0.0.8": "acme/local", "10.0.0.9": "acme/remote"} {
		trace, err := f.NewClient(f.tokens[client.RoleTenant]).Trace(t.Context(), "acme",
			client.TraceRequest{Port: "acme-port", DestinationIP: destinationIP, Protocol: client.ProtocolICMP})
		require.NoError(t, err)
		assert.Equal(t, client.VerdictUnknown, trace.Desired.Verdict)
		tenantTraces = append(tenantTraces, strings.ReplaceAll(encodeJSON(t, trace), portName, ""))
	}
	assert.Equal(t, tenantTraces[0], tenantTraces[1], "a tenant's trace depends on the destination's host")

	f.commit(client.Operation{Type: client.OperationMigrationBegin, Tenant: "acme", Name: "acme-port", Host: "spare"})
	trace, err := f.Client.Trace(t.Context(), "acme", client.TraceRequest{Port: "acme-port", DestinationIP: "10.0.0.9", Protocol: client.ProtocolICMP})
	require.NoError(t, err)
	assert.Equal(t, client.VerdictDeliver, trace.Desired.Verdict, "the port can send on the target of its migration")
	assert.Equal(t, "spare", trace.Source.Host)
}

func TestRouteWithoutABodyRefusesUnknownFields(t *testing.T) {
	testutil.Simulate(t, testRouteWithoutABodyRefusesUnknownFields)
}

func testRouteWithoutABodyRefusesUnknownFields(t *testing.T) {
	f := newFixture(t)
	for body, expectedStatus := range map[string]int{"": 200, "{}": 200, "\n": 200, `{"dry_run":true}`: 400} {
		assert.Equal(t, expectedStatus, f.send(f.Token, http.MethodPost, "/v1/sessions", body).status, body)
	}
}

func TestFencedHostIsEvaluatedWhenTheTransactionIsApplied(t *testing.T) {
	testutil.Simulate(t, testFencedHostIsEvaluatedWhenTheTransactionIsApplied)
}

func testFencedHostIsEvaluatedWhenTheTransactionIsApplied(t *testing.T) {
	f := newFixture(t)
	f.createSpareHost()
	move := []client.Operation{{Type: client.OperationPortMove, Tenant: "acme", Name: "acme-port", Host: "spare"}}
	for _, operationType := range []string{client.OperationHostFence, client.OperationHostUnfence} {
		f.commit(client.Operation{Type: operationType, Name: "spare"})
		_, err := f.Client.CommitWithOptions(t.Context(), move, client.CommitOptions{IdempotencyKey: "move"})
		assert.True(t, client.HasStatus(err, http.StatusConflict), "after %s", operationType)
	}
	move[0].Tenant, move[0].Name = "globex", "globex-port"
	rejectedFence := []client.Operation{{Type: client.OperationHostFence, Name: "spare", ExpectedID: new(uint64(0))}}
	assert.Equal(t, []int{412, 200}, f.sendBatch(f.Token, rejectedFence, move))
}
