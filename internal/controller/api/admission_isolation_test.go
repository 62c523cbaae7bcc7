package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/testutil"
)

func TestFloodingTenantRevokesAfterAnUnforeseenCost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.commit(newRulePut("acme", "first", client.ActionAllow), newRulePut("acme", "second", client.ActionAllow))
	fairQueue, token := f.restartWithFairQueue(), f.tokens[client.RoleTenant]
	key := admission.AccountKey{Tenant: "acme"}
	for range 3 { // Repeated stalls make the tenant flood, and close its queue, for two minutes.
		fairQueue.AddCharge(admission.Charge{AccountKey: key, Cost: time.Second, ApplierCost: time.Second})
	}
	deletion := []client.Operation{{Type: client.OperationRuleDelete, Tenant: "acme", Name: "first"}}
	actual := f.send(token, http.MethodPost, "/v1/transactions", encodeJSON(t, client.Transaction{Operations: deletion}))
	require.Equal(t, http.StatusOK, actual.status, actual.body)
	deletion[0].Name = "second"
	request := []client.Operation{{Type: client.OperationPeeringRequest, Tenant: "acme", A: "acme/acme-network", B: "globex/globex-network"}}
	assert.Equal(t, []int{429, 429}, f.sendBatch(token, request, deletion), "the cost of a peering is hidden")
	assert.Equal(t, []int{200}, f.sendBatch(token, deletion))

	body := encodeJSON(t, client.Transaction{Operations: deletion})
	for range 20 {
		f.send(token, http.MethodPost, "/v1/transactions", body)
	}
	testutil.WaitUntil(t, "a revocation that is retried without a pause reaches the state machine", func() bool {
		return f.send(token, http.MethodPost, "/v1/transactions", body).status == http.StatusNotFound
	})
}
