package intent

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

func applyLogged(t *testing.T, state *State, operations ...apitypes.Operation) VersionHash {
	encoded, err := (&Command{Actor: SystemActor, Time: testTime, Operations: operations}).encodeFormat(Level3)
	require.NoError(t, err)
	command, err := DecodeCommand(encoded)
	require.NoError(t, err)
	_, err = state.Apply(command)
	require.NoError(t, err)
	require.Equal(t, state.Version(), state.HashChain().Version())
	return state.HashChain().GetLastHash()
}

func reloadThroughSnapshot(t *testing.T, state *State) *State {
	var encoded bytes.Buffer
	require.NoError(t, state.Snapshot().Encode(&encoded))
	reloaded, err := DecodeSnapshot(&encoded)
	require.NoError(t, err)
	return reloaded
}

func listTenantWithPort(tenant string) []apitypes.Operation {
	return []apitypes.Operation{
		{Type: apitypes.OperationTenantCreate, Tenant: tenant, Networks: []apitypes.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
		{Type: apitypes.OperationPortCreate, Tenant: tenant, Port: &apitypes.Port{Name: "p", Network: "web", MAC: "02:00:00:00:00:01"}},
	}
}

func TestVersionHashesStartAtLevel2AndSurviveSnapshots(t *testing.T) {
	raise := []apitypes.Operation{{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: Level2}}
	// Replicas of all builds must compute these values.
	expected := []string{"", "2cbb491ea7ba6726", "e32fe396478dea0f"}
	for snapshotVersion := range expected {
		state := NewStateAtLevel(Level1)
		var actual []string
		for version, operations := range [][]apitypes.Operation{listTenantWithPort("a"), raise, listTenantWithPort("b")} {
			if version == snapshotVersion {
				state = reloadThroughSnapshot(t, state)
			}
			actual = append(actual, applyLogged(t, state, operations...).String())
		}
		require.Equal(t, expected, actual)
		require.Equal(t, state.HashChain(), reloadThroughSnapshot(t, state).HashChain())
	}
}

func TestVersionHashCoversEarlierEntriesAndResults(t *testing.T) {
	hashes := map[VersionHash]bool{}
	for index, firstTenant := range []string{"a", "b", "a"} {
		state := NewState()
		applyLogged(t, state, listTenantWithPort(firstTenant)...)
		if index == 2 {
			state.metadata.LastID++
		}
		hashes[applyLogged(t, state, listTenantWithPort("c")...)] = true
	}
	require.Len(t, hashes, 3)
}
