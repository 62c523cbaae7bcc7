package intent

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

// dumpState returns every record and index in a form that does not depend on the shape of the B-trees.
func dumpState(s *State) []any {
	dump := []any{
		s.metadata, s.hosts.Values(), s.tenants.Values(), s.networks.Values(), s.ports.Values(), s.rules.Values(),
		s.peerings.Values(), s.tokens.Values(), s.spans.open.Items(), s.spans.closed.Items(), s.spans.networksByHost,
		s.history.chunks, s.valueHistory.chunks, s.lastChanges.networks.Items(), s.lastChanges.deletedNetworks,
		s.lastChanges.departures.Values(), s.formerPortIDs, s.tunnelMTUCounts,
		s.hostsByName.ordered.Keys(), s.hostsByAddress, s.tenantsByName.ordered.Keys(), s.macOwnerSums, s.spanLog,
		s.tokensByName.Values(), s.tokensByHash, len(s.hostsByID), len(s.tenantsByID), len(s.networksByID),
	}
	for _, host := range s.hostsByName.ordered.Values() {
		dump = append(dump, host.Host, host.ports.Values())
	}
	for _, tenant := range s.tenantsByName.ordered.Values() {
		dump = append(dump, tenant.Tenant, tenant.ports.Values(), tenant.rules.Values(), tenant.tokens.Values(),
			tenant.peerings.Values(), tenant.initiatedPeeringCount, tenant.orphanedRuleCount)
		for _, network := range tenant.networks.Values() {
			dump = append(dump, network.Network, network.tenant == tenant, network.portCount,
				network.addresses.duplicateCounts, network.addresses.ranges.Keys(), network.addresses.ranges.Values(),
				network.macs.duplicateCounts, network.macs.ranges.Keys(), network.macs.ranges.Values(), network.rules.Items(),
				network.groups.Keys(), network.groups.Values(),
				network.peerings.Values(), slices.Collect(s.PeerIDs(network.ID)), network.bindingCounts, network.spanCounts)
		}
	}
	return dump
}

func generateCommand(generator *intenttest.Generator) *Command {
	return &Command{Actor: SystemActor, Time: testTime, Operations: generator.GenerateTransaction()}
}

func TestRejectedTransactionsAndDryRunsChangeNothing(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
		actual, expected := NewState(), NewState()
		for range 200 {
			command := generateCommand(generator)
			_, dryRunError := actual.DryRun(command)
			result, err := actual.Apply(command)
			require.Equal(t, err, dryRunError)
			if err == nil {
				expectedResult, err := expected.Apply(command)
				require.NoError(t, err)
				require.Equal(t, expectedResult, result)
			}
		}
		require.Equal(t, dumpState(expected), dumpState(actual))
	})
}

func TestSnapshotAndLaterCommandsReproduceState(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
		commands := make([]*Command, 200)
		for index := range commands {
			commands[index] = generateCommand(generator)
			commands[index].IdempotencyKey = fmt.Sprint(index % 190)
		}
		applyCommands := func(state *State, commands []*Command) (outcomes []any) {
			for _, command := range commands {
				result, err := state.Apply(command)
				outcomes = append(outcomes, result, err)
			}
			return outcomes
		}
		original := NewState()
		applyCommands(original, commands[:150])
		snapshot := original.Snapshot()
		expectedOutcomes := applyCommands(original, commands[150:]) // Must not show in the snapshot.

		decoded, err := DecodeSnapshot(bytes.NewReader(encodeSnapshot(t, snapshot)))
		require.NoError(t, err)
		require.Equal(t, expectedOutcomes, applyCommands(decoded, commands[150:]))
		require.Equal(t, dumpState(original), dumpState(decoded))
	})
}

func TestAddressSetEqualsMap(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		var set addressSet
		model := map[uint64]bool{}
		for _, address := range rapid.SliceOfN(rapid.Uint64Range(1, 10), 30, 30).Draw(t, "toggled addresses") {
			if model[address] = !model[address]; model[address] {
				set.add(address)
			} else {
				set.remove(address)
			}
			for minimum := uint64(1); minimum <= 10; minimum++ {
				expected := minimum
				for model[expected] {
					expected++
				}
				require.Equal(t, expected, set.findFree(minimum))
			}
		}
	})
}

func TestDecodersRefuseUnknownFormats(t *testing.T) {
	f := newFixture(t)
	snapshot := encodeSnapshot(t, f.Snapshot())
	_, err := DecodeSnapshot(bytes.NewReader(snapshot[:len(snapshot)-1]))
	require.Error(t, err)
	snapshot[len(snapshotMagic)]++
	_, err = DecodeSnapshot(bytes.NewReader(snapshot))
	require.ErrorContains(t, err, "format version 3, expected 1 to 2")
	f.metadata.FeatureLevel = MaxFeatureLevel + 1
	_, err = DecodeSnapshot(bytes.NewReader(encodeSnapshot(t, f.Snapshot())))
	require.ErrorContains(t, err, "feature level")

	command, err := f.newCommand("key", regroupPort).Encode(MaxFeatureLevel)
	require.NoError(t, err)
	_, err = DecodeCommand(bytes.Replace(command, []byte("groups"), []byte("labels"), 1))
	require.ErrorContains(t, err, "labels")
	command[0]++
	_, err = DecodeCommand(command)
	require.ErrorContains(t, err, "format version 3, expected 1 to 2")
}

func FuzzApplyCommand(f *testing.F) {
	generator := intenttest.NewGenerator(1)
	state := NewState()
	for index := range 300 {
		command := generateCommand(generator)
		_, _ = state.Apply(command)
		if index%10 == 0 {
			data, err := command.Encode(MaxFeatureLevel)
			require.NoError(f, err)
			f.Add(data)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if command, err := DecodeCommand(data); err == nil {
			changed := reloadState(t, state)
			_, _ = changed.Apply(command)
			require.Equal(t, dumpState(changed), dumpState(reloadState(t, changed)))
		}
	})
}

func TestCommandsWithoutVersionSurviveTheirEncoding(t *testing.T) {
	prune, observation := &Prune{FloorVersion: 1, LaggingHosts: map[uint64]uint64{2: 3}}, &Observation{Takeovers: map[uint64]uint64{4: 5}}
	encoded, err := (&Command{Prune: prune, Observation: observation}).Encode(MaxFeatureLevel)
	require.NoError(t, err)
	decoded, err := DecodeCommand(encoded)
	require.NoError(t, err)
	require.Equal(t, []any{prune, observation}, []any{decoded.Prune, decoded.Observation})
}
