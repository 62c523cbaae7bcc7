package recovery_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

// restartWithoutReplicas makes s dial only its own tunnel address, where no TCP socket listens.
func (f *machineFixture) restartWithoutReplicas(s *cluster.Switch) {
	f.restartSwitch(s, func() {
		s.Arguments[slices.Index(s.Arguments, "--controllers")+1] = s.TunnelAddress.String()
		s.Arguments = append(s.Arguments, "--static-controllers")
	}, "forwarding by the stored table")
}

// commitUndeliveredRevocation commits a revocation that s never gets. It waits until that reads as enforced, or as pending
// for a reason that no acknowledgment ends, and then requires that s delivers the revoked packets.
func (f *machineFixture) commitUndeliveredRevocation(s *cluster.Switch) (isPending bool) {
	version := f.commitOperations(f.Client, revocation)
	testutil.WaitUntil(f.t, "the revocation is enforced or awaits an unverified machine", func() bool {
		actual, _ := f.Client.GetEnforcement(f.t.Context(), version, client.EnforcementOptions{})
		for _, host := range actual.Pending {
			isPending = isPending || host.Reason == "unregistered" || host.Reason == "duplicate"
		}
		return actual.Enforced || isPending
	})
	f.waitForDelivery(s, true)
	return isPending
}

func TestKnownBugMachineWronglyDeclaredStopped(t *testing.T) {
	f := newMachineFixture(t, 1)
	f.restartWithoutReplicas(f.first)
	f.startSpare()
	f.retireHost("first")
	testutil.ExpectKnownBug(t, "silent-machine-is-not-awaited", f.commitUndeliveredRevocation(f.first))
}

func TestKnownBugMachineThatNoReachableTableNames(t *testing.T) {
	f := newMachineFixture(t, 1)
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	f.waitForEnforcement(f.Client, f.startSpare())
	f.restartWithoutReplicas(f.spare)
	f.recreateReplica(f.Replicas[0], "restore", path)
	f.runCLI("backup", "release", "--disconnect-ports")
	testutil.ExpectKnownBug(t, "silent-machine-is-not-awaited", f.commitUndeliveredRevocation(f.spare))
}

// The clone shares the credentials directory, so it has the same inodes, as after a copy of the block device.
func TestKnownBugExactCloneAcknowledgesForOriginal(t *testing.T) {
	f := newMachineFixture(t, 1)
	f.restartWithoutReplicas(f.first)
	f.startClone()
	testutil.ExpectKnownBug(t, "exact-clone-acknowledges-for-original", f.commitUndeliveredRevocation(f.first))
}

func TestKnownBugFormerMachineStartsBeforeItEnrollsAgain(t *testing.T) {
	f := newMachineFixture(t, 1)
	require.NoError(t, f.first.Kill())
	f.runSpareAtSameAddress(func() { f.waitForEnforcement(f.Client, f.startSpare()) })
	f.restartWithoutReplicas(f.first)
	testutil.ExpectKnownBug(t, "silent-machine-is-not-awaited", f.commitUndeliveredRevocation(f.first))
}

func TestKnownBugUndialedMachineWithoutCredentialsGetsANewID(t *testing.T) {
	f := newMachineFixture(t, 1)
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	f.waitForEnforcement(f.Client, f.startSpare())
	formerID := f.readHostID(f.spare)
	require.NoError(t, errors.Join(f.spare.Kill(), os.RemoveAll(f.spare.CredentialsDirectory)))
	f.recreateReplica(f.Replicas[0], "restore", path)
	f.runCLI("tenant", "create", "restored")
	require.NoError(t, f.enrollMachine(f.spare, "spare"))
	testutil.ExpectKnownBug(t, "undialed-machine-enrolls-with-new-id", f.readHostID(f.spare) == formerID)
}
