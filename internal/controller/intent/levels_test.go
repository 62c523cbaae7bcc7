package intent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/testutil"
)

const (
	raiseLevel    = `type: feature_level_set, feature_level: 2`
	raiseToLevel4 = `type: feature_level_set, feature_level: 4`
)

var raiseOperations = []apitypes.Operation{{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: Level2}}

// addLevel4Operation defines an operation that the previous release lacks.
func addLevel4Operation(t *testing.T) (operation string) {
	descriptor := new(*operationDescriptors[apitypes.OperationTenantCheck])
	descriptor.level = Level4
	operationDescriptors["tenant_test"] = descriptor
	t.Cleanup(func() { delete(operationDescriptors, "tenant_test") })
	return `type: tenant_test, tenant: acme`
}

// propose applies a transaction as a replica does.
func (f *fixture) propose(key string, operations ...string) any {
	return f.applyEntry(Command{Time: testTime, IdempotencyKey: key, Operations: f.newCommand("", operations...).Operations})
}

func TestLevel3RefusesNewOperationsBeforeTheProposal(t *testing.T) {
	f, operation := newFixtureAtLevel(t, Level3), addLevel4Operation(t)
	command := f.newCommand("", `type: invalid`, operation)
	require.True(t, command.NeedsHigherLevel(Level3))
	_, err := command.Encode(Level3)
	rejection := requireCode(t, CodeStateConflict, err)
	require.Equal(t, []any{1, "type"}, []any{rejection.OperationIndex, rejection.Field})
	require.Contains(t, rejection.Message, "requires feature level 4, but the cluster has feature level 3")
	_, dryRunError := f.DryRun(command)
	require.Equal(t, err, dryRunError)
	require.Contains(t, f.expectRejection(CodeInvalid, operation).Message, "unknown operation type", "as the previous release logged it")

	batch := f.newBatch(f.openSession(), 1, operation, regroupPort)
	require.True(t, batch.NeedsHigherLevel(Level3))
	outcomes := f.commitBatch(batch)
	require.Equal(t, []any{CodeStateConflict, f.Version()}, []any{outcomes[0].Rejection.Code, outcomes[1].Version})
	for _, entry := range []*Command{&batch, f.newCommand("key", operation)} {
		encoded, err := entry.Encode(Level3)
		require.NoError(t, err)
		require.EqualValues(t, Level3, encoded[0])
		require.NotRegexp(t, `"tenant_test"|max_cost`, string(encoded))
	}
}

func TestRefusalForTheFeatureLevelIsStoredWithItsKey(t *testing.T) {
	f, operation := newFixtureAtLevel(t, Level3), addLevel4Operation(t)
	refusal := f.propose("refused", operation)
	requireCode(t, CodeStateConflict, refusal.(error))
	f.commit(raiseToLevel4)
	require.Equal(t, refusal, f.propose("refused", operation))
	requireCode(t, CodeIdempotencyKeyReused, f.propose("refused", regroupPort).(error))
	require.Equal(t, f.Version()+1, f.propose("new", operation))
}

func TestChecksBeforeTheProposalAreNoResultsOfLevel4(t *testing.T) {
	const operation = `type: port_regroup, tenant: acme, name: p1`
	f := newFixtureAtLevel(t, Level3)
	proposedBeforeTheRaise := f.newCommand("", operation)
	f.commit(raiseToLevel4)
	_, err := f.Apply(proposedBeforeTheRaise)
	requireCode(t, CodeInvalid, err)

	version := f.commitWithKey("accepted by another release", operation).Version
	require.Equal(t, version, f.propose("accepted by another release", operation))
	requireCode(t, CodeInvalid, f.propose("new", operation).(error))
}

