package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
)

// sendBatch commits transactions in a new session, and returns the status of each.
func (f *fixture) sendBatch(token string, transactions ...[]client.Operation) (statuses []int) {
	var session client.Session
	require.NoError(f.t, json.Unmarshal([]byte(f.send(token, http.MethodPost, "/v1/sessions", "").body), &session))
	batch := client.Batch{Session: session.ID, Sequence: 1}
	for _, operations := range transactions {
		batch.Transactions = append(batch.Transactions, client.Transaction{Operations: operations})
	}
	actual := f.send(token, http.MethodPost, "/v1/batches", encodeJSON(f.t, batch))
	require.Equal(f.t, http.StatusOK, actual.status, actual.body)
	var body client.BatchResults
	require.NoError(f.t, json.Unmarshal([]byte(actual.body), &body))
	for _, result := range body.Results {
		statuses = append(statuses, http.StatusOK)
		if result.Error != nil {
			statuses[len(statuses)-1] = result.Error.Status
		}
	}
	return statuses
}

func TestBatchIsBoundedByItsImpliedCost(t *testing.T) {
	t.Parallel()
	newPeering := func(operationType string) []client.Operation {
		return []client.Operation{{Type: operationType, Tenant: "acme", A: "acme/acme-network", B: "acme/large"}}
	}
	for name, test := range map[string]struct {
		role         string
		transactions [][]client.Operation
	}{
		"rejected deletions": {client.RoleTenant, [][]client.Operation{{
			{Type: client.OperationNetworkDelete, Tenant: "acme", Name: "empty"}, newRulePut("acme", "conflicting", client.ActionDeny),
		}}},
		"peerings": {client.RoleTenant, [][]client.Operation{newPeering(client.OperationPeeringCreate), newPeering(client.OperationPeeringDelete)}},
		"bindings": {client.RoleAdministrator, [][]client.Operation{
			{{Type: client.OperationPortMove, Tenant: "acme", Name: "moved", Host: hostName}},
			{{Type: client.OperationPortUnbind, Tenant: "acme", Name: "moved"}},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.createLargeNetwork(9000)
			f.commit(client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "moved", Network: "large"}},
				client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "empty", CIDR: "10.2.0.0/24"}})
			fairQueue := f.restartWithFairQueue()
			statuses := f.sendBatch(f.tokens[test.role], slices.Repeat(test.transactions, 60)...)
			index := slices.Index(statuses, http.StatusTooManyRequests)
			require.Positive(t, index)
			require.Equal(t, []int{http.StatusTooManyRequests}, slices.Compact(statuses[index:]))
			if name == "rejected deletions" {
				require.False(t, fairQueue.IsFlooding("acme"))
			}
		})
	}
}

func TestLongBatchOfCheapChangesIsAdmitted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.createLargeNetwork(2000)
	var transactions [][]client.Operation
	for index := range 500 {
		port := &client.Port{Name: fmt.Sprint("port-", index), Network: "large", Host: hostName}
		transactions = append(transactions, newRulePuts("large", 1), []client.Operation{{Type: client.OperationPortCreate, Tenant: "acme", Port: port}})
	}
	require.Equal(t, []int{http.StatusOK}, slices.Compact(f.sendBatch(f.Token, transactions...)))
}

func TestRefusalInABatchSpreadsOnlyToDependentTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.commit(client.Operation{Type: client.OperationHostCreate, Name: "spare", TunnelAddress: "192.0.2.1"})
	// A large request stays in progress, so the next one is refused.
	_, err := f.restartWithFairQueue().Acquire(t.Context(), admission.Request{
		AccountKey: admission.AccountKey{Tenant: "initech", Origin: admission.OriginAdministrator}, Estimate: time.Second,
	})
	require.NoError(t, err)
	newToken := func(tenant string) []client.Operation {
		token := &client.Token{Name: tenant, Role: client.RoleTenant, Tenant: tenant, SecretHash: client.HashTokenSecret(tenant)}
		return []client.Operation{{Type: client.OperationTokenCreate, Token: token}}
	}
	steps := []struct {
		operations     []client.Operation
		expectedStatus int
	}{
		{[]client.Operation{{Type: client.OperationHostFence, Name: hostName}}, 200},
		{append([]client.Operation{{Type: client.OperationHostUnfence, Name: "spare"}}, newRulePuts("acme-network", 1000)...), 429},
		{newToken("acme"), 429},
		{newToken("globex"), 200},
		{[]client.Operation{newRulePut("globex", "new", client.ActionAllow)}, 200},
		{[]client.Operation{{Type: client.OperationHostFence, Name: hostName}}, 200},
		{[]client.Operation{{Type: client.OperationHostFence, Name: "spare"}}, 429},
	}
	var transactions [][]client.Operation
	var expected []int
	for _, step := range steps {
		transactions, expected = append(transactions, step.operations), append(expected, step.expectedStatus)
	}
	assert.Equal(t, expected, f.sendBatch(f.Token, transactions...))
	assert.Equal(t, []int{200, 429, 429, 429, 429}, f.sendBatch(f.Token,
		[]client.Operation{newRulePut("globex", "new", client.ActionAllow)}, newRulePuts("acme-network", 1000), newToken("acme"),
		[]client.Operation{{Type: client.OperationTokenDelete, Name: "acme"}},
		[]client.Operation{{Type: client.OperationHostDecommission, Name: hostName}}))
}

