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
		commit := func(operations ...client.Operation) {
			result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
			require.NoError(t, err)
			expected[result.Version], _, err = state.MeasureTenantRequirements(intent.SystemActor, "blue", state.Version())
			require.NoError(t, err)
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
			actual, _, err := state.MeasureTenantRequirements(intent.SystemActor, "blue", version)
			require.NoError(t, err)
			require.Equal(t, expected[version], actual, "level %d, version %d", level, version)
		}
	}
}
