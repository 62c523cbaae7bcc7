package recovery_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// A machineFixture has both ports on the host "first", so that one switch's table decides their traffic.
// The machine "spare" is stopped and not registered.
type machineFixture struct {
	*fixture
	first, spare *cluster.Switch
	datagram     synthetic.Datagram
}

func newMachineFixture(t *testing.T, replicaCount int) *machineFixture {
	t.Parallel()
	hosts := []cluster.HostConfig{{Name: "first"}, {Name: "spare", Deferred: true}}
	started := clustertest.Start(t, cluster.Config{ReplicaCount: replicaCount, Hosts: hosts})
	f := &machineFixture{fixture: &fixture{Cluster: started, t: t}, first: started.Switches[0], spare: started.Switches[1]}
	rule := client.Rule{Name: ruleName, Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow}
	f.runCLI("tenant", "create", tenantName, "--network", "main=10.0.0.0/24")
	f.retireHost("spare")
	f.enforceOperations(client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule},
		f.buildPortCreation("source", 0), f.buildPortCreation("destination", 0))
	f.datagram = synthetic.NewUDPDatagram(f.getPort(f.Client, "source"), f.getPort(f.Client, "destination"), 1000, 2000, "payload")
	f.waitForDelivery(f.first, true)
	return f
}

func (f *machineFixture) enforceOperations(operations ...client.Operation) {
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client, operations...))
}

func (f *machineFixture) executeProgram(name string, arguments ...string) (output string, err error) {
	command := exec.Command(filepath.Join(filepath.Dir(f.first.Program), name), arguments...)
	command.Env = append(os.Environ(), f.GetEnvironment()...)
	text, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, text)
	}
	return string(text), err
}

func (f *machineFixture) runCLI(arguments ...string) (output string) {
	f.t.Helper()
	output, err := f.executeProgram("fabricctl", append(arguments, "--timeout", testutil.Timeout.String())...)
	require.NoError(f.t, err)
	return output
}

func (f *machineFixture) retireHost(name string) {
	f.runCLI("host", "fence", name)
	f.runCLI("host", "decommission", name)
}

func (f *machineFixture) enrollMachine(s *cluster.Switch, name string) error {
	_, err := f.executeProgram("fabric-switch", "enroll",
		"--name", name, "--tunnel-address", s.TunnelAddress.String(), "--credentials-directory", s.CredentialsDirectory)
	return err
}

func (f *machineFixture) movePorts(host string) (version uint64) {
	move := func(name string) client.Operation {
		return client.Operation{Type: client.OperationPortMove, Tenant: tenantName, Name: name, Host: host}
	}
	return f.commitOperations(f.Client, move("source"), move("destination"))
}

// startSpare enrolls the spare machine and moves both ports to it.
func (f *machineFixture) startSpare() (version uint64) {
	require.NoError(f.t, errors.Join(f.enrollMachine(f.spare, "spare"), f.spare.Start()))
	return f.movePorts("spare")
}

// waitForDelivery waits until s delivers one packet between the two ports, or none of 20.
func (f *machineFixture) waitForDelivery(s *cluster.Switch, isDelivered bool) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprintf("%s has is_delivered=%t", s.Name, isDelivered), func() bool {
		connection, err := s.DialSynthetic()
		if errors.Is(err, syscall.EADDRINUSE) {
			return false // A child of a parallel test holds the previous socket between fork and exec.
		}
		require.NoError(f.t, err)
		defer connection.Close()
		for range 20 {
			if connection.Send(f.datagram) != nil {
				return false // The switch has not bound its socket yet.
			}
		}
		_, err = connection.Receive(200 * time.Millisecond)
		return err == nil && isDelivered || errors.Is(err, os.ErrDeadlineExceeded) && !isDelivered
	})
}

// restartSwitch returns when s has logged one of messages. modify runs while s is stopped.
func (f *machineFixture) restartSwitch(s *cluster.Switch, modify func(), messages ...string) {
	f.t.Helper()
	require.NoError(f.t, errors.Join(s.Kill(), os.Truncate(s.LogFile, 0)))
	modify()
	require.NoError(f.t, s.Start())
	f.waitForLog(s.Node, messages...)
}

