package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/testutil"
)

func TestFloodingTenantIsRefusedBeforeItsBodyIsRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	fairQueue := f.restartWithFairQueue()
	f.transport.ExpectContinueTimeout = time.Hour
	testutil.WaitUntil(t, "a request is refused without its body", func() bool {
		fairQueue.MarkFlooding("acme")
		fairQueue.AddCharge(admission.Charge{AccountKey: admission.AccountKey{Tenant: "acme", Class: admission.ClassPreparation}, Cost: time.Second})
		body := strings.NewReader(strings.Repeat(" ", 1<<20))
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.Replicas[0].URL+"/v1/transactions", body)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + f.tokens[client.RoleTenant]}, "Expect": {"100-continue"}}
		var isBodyRequested atomic.Bool
		trace := &httptrace.ClientTrace{Got100Continue: func() { isBodyRequested.Store(true) }}
		actual, err := f.transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(t.Context(), trace)))
		require.NoError(t, err)
		defer actual.Body.Close()
		return actual.StatusCode == http.StatusTooManyRequests && !isBodyRequested.Load()
	})
}

func TestOnlyTenantTokensPayForTheHostsOfAWideNetwork(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addResources(10)
	var moves []client.Operation
	for index := range 1000 {
		name := fmt.Sprint("item-", index)
		moves = append(moves, client.Operation{Type: client.OperationPortMove, Tenant: "acme", Name: name, Host: name})
	}
	f.commit(moves...)
	measureCharge := func(role, rule string) float64 {
		before := f.getWorkSeconds("write")
		deletion := client.Transaction{Operations: []client.Operation{{Type: client.OperationRuleDelete, Tenant: "acme", Name: rule}}}
		require.Equal(t, http.StatusOK, f.send(f.tokens[role], http.MethodPost, "/v1/transactions", encodeJSON(t, deletion)).status)
		return f.getWorkSeconds("write") - before
	}
	require.Less(t, measureCharge(client.RoleAdministrator, "large-0"), 0.0001)
	require.Greater(t, measureCharge(client.RoleTenant, "large-1"), 0.001)
}
