package recovery_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// restartReplica makes the only replica forget all acknowledgments.
func (f *machineFixture) restartReplica() {
	require.NoError(f.t, errors.Join(f.Replicas[0].Kill(), f.Replicas[0].Start()))
	f.runCLI("tenant", "create", "unrelated") // This waits for a leader, and does not affect the host.
}

// enrollAndStartCutOff enrolls the stopped machine "first", and starts its switch without a replica.
func (f *machineFixture) enrollAndStartCutOff() (isTableDiscarded bool) {
	f.restartSwitch(f.first, func() {
		require.NoError(f.t, errors.Join(f.enrollMachine(f.first, "first"), f.Replicas[0].Kill()))
	}, "switch started")
	isTableDiscarded = strings.Contains(f.first.ReadLogTail(), "discarded the stored table")
	f.waitForDelivery(f.first, !isTableDiscarded)
	return isTableDiscarded
}

func (f *machineFixture) restoreLatestState() {
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	f.recreateReplica(f.Replicas[0], "restore", path)
	f.runCLI("tenant", "create", "restored")
}

func TestEnrollmentKeepsTheLatestTableAfterAReplicaRestart(t *testing.T) {
	t.Parallel()
	enroll := func(f *machineFixture) { require.NoError(f.t, f.enrollMachine(f.first, "first")) }
	for name, prepare := range map[string]func(*machineFixture){
		"third enrollment": enroll,
		"after a spare": func(f *machineFixture) {
			f.runSpareAtSameAddress(func() { f.enforceOperations(f.buildPortCreation("on-spare", 0)) })
			enroll(f)
		},
		"after a restore": func(f *machineFixture) {
			f.restoreLatestState()
			f.runCLI("backup", "release", "--disconnect-ports")
			enroll(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, 1)
			f.restartSwitch(f.first, func() { prepare(f) }, "switch started")
			f.enforceOperations(f.buildPortCreation("last", 0))
			require.NoError(t, f.first.Kill())
			f.restartReplica()
			enroll(f) // No switch runs with these credentials.
			require.False(t, f.enrollAndStartCutOff())
		})
	}
}

func TestEnrollmentDuringAHoldDiscardsATableThatASpareOutdated(t *testing.T) {
	f := newMachineFixture(t, 1)
	require.NoError(t, f.first.Kill())
	f.runSpareAtSameAddress(func() { f.enforceOperations(revocation) })
	f.restoreLatestState()
	require.True(t, f.enrollAndStartCutOff())
}

func TestMachineThatReturnsAfterASpareThatTheBackupLacksIsPending(t *testing.T) {
	f := newMachineFixture(t, 1)
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	require.NoError(t, f.first.Kill())
	f.runSpareAtSameAddress(func() { f.enforceOperations(revocation) })
	f.recreateReplica(f.Replicas[0], "restore", path)
	version := f.commitOperations(f.Client, revocation)
	require.NoError(t, f.enrollMachine(f.first, "first"))
	f.restartWithoutReplicas(f.first)
	f.runCLI("backup", "release", "--disconnect-ports")
	f.waitForReason(version, "first", "disconnected")
}

// No transaction separates the last table of the first machine from the start of its spare.
func TestEnrollmentDiscardsATableThatFollowsTheEnrollmentOfASpare(t *testing.T) {
	f := newMachineFixture(t, 1)
	s := f.first
	swapMachines := func() {
		for _, path := range []string{s.CredentialsDirectory, s.StoreDirectory} {
			require.NoError(t, errors.Join(os.MkdirAll(path+".other", 0o700),
				os.Rename(path, path+".swap"), os.Rename(path+".other", path), os.Rename(path+".swap", path+".other")))
		}
	}
	f.restartSwitch(s, func() {
		swapMachines()
		require.NoError(t, f.enrollMachine(s, "first"))
		swapMachines()
	}, "update_bytes")
	f.restartSwitch(s, func() {
		swapMachines()
		require.NoError(t, errors.Join(f.Replicas[0].Kill(), f.Replicas[0].Start())) // It forgets a stream that the kill has reset.
	}, "update_bytes")
	f.enforceOperations(revocation)
	require.NoError(t, s.Kill())
	swapMachines()
	f.restartReplica()
	require.True(t, f.enrollAndStartCutOff())
}
