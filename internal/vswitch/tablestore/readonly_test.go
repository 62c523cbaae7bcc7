package tablestore

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/wire/flowtable"
)

func TestReadOnlyFileIsLoadedAndReplacedByTheNextVersion(t *testing.T) {
	// Root ignores file modes unless it drops its capabilities. The locked thread ends with the test.
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))

	directory := t.TempDir()
	for version := range uint64(3) {
		store, err := Open(directory, Owner{HostID: 1})
		require.NoError(t, err)
		state, err := store.Load()
		require.NoError(t, err)
		require.Equal(t, version, state.Table.Version())
		delta := flowtable.Delta{BaseVersion: version, Version: version + 1}
		require.NoError(t, store.Save(State{Table: flowtable.BuildTable(1, delta.Version)}, &delta))
		require.NoError(t, store.Close())
		require.NoError(t, os.Chmod(filepath.Join(directory, FileName), 0o400))
	}
}
