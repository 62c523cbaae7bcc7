package intent

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdempotencyKeyReturnsFirstResult(t *testing.T) {
	f := newFixture(t)
	const createPort, deletePort = `type: port_create, tenant: acme, port: {name: p2, network: web}`, `type: port_delete, tenant: acme, name: p2`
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

func TestIdempotencyStoreKeepsMinimumAfterClockJump(t *testing.T) {
	store := newIdempotencyStore(nil)
	const oldKeyCount = minIdempotencyKeyCount + 2*idempotencyChunkSize
	for key := range uint64(oldKeyCount) {
		store.addResult(requestHash{Key: key}, key+1, nil, testTime)
	}
	require.Len(t, store.positions, oldKeyCount)
	for key := range uint64(4 * idempotencyChunkSize) {
		store.addResult(requestHash{Key: oldKeyCount + key}, 1, nil, testTime.Add(time.Hour))
	}
	version, _ := store.findResult(requestHash{Key: 0})
	require.Zero(t, version)
	version, _ = store.findResult(requestHash{Key: 6 * idempotencyChunkSize})
	require.EqualValues(t, 6*idempotencyChunkSize+1, version)
}

func TestIdempotencyStoreIsBounded(t *testing.T) {
	store := newIdempotencyStore(nil)
	const capacity = maxIdempotencyWeight / (1 + rejectionWeight)
	for key := range uint64(capacity + 10*idempotencyChunkSize) {
		store.addResult(requestHash{Key: key}, 0, &Error{}, testTime)
	}
	require.InDelta(t, capacity+idempotencyChunkSize, len(store.positions), idempotencyChunkSize)
}

func TestHistoryIsPagedInBothDirections(t *testing.T) {
	f := newFixture(t)
	command := f.newCommand("", regroupPort)
	for len(f.history.chunks) < 2 {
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
		entries, next, err := f.ListHistory(f.actor, test.query)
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
	operations := slices.Repeat(f.newCommand("", regroupPort).Operations, maxSummaryCount+1)
	_, err := f.Apply(&Command{Actor: SystemActor, Operations: operations})
	require.NoError(t, err)
	entries, _, err := f.ListHistory(f.actor, HistoryQuery{After: 1, Tenant: "acme"})
	require.NoError(t, err)
	require.Len(t, entries[0].Operations, maxSummaryCount)
	require.Equal(t, len(operations), entries[0].OperationCount)
}

func TestExpiredVersionRequiresEveryHostThatExisted(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: host_create, name: h5, tunnel_address: 192.0.2.5`)
	summaries := []operationSummary{{name: strings.Repeat("x", maxHistorySize/8)}}
	for range 10 {
		f.metadata.Version++
		f.history.appendEntry(&historyEntry{version: f.Version(), summaries: summaries})
	}
	require.Len(t, f.history.chunks, 9)
	require.Equal(t, []Requirement{{1, 1}, {2, 1}, {3, 1}, {4, 1}}, f.readRequirements(1))
	_, _, err := f.ListHistory(f.actor, HistoryQuery{After: 1})
	requireCode(t, CodeGone, err)
}
