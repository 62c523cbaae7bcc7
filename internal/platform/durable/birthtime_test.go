package durable

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// simulateBtrfs makes every file system report the type of btrfs. It skips t if the real one lacks a feature of btrfs.
func simulateBtrfs(t *testing.T) {
	path := t.TempDir()
	if _, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0); err != nil || unix.Setxattr(path, "user.test", []byte("1"), 0) != nil {
		t.Skip("the temporary directory has no file handles or no extended attributes")
	}
	t.Cleanup(func() { callStatx, callFstatfs = unix.Statx, unix.Fstatfs })
	callFstatfs = func(_ int, fileSystem *unix.Statfs_t) error {
		fileSystem.Type = unix.BTRFS_SUPER_MAGIC
		return nil
	}
}

func overwriteBirthTimes(seconds int64) {
	callStatx = func(descriptor int, path string, flags, mask int, attributes *unix.Statx_t) error {
		err := unix.Statx(descriptor, path, flags, mask, attributes)
		attributes.Btime = unix.StatxTimestamp{Sec: seconds}
		return err
	}
}

func TestIdentitySurvivesTheLogReplayOfBtrfs(t *testing.T) {
	path := t.TempDir()
	expected := readIdentity(t, path) // Earlier releases have stored this value.
	simulateBtrfs(t)
	require.Equal(t, expected, readIdentity(t, path))
	overwriteBirthTimes(0)
	require.Equal(t, expected, readIdentity(t, path))
}

func TestCopiesAreDetectedOnBtrfs(t *testing.T) {
	simulateBtrfs(t)
	TestIdentityChangesOnlyForCopies(t)
}

func TestDirectoryIDSurvivesTheLogReplayOfBtrfs(t *testing.T) {
	simulateBtrfs(t)
	readID := func(path string) uint64 {
		id, err := GetDirectoryID(path)
		require.NoError(t, err)
		return id
	}
	path, copyPath := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	expected := readID(path)
	require.NoError(t, exec.Command("cp", "-a", path, copyPath).Run())
	for _, seconds := range []int64{0, 4096, 1 << 40} {
		overwriteBirthTimes(seconds)
		require.Equal(t, expected, readID(path))
		require.NotEqual(t, expected, readID(copyPath))
	}
	overwriteBirthTimes(minBirthSeconds)
	require.NotEqual(t, expected, readID(path), "a copy with an equal handle on another machine")
}

func TestImpossibleBirthTimeIsUnknown(t *testing.T) {
	t.Cleanup(func() { callStatx = unix.Statx })
	for _, seconds := range []int64{0, 4096, 1 << 40} {
		overwriteBirthTimes(seconds)
		require.Zero(t, GetBirthTime(t.TempDir()))
	}
}