// waitForReason waits until version is pending only on host, for reason.
func (f *machineFixture) waitForReason(version uint64, host, reason string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, host+" is pending with reason "+reason, func() bool {
		actual, _ := f.Client.GetEnforcement(f.t.Context(), version, client.EnforcementOptions{})
		require.False(f.t, actual.Enforced)
		return len(actual.Pending) == 1 && actual.Pending[0].Host == host && actual.Pending[0].Reason == reason
	})
}

// waitForRestoreStatus waits until the report contains all of lines.
func (f *machineFixture) waitForRestoreStatus(lines ...string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprintf("restore-status prints %q", lines), func() bool {
		output := f.runCLI("snapshot", "restore-status")
		return !slices.ContainsFunc(lines, func(line string) bool { return !strings.Contains(output, line) })
	})
}

func TestSecondMachineNeedsADeclarationAndTheFirstStopsForwarding(t *testing.T) {
	f := newMachineFixture(t, 1)
	require.ErrorContains(t, f.enrollMachine(f.spare, "first"), "--former-machine-stopped")
	f.enforceOperations(f.buildPortCreation("after-failed-enrollment", 0))
	f.waitForDelivery(f.first, true)

	f.runCLI("host", "update", "first", "--tunnel-address", f.spare.TunnelAddress.String(), "--former-machine-stopped")
	f.waitForDelivery(f.first, false)
	require.NoError(t, errors.Join(f.enrollMachine(f.spare, "first"), f.spare.Start()))
	f.waitForDelivery(f.spare, true)
	f.enforceOperations(revocation)
	f.waitForDelivery(f.spare, false)
}

// startClone starts the spare machine with the credentials directory of "first".
func (f *machineFixture) startClone() {
	var proxies []string // They give the clone's connections the source address of the original.
	for _, replica := range f.Replicas {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: f.spare.TunnelAddress.Addr().AsSlice()})
		require.NoError(f.t, err)
		f.t.Cleanup(func() { listener.Close() })
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: f.first.TunnelAddress.Addr().AsSlice()}}
		go cluster.ServeProxy(listener, dialer, replica.StreamAddress)
		proxies = append(proxies, listener.Addr().String())
	}
	f.spare.Arguments[slices.Index(f.spare.Arguments, "--controllers")+1] = strings.Join(proxies, ",")
	f.spare.Arguments[slices.Index(f.spare.Arguments, "--credentials-directory")+1] = f.first.CredentialsDirectory
	f.spare.Arguments = append(f.spare.Arguments, "--static-controllers")
	require.NoError(f.t, f.spare.Start())
}

func TestCloneKeepsItsHostPendingUntilItEnrollsAgain(t *testing.T) {
	f := newMachineFixture(t, 3)
	f.startClone()
	testutil.WaitUntil(t, "the clone is reported", func() bool {
		return strings.Contains(f.runCLI("host", "list", "--pending"), "duplicate")
	})

	require.NoError(t, f.spare.Kill())
	version := f.commitOperations(f.Client, revocation)
	f.waitForDelivery(f.first, false)
	f.waitForReason(version, "first", "duplicate")
	require.NoError(t, f.enrollMachine(f.first, "first"))
	f.waitForEnforcement(f.Client, version)
}

func TestDecommissionedHostThatBootsForwardsNothing(t *testing.T) {
	f := newMachineFixture(t, 1)
	f.restartSwitch(f.first, func() {
		f.startSpare()
		f.retireHost("first")
		f.enforceOperations(revocation)
	}, "declared stopped")
	f.waitForDelivery(f.first, false)
	f.restartSwitch(f.first, func() { require.NoError(t, f.Replicas[0].Kill()) }, "forwarding by the stored table")
	f.waitForDelivery(f.first, false)
}

