package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/idempotency"
)

func TestCommandThatMayHaveOutlivedItsKeyIsRefused(t *testing.T) {
	f := newFixture(t)
	decodeStampedCommand := func(key string) *Command {
		command := f.newCommand(key, regroupPort)
		command.NextKeySequence = f.GetNextKeySequence()
		encoded, err := command.Encode(MaxFeatureLevel)
		require.NoError(t, err)
		command, err = DecodeCommand(encoded)
		require.NoError(t, err)
		return command
	}
	retained, delayed := decodeStampedCommand("retained"), decodeStampedCommand("delayed")
	_, err := f.Apply(retained)
	require.NoError(t, err)
	f.skipKeySequences()
	_, err = f.Apply(delayed)
	requireCode(t, CodeLaggingProposer, err)
	for _, command := range []*Command{retained, decodeStampedCommand("delayed")} {
		_, err = f.Apply(command)
		require.NoError(t, err)
	}
}

func TestOtherTenantsRejectionsDoNotReplaceARejection(t *testing.T) {
	f := newFixture(t).createTenantActor("acme")
	f.exhaustRejections()
	for index := range 100 {
		_, err := f.Apply(f.newCommand(fmt.Sprint(index), `type: rule_delete, tenant: acme, name: absent`))
		requireCode(t, CodeNotFound, err)
	}
}

// A delayed duplicate is refused only after many later keys, so until then its own key must answer it.
func TestExcessRejectionsDoNotExpireTheLatestKeys(t *testing.T) {
	f := newFixture(t).createTenantActor("acme")
	const deleteAbsentRule = `type: rule_delete, tenant: acme, name: absent`
	first, err := f.applyAfter(0, "committed", regroupPort)
	require.NoError(t, err)
	f.exhaustRejections()
	_, err = f.applyAfter(0, "rejected", deleteAllowRule)
	requireCode(t, CodeNotFound, err)
	requireCode(t, CodeRateLimited, f.repeatWithNewKeys(2000, deleteAbsentRule))
	f.commit(putAllowRule)
	_, err = f.applyAfter(16*time.Minute, "later", deleteAbsentRule)
	requireCode(t, CodeNotFound, err)
	*f.State = *reloadState(t, f.State)

	repeated, err := f.applyAfter(16*time.Minute, "committed", regroupPort)
	require.NoError(t, err)
	require.Equal(t, Result{Version: first.Version}, repeated)
	_, err = f.applyAfter(16*time.Minute, "rejected", deleteAllowRule)
	requireCode(t, CodeNotFound, err)

	f.skipKeySequences()
	for index := range 100 {
		_, _ = f.applyAfter(17*time.Minute, fmt.Sprint("new-", index), regroupPort)
	}
	require.False(t, f.keyedResults.HasKeys(idempotency.RetiredKeyOwner))
}

func TestClockStepDoesNotEvictSessionsInUse(t *testing.T) {
	f := newFixture(t).createTenantActor("acme")
	for range idempotency.MaxTenantSessionCount {
		f.openSession()
	}
	steps := ClockSteps{SessionSeconds: 300, KeySeconds: 300, MinKeySeconds: 300}
	f.ApplyEntry(&Command{Actor: f.actor, Time: testTime.Add(5 * time.Minute), ClockSteps: steps, SessionNonce: "late"}, f.Apply)
	require.Len(t, f.sessions.ListIDs(), idempotency.MaxTenantSessionCount+1)
}
