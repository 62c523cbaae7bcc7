package raftstore

import (
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// newIncrementFixture has committed entries of term 2 up to index 7, and increments up to 3, 5 and 7.
func newIncrementFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.appendEntries(2, 2, 2, 2, 2, 2, 2)
	f.storeCommit(7)
	for _, index := range []uint64{3, 5, 7} {
		f.saveIncrement(index-2, Header{Term: 2, Index: index})
	}
	return f
}

func (f *fixture) storeCommit(index uint64) {
	require.NoError(f.t, f.Append(State{ID: 7, Term: 2, Commit: index}, nil))
}

func (f *fixture) saveIncrement(previousIndex uint64, header Header) {
	_, _, err := f.SaveIncrement(previousIndex, header, func(changes io.Writer) error {
		_, err := fmt.Fprint(changes, header.Index)
		return err
	})
	require.NoError(f.t, err)
}

// reopenIncrements returns the end of each recovered increment.
func (f *fixture) reopenIncrements() (indexes []uint64) {
	f.closeStore()
	store, contents, err := Open(f.directory, func(*Snapshot, []Increment) {})
	require.NoError(f.t, err)
	defer contents.Snapshot.Close()
	f.Store = store
	for _, increment := range contents.Increments {
		require.Equal(f.t, fmt.Sprint(increment.Index), string(increment.Changes))
		indexes = append(indexes, increment.Index)
	}
	return indexes
}

func TestOpenReturnsTheIncrementsThatTheLogConfirms(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*fixture)
		expected []uint64
	}{
		"intact":        {func(*fixture) {}, []uint64{3, 5, 7}},
		"missing":       {func(f *fixture) { require.NoError(f.t, os.Remove(f.getIncrementPath(3))) }, []uint64{3}},
		"truncated":     {func(f *fixture) { require.NoError(f.t, os.Truncate(f.getIncrementPath(5), 30)) }, []uint64{3, 5}},
		"renamed":       {func(f *fixture) { require.NoError(f.t, os.Rename(f.getIncrementPath(5), f.getIncrementPath(3))) }, []uint64{3}},
		"uncommitted":   {func(f *fixture) { f.storeCommit(6) }, []uint64{3, 5}},
		"other term":    {func(f *fixture) { f.saveIncrement(3, Header{Term: 1, Index: 5}) }, []uint64{3}},
		"other cluster": {func(f *fixture) { f.saveIncrement(1, Header{ClusterID: 9, Term: 2, Index: 3}) }, nil},
		"other epoch":   {func(f *fixture) { f.saveIncrement(1, Header{Epoch: 9, Term: 2, Index: 3}) }, nil},
		"after the log": {func(f *fixture) { f.saveIncrement(7, Header{Term: 2, Index: 8}) }, []uint64{3, 5, 7}},
		"new snapshot": {func(f *fixture) {
			require.NoError(f.t, f.InstallSnapshot(f.stageSnapshot(2, 5)))
			require.NoFileExists(f.t, f.getIncrementPath(3))
		}, []uint64{7}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newIncrementFixture(t)
			test.change(f)
			require.Equal(t, test.expected, f.reopenIncrements())
			_, terms := f.reopenStore()
			require.Equal(t, uint64(2), terms[len(terms)-1], "the log must not depend on an increment")
		})
	}
}

func TestIncrementOfALostHistoryIsNeverUsed(t *testing.T) {
	f := newIncrementFixture(t)
	f.saveIncrement(7, Header{Term: 2, Index: 9}) // A rollback of the log has lost its entries.
	f.reopenIncrements()
	f.appendEntries(8, 2, 2)
	f.storeCommit(9)
	require.Equal(t, []uint64{3, 5, 7}, f.reopenIncrements())
}