func TestRolledBackTableIsWithdrawnByAReplicaWithoutAQuorum(t *testing.T) {
	f := newMachineFixture(t, 3)
	path := filepath.Join(f.first.StoreDirectory, "table")
	oldTable, err := os.ReadFile(path)
	require.NoError(t, err)
	f.waitForEnforcement(f.newClient(f.Replicas[0]), f.commitOperations(f.Client, revocation))
	f.restartSwitch(f.first, func() {
		require.NoError(t, errors.Join(f.Replicas[1].Kill(), f.Replicas[2].Kill(), os.WriteFile(path, oldTable, 0o600)))
	}, "discarded the stored table", "forwarding by the stored table")
	f.waitForDelivery(f.first, false)
	require.NoError(t, f.Replicas[1].Start())
	f.enforceOperations(f.buildPortCreation("last", 0))
}

// loseCommits rolls the only replica back by commitCount versions that "first" has applied, and then commits the revocation.
func (f *machineFixture) loseCommits(commitCount int) (revocationVersion uint64) {
	t, replica := f.t, f.Replicas[0]
	require.NoError(t, replica.Kill())
	oldFiles := map[string][]byte{}
	stateDirectory := filepath.Join(replica.LogDirectory, "state")
	require.NoError(t, filepath.WalkDir(stateDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			oldFiles[path], err = os.ReadFile(path)
		}
		return err
	}))
	require.NoError(t, replica.Start())
	lostVersion := f.commitOperations(f.Client, f.buildPortCreation("lost", 0))
	f.waitForEnforcement(f.Client, lostVersion)
	for index := range commitCount - 1 {
		f.enforceOperations(f.buildPortCreation(fmt.Sprint("lost-", index), 0))
	}
	require.NoError(t, errors.Join(f.first.Pause(), replica.Kill()))
	for path, content := range oldFiles { // Like the rollback of a block device, this preserves the files' identities.
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, replica.Start())
	require.Equal(t, lostVersion, f.commitOperations(f.Client, revocation))
	require.NoError(t, f.first.Resume())
	f.waitForReason(lostVersion, "first", "diverged")
	return lostVersion
}

func TestDivergedMachineThatIsDeclaredStoppedForwardsNothing(t *testing.T) {
	t.Run("decommissioned", func(t *testing.T) {
		f := newMachineFixture(t, 1)
		version := f.loseCommits(20)
		f.startSpare()
		f.retireHost("first")
		f.waitForEnforcement(f.Client, version)
		f.waitForDelivery(f.first, false)
	})
	t.Run("replaced", func(t *testing.T) {
		f := newMachineFixture(t, 1)
		version := f.loseCommits(20)
		f.runCLI("host", "update", "first", "--tunnel-address", f.spare.TunnelAddress.String(), "--former-machine-stopped")
		f.waitForLog(f.first.Node, "declared stopped")
		f.waitForDelivery(f.first, false)
		f.restartSwitch(f.first, func() {}, "host is not registered")
		f.commitOperations(f.Client, f.buildPortCreation("last", 0))
		f.waitForReason(version, "first", "diverged")
		require.NotContains(t, f.runCLI("host", "list", "--pending"), "unregistered")
	})
}

func TestLostCommitKeepsEveryVersionPendingUntilARestore(t *testing.T) {
	f := newMachineFixture(t, 1)
	replica := f.Replicas[0]
	f.loseCommits(1)
	require.NoError(t, errors.Join(replica.Kill(), replica.Start()))
	for index := range 5 {
		unrelated := client.Operation{Type: client.OperationTenantCreate, Tenant: fmt.Sprint("other-", index)}
		f.waitForReason(f.commitOperations(f.Client, unrelated), "first", "diverged")
	}
	f.waitForDelivery(f.first, true)

	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	f.recreateReplica(replica, "restore", path)
	f.runCLI("backup", "release", "--disconnect-ports", "--wait")
	f.waitForDelivery(f.first, false)
}

