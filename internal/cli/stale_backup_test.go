package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestStaleBackupNeedsTheDataDirectory(t *testing.T) {
	f := newFixture(t, 2)
	otherDirectory := t.TempDir()
	save := "backup save " + filepath.Join(t.TempDir(), "backup") + " --stale --data-directory="
	require.NoError(t, f.Replicas[1].Stop())
	f.requireFailure("HTTP 403", save+otherDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(otherDirectory, pki.AuthorityKeyFileName), []byte("another key"), 0o600))
	f.requireFailure("HTTP 403", save+otherDirectory)
	f.requireSuccess(save + f.Replicas[0].Config.Directory)
}

func TestStaleBackupWaitsForLogReplay(t *testing.T) {
	f := newFixture(t, 2)
	queue := f.Client.NewQueue(client.QueueOptions{})
	defer queue.Close()
	for index := range 8000 { // Fewer than cause a snapshot.
		_, err := queue.Submit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", index)})
		require.NoError(t, err)
	}
	require.NoError(t, queue.Flush(t.Context()))
	version, err := f.Client.GetVersion(t.Context())
	require.NoError(t, err)
	f.requireSuccess("tenant create last") // Its log write stores the commit of version.
	survivor := f.Replicas[0]
	require.NoError(t, errors.Join(f.Replicas[1].Stop(), survivor.Stop()))
	survivor.Start()
	path := filepath.Join(t.TempDir(), "backup")
	testutil.WaitUntil(t, "a backup is saved", func() bool {
		_, err := f.executeCommand("backup save "+path+" --timeout 1ms --stale --data-directory="+survivor.Config.Directory, "")
		return err == nil
	})
	archive, err := backup.Read(path)
	require.NoError(t, err)
	require.GreaterOrEqual(t, archive.Version, version)
}
