package intent

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

// dumpState returns every record and index in a form that does not depend on the shape of the B-trees.
func dumpState(s *State) []any {
	dump := []any{
		s.metadata, s.shared.hosts.Values(), s.shared.networks.Values(), s.GetCounts(), s.tableSize, s.shared.peerings.Values(), s.shared.tokens.Values(),
		slices.Collect(collection.ConcatenateSequences(s.spans.CaptureIntervals())), s.CopyDepartures(),
		len(slices.Collect(s.spans.IterateSpans())), len(slices.Collect(s.spans.IterateSpansWithClosedIntervals())),
		slices.Collect(s.history.AscendWindow(0)), slices.Collect(s.valueHistory.AscendWindow(0)), s.lastChanges.networks.Items(), s.lastChanges.deletedNetworks, s.lastChanges.deletedCounts,
		s.lastChanges.ownerlessCount,
		s.lastChanges.departures.Values(), s.tunnelMTUCounts, maps.Collect(s.reservedIDs.Scan), s.hashChain.GetLastHash(),
		s.hostsByName, s.recordCounts, s.hostsByAddress, s.tenantsByName.Ordered.Keys(), s.spanLog,
		s.shared.tokensByName.Values(), s.tokensByHash, len(s.hostsByID), len(s.networksByID),
	}
	for _, kind := range recordKinds {
		dump = append(dump, kind.(testedKind).dumpTables(s))
	}
	dump = append(dump, s.public.allocations.Keys(), s.public.allocations.Values(), s.public.releasedIDs.Values(), fmt.Sprint(s.public.quarantinedCounts))
	for _, pool := range s.public.pools.Values() {
		dump = append(dump, pool.AddressPool, maps.Collect(pool.used.ranges.Scan), pool.allocatedCount, pool.released.Values(), pool.quarantinedCount)
	}
	for _, segmentID := range ProviderSegmentIDs {
		dump = append(dump, slices.Concat(s.spans.Get(segmentID).Members))
	}
	for host := range s.Hosts() {
		index := s.hostsByID[host.ID]
		dump = append(dump, index.Host, maps.Collect(index.ports.Scan), s.spans.GetBoundNetworkIDs(host.ID))
	}
	for _, hostID := range slices.Sorted(maps.Keys(s.formerPorts)) {
		dump = append(dump, hostID, maps.Collect(s.formerPorts[hostID].Scan))
	}
	for _, tenant := range s.tenantsByName.Ordered.Values() {
		dump = append(dump, tenant.Tenant, tenant.ports.Values(), tenant.rules.Values(), tenant.tokens.Values(), tenant.tableSize,
			tenant.peerings.Values(), tenant.initiatedPeeringCount, tenant.orphanedRuleCount, s.tenantsByID[tenant.ID] == tenant)
		for _, network := range tenant.networks.Values() {
			dump = append(dump, network.Network, network.tenant == tenant, s.networksByID[network.ID] == network, slices.Collect(network.ports.Iterate(&tenant.ports)),
				network.addresses.duplicateCounts, maps.Collect(network.addresses.ranges.Scan), network.tableSize,
				network.macs.duplicateCounts, maps.Collect(network.macs.ranges.Scan), maps.Collect(network.macOwnerSums.Scan),
				slices.Collect(network.iterateRules), network.peerings.Values(),
				slices.Collect(s.PeerIDs(network.ID)), slices.Concat(s.spans.Get(network.ID).Members))
			if b := network.blocks; b != nil {
				dump = append(dump, b.allocationIDs.Values(), maps.Collect(b.ownerIDs.Scan), maps.Collect(b.used.ranges.Scan), b.waitingIDs.Keys())
			}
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

	command, err := newFixture(t).newCommand("key", regroupPort).Encode(MaxFeatureLevel)
	require.NoError(t, err)
	_, err = DecodeCommand(bytes.Replace(command, []byte("groups"), []byte("labels"), 1))
	require.ErrorContains(t, err, "labels")
	command[0]++
	_, err = DecodeCommand(command)
	require.ErrorContains(t, err, "format version 5, expected 1 to 4")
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
