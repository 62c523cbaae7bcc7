package intent

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

const raiseLevel = `type: feature_level_set, feature_level: 2`

var raiseOperations = []apitypes.Operation{{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: Level2}}

func TestLevel1RefusesNewFieldsBeforeTheProposal(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	for operation, field := range map[string]string{
		`type: port_update, tenant: acme, name: p1, limits: {}`:                       "limits",
		`type: port_create, tenant: acme, port: {name: p2, network: web, limits: {}}`: "port.limits",
		`type: host_update, name: h1, privileged_tunnel_port: false`:                  "privileged_tunnel_port",
		`type: unknown, remote_network_name: web`:                                     "remote_network_name",
		`type: rule_delete, tenant: absent, former_machine_stopped: true`:             "former_machine_stopped",
		`type: restore_release`: "type",
	} {
		command := f.newCommand("", `type: invalid`, operation)
		_, err := command.Encode(Level1)
		rejection := requireCode(t, CodeStateConflict, err)
		require.Equal(t, []any{1, field}, []any{rejection.OperationIndex, rejection.Field})
		require.Contains(t, rejection.Message, "requires feature level 2, but the cluster has feature level 1")
		_, dryRunError := f.DryRun(command)
		require.Equal(t, err, dryRunError)
	}
	_, err := (&Command{Observation: &Observation{}}).Encode(Level1)
	requireCode(t, CodeStateConflict, err)
}

func TestOnlyValidRaiseHasTheFormatThatStopsThePreviousRelease(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	for command, expected := range map[*Command]byte{
		f.newCommand("", regroupPort):                                 1,
		f.newCommand("", `type: feature_level_set, feature_level: 1`): 1,
		f.createTenantActor("acme").newCommand("", raiseLevel):        1,
		f.newCommand("", raiseLevel):                                  2,
	} {
		encoded, err := command.Encode(Level1)
		require.NoError(t, err)
		require.Equal(t, expected, encoded[0])
	}
	for _, operations := range [][]string{{raiseLevel, regroupPort}, {raiseLevel + ", name: x"}, {raiseLevel + "0"}} {
		_, err := f.newCommand("", operations...).Encode(Level1)
		requireCode(t, CodeInvalid, err)
	}
}

func TestSnapshotFormatFollowsLevelWhichRestoreKeeps(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	_, err := f.DryRun(f.newCommand("", raiseLevel))
	require.NoError(t, err)
	f.State = reloadState(t, f.State)
	f.AdvanceForRestore(testTime)
	require.Equal(t, Level1, f.FeatureLevel())
	require.EqualValues(t, snapshotFormat1, encodeSnapshot(t, f.Snapshot())[len(snapshotMagic)])
	f.commit(raiseLevel)
	require.EqualValues(t, snapshotFormat2, encodeSnapshot(t, f.Snapshot())[len(snapshotMagic)])
	f.expectRejection(CodeInvalid, `type: feature_level_set, feature_level: 1`)
}

func TestKeysSurviveTheRaise(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	first := f.commitWithKey("before", regroupPort)
	_, rejection := f.Apply(f.newCommand("rejected", deleteAllowRule))
	raise := f.commitWithKey("raise", raiseLevel)
	f.commit(putAllowRule)
	f.State = reloadState(t, f.State)
	require.Equal(t, Result{Version: first.Version}, f.commitWithKey("before", regroupPort))
	require.Equal(t, Result{Version: raise.Version}, f.commitWithKey("raise", raiseLevel))
	_, err := f.Apply(f.newCommand("rejected", deleteAllowRule))
	require.Equal(t, rejection, err)
}

func TestStateAfterRaiseDoesNotDependOnRestarts(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
		restartInterval := rapid.IntRange(20, 150).Draw(t, "restart interval")
		running, restarted := NewStateAtLevel(Level1), NewStateAtLevel(Level1)
		for index := range 300 {
			command := generateCommand(generator)
			command.IdempotencyKey = fmt.Sprint(index % 280)
			if index == 150 {
				command.Operations = raiseOperations
			}
			if index%restartInterval == 0 {
				restarted = reloadState(t, restarted)
			}
			running.setHistoryLimits(500, 3000)
			restarted.setHistoryLimits(500, 3000)
			expected, expectedError := running.Apply(command)
			actual, actualError := restarted.Apply(command)
			require.Equal(t, []any{expected, expectedError}, []any{actual, actualError})
		}
		require.Equal(t, encodeSnapshot(t, running.Snapshot()), encodeSnapshot(t, restarted.Snapshot()))
	})
}

func TestRaiseToLevel3(t *testing.T) {
	const raiseToLevel3 = `type: feature_level_set, feature_level: 3`
	for _, level := range []int{Level1, Level2} {
		f := newFixtureAtLevel(t, level)
		first := f.commitWithKey("before", regroupPort)
		encoded, err := (&Command{Actor: SystemActor, Operations: f.newCommand("", raiseToLevel3).Operations}).Encode(level)
		require.NoError(t, err)
		require.EqualValues(t, Level3, encoded[0], "the format that stops the earlier releases")

		encoded[0] = byte(level)
		loggedByEarlierRelease, err := DecodeCommand(encoded)
		require.NoError(t, err)
		_, err = f.Apply(loggedByEarlierRelease)
		require.Contains(t, requireCode(t, CodeInvalid, err).Message, fmt.Sprintf("expected %d to %d", level, level))

		f.commit(raiseToLevel3)
		f.State = reloadState(t, f.State)
		require.Equal(t, Level3, f.FeatureLevel())
		require.Equal(t, Result{Version: first.Version}, f.commitWithKey("before", regroupPort))
	}
}
