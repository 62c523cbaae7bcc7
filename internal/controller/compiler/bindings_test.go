package compiler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestEntryHasTunnelMTUAndTheMovesSinceLevel3(t *testing.T) {
	state := intent.NewStateAtLevel(intent.Level2)
	incremental := New(state)
	const networkID, portID = 5, 6
	commit := func(operations ...client.Operation) flowtable.Port {
		result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: operations})
		require.NoError(t, err)
		incremental.Compile(result.Change)
		require.Equal(t, New(state).GetSegment(networkID).Digest(), incremental.GetSegment(networkID).Digest())
		entry, _ := incremental.GetSegment(networkID).Get(flowtable.Key{Kind: flowtable.KindPort, ID: portID})
		decoded, err := entry.Decode()
		require.NoError(t, err)
		return decoded.(flowtable.Port)
	}
	newMove := func(host string) client.Operation {
		return client.Operation{Type: client.OperationPortMove, Tenant: "acme", Name: "p", Host: host}
	}
	port := commit(
		client.Operation{Type: client.OperationHostCreate, Name: "h1", TunnelAddress: "192.0.2.1"},
		client.Operation{Type: client.OperationHostCreate, Name: "h2", TunnelAddress: "192.0.2.2"},
		client.Operation{Type: client.OperationHostCreate, Name: "h3", TunnelAddress: "192.0.2.3"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
		client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "p", Network: "web", Host: "h1"}},
		newMove("h2"), newMove("h3"), client.Operation{Type: client.OperationHostUpdate, Name: "h3", TunnelMTU: 1430})
	require.Zero(t, port.MoveCount+uint64(len(port.EarlierBindings)))

	port = commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level3})
	require.EqualValues(t, 1430, port.Bindings[0].TunnelMTU)
	port = commit(client.Operation{Type: client.OperationHostUpdate, Name: "h3", TunnelMTU: 8930})
	require.EqualValues(t, 8930, port.Bindings[0].TunnelMTU)
	port = commit(newMove("h1"))
	require.Equal(t, []uint64{1, 3, 2}, []uint64{port.MoveCount, port.PreviousBinding.HostID, port.EarlierBindings[0].HostID})
}
