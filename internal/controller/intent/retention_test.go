package intent

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/history"
)

func TestIdempotencyKeyReturnsFirstResult(t *testing.T) {
	f := newFixture(t)
	const createPort, deletePort = `type: port_create, tenant: acme, port: {name: p2, network: web}`,
		`type: port_delete, tenant: acme, name: p2`
	_, firstRejection := f.Apply(f.newCommand("deletion", deletePort))
	requireCode(t, CodeNotFound, firstRejection)
	first, err := f.Apply(f.newCommand("creation", createPort))
	require.NoError(t, err)
	f.State = reloadState(t, f.State)

	retry, err := f.Apply(f.newCommand("creation", createPort))
	require.NoError(t, err)
	require.Equal(t, Result{Version: first.Version}, retry)
	_, err = f.Apply(f.newCommand("deletion", deletePort))
	require.Equal(t, firstRejection, err)
	_, err = f.Apply(f.newCommand("creation", deletePort))
	requireCode(t, CodeIdempotencyKeyReused, err)

	otherToken, err := f.Apply(f.createTenantActor("acme").newCommand("creation", deletePort))
	require.NoError(t, err)
	require.NotNil(t, otherToken.Change)
}

func TestHistoryIsPagedInBothDirections(t *testing.T) {
	f := newFixture(t)
	command := f.newCommand("", regroupPort)
	for windowSize := 0; windowSize < 200<<10; windowSize, _ = f.history.GetSizes() { // Two chunks.
		_, err := f.Apply(command)
		require.NoError(t, err)
	}
	last := f.commit(`type: tenant_delete, tenant: globex`).Version
	for _, test := range []struct {
		query    HistoryQuery
		versions []uint64
		next     uint64
	}{
		{HistoryQuery{Limit: 2}, []uint64{1, 2}, 2},
		{HistoryQuery{After: last - 3}, []uint64{last - 2, last - 1, last}, last},
		{HistoryQuery{After: math.MaxUint64}, nil, math.MaxUint64},
		{HistoryQuery{Tenant: "initech"}, []uint64{1}, last},
		{HistoryQuery{Before: math.MaxUint64, Limit: 3}, []uint64{last, last - 1, last - 2}, last - 2},
		{HistoryQuery{Before: 3}, []uint64{2, 1}, 0},
	} {
		entries, next, err := f.listHistory(f.actor, test.query)
		require.NoError(t, err)
		var versions []uint64
		for _, entry := range entries {
			versions = append(versions, entry.Version)
		}
		require.Equal(t, test.versions, versions, test.query)
		require.Equal(t, test.next, next, test.query)
	}
}

func TestHistoryTruncatesLargeTransactions(t *testing.T) {
	f := newFixture(t)
	operations := slices.Repeat(f.newCommand("", regroupPort).Operations, history.MaxSummaryCount+1)
	_, err := f.Apply(&Command{Actor: SystemActor, Operations: operations})
	require.NoError(t, err)
	entries, _, err := f.listHistory(f.actor, HistoryQuery{After: 1, Tenant: "acme"})
	require.NoError(t, err)
	require.Len(t, entries[0].Operations, history.MaxSummaryCount)
	require.Equal(t, len(operations), entries[0].OperationCount)
}
