package vswitch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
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

func TestRemovedReplicaIsAFormerMemberAfterARestart(t *testing.T) {
	config, _ := newFakeReplica(t).newEnrolledConfig()
	config.StateDirectory = t.TempDir()
	enrolled := readEnrollment(config.CredentialsDirectory)
	addresses, err := loadAddresses(config, enrolled, flowtable.NewTable(1))
	require.NoError(t, err)
	addresses.saveReplicas([]string{enrolled.addresses.Controllers[0], "b:1"}, nil)
	addresses.saveReplicas([]string{"b:1"}, nil)
	addresses, err = loadAddresses(config, enrolled, flowtable.NewTable(1))
	require.NoError(t, err)
	require.Equal(t, enrolled.addresses.Controllers, addresses.formerReplicas)
}

func TestRemovedAddressFileIsSavedWithTheNextDelta(t *testing.T) {
	replica := newFakeReplica(t)
	config, _ := replica.newEnrolledConfig()
	startSwitch(t, config)
	s, expected := replica.acceptStream(), []string{replica.listener.Addr().String()}
	require.NoError(t, framing.WriteMessage(s, &protocol.ReplicaMessage{ReplicaList: &protocol.ReplicaList{Addresses: expected}}))
	require.NoError(t, s.exchangeDelta(flowtable.Delta{Version: 1}))
	require.NoError(t, os.RemoveAll(config.StateDirectory))
	require.NoError(t, s.exchangeDelta(flowtable.Delta{BaseVersion: 1, Version: 2}))
	saved, err := readAddressFile(config.StateDirectory)
	require.NoError(t, err)
	require.Equal(t, expected, saved.Controllers)
}

func TestFailedWriteOfTheAddressFileIsRepeated(t *testing.T) {
	config, _ := newFakeReplica(t).newEnrolledConfig()
	addresses, err := loadAddresses(config, readEnrollment(config.CredentialsDirectory), flowtable.NewTable(1))
	require.NoError(t, err)
	path := filepath.Join(config.StateDirectory, addressFileName)
	require.NoError(t, os.MkdirAll(path, 0o700))
	addresses.saveReplicas([]string{"b:1"}, nil)
	require.NoError(t, os.Remove(path))
	require.NoError(t, writeAddressFile(config.StateDirectory, addressFile{Controllers: []string{"a:1"}}))
	addresses.repairFile(0)
	saved, err := readAddressFile(config.StateDirectory)
	require.NoError(t, err)
	require.Equal(t, []string{"b:1"}, saved.Controllers)
}

func TestSavedReplicasOutliveOnlyAnEnrollmentInTheirCluster(t *testing.T) {
	for enrolledAddress, expected := range map[string][]string{"rehearsal:1": {"rehearsal:1"}, "a:1": {"a:1", "b:1"}} {
		config, _ := newFakeReplica(t).newEnrolledConfig()
		config.StateDirectory = t.TempDir()
		enrolled := readEnrollment(config.CredentialsDirectory)
		running, err := loadAddresses(config, enrolled, flowtable.NewTable(1))
		require.NoError(t, err)
		running.saveReplicas([]string{"a:1"}, nil)
		enrolled.addresses.Controllers, enrolled.addresses.EnrollmentID = []string{enrolledAddress}, "second"
		require.NoError(t, writeAddressFile(config.CredentialsDirectory, enrolled.addresses))
		running.saveReplicas([]string{"b:1"}, nil)
		restarted, err := loadAddresses(config, enrolled, flowtable.NewTable(1))
		require.NoError(t, err)
		require.Equal(t, expected, restarted.replicas)
	}
}

func TestReplicasThatAnEarlierReleaseSavedAreUsedOnlyIfTheyFollowTheEnrollment(t *testing.T) {
	for offset, expected := range map[time.Duration][]string{-time.Hour: {"a:1"}, time.Hour: {"a:1", "b:1"}} {
		config, _ := newFakeReplica(t).newEnrolledConfig()
		config.StateDirectory = t.TempDir()
		enrolled := readEnrollment(config.CredentialsDirectory)
		enrolled.addresses.Controllers, enrolled.addresses.EnrollmentID = []string{"a:1"}, "first"
		require.NoError(t, writeAddressFile(config.CredentialsDirectory, enrolled.addresses))
		require.NoError(t, writeAddressFile(config.StateDirectory, addressFile{Controllers: []string{"b:1"}}))
		require.NoError(t, os.Chtimes(filepath.Join(config.StateDirectory, addressFileName), time.Time{}, time.Now().Add(offset)))
		addresses, err := loadAddresses(config, enrolled, flowtable.NewTable(1))
		require.NoError(t, err)
		require.Equal(t, expected, addresses.replicas)
	}
}
