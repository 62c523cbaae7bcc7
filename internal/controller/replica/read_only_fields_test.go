package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

func TestKeyedRequestWithEffectiveMTUIsRetriedAcrossTheRaise(t *testing.T) {
	c := startCluster(t, 1, intent.NewStateAtLevel(intent.Level1))
	commitTenant := func(tenant string) (uint64, error) {
		networks := []client.Network{{Name: "main", CIDR: "10.0.0.0/24", EffectiveMTU: 1400}}
		return retryUntilAvailable(t, func() (uint64, error) {
			result, err := c.replicas[0].CommitRequest(t.Context(), intent.Command{Actor: intent.SystemActor, IdempotencyKey: "key",
				Operations: []client.Operation{{Type: client.OperationTenantCreate, Tenant: tenant, Networks: networks}}})
			return result.Version, err
		})
	}
	expectedVersion, err := commitTenant("acme")
	require.NoError(t, err)
	for level := intent.Level2; level <= intent.MaxFeatureLevel; level++ {
		c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: level})
		version, err := commitTenant("acme")
		require.NoError(t, err)
		require.Equal(t, expectedVersion, version)
		_, err = commitTenant("globex")
		require.ErrorContains(t, err, "different operations")
	}
}

func TestRefusalForTheFeatureLevelLeavesItsKeyUnused(t *testing.T) {
	c := startCluster(t, 1, intent.NewStateAtLevel(intent.Level2))
	c.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
	commitUpdate := func(key string, updateFields ...string) (uint64, error) {
		return retryUntilAvailable(t, func() (uint64, error) {
			result, err := c.replicas[0].CommitRequest(t.Context(), intent.Command{Actor: intent.SystemActor, IdempotencyKey: key, Operations: []client.Operation{
				{Type: client.OperationTenantUpdate, Tenant: "acme", Quota: &client.Quota{MaxPorts: 1}, UpdateFields: updateFields},
			}})
			return result.Version, err
		})
	}
	for _, key := range []string{"retried", "replaced"} {
		_, err := commitUpdate(key, "max_ports")
		require.ErrorContains(t, err, "requires feature level 3")
	}
	_, err := commitUpdate("replaced")
	require.NoError(t, err)

	c.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level3})
	_, err = commitUpdate("replaced", "max_ports")
	require.ErrorContains(t, err, "different operations")
	expectedVersion, err := commitUpdate("retried", "max_ports")
	require.NoError(t, err)
	version, err := commitUpdate("retried", "max_ports")
	require.NoError(t, err)
	require.Equal(t, expectedVersion, version)
	testutil.ExpectKnownBug(t, "duplicate-of-refused-request-commits", version == 0)
}
