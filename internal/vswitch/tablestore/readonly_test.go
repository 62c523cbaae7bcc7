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

// dropCapabilities makes file modes apply to root too. The locked thread ends with the test.
func dropCapabilities(t *testing.T) {
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
}

func TestUnreadableFileIsKept(t *testing.T) {
	dropCapabilities(t)
	f := newFixture(t)
	require.NoError(t, f.savePorts(1))
	require.NoError(t, os.Chmod(f.store.path, 0))
	_, err := f.reopenStore(testOwner)
	require.ErrorIs(t, err, os.ErrPermission)
	require.NoError(t, os.Chmod(f.store.path, 0o600))
	f.requireRecovery()
}

func TestReadOnlyFileIsLoadedAndReplacedByTheNextVersion(t *testing.T) {
	dropCapabilities(t)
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

func TestStoreOpensWithoutItsDirectoryAndCreatesItLater(t *testing.T) {
	dropCapabilities(t)
	parent := t.TempDir()
	require.NoError(t, os.Chmod(parent, 0o500))
	store, err := Open(filepath.Join(parent, "state"), Owner{HostID: 1})
	require.NoError(t, err)
	defer store.Close()
	state, err := store.Load()
	require.NoError(t, err)
	require.Zero(t, state.Table.Version())
	state.Table = flowtable.BuildTable(1, 1)
	require.ErrorIs(t, store.Save(state, nil), os.ErrPermission)
	require.NoError(t, os.Chmod(parent, 0o700))
	require.NoError(t, store.Rewrite(state))
	_, err = Open(filepath.Join(parent, "state"), Owner{HostID: 1})
	require.ErrorContains(t, err, "in use by another process")
}