func TestRetentionDoesNotDependOnTheTextOfRejectionsAtLevel4(t *testing.T) {
	measureSizes := func(level, nameLength int) []int {
		f, operation := newFixtureAtLevel(t, level), `type: rule_delete, tenant: acme, name: `+strings.Repeat("x", nameLength)
		f.propose("key", operation)
		f.commitBatch(f.newBatch(f.openSession(), 1, operation))
		reloaded := reloadState(t, f.State)
		return []int{f.keyedResults.GetWeight(), f.sessions.GetSize(), reloaded.keyedResults.GetWeight(), reloaded.sessions.GetSize()}
	}
	require.NotEqual(t, measureSizes(Level3, 1), measureSizes(Level3, 250))
	sizes := measureSizes(Level4, 1)
	require.Equal(t, sizes, measureSizes(Level4, 250))
	require.Equal(t, sizes[:2], sizes[2:])
}

func TestOnlyValidRaiseHasTheFormatThatStopsThePreviousRelease(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	for command, expected := range map[*Command]byte{
		f.newCommand("", regroupPort):                                 3,
		f.newCommand("", `type: feature_level_set, feature_level: 3`): 3,
		f.createTenantActor("acme").newCommand("", raiseToLevel4):     3,
		f.newCommand("key", raiseToLevel4, regroupPort):               3,
		f.newCommand("", raiseToLevel4):                               4,
	} {
		command.loggedFormatVersion = 0
		encoded, err := command.Encode(Level3)
		require.NoError(t, err)
		require.Equal(t, expected, encoded[0])
	}
	for _, operations := range [][]string{{raiseToLevel4, regroupPort}, {raiseToLevel4 + ", name: x"}, {raiseToLevel4 + "0"}} {
		_, err := f.newCommand("", operations...).Encode(Level3)
		requireCode(t, CodeInvalid, err)
	}
}

func TestSnapshotFormatFollowsLevelWhichRestoreKeeps(t *testing.T) {
	f := newFixtureAtLevel(t, Level1)
	_, err := f.DryRun(new(NewRaiseCommand(testTime)))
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

func TestRaiseNeedsTheFormatOfItsLevel(t *testing.T) {
	for level := Level1; level < MaxFeatureLevel; level++ {
		f, target := newFixtureAtLevel(t, level), max(level+1, MinFeatureLevel)
		first := f.commitWithKey("before", regroupPort)
		raise := f.newCommand("", fmt.Sprint("type: feature_level_set, feature_level: ", target))
		require.EqualValues(t, target, raise.loggedFormatVersion, "the format that stops the earlier releases")

		loggedByEarlierRelease := *raise
		loggedByEarlierRelease.loggedFormatVersion = uint64(level)
		_, err := f.Apply(&loggedByEarlierRelease)
		require.Contains(t, requireCode(t, CodeInvalid, err).Message, fmt.Sprintf("expected %d to %d", level, level))

		_, err = f.Apply(raise)
		require.NoError(t, err)
		f.State = reloadState(t, f.State)
		require.Equal(t, target, f.FeatureLevel())
		require.Equal(t, Result{Version: first.Version}, f.commitWithKey("before", regroupPort))
	}
}

func TestRaiseToLevel4KeepsIDsAndGivesNewPortsUniqueOnes(t *testing.T) {
	createPort := func(clusterAge time.Duration) uint64 {
		f := newFixtureAtLevel(t, Level3)
		existing := f.readPort("p1")
		_, err := f.applyAfter(-clusterAge, "", regroupPort)
		require.NoError(t, err)
		_, err = f.Apply(&Command{Reservation: &Reservation{TenantID: f.tenantsByName.Find("acme").ID, Count: 5}})
		require.NoError(t, err)
		f.commit(raiseToLevel4)
		f.commit(`type: port_create, tenant: acme, port: {name: p2, network: web}`)
		require.Equal(t, []any{existing.ID, existing.MAC}, []any{f.readPort("p1").ID, f.readPort("p1").MAC})
		id := f.readPort("p2").ID
		f.AdvanceForRestore(testTime)
		require.Greater(t, f.metadata.LastID, uint64(maxRandomID), "the ids of a restore")
		return id
	}
	require.NotEqual(t, createPort(time.Hour), createPort(time.Hour+time.Millisecond))
}
