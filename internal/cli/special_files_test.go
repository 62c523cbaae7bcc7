package cli_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli"
	"norvale.example/fabric/internal/testutil"
)

func createFIFO(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	return path
}

func requireFileType(t *testing.T, expected fs.FileMode, path string) {
	info, err := os.Lstat(path)
	require.NoError(t, err)
	require.Equal(t, expected, info.Mode().Type())
}

func TestBackupIsSavedToTargetOfSymbolicLink(t *testing.T) {
	testutil.Simulate(t, testBackupIsSavedToTargetOfSymbolicLink)
}

func testBackupIsSavedToTargetOfSymbolicLink(t *testing.T) {
	f, directory := newFixture(t, 1), t.TempDir()
	linkPath := filepath.Join(directory, "latest")
	require.NoError(t, os.Symlink("intermediate", linkPath))
	require.NoError(t, os.Symlink(filepath.Join(directory, "target"), filepath.Join(directory, "intermediate")))
	for range 2 { // At first, the target does not exist.
		f.requireSuccess("backup save " + linkPath)
		requireFileType(t, fs.ModeSymlink, linkPath)
		f.requireSuccess("backup verify " + filepath.Join(directory, "target"))
	}
}

func TestBackupIsWrittenIntoFIFO(t *testing.T) {
	t.Parallel()
	f, path, copyPath := newFixture(t, 1), createFIFO(t), filepath.Join(t.TempDir(), "copy")
	contents := make(chan []byte, 1)
	go func() {
		content, _ := os.ReadFile(path)
		contents <- content
	}()
	f.requireSuccess("backup save " + path)
	requireFileType(t, fs.ModeNamedPipe, path)
	require.NoError(t, os.WriteFile(copyPath, <-contents, 0o600))
	f.requireSuccess("backup verify " + copyPath)
}

func TestSignalEndsReadOfCredentials(t *testing.T) {
	for _, flag := range []string{"--token-file", "--ca-file"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			command, path, result := cli.NewCommand(client.Config{}), createFIFO(t), make(chan error, 1)
			command.SilenceErrors, command.SilenceUsage = true, true
			command.SetArgs(append(strings.Fields("status --url https://127.0.0.1:1"), flag, path))
			ctx, cancel := context.WithCancel(t.Context())
			go func() { result <- command.ExecuteContext(ctx) }()
			writer, err := os.OpenFile(path, os.O_WRONLY, 0) // Returns once the command has opened the FIFO.
			cancel()
			require.NoError(t, err)
			defer writer.Close()
			testutil.WaitUntil(t, "the command has returned", func() bool { return len(result) > 0 })
			require.ErrorIs(t, <-result, context.Canceled)
		})
	}
}
