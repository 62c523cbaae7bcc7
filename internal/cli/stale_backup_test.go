package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestStaleBackupNeedsTheDataDirectory(t *testing.T) {
	testutil.Simulate(t, testStaleBackupNeedsTheDataDirectory)
}

func testStaleBackupNeedsTheDataDirectory(t *testing.T) {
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
	testutil.Simulate(t, testStaleBackupWaitsForLogReplay)
}

func testStaleBackupWaitsForLogReplay(t *testing.T) {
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
	apiClient, options := f.NewClient(f.Token, survivor), client.SnapshotOptions{Stale: true, DataDirectory: survivor.Config.Directory}
	var downloads sync.WaitGroup
	for range 30 {
		path := filepath.Join(t.TempDir(), "backup")
		downloads.Go(func() {
			manifest, err := backup.Save(path, func(file io.Writer) error { return apiClient.DownloadSnapshot(t.Context(), file, options) })
			assert.NoError(t, err)
			assert.GreaterOrEqual(t, manifest.Version, version)
		})
		time.Sleep(5 * time.Millisecond) // Spreads the requests over the start.
	}
	downloads.Wait()
}

func TestStaleBackupRestoresAboveTheEpochThatSupersededItsCluster(t *testing.T) {
	testutil.Simulate(t, testStaleBackupRestoresAboveTheEpochThatSupersededItsCluster)
}

func testStaleBackupRestoresAboveTheEpochThatSupersededItsCluster(t *testing.T) {
	f := newFixture(t, 1)
	replica, path := f.Replicas[0], filepath.Join(t.TempDir(), "backup")
	f.requireSuccess("tenant create retained")
	f.requireSuccess("tenant create last") // Its log write stores the previous commit.
	require.NoError(t, replica.Stop())
	// A switch of a cluster whose versions are ahead of the clock leaves this file.
	epoch := uint64(time.Now().Add(24 * 365 * time.Hour).UnixMicro())
	require.NoError(t, os.WriteFile(getConsensusPath(replica, fmt.Sprint("minimum-epoch-", epoch)), nil, 0o600))
	replica.Start()
	f.waitForFailure(fmt.Sprint("superseded by a cluster that was restored from a backup at version ", epoch), "status")
	f.requireSuccess("backup save " + path + " --stale --data-directory=" + replica.Config.Directory)
	restored := f.restoreBackup(path)
	restored.requireSuccess("tenant get retained")
	version, err := restored.Client.GetVersion(t.Context())
	require.NoError(t, err)
	require.Greater(t, version, epoch)
}
