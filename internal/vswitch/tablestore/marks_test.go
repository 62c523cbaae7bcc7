package tablestore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

// setWritable changes the modes of directory and of the named file in it.
func setWritable(t *testing.T, directory, fileName string, isWritable bool) {
	mode := os.FileMode(0o500)
	if isWritable {
		mode = 0o700
	}
	require.NoError(t, os.Chmod(directory, mode))
	require.NoError(t, os.Chmod(filepath.Join(directory, fileName), mode))
	t.Cleanup(func() { require.NoError(t, os.Chmod(directory, 0o700)) })
}

func TestReadOnlyStoreIsUsedOnlyIfAMarkProvesItCurrent(t *testing.T) {
	for name, test := range map[string]struct {
		lastVersion                 uint64
		isMarkWritable, isRemounted bool
		expected                    error
	}{
		"no later version":        {1, true, false, nil},
		"later version":           {2, true, false, ErrOutdated},
		"writable after a reboot": {2, true, true, ErrOutdated},
		"read-only mark":          {2, false, false, ErrOutdated},
	} {
		t.Run(name, func(t *testing.T) {
			dropCapabilities(t)
			directory, markDirectory := t.TempDir(), t.TempDir()
			store, err := Open(directory, testOwner, markDirectory)
			require.NoError(t, err)
			require.NoError(t, store.Rewrite(State{Table: flowtable.BuildTable(testOwner.HostID, 1)}))
			store.closeFile()
			setWritable(t, directory, FileName, false)
			setWritable(t, markDirectory, MarkFileName, test.isMarkWritable)
			require.Error(t, store.Rewrite(State{Table: flowtable.BuildTable(testOwner.HostID, test.lastVersion)}))
			require.NoError(t, store.Close())
			setWritable(t, directory, FileName, test.isRemounted)

			store, err = Open(directory, testOwner, markDirectory)
			require.NoError(t, err)
			defer store.Close()
			state, err := store.Load()
			require.ErrorIs(t, err, test.expected)
			require.Equal(t, test.expected == nil, state.Table.Version() == 1)
		})
	}
}

func FuzzDecodeMark(f *testing.F) {
	marks := &markSet{owner: testOwner}
	f.Add(marks.encodeMark(7))
	f.Add((&markSet{}).encodeMark(7))
	f.Fuzz(func(t *testing.T, mark []byte) {
		if _, isValid := marks.decodeMark(mark); isValid {
			require.True(t, hasValidChecksum(mark, 0))
			require.Equal(t, testOwner, Owner{ClusterID: getInteger(mark, 2), HostID: getInteger(mark, 3)})
		}
	})
}

func TestReadOnlyDiskIsUsedAfterARebootIfARuntimeMarkCanRecordChanges(t *testing.T) {
	dropCapabilities(t)
	credentialsDirectory := t.TempDir()
	marks := &markSet{directories: []string{credentialsDirectory}, owner: testOwner}
	marks.writeVersion(1, false)
	setWritable(t, credentialsDirectory, MarkFileName, false)
	marks.directories = append(marks.directories, t.TempDir())
	require.NoError(t, marks.checkVersion(1, false))
}

func TestCurrentStoreIsUsedWithoutAnyWritableMark(t *testing.T) {
	dropCapabilities(t)
	directory, markDirectory := t.TempDir(), t.TempDir()
	store, err := Open(directory, testOwner, markDirectory)
	require.NoError(t, err)
	require.NoError(t, store.Rewrite(State{Table: flowtable.BuildTable(testOwner.HostID, 1)}))
	require.NoError(t, store.Close())
	setWritable(t, directory, FileName, false)
	setWritable(t, markDirectory, MarkFileName, false)

	store, err = Open(directory, testOwner, markDirectory)
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Load()
	testutil.ExpectKnownBug(t, "intact-store-unused-after-disk-fault", !errors.Is(err, ErrOutdated))
}
