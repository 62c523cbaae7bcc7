package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

const largeRuleCount = 300

func listLargeTransaction(action string) (operations []client.Operation) {
	for index := range largeRuleCount {
		operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: "blue", Rule: &client.Rule{
			Name: fmt.Sprint(action, index), Network: "main", Direction: client.DirectionIngress, Priority: 1 + index, Action: action,
		}})
	}
	return operations
}

func getApplierWork(r *testReplica) (work intent.Work) {
	r.ReadLocal(func(state *intent.State) { work = state.GetWork() })
	return work
}

func TestLargeTransactionIsPreparedOnEveryReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.commit(listTopology()...)
	// A stalled replica misses a preparation by design, and must still have the same result.
	testutil.WaitUntil(t, "no applier executes the transaction", func() bool {
		var work intent.Work
		for _, replica := range c.replicas {
			work -= getApplierWork(replica)
		}
		version := c.commit(listLargeTransaction(client.ActionAllow)...)
		for _, replica := range c.replicas {
			require.NoError(t, replica.WaitForVersion(t.Context(), version))
			require.Equal(t, c.replicas[0].GetHashChain().GetHash(version), replica.GetHashChain().GetHash(version))
			work += getApplierWork(replica)
		}
		return work < 2000*largeRuleCount
	})

	expected := c.replicas[0].GetHashChain()
	c.stops[2]()
	c.startReplica(2) // It replays the log without preparations.
	require.NoError(t, c.replicas[2].WaitForVersion(t.Context(), expected.Version()))
	require.Equal(t, expected.GetLastHash(), c.replicas[2].GetHashChain().GetHash(expected.Version()))
}

func TestLargeReadsAndRejectionsBypassTheApplier(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	replica := c.replicas[0]
	c.commit(listTopology()...)
	c.commit(listLargeTransaction(client.ActionAllow)...)
	expectedWork := getApplierWork(replica)
	hosts, err := retryUntilAvailable(t, func() ([]string, error) {
		command := intent.Command{Actor: intent.SystemActor, Operations: listLargeTransaction(client.ActionAllow)}
		hosts, _, err := replica.DryRunAtVersion(t.Context(), command)
		return hosts, err
	})
	require.NoError(t, err)
	require.Equal(t, []string{"h0", "h1"}, hosts)
	requireConflict := func(key string) {
		command := intent.Command{Actor: intent.SystemActor, IdempotencyKey: key, Operations: listLargeTransaction(client.ActionDeny)}
		_, err := retryUntilAvailable(t, func() (uint64, error) { return replica.Commit(t.Context(), command) })
		require.ErrorContains(t, err, "conflicts with")
	}
	requireConflict("")
	require.Equal(t, expectedWork, getApplierWork(replica))

	key := rand.Text()
	requireConflict(key)
	replica.ReadTenant("blue", intent.SystemActor, func(state *intent.State) {
		c.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "blue"})
		policy, err := state.GetPolicy(intent.SystemActor, "blue")
		require.NoError(t, err)
		require.Len(t, policy.Rules, largeRuleCount)
	})
	requireConflict(key) // The first result is stored.
}
