package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// Commit takes no ticket, so the replica is in the position of one that applies what another has admitted.
func TestBulkLoadDoesNotMakeSmallRequestsLarge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	token := &client.Token{Name: "blue", Role: client.RoleTenant, Tenant: "blue", SecretHash: client.HashTokenSecret("secret")}
	c.commit(append(listTopology(), client.Operation{Type: client.OperationTokenCreate, Token: token})...)
	r, command := c.replicas[0], intent.Command{}
	r.ReadLocal(func(state *intent.State) { command.Actor, _ = state.Authenticate("secret", time.Now()) })
	for index := range 9000 {
		command.Operations = append(command.Operations, newAllowRule("blue", fmt.Sprint("rule-", index)))
	}
	// The name of another tenant makes the applier execute the transaction again.
	command.Operations = append(command.Operations,
		client.Operation{Type: client.OperationPeeringRequest, Tenant: "blue", A: "blue/main", B: "red/main"})
	r.FairQueue().MarkFlooding("blue")
	_, err := retryUntilAvailable(t, func() (uint64, error) { return r.Commit(t.Context(), command) })
	require.NoError(t, err)
	for _, class := range []admission.Class{admission.ClassPreparation, admission.ClassWrite} {
		_, err = r.FairQueue().Acquire(t.Context(), admission.Request{
			AccountKey: admission.AccountKey{Tenant: "blue", Class: class}, Estimate: 6 * time.Microsecond, MustNotWait: true,
		})
		require.NoError(t, err, class)
	}
}

func TestNewTenantDoesNotInheritThrottling(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	fairQueue := c.replicas[0].FairQueue()
	for _, tenant := range []string{"blue", "red"} {
		fairQueue.AddCharge(admission.Charge{AccountKey: admission.AccountKey{Tenant: tenant, Class: admission.ClassRead}, Cost: time.Minute})
		fairQueue.MarkFlooding(tenant)
	}
	c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "blue"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "blue"})
	require.False(t, fairQueue.IsFlooding("blue"))
	for _, usage := range fairQueue.ListTopUsage(10) {
		require.Equal(t, usage.Tenant == "red", usage.Shares[admission.ClassRead] > 0, usage.Tenant)
	}
}
