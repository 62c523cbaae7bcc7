package flowtable_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

func TestRemovingASegmentRemovesOnlyItsLocalPorts(t *testing.T) {
	// The host has 3 ports. Network 1 has more than that, and network 2 has fewer.
	table := putEntries(t, newPeeredTable(), NewPort(1, 13, localHostID).Encode())
	for networkID, expectedPortIDs := range map[uint64][]uint64{1: {11, 13}, 2: {21}} {
		update := table.GetSegment(networkID).EncodeRemoval()
		next, err := table.Apply(Delta{
			BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded,
		})
		require.NoError(t, err)
		require.NoError(t, next.Audit())
		require.ElementsMatch(t, expectedPortIDs, next.ListChangedLocalPorts(table))
	}
}

// FuzzDeltaApplier checks that the division of updates into parts changes neither the table nor the error.
func FuzzDeltaApplier(f *testing.F) {
	table := newPeeredTable()
	for partSize := range uint8(20) {
		f.Add(slices.Concat(table.GetSegment(2).EncodeRemoval().Encoded, []byte{0, 1, 3, 1, 11}, table.EncodeSnapshot().Updates), partSize)
		f.Add(table.EncodeSnapshot().Updates[:partSize], uint8(1))
	}
	f.Add([]byte{0, 1, 3, 9, 11, 0, 1}, uint8(0))
	f.Fuzz(func(t *testing.T, updates []byte, partSize uint8) {
		delta := Delta{BaseVersion: 1, Version: 2, Digest: table.Digest()}
		applier := table.BeginDelta()
		for part := range slices.Chunk(updates, 1+int(partSize)) {
			applier.AddUpdates(part)
		}
		actual, actualErr := applier.Finish(delta)
		delta.Updates = updates
		expected, expectedErr := table.Apply(delta)
		require.Equal(t, expectedErr, actualErr)
		if expectedErr == nil {
			require.Equal(t, expected.EncodeSnapshot(), actual.EncodeSnapshot())
			require.Len(t, actual.EncodeSnapshot().Updates, actual.ComputeSnapshotSize())
		}
	})
}

func TestTruncatedInstructionIsRefused(t *testing.T) {
	table := newPeeredTable()
	_, err := table.Apply(Delta{BaseVersion: 1, Version: 2, Digest: table.Digest(), Updates: table.EncodeSnapshot().Updates[:5]})
	require.ErrorIs(t, err, ErrMalformed)
}

func TestAllocationsOfAChangeDoNotFollowTheSegmentSize(t *testing.T) {
	table := newUniformTable(1, 10_000, 5000)
	for _, entry := range []Entry{NewPort(1, 5000, 3).Encode(), NewPort(1, 10_001, 3).Encode(), newServiceRule(2500, 1)} {
		delta := newDelta(table, entry)
		var err error
		allocationCount := testing.AllocsPerRun(10, func() { _, err = table.Apply(delta) })
		require.NoError(t, err)
		require.Less(t, allocationCount, 50.0)
	}
}

// newRuleReplacement deletes the first count rules of a table from newUniformTable, and adds as many.
func newRuleReplacement(table *Table, count uint64) Delta {
	var puts []Entry
	var deletes []Key
	for id := uint64(1); id <= count; id++ {
		puts, deletes = append(puts, newServiceRule(1_000_000+id, uint16(id))), append(deletes, Key{Kind: KindRule, ID: id})
	}
	_, update := table.GetSegment(1).Apply(puts, deletes)
	return Delta{BaseVersion: 1, Version: 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded}
}

func TestClassifiersHoldTheRulesAfterAnyNumberOfChanges(t *testing.T) {
	for _, ruleCount := range []uint64{0, 65, 256, 257, 1000} {
		table := newUniformTable(1, 0, ruleCount)
		for _, count := range []uint64{1, 50, 100, 257, 1000} {
			next, err := table.Apply(newRuleReplacement(table, count))
			require.NoError(t, err)
			require.NoError(t, putEntries(t, next, newServiceRule(1, 1)).Audit())
			require.NoError(t, next.Audit())
		}
		require.NoError(t, table.Audit())
	}
}
