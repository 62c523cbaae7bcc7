package intent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	batchRulePut    = `type: rule_put, tenant: acme, rule: {name: r, network: web, direction: ingress, priority: 1, action: allow}`
	batchRuleDelete = `type: rule_delete, tenant: acme, name: r`
)

// applyEntry passes entry through its encoding, as the log does.
func (f *fixture) applyEntry(entry Command) any {
	entry.Actor = f.actor
	data, err := entry.Encode(f.FeatureLevel())
	require.NoError(f.t, err)
	decoded, err := DecodeCommand(data)
	require.NoError(f.t, err)
	return f.ApplyEntry(decoded, f.Apply)
}

func (f *fixture) openSession() string {
	return f.applyEntry(Command{Time: testTime, SessionNonce: "nonce"}).(string)
}

// newBatch returns a batch with one transaction for each operation.
func (f *fixture) newBatch(sessionID string, sequence uint64, operations ...string) Command {
	transactions := collection.MapSlice(operations, func(operation string) BatchTransaction {
		return BatchTransaction{Operations: f.newCommand("", operation).Operations}
	})
	return Command{Time: testTime, Batch: &Batch{SessionID: sessionID, Sequence: sequence, Transactions: transactions}}
}

func (f *fixture) commitBatch(entry Command) []Outcome {
	f.t.Helper()
	result := f.applyEntry(entry)
	require.IsType(f.t, []Outcome{}, result, "%v", result)
	return result.([]Outcome)
}

func (f *fixture) expectBatchRejection(code ErrorCode, entry Command) Error {
	f.t.Helper()
	version := f.Version()
	err, _ := f.applyEntry(entry).(error)
	require.Equal(f.t, version, f.Version())
	return requireCode(f.t, code, err)
}

func TestEachTransactionOfBatchHasItsOwnVersion(t *testing.T) {
	f := newFixture(t)
	first := f.Version() + 1
	outcomes := f.commitBatch(f.newBatch(f.openSession(), 1, batchRulePut, batchRuleDelete, batchRuleDelete, batchRulePut))
	require.Equal(t, []uint64{first, first + 1, 0, first + 2}, collection.MapSlice(outcomes, func(o Outcome) uint64 { return o.Version }))
	require.Equal(t, CodeNotFound, outcomes[2].Rejection.Code)
	for version := first; version <= f.Version(); version++ {
		require.NotContains(t, []VersionHash{0, f.HashChain().GetHash(version - 1)}, f.HashChain().GetHash(version))
		require.Equal(t, []Requirement{{HostID: 1, Version: version}}, f.readRequirements(version))
	}
}

func TestDelayedBatchDoesNotRestoreRevokedRule(t *testing.T) {
	for name, test := range map[string]struct {
		intervene    func(*fixture)
		expectedCode ErrorCode
	}{
		"open session": {func(*fixture) {}, CodeStaleSequence},
		"snapshot":     {func(f *fixture) { f.State = reloadState(f.t, f.State) }, CodeStaleSequence},
		"restore":      {func(f *fixture) { f.AdvanceForRestore(testTime) }, CodeUnknownSession},
		"expiry": {func(f *fixture) {
			f.applyEntry(Command{Time: testTime.Add(idempotency.SessionIdleTimeout + time.Second), SessionNonce: "nonce"})
		}, CodeUnknownSession},
		"eviction": {func(f *fixture) {
			for range idempotency.MaxAdministratorSessionCount {
				f.applyEntry(Command{Time: testTime.Add(idempotency.MinSessionRetention + time.Second), SessionNonce: "nonce"})
			}
		}, CodeUnknownSession},
		"excess sessions within the retention": {func(f *fixture) {
			for range idempotency.MaxAdministratorSessionCount {
				f.applyEntry(Command{Time: testTime.Add(time.Second), SessionNonce: "nonce"})
			}
		}, CodeStaleSequence},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sessionID := f.openSession()
			put := f.newBatch(sessionID, 1, batchRulePut)
			f.commitBatch(put)
			f.commitBatch(f.newBatch(sessionID, 2, batchRuleDelete))
			test.intervene(f)
			require.NotEqual(t, sessionID, f.openSession(), "even with an equal nonce")
			f.expectBatchRejection(test.expectedCode, put)
		})
	}
}

func TestDelayedBatchIsRefusedAfterImmediateEvictionAtLevel2(t *testing.T) {
	f := newFixtureAtLevel(t, Level2)
	sessionID := f.openSession()
	put := f.newBatch(sessionID, 1, batchRulePut)
	f.commitBatch(put)
	f.commitBatch(f.newBatch(sessionID, 2, batchRuleDelete))
	for range idempotency.MaxAdministratorSessionCount {
		f.applyEntry(Command{Time: testTime.Add(time.Second), SessionNonce: "nonce"})
	}
	f.expectBatchRejection(CodeUnknownSession, put)
}

func TestAbandonedBatchIsNotAppliedAfterLaterOne(t *testing.T) {
	f := newFixture(t)
	sessionID := f.openSession()
	f.expectBatchRejection(CodeStaleSequence, f.newBatch(sessionID, 0, batchRulePut))
	f.commitBatch(f.newBatch(sessionID, 7, batchRuleDelete))
	f.expectBatchRejection(CodeStaleSequence, f.newBatch(sessionID, 6, batchRulePut))
}