func TestMachineEnrolledAfterTheBackupIsPending(t *testing.T) {
	for name, resolve := range map[string]func(*machineFixture){
		"until it is decommissioned": func(f *machineFixture) { f.retireHost("spare") },
		"until it runs with a new enrollment": func(f *machineFixture) {
			require.NoError(f.t, f.enrollMachine(f.spare, "spare"))
			f.waitForReason(f.commitOperations(f.Client, f.buildPortCreation("last", 0)), "spare", "unregistered")
			f.restartSwitch(f.spare, func() {}, "synchronized")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, 1)
			path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
			f.waitForEnforcement(f.Client, f.startSpare())
			f.recreateReplica(f.Replicas[0], "restore", path)
			f.waitForRestoreStatus("host spare is unregistered", "on spare: moved to first")
			require.Regexp(t, `spare .* unregistered`, f.runCLI("host", "list", "--pending"))
			f.runCLI("snapshot", "release", "--disconnect-ports")
			version := f.commitOperations(f.Client, revocation)
			f.waitForReason(version, "spare", "unregistered")
			require.Contains(t, f.runCLI("pending"), "spare")
			f.waitForDelivery(f.spare, true)

			resolve(f)
			f.waitForEnforcement(f.Client, version)
			f.waitForDelivery(f.spare, false)
		})
	}
}

func TestReleaseNeedsAFlagToDisconnectPorts(t *testing.T) {
	f := newMachineFixture(t, 1)
	f.startSpare()
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	move := client.Operation{Type: client.OperationPortMove, Tenant: tenantName, Name: "source", Host: "first"}
	f.enforceOperations(move, f.buildPortCreation("late", 0))
	moved, late := f.getPort(f.Client, "source"), f.getPort(f.Client, "late")
	movedLine := fmt.Sprintf("acme/source (%s, %s) on first: moved to spare", moved.IP, moved.MAC)
	removedLine := fmt.Sprintf("id %d (%s, %s) on first: removed from acme/main", late.ID, late.IP, late.MAC)
	f.recreateReplica(f.Replicas[0], "restore", path)
	f.waitForRestoreStatus(movedLine, removedLine, "would lose their network: 2")

	_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationRestoreConfirm})
	require.ErrorContains(t, err, movedLine)
	f.commitOperations(f.Client, move)
	_, err = f.executeProgram("fabricctl", "snapshot", "release")
	require.ErrorContains(t, err, removedLine)
	require.NotContains(t, err.Error(), "acme/source")
	f.runCLI("snapshot", "release", "--disconnect-ports", "--wait")
}

func TestRestartsAndReinstallationsLeaveNoHostPending(t *testing.T) {
	f := newMachineFixture(t, 3)
	erase := func() { require.NoError(t, os.RemoveAll(f.first.StoreDirectory)) }
	reinstall := func() {
		erase()
		require.NoError(t, errors.Join(os.RemoveAll(f.first.CredentialsDirectory), f.enrollMachine(f.first, "first")))
	}
	// Each replica in turn lags, and then reads the Hellos of processes that have exited.
	for index, modify := range []func(){func() {}, erase, reinstall} {
		require.NoError(t, f.Replicas[index].Pause())
		f.restartSwitch(f.first, func() {}, "switch started")
		f.restartSwitch(f.first, modify, "update_bytes")
		f.restartSwitch(f.first, func() {}, "update_bytes")
		require.NoError(t, f.Replicas[index].Resume())
		f.enforceOperations(f.buildPortCreation(fmt.Sprint("port-", index), 0))
		f.waitForDelivery(f.first, true)
		require.NotContains(t, f.first.ReadLogTail(), "discarded")
	}
}

func TestCutOffSwitchStoresItsTableAfterItsDiskRecovers(t *testing.T) {
	f := newMachineFixture(t, 1)
	require.NoError(t, f.first.LimitFileSize(0))
	f.waitForReason(f.commitOperations(f.Client, f.buildPortCreation("last", 0)), "first", "store_error")
	require.NoError(t, errors.Join(f.Replicas[0].Kill(), f.first.LimitFileSize(math.MaxUint64)))
	testutil.WaitUntil(t, "the table is stored", func() bool {
		_, err := os.Stat(filepath.Join(f.first.StoreDirectory, "table"))
		return err == nil
	})
	f.restartSwitch(f.first, func() {}, "forwarding by the stored table")
	f.waitForDelivery(f.first, true)
}

