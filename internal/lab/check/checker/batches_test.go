package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

func TestOrderedBatches(t *testing.T) {
	addLongBatch := func(f *fixture) {
		for range 128 {
			f.addEnforcedCommit(100, grant)
			f.addEnforcedCommit(100, revoke)
		}
	}
	addRejection := func(f *fixture, firstOutcome history.Outcome) {
		rule := allowRule
		rule.Name, rule.Action = "deny", client.ActionDeny
		operation := client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &rule}
		f.addTransaction(workload.Event{Operation: operation, Expect: workload.ExpectConflict},
			history.Attempt{Interval: newInterval(100, 150), Outcome: firstOutcome},
			history.Attempt{Interval: newInterval(200, 201), Outcome: history.OutcomeRejected, ConflictsWith: allowRule.Name})
	}
	// The rule that the rejection names is deleted between the two attempts.
	addRetriedConflict := func(f *fixture, firstOutcome history.Outcome) {
		addRejection(f, firstOutcome)
		f.addEnforcedCommit(100, revoke)
	}
	runCases(t, []historyCase{
		{name: "a batch is applied in order", build: func(f *fixture) {
			addLongBatch(f)
			f.addRuleRead(100, 101, &allowRule)
			f.addRuleRead(110, 111, nil)
		}},
		{name: "a read misses the last write of a batch", violated: []string{CheckLinearizability}, build: func(f *fixture) {
			addLongBatch(f)
			f.addRuleRead(110, 111, &allowRule)
		}},
		{name: "a tenant's concurrent changes are reordered", violated: []string{CheckTenantOrder}, build: func(f *fixture) {
			f.addEnforcedCommit(100, grant).EventIndex = 1
			f.addEnforcedCommit(100, grant).EventIndex = 0
		}},
		{name: "a stale batch is rejected", build: func(f *fixture) {
			f.StaleBatches = []history.StaleBatch{{Outcome: history.OutcomeRejected}, {Outcome: history.OutcomeUnknown}}
		}},
		{name: "a stale batch is accepted", violated: []string{CheckTenantOrder}, build: func(f *fixture) {
			f.StaleBatches = []history.StaleBatch{{Outcome: history.OutcomeCommitted}}
		}},
		{name: "a retry returns a stored rejection", build: func(f *fixture) {
			addRetriedConflict(f, history.OutcomeUnknown)
		}},
		{name: "a rejection names a deleted rule", violated: []string{CheckConflicts}, build: func(f *fixture) {
			addRetriedConflict(f, history.OutcomeRefused)
		}},
		{name: "a rejection names a rule that its batch had already deleted", violated: []string{CheckConflicts}, build: func(f *fixture) {
			f.addEnforcedCommit(100, revoke)
			addRejection(f, history.OutcomeUnknown)
			f.addEnforcedCommit(100, grant)
		}},
	})
}

func TestAnswerThatAwaitsDepartedHostIsNotAllReachable(t *testing.T) {
	actual := checkFixture(t, func(f *fixture) {
		f.addPartition(50, 1000, clientHost)
		move := client.Operation{Type: client.OperationPortMove, Tenant: "red", Name: "client", Host: "idle-host"}
		f.addCommit(100, move, serverHost, idleHost)
		f.addCommit(200, revoke, serverHost, idleHost)
		f.addApplied(1010, 3, history.AppliedSynchronized, clientHost)
		f.addEnforcement(1020, 3)
		f.addCommit(2000, grant, serverHost, idleHost)
		f.addEnforcement(2004, 4)
	})
	assert.NoError(t, actual.Err())
	assert.Equal(t, 2, actual.LatencyByStage["send_to_enforced_answer"].Count)
	assert.Equal(t, workload.Milliseconds(5), actual.LatencyByStage["send_to_enforced_answer_all_reachable"].Max)
}