func TestRetriedBatchReturnsStoredVersionsRejectionsAndRefusals(t *testing.T) {
	f := newFixture(t)
	sessionID := f.openSession()
	operations := []string{batchRuleDelete, batchRulePut, batchRuleDelete}
	first := f.newBatch(sessionID, 1, operations...)
	refusal := syntax.NewError(CodeRateLimited, "", "over the limit")
	first.Batch.Transactions[2] = BatchTransaction{Refusal: refusal}
	expected := f.commitBatch(first)
	require.Equal(t, refusal, expected[2].Rejection)

	f.State = reloadState(t, f.State)
	require.Equal(t, expected, f.commitBatch(f.newBatch(sessionID, 1, operations...)))
	require.Equal(t, expected[1].Version, f.Version())
}

func TestUseExtendsSession(t *testing.T) {
	f := newFixture(t)
	batch := f.newBatch(f.openSession(), 1, batchRulePut)
	for range 3 {
		batch.Time = batch.Time.Add(idempotency.SessionIdleTimeout)
		f.commitBatch(batch)
	}
	batch.Time = batch.Time.Add(idempotency.SessionIdleTimeout + time.Millisecond)
	f.expectBatchRejection(CodeUnknownSession, batch)
	require.Zero(t, f.sessions.GetSize())
	require.Empty(t, f.sessions.ListIDs())
}

func TestSessionBelongsToOneTenantOrToken(t *testing.T) {
	f := newFixture(t)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	portal, operator := f.createActor("portal", "role: administrator"), f.createActor("operator", "role: administrator")
	batch := f.newBatch(acme.openSession(), 9, batchRulePut)
	globex.expectBatchRejection(CodeUnknownSession, batch)
	portal.expectBatchRejection(CodeUnknownSession, batch)
	operator.expectBatchRejection(CodeUnknownSession, f.newBatch(portal.openSession(), 1, batchRulePut))
	require.Equal(t, CodeNotFound, globex.commitBatch(f.newBatch(globex.openSession(), 1, batchRulePut))[0].Rejection.Code)

	for range 2 * idempotency.MaxTenantSessionCount {
		globex.openSession()
	}
	require.Len(t, f.sessions.ListIDs(), 2*idempotency.MaxTenantSessionCount+3)
	f.ApplyEntry(&Command{Actor: globex.actor, Time: testTime.Add(idempotency.MinSessionRetention + time.Second), SessionNonce: "late"}, f.Apply)
	require.Len(t, f.sessions.ListIDs(), idempotency.MaxTenantSessionCount+2)
	rotated := f.createActor("rotated", "role: tenant, tenant: acme")
	f.commit(`type: token_delete, name: acme-token`)
	batch.Batch.Sequence = 1
	acme.expectBatchRejection(CodeUnauthenticated, batch)
	require.NotZero(t, rotated.commitBatch(batch)[0].Version)

	f.commit(`type: tenant_delete, tenant: acme`, `type: tenant_create, tenant: acme`)
	f.createTenantActor("acme").expectBatchRejection(CodeUnknownSession, batch)
}

func TestStoredRejectionsEvictOnlyTheLargestOwner(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	acmeSessionID := acme.openSession()
	refusals := slices.Repeat([]BatchTransaction{{Refusal: &Error{Code: CodeInvalid, Message: strings.Repeat("x", 1000)}}}, 1000)
	for range 100 {
		batch := &Batch{SessionID: f.openSession(), Sequence: 1, Transactions: refusals}
		f.ApplyEntry(&Command{Actor: f.actor, Time: testTime.Add(time.Second), Batch: batch}, f.Apply)
	}
	require.Less(t, len(f.sessions.ListIDs()), 100)
	require.LessOrEqual(t, f.sessions.GetSize(), idempotency.MaxTotalSessionSize)
	acme.commitBatch(f.newBatch(acmeSessionID, 1, batchRulePut))
}

func FuzzApplyBatchEntry(f *testing.F) {
	header, err := (&Command{Actor: SystemActor, Time: testTime, encodedBody: []byte{}}).Encode(Level2)
	require.NoError(f, err)
	f.Add(`{"operations":[{"type":"tenant_create","tenant":"a"}]},{"refusal":"CgF4"},{},null`)
	f.Fuzz(func(t *testing.T, transactions string) {
		state := &fixture{NewState(), t, SystemActor}
		body := `{"batch":{"session":"` + state.openSession() + `","sequence":1,"transactions":[` + transactions + `]}}`
		entry, err := DecodeCommand(append(slices.Clone(header), body...))
		if err != nil {
			return
		}
		expected := state.ApplyEntry(entry, state.Apply)
		reloaded := reloadState(t, state.State)
		if outcomes, _ := expected.([]Outcome); len(outcomes) > 0 {
			require.Equal(t, expected, reloaded.ApplyEntry(entry, reloaded.Apply))
		}
		require.Equal(t, state.Version(), reloaded.Version())
	})
}
