package vswitch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/appliedreport"
)

func TestRestoredAddressFileNeedsNoRestart(t *testing.T) {
	replica := newFakeReplica(t)
	config, segment := replica.newEnrolledConfig()
	stop := startSwitch(t, config)
	replica.synchronizeSwitch(segment)
	stop()

	path := filepath.Join(config.CredentialsDirectory, addressFileName)
	require.NoError(t, os.Rename(path, path+".old"))
	observer := replica.observeReports(&config)
	startSwitch(t, config)
	waitForReport(t, observer, appliedreport.Report{Event: appliedreport.Restored, Durable: true, HostID: 1, Version: 1})
	require.Contains(t, fetchPage(t, "http://"+config.MonitoringAddress+"/readyz?verbose"), "[-] credentials")
	require.NoError(t, os.Rename(path+".old", path))
	replica.synchronizeSwitch(segment)
}
