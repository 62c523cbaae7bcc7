package intent

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// newLargestRegrouping gives port p1 syntax.MaxGroupCount groups.
func newLargestRegrouping() apitypes.Operation {
	operation := apitypes.Operation{Type: apitypes.OperationPortRegroup, Tenant: "acme", Name: "p1"}
	for index := range syntax.MaxGroupCount {
		operation.Groups = append(operation.Groups, fmt.Sprint("group-", index))
	}
	return operation
}

func newLargePortFixture(t *testing.T) *fixture {
	f := newFixture(t)
	_, err := f.Apply(&Command{Actor: f.actor, Operations: []apitypes.Operation{newLargestRegrouping()}})
	require.NoError(t, err)
	return f
}

func TestTransactionBeyondTheBudgetMustBeTheFirstOfItsTenant(t *testing.T) {
	f := newLargePortFixture(t)
	for _, operation := range []apitypes.Operation{
		{Type: apitypes.OperationPortDelete, Tenant: "acme", Name: "p1"},
		{Type: apitypes.OperationPortCreate, Tenant: "acme", Port: &apitypes.Port{Network: "web", Groups: newLargestRegrouping().Groups}},
		newLargestRegrouping(),
	} {
		isAdmittedAfter := func(tenant string, operationCount int) bool {
			budget := f.NewBatchBudget(f.actor)
			require.Nil(t, budget.AdmitTransaction([]apitypes.Operation{{Type: apitypes.OperationRuleDelete, Tenant: tenant, Name: "absent"}}))
			return budget.AdmitTransaction(slices.Repeat([]apitypes.Operation{operation}, operationCount)) == nil
		}
		assert.True(t, isAdmittedAfter("acme", 100), operation.Type)
		assert.False(t, isAdmittedAfter("acme", 1000), operation.Type)
		assert.True(t, isAdmittedAfter("globex", 1000), operation.Type)
	}
}

// A transaction without a valid preparation runs on the applier, where an index of groups made it take seconds.
func TestDeletionOfAPortDoesNoWorkForItsGroups(t *testing.T) {
	measureDeletion := func(f *fixture) Work {
		before := f.GetWork()
		f.commit(`type: port_delete, tenant: acme, name: p1`)
		return f.GetWork() - before
	}
	require.Equal(t, measureDeletion(newFixture(t)), measureDeletion(newLargePortFixture(t)))
}
