package raftstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// Recovery either fails or yields what Raft requires: consecutive entries that cover the commit index.
func FuzzRecoverBatches(f *testing.F) {
	encodeRecord := func(commit uint64, indexes ...uint64) []byte {
		b := batch{State: State{ID: 7, Term: 1, Commit: commit}}
		for _, index := range indexes {
			b.entries = append(b.entries, &raftpb.Entry{Term: new(uint64(1)), Index: &index})
		}
		record, err := encodeBatch(b)
		require.NoError(f, err)
		return record
	}
	f.Add(encodeRecord(2, 2, 3, 4), encodeRecord(4, 4, 5))
	f.Add(encodeRecord(2, 3), encodeRecord(2, 5))
	f.Add(encodeRecord(2, 3), encodeRecord(9))
	f.Fuzz(func(t *testing.T, firstRecord, secondRecord []byte) {
		first, firstErr := decodeBatch(firstRecord)
		second, secondErr := decodeBatch(secondRecord)
		var merged batch
		snapshot := Header{Term: 1, Index: 2}

		if errors.Join(firstErr, secondErr, merged.mergeBatch(first), merged.mergeBatch(second), merged.alignWithSnapshot(snapshot)) != nil {
			return
		}
		lastIndex := snapshot.Index
		for _, entry := range merged.entries {
			lastIndex++
			require.Equal(t, lastIndex, entry.GetIndex())
		}
		require.GreaterOrEqual(t, merged.Commit, snapshot.Index)
		require.LessOrEqual(t, merged.Commit, lastIndex)
	})
}