// runForEachEvidence runs test once for each way in which a restored cluster learns of the spare machine before its dial.
// restoreBackup stops that machine, restores the backup at path, and leaves only one of them.
func runForEachEvidence(t *testing.T, test func(f *machineFixture, restoreBackup func(path string))) {
	t.Parallel()
	for name, isInTable := range map[string]bool{"table of another switch": true, "former certificate": false} {
		t.Run(name, func(t *testing.T) {
			f := newMachineFixture(t, 1)
			if isInTable {
				f.enforceOperations(f.buildPortCreation("remaining", 0))
			}
			test(f, func(path string) {
				require.NoError(t, f.spare.Kill())
				if isInTable {
					require.NoError(t, os.RemoveAll(f.spare.CredentialsDirectory))
				}
				f.recreateReplica(f.Replicas[0], "restore", path)
				testutil.WaitUntil(t, "the first switch is held", func() bool {
					output, _ := f.executeProgram("fabricctl", "host", "list")
					return strings.Contains(output, "restore_hold")
				})
			})
		})
	}
}

func (f *machineFixture) readHostID(s *cluster.Switch) uint64 {
	credentials, err := pki.LoadCredentials(s.CredentialsDirectory)
	require.NoError(f.t, err)
	return credentials.Identity().ID
}

func TestUndialedMachineKeepsItsID(t *testing.T) {
	runForEachEvidence(t, func(f *machineFixture, restoreBackup func(string)) {
		path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
		f.waitForEnforcement(f.Client, f.startSpare())
		formerID := f.readHostID(f.spare)
		restoreBackup(path)
		require.NoError(f.t, errors.Join(f.enrollMachine(f.spare, "spare"), f.spare.Start()))
		require.Equal(f.t, formerID, f.readHostID(f.spare))
		f.waitForDelivery(f.spare, true)
	})
}

func TestUndialedSuccessorDoesNotGetTheIDInTheBackup(t *testing.T) {
	runForEachEvidence(t, func(f *machineFixture, restoreBackup func(string)) {
		require.NoError(f.t, f.enrollMachine(f.spare, "spare"))
		path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
		f.retireHost("spare")
		f.waitForEnforcement(f.Client, f.startSpare())
		formerID := f.readHostID(f.spare)
		restoreBackup(path)
		require.ErrorContains(f.t, f.enrollMachine(f.spare, "spare"), "after the backup")
		f.retireHost("spare")
		require.NoError(f.t, f.enrollMachine(f.spare, "spare"))
		require.Equal(f.t, formerID, f.readHostID(f.spare))
	})
}

// runSpareAtSameAddress calls commitChanges while a machine with its own directories runs at the address of "first", which must be stopped.
func (f *machineFixture) runSpareAtSameAddress(commitChanges func()) {
	directories := []string{f.first.CredentialsDirectory, f.first.StoreDirectory}
	for _, directory := range directories {
		require.NoError(f.t, os.Rename(directory, directory+".original"))
	}
	require.NoError(f.t, errors.Join(f.enrollMachine(f.first, "first"), f.first.Start()))
	commitChanges()
	require.NoError(f.t, f.first.Kill())
	for _, directory := range directories {
		require.NoError(f.t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".original", directory)))
	}
}

func TestEnrollmentDiscardsOnlyATableThatASpareMayHaveOutdated(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ usesSpare, restartsReplica bool }{{true, false}, {true, true}, {false, false}, {false, true}} {
		t.Run(fmt.Sprintf("spare=%t,restart=%t", test.usesSpare, test.restartsReplica), func(t *testing.T) {
			f := newMachineFixture(t, 1)
			s, replica := f.first, f.Replicas[0]
			require.NoError(t, s.Kill())
			if test.usesSpare {
				f.runSpareAtSameAddress(func() { f.enforceOperations(revocation) })
			}
			if test.restartsReplica {
				require.NoError(t, errors.Join(replica.Kill(), replica.Start()))
			}
			f.restartSwitch(s, func() {
				f.commitOperations(f.Client, f.buildPortCreation("last", 0))
				require.NoError(t, errors.Join(f.enrollMachine(s, "first"), replica.Kill()))
			}, "switch started")
			require.Equal(t, test.usesSpare, strings.Contains(s.ReadLogTail(), "discarded the stored table"))
			f.waitForDelivery(s, !test.usesSpare)
		})
	}
}
