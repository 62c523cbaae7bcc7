package tablestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
)

func TestRetriesOfAReadOnlyStoreLeaveAMarkThatInvalidatesIt(t *testing.T) {
	for name, applyFaults := range map[string]func(t *testing.T, store *Store, markDirectory string){
		"mark becomes writable": func(t *testing.T, store *Store, markDirectory string) {
			for _, isWritable := range []bool{false, true} {
				setWritable(t, markDirectory, MarkFileName, isWritable)
				require.Error(t, store.Rewrite(State{Table: flowtable.BuildTable(testOwner.HostID, 2)}))
			}
		},
		"table was discarded": func(t *testing.T, store *Store, _ string) {
			require.Error(t, store.Discard())
			require.Error(t, store.Rewrite(State{Table: flowtable.NewTable(testOwner.HostID)}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dropCapabilities(t)
			directory, markDirectory := t.TempDir(), t.TempDir()
			store, err := Open(directory, testOwner, markDirectory)
			require.NoError(t, err)
			defer store.Close()
			require.NoError(t, store.Rewrite(State{Table: flowtable.BuildTable(testOwner.HostID, 1)}))
			store.closeFile()
			setWritable(t, directory, FileName, false)
			applyFaults(t, store, markDirectory)

			_, err = store.Load()
			require.ErrorIs(t, err, ErrNotRemoved)
			setWritable(t, directory, FileName, true)
			_, err = store.Load()
			require.ErrorIs(t, err, ErrOutdated)
		})
	}
}
