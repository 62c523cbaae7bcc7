package raftstore

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestRepairKeepsEveryAcknowledgedEntry(t *testing.T) {
	type record struct {
		commit, term, index uint64 // The record has no entry if index is 0.
		data                string
	}
	const damaged = "damaged entry"
	for name, test := range map[string]struct {
		records []record
		// expectedIndex is the required index, or 0 if the log is not repairable.
		expectedIndex uint64
		expectedTerms []uint64
	}{
		"committed entry":   {[]record{{1, 2, 2, damaged}, {2, 2, 3, ""}}, 2, []uint64{2}},
		"uncommitted entry": {[]record{{1, 2, 2, damaged}, {1, 2, 3, ""}, {1, 3, 4, ""}}, 3, []uint64{3}},
		"last entry":        {[]record{{1, 2, 2, ""}, {2, 2, 3, damaged}, {2, 0, 0, ""}}, 0, nil},
		"replacing entry":   {[]record{{1, 1, 2, ""}, {1, 2, 2, damaged}, {2, 2, 3, ""}}, 2, []uint64{2}},
		"repeated entry":    {[]record{{1, 2, 2, ""}, {1, 2, 3, damaged}, {1, 2, 3, ""}}, 1, []uint64{2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, r := range test.records {
				entries := []*raftpb.Entry{{Term: &r.term, Index: &r.index, Data: []byte(r.data)}}
				require.NoError(t, f.Append(State{ID: 7, Term: 3, Vote: 5, Commit: r.commit}, entries[:min(r.index, 1)]))
			}
			path := filepath.Join(f.path, logName, "0000000000000000-0000000000000000.wal")
			f.closeStore()
			segment, err := os.ReadFile(path)
			require.NoError(t, err)
			segment[bytes.Index(segment, []byte(damaged))] ^= 1
			require.NoError(t, os.WriteFile(path, segment[:4096], 0o600))

			contents, err := ReadPartialContents(f.directory)
			require.NoError(t, err)
			if test.expectedIndex == 0 {
				require.ErrorIs(t, Repair(f.directory, contents, f.stageSnapshot(2, 2)), ErrCorrupt)
				return
			}
			require.ErrorIs(t, Repair(f.directory, contents, f.stageSnapshot(2, test.expectedIndex-1)), ErrCorrupt)
			require.NoError(t, Repair(f.directory, contents, f.stageSnapshot(2, test.expectedIndex)))
			state, terms := f.reopenStore()
			require.Equal(t, State{ID: 7, Term: 3, Vote: 5, Commit: test.expectedIndex}, state)
			require.Equal(t, test.expectedTerms, terms)
		})
	}
}
