package flowtable_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

func applyInParts(table *Table, delta Delta, partSize int) (*Table, error) {
	applier := table.BeginDelta()
	for part := range slices.Chunk(slices.Clone(delta.Updates), partSize) {
		applier.AddUpdates(part)
		clear(part)
	}
	delta.Updates = nil
	return applier.Finish(delta)
}

func TestTablesOfOneCacheShareSegmentsWhateverThePartSize(t *testing.T) {
	var cache SegmentCache
	source, partSizes := NewSource(), []int{7, 1000, 1 << 20}
	tables := []*Table{cache.NewTable(1), cache.NewTable(2), cache.NewTable(3)}
	for _, portCount := range []int{1000, 1, 256, 257} {
		delta := source.AddPorts(portCount)
		for index := range tables {
			var err error
			tables[index], err = applyInParts(tables[index], delta, partSizes[index])
			require.NoError(t, err)
			require.Same(t, tables[0].GetSegment(1), tables[index].GetSegment(1))
		}
		require.Equal(t, slices.Collect(source.Entries.All()), slices.Collect(tables[0].GetSegment(1).All()))
	}
}

func TestCachedResultIsComparedWithEachDigest(t *testing.T) {
	var cache SegmentCache
	delta := NewSource().AddPorts(3)
	_, err := cache.NewTable(1).Apply(delta)
	require.NoError(t, err)
	delta.Digest.Low++
	_, err = cache.NewTable(2).Apply(delta)
	require.ErrorIs(t, err, ErrDigestMismatch)
}

// FuzzSegmentCache checks that a table with a cache has the entries and errors of an ordinary one.
func FuzzSegmentCache(f *testing.F) {
	var cache SegmentCache
	ordinary := newPeeredTable()
	shared, err := cache.NewTable(localHostID).Apply(ordinary.EncodeSnapshot())
	require.NoError(f, err)
	for partSize := range uint8(20) {
		f.Add(slices.Concat(ordinary.GetSegment(2).EncodeRemoval().Encoded, []byte{0, 1, 3, 1, 11}, ordinary.EncodeSnapshot().Updates), partSize)
		f.Add(ordinary.EncodeSnapshot().Updates[:partSize], uint8(1))
	}
	f.Add([]byte{0, 1, 3, 1, 11, 0, 9}, uint8(0))
	f.Add([]byte{3, 1, 11}, uint8(0))
	f.Add([]byte{0, 1, 2, 2, 1, 11}, uint8(0))
	f.Fuzz(func(t *testing.T, updates []byte, partSize uint8) {
		delta := Delta{BaseVersion: 1, Version: 2, Digest: ordinary.Digest(), Updates: updates}
		// The error of a mismatch states the computed digest.
		expected, expectedErr := ordinary.Apply(delta)
		actual, actualErr := applyInParts(shared, delta, 1+int(partSize))
		if expectedErr == nil {
			require.NoError(t, actualErr)
			require.Equal(t, expected.EncodeSnapshot(), actual.EncodeSnapshot())
		} else if require.Error(t, actualErr); !errors.Is(expectedErr, ErrMalformed) {
			require.EqualError(t, actualErr, expectedErr.Error())
		}
	})
}
