package controller_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func TestHistoryReachesANewReplicaAndARestoredCluster(t *testing.T) {
	testutil.Simulate(t, testHistoryReachesANewReplicaAndARestoredCluster)
}

func testHistoryReachesANewReplicaAndARestoredCluster(t *testing.T) {
	c := controllertest.StartCluster(t, 1)
	var versions []uint64
	for index := range 5 {
		time.Sleep(time.Second) // The earlier versions move to disk.
		version, err := c.Client.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("tenant-", index)})
		require.NoError(t, err)
		versions = append(versions, version)
	}
	readVersions := func(api *client.Client) (read []client.Version) {
		for _, version := range versions {
			result, err := api.GetVersionChanges(t.Context(), version, "")
			require.NoError(t, err)
			require.Len(t, result.Changes, 1)
			read = append(read, result)
		}
		return read
	}
	expected := readVersions(c.Client)

	added := c.AddReplica("added")
	c.WaitUntilVoter(added)
	require.Equal(t, expected, readVersions(c.NewClient(c.Token, added)))
	first := c.Replicas[0]
	require.NoError(t, first.Stop())
	require.NoError(t, os.RemoveAll(filepath.Join(first.Config.Directory, controller.HistoryDirectoryName)))
	first.Start()
	require.Equal(t, expected, readVersions(c.NewClient(c.Token, first)))

	path, directory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, c.Client.DownloadSnapshot(t.Context(), file, client.SnapshotOptions{}))
	restored := controllertest.StartFromDirectory(t, directory, c.Token, func(settings controller.Settings) {
		_, err := controller.Restore(t.Context(), directory, settings, path, 1<<51, nil)
		require.NoError(t, err)
	})
	require.Equal(t, expected, readVersions(restored.Client))
	version, err := restored.Client.GetVersion(t.Context())
	require.NoError(t, err)
	require.Greater(t, version, uint64(1<<51))
}
