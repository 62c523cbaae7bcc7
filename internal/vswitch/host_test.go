package vswitch

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/tablestore"
)

func TestOccupiedMonitoringPortDoesNotStopTheSwitch(t *testing.T) {
	replica := newFakeReplica(t)
	config, segment := replica.newEnrolledConfig()
	occupant, err := net.Listen("tcp", config.MonitoringAddress)
	require.NoError(t, err)
	startSwitch(t, config)
	replica.synchronizeSwitch(segment)
	require.NoError(t, occupant.Close())
	testutil.WaitUntil(t, "the switch listens", func() bool {
		connection, err := net.Dial("tcp", config.MonitoringAddress)
		return err == nil && connection.Close() == nil
	})
}

func TestDefaultConnectionFileLeavesTheStateDirectory(t *testing.T) {
	tmpfsDirectory, config := t.TempDir(), Config{StateDirectory: t.TempDir(), Logger: testutil.NewLogger(t)}
	formerPath := filepath.Join(config.StateDirectory, connectionFileName)
	require.NoError(t, os.WriteFile(formerPath, []byte("entries"), 0o600))
	path := prepareConnectionFile(tmpfsDirectory, config, tablestore.Owner{HostID: 1})
	require.NoFileExists(t, formerPath)
	require.Equal(t, path, prepareConnectionFile(tmpfsDirectory, config, tablestore.Owner{HostID: 1}))
	require.NotEqual(t, path, prepareConnectionFile(tmpfsDirectory, config, tablestore.Owner{HostID: 2}))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "entries", string(contents))
}
