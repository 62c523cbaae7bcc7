package replica_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

func TestLaterChangesDoNotAlterTheRequirementsOfACursor(t *testing.T) {
	for level := intent.Level1; level <= intent.MaxFeatureLevel; level++ {
		state, random := intent.NewStateAtLevel(level), rand.New(rand.NewPCG(1, 2))
		expected := map[uint64][]intent.Requirement{}
		listRequirements := func(lastVersion uint64) []intent.Requirement {
			scope, _, err := state.ResolveTenantScope(intent.SystemActor, "blue", lastVersion)
			require.NoError(t, err)
			return state.ListRequirements(scope)
		}
		commit := func(operations ...client.Operation) {
			result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
			require.NoError(t, err)
			expected[result.Version] = listRequirements(result.Version)
		}
		commit(listTopology()...)
		for index := range 4 {
			name := strconv.Itoa(index)
			commit(client.Operation{Type: client.OperationNetworkCreate, Tenant: "blue", Network: &client.Network{Name: name, CIDR: "10.9.0.0/24"}},
				client.Operation{Type: client.OperationPortCreate, Tenant: "blue", Port: &client.Port{Name: name, Network: name, Host: "h" + name}})
		}
		for index := range 50 {
			operation := newAllowRule("red", strconv.Itoa(index))
			if network := random.IntN(6); network < 4 {
				operation.Tenant, operation.Rule.Network = "blue", strconv.Itoa(network)
			}
			commit(operation)
		}
		for version := uint64(1); version <= state.Version(); version++ {
			require.Equal(t, expected[version], listRequirements(version), "level %d, version %d", level, version)
		}
	}
}
