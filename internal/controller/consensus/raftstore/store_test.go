package raftstore

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/platform/durable"
)

// A fixture is an open store that started from a snapshot at term 1 and index 1.
type fixture struct {
	*Store
	t         *testing.T
	directory *durable.Directory
}

func newFixture(t *testing.T) *fixture {
	directory, err := durable.LockDirectory(t.TempDir())
	require.NoError(t, err)
	f := &fixture{t: t, directory: directory}
	_, _, err = Open(directory, func(*Snapshot, []Increment) {})
	require.ErrorIs(t, err, ErrEmpty)
	require.NoError(t, Create(directory, 7, f.stageSnapshot(1, 1)))
	f.reopenStore()
	t.Cleanup(func() {
		f.closeStore()
		directory.Close()
	})
	return f
}

func (f *fixture) stageSnapshot(term, index uint64) *Snapshot {
	snapshot, err := StageSnapshot(f.directory, func(file io.Writer) error {
		return EncodeSnapshot(file, Header{Term: term, Index: index}, func(state io.Writer) error {
			_, err := io.WriteString(state, "state")
			return err
		})
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { snapshot.Close() })
	return snapshot
}

func (f *fixture) closeStore() {
	if f.Store != nil {
		require.NoError(f.t, f.Close())
		f.Store = nil
	}
}

// reopenStore returns the recovered state and the terms of the entries after the snapshot.
func (f *fixture) reopenStore() (state State, terms []uint64) {
	f.closeStore()
	store, contents, err := Open(f.directory, func(*Snapshot, []Increment) {})
	require.NoError(f.t, err)
	defer contents.Snapshot.Close()
	f.Store = store
	actual, err := io.ReadAll(contents.Snapshot.State)
	require.NoError(f.t, err)
	require.Equal(f.t, "state", string(actual))
	for offset, entry := range contents.Entries {
		require.Equal(f.t, contents.Snapshot.Index+1+uint64(offset), entry.GetIndex())
		terms = append(terms, entry.GetTerm())
	}
	return contents.State, terms
}

func (f *fixture) appendEntries(firstIndex uint64, terms ...uint64) {
	var entries []*raftpb.Entry
	for offset, term := range terms {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + uint64(offset))})
	}
	require.NoError(f.t, f.Append(State{ID: 7, Term: terms[len(terms)-1], Vote: 1}, entries))
}

func TestLaterEntriesReplaceSuffix(t *testing.T) {
	f := newFixture(t)
	f.appendEntries(2, 2, 2, 2, 2)
	f.appendEntries(4, 3)
	expected := State{ID: 7, Term: 3, Vote: 2, Commit: 3, PeerAcknowledgments: []Acknowledgment{{1, 2, 3, 4, 5}}}
	require.NoError(t, f.Append(expected, nil))
	require.NoError(t, f.InstallSnapshot(f.stageSnapshot(2, 2)))
	actual, terms := f.reopenStore()
	require.Equal(t, expected, actual)
	require.Equal(t, []uint64{2, 3}, terms)
}

func TestSnapshotSupersedesConflictingOrShortLog(t *testing.T) {
	for _, snapshotIndex := range []uint64{3, 9} {
		for _, crashesAfterReset := range []bool{false, true} {
			f := newFixture(t)
			f.appendEntries(2, 2, 2, 2, 2)
			require.NoError(t, f.ResetToSnapshot(f.stageSnapshot(3, snapshotIndex)))
			require.NoError(t, f.InstallSnapshot(f.stageSnapshot(2, 2)), "an earlier snapshot is ignored")
			if crashesAfterReset {
				state, terms := f.reopenStore()
				require.Equal(t, State{ID: 7, Term: 3, Commit: snapshotIndex}, state)
				require.Empty(t, terms)
			}
			f.appendEntries(snapshotIndex+1, 3)
			_, terms := f.reopenStore()
			require.Equal(t, []uint64{3}, terms)
		}
	}
}

func TestDamagedOrOutdatedSnapshotIsCorruption(t *testing.T) {
	f := newFixture(t)
	path := filepath.Join(f.path, snapshotName)
	outdated, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, f.ResetToSnapshot(f.stageSnapshot(2, 9)))
	f.appendEntries(10, 2)
	f.closeStore()
	damaged, err := os.ReadFile(path)
	require.NoError(t, err)
	damaged[len(damaged)-checksumSize-1] ^= 1
	for _, contents := range [][]byte{outdated, damaged, nil} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		_, _, err = Open(f.directory, func(*Snapshot, []Increment) {})
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestMissingEndMarkIsCorruptionUntilAccepted(t *testing.T) {
	f := newFixture(t)
	f.appendEntries(2, 2)
	f.closeStore()
	require.NoError(t, os.Remove(filepath.Join(getStatePath(f.directory), "end-mark")))
	_, _, err := Open(f.directory, func(*Snapshot, []Increment) {})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorIs(t, AcceptCopy(f.directory, false), ErrCorrupt)
	require.NoError(t, AcceptCopy(f.directory, true))
	_, terms := f.reopenStore()
	require.Equal(t, []uint64{2}, terms)
}
