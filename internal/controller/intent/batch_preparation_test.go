package intent

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/testutil"
)

// newLargestRegrouping gives port p1 syntax.MaxGroupCount groups.
func newLargestRegrouping() client.Operation {
	operation := client.Operation{Type: client.OperationPortRegroup, Tenant: "acme", Name: "p1"}
	for index := range syntax.MaxGroupCount {
		operation.Groups = append(operation.Groups, fmt.Sprint("group-", index))
	}
	return operation
}

func newLargePortFixture(t *testing.T) *fixture {
	f := newFixture(t)
	_, err := f.Apply(&Command{Actor: f.actor, Operations: []client.Operation{newLargestRegrouping()}})
	require.NoError(t, err)
	return f
}

func TestTransactionBeyondTheBudgetMustBeTheFirstOfItsTenant(t *testing.T) {
	f := newLargePortFixture(t)
	for _, operation := range []client.Operation{
		{Type: client.OperationPortDelete, Tenant: "acme", Name: "p1"},
		{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Network: "web", Groups: newLargestRegrouping().Groups}},
		newLargestRegrouping(),
	} {
		isAdmittedAfter := func(tenant string, operationCount int) bool {
			budget := f.NewBatchBudget(f.actor)
			require.Nil(t, budget.AdmitTransaction([]client.Operation{{Type: client.OperationRuleDelete, Tenant: tenant, Name: "absent"}}))
			return budget.AdmitTransaction(slices.Repeat([]client.Operation{operation}, operationCount)) == nil
		}
		assert.True(t, isAdmittedAfter("acme", 100), operation.Type)
		assert.False(t, isAdmittedAfter("acme", 1000), operation.Type)
		assert.True(t, isAdmittedAfter("globex", 1000), operation.Type)
	}
}

func TestOutdatedPreparationKeepsGroupIndexingOffTheApplier(t *testing.T) {
	indexesGroupsOnApplier := func(isOutdated bool) bool {
		f := newLargePortFixture(t)
		command := f.prepareCommand(`type: port_delete, tenant: acme, name: p1`)
		if isOutdated {
			f.commit(denyAll)
		}
		before := f.GetWork()
		_, err := f.Apply(command)
		require.NoError(t, err)
		return f.GetWork()-before > syntax.MaxGroupCount*workPerSortedItem
	}
	require.False(t, indexesGroupsOnApplier(false))
	testutil.ExpectKnownBug(t, "port-deletions-block-all-replicas", !indexesGroupsOnApplier(true))
}
