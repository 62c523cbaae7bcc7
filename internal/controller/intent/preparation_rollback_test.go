package intent

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// The rollback of a tenant's deletion rebuilds its index. That must not make an outdated preparation valid again.
func TestRolledBackTenantDeletionKeepsPreparationOutdated(t *testing.T) {
	newCommand := func(operations string) *Command {
		command := &Command{Actor: SystemActor, Time: testTime}
		require.NoError(t, json.Unmarshal([]byte("["+operations+"]"), &command.Operations))
		return command
	}
	runHistory := func(isPrepared bool) *State {
		state := NewState()
		applyCommand := func(command *Command) {
			_, err := state.Apply(command)
			require.NoError(t, err)
		}
		applyCommand(newCommand(`{"type": "tenant_create", "tenant": "a", "networks": [{"name": "n", "cidr": "10.0.0.0/24"}]},
			{"type": "tenant_create", "tenant": "b", "networks": [{"name": "n", "cidr": "10.0.1.0/24"}]},
			{"type": "peering_request", "tenant": "a", "a": "a/n", "b": "b/n"}`))
		update := newCommand(`{"type": "network_update", "tenant": "a", "network": {"name": "n", "mtu": 1300}}`)
		if isPrepared {
			require.NotNil(t, state.ForkForTransaction(update).Prepare(update))
		}
		applyCommand(newCommand(`{"type": "network_delete", "tenant": "b", "name": "n"}`))
		_, err := state.DryRun(newCommand(`{"type": "tenant_delete", "tenant": "a"}`))
		require.NoError(t, err)
		applyCommand(update)
		applyCommand(newCommand(`{"type": "network_delete", "tenant": "a", "name": "n"}`))
		return state
	}
	expected, actual := runHistory(false), runHistory(true)
	require.Equal(t, expected.GetCounts(), actual.GetCounts())
	require.Equal(t, dumpState(expected), dumpState(actual))
}
