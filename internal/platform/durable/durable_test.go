package durable

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func readIdentity(t *testing.T, path string) Identity {
	directory, err := LockDirectory(path)
	require.NoError(t, err)
	defer directory.Close()
	file, err := os.OpenFile(filepath.Join(path, "log"), os.O_CREATE, 0o600)
	require.NoError(t, err)
	defer file.Close()
	identity, err := directory.GetIdentity(file)
	require.NoError(t, err)
	return identity
}

func TestIdentityChangesOnlyForCopies(t *testing.T) {
	// File timestamps are coarse, so each script first waits for the next one.
	const waitForTimestamp = `until touch now && [ -n "$(find now -newer data/log)" ]; do :; done; `
	for script, expectedEqual := range map[string]bool{
		"echo record >> data/log":                              true,
		"mv data moved && mv moved data":                       true,
		"cp -a data copy":                                      true,
		"cp -a data copy && rm -r data && mv copy data":        false,
		"cp -a data copy && rm -r data && cp -a copy data":     false,
		"cp -a data copy && cp -a copy/. data":                 false,
		"cp -a data/log data/copy && mv -f data/copy data/log": false,
	} {
		root := t.TempDir()
		original := readIdentity(t, filepath.Join(root, "data"))
		command := exec.Command("sh", "-c", waitForTimestamp+script)
		command.Dir = root
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expectedEqual, original == readIdentity(t, filepath.Join(root, "data")), script)
	}
}

func TestLockDirectoryIsExclusive(t *testing.T) {
	path := t.TempDir()
	first, err := LockDirectory(path)
	require.NoError(t, err)
	_, err = LockDirectory(path)
	require.ErrorIs(t, err, ErrLocked)
	require.NoError(t, first.Close())
	second, err := LockDirectory(path)
	require.NoError(t, err)
	require.NoError(t, second.Close())
}

func TestFailedReplacementKeepsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, WriteFile(path, []byte("first"), 0o600))
	writeErr := errors.New("write failed")
	require.ErrorIs(t, ReplaceFile(path, 0o600, func(file *os.File) error {
		_, err := file.WriteString("second")
		return errors.Join(err, writeErr)
	}), writeErr)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(actual))
	files, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, files, 1)
}