func TestReferenceInABatchKeepsItsOrderWithTheNamedResource(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := f.restartWithFairQueue().Acquire(t.Context(), admission.Request{
		AccountKey: admission.AccountKey{Tenant: "initech", Origin: admission.OriginAdministrator}, Estimate: time.Second,
	})
	require.NoError(t, err)
	newPeering := func(operationType, tenant, peer string) client.Operation {
		return client.Operation{Type: operationType, Tenant: tenant, A: tenant + "/" + tenant + "-network", B: peer + "/" + peer + "-network"}
	}
	request, outgoingRequest := newPeering(client.OperationPeeringRequest, "globex", "acme"), newPeering(client.OperationPeeringRequest, "acme", "globex")
	deletion := client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"}
	namingRule := newRulePut("globex", "naming", client.ActionAllow)
	namingRule.RemoteNetworkName = "acme/acme-network"
	hostCreation := client.Operation{Type: client.OperationHostCreate, Name: "spare", TunnelAddress: "192.0.2.1"}
	newMove := func(tenant, host string) client.Operation {
		return client.Operation{Type: client.OperationPortMove, Tenant: tenant, Name: tenant + "-port", Host: host}
	}
	for name, test := range map[string]struct {
		refused, later client.Operation
		expectedStatus int
	}{
		"request after a tenant's deletion":  {deletion, request, 429},
		"rule after a tenant's deletion":     {deletion, namingRule, 429},
		"request after a network's deletion": {client.Operation{Type: client.OperationNetworkDelete, Tenant: "acme", Name: "acme-network"}, request, 429},
		"request after a network's creation": {
			client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "acme-network"}}, request, 429,
		},
		"tenant's deletion after a request":  {outgoingRequest, client.Operation{Type: client.OperationTenantDelete, Tenant: "globex"}, 429},
		"network's deletion after a request": {outgoingRequest, client.Operation{Type: client.OperationNetworkDelete, Tenant: "globex", Name: "globex-network"}, 429},
		"acceptance after a request":         {outgoingRequest, newPeering(client.OperationPeeringAccept, "globex", "acme"), 429},
		"rule after an acceptance":           {newPeering(client.OperationPeeringAccept, "acme", "globex"), namingRule, 429},
		"move after a host's creation":       {hostCreation, newMove("globex", "spare"), 429},
		"new port after a host's creation": {
			hostCreation, client.Operation{Type: client.OperationPortCreate, Tenant: "globex", Port: &client.Port{Host: "spare"}}, 429,
		},
		"target's rule after a request":   {outgoingRequest, newRulePut("globex", "new", client.ActionAllow), 200},
		"request after the target's rule": {newRulePut("acme", "new", client.ActionAllow), request, 200},
		"two moves to one host":           {newMove("acme", hostName), newMove("globex", hostName), 200},
	} {
		assert.Equal(t, []int{429, test.expectedStatus},
			f.sendBatch(f.Token, append(newRulePuts("acme-network", 1000), test.refused), []client.Operation{test.later}), name)
	}
}

func TestScaleOutToNewHostsIsNotRefused(t *testing.T) {
	t.Parallel()
	const batchCount, batchLength = 4, 100
	f := newFixture(t)
	f.createLargeNetwork(9000)
	var hosts []client.Operation
	var transactions [][]client.Operation
	for index := range batchCount * batchLength {
		name := fmt.Sprint("new-", index)
		hosts = append(hosts, client.Operation{Type: client.OperationHostCreate, Name: name, TunnelAddress: fmt.Sprint("127.1.0.1:", 1000+index)})
		port := &client.Port{Name: name, Network: "large", Host: name}
		transactions = append(transactions, []client.Operation{{Type: client.OperationPortCreate, Tenant: "acme", Port: port}})
	}
	f.commit(hosts...)
	for batch := range slices.Chunk(transactions, batchLength) {
		batch = append(slices.Clip(batch), []client.Operation{newRulePut("globex", "light", client.ActionAllow)}) // It makes the fair queue pace.
		require.Equal(t, []int{http.StatusOK}, slices.Compact(f.sendBatch(f.Token, batch...)))
	}
}
