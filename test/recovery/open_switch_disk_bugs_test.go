package recovery_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

// linkFile returns a function that gives path its current inode again, even if it was removed or replaced meanwhile.
func linkFile(t *testing.T, path string) (restore func()) {
	linkPath := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Link(path, linkPath))
	return func() { require.NoError(t, os.Rename(linkPath, path)) }
}

// captureSwitchDisk returns a function that rolls the table store and the version mark of "first" back, with their inodes.
func (f *machineFixture) captureSwitchDisk() (rollBack func()) {
	tablePath, markPath := filepath.Join(f.first.StoreDirectory, "table"), filepath.Join(f.first.CredentialsDirectory, "table-version")
	require.NoError(f.t, f.first.Kill())
	restoreTable := linkFile(f.t, tablePath)
	table, tableErr := os.ReadFile(tablePath)
	mark, markErr := os.ReadFile(markPath)
	require.NoError(f.t, errors.Join(tableErr, markErr, f.first.Start()))
	return func() {
		restoreTable()
		require.NoError(f.t, errors.Join(os.WriteFile(tablePath, table, 0o600), os.WriteFile(markPath, mark, 0o600)))
	}
}

// restartWithOutdatedTable restarts "first" after modify. Unless it discards its table, it must deliver revoked packets.
func (f *machineFixture) restartWithOutdatedTable(modify func()) (isDiscarded bool) {
	const discardMessage = "discarded the stored table"
	f.restartSwitch(f.first, modify, discardMessage, "forwarding by the stored table", "update_bytes")
	isDiscarded = strings.Contains(f.first.ReadLogTail(), discardMessage)
	f.waitForDelivery(f.first, !isDiscarded)
	return isDiscarded
}

func TestKnownBugSwitchDiskRollbackWithoutAReplica(t *testing.T) {
	f := newMachineFixture(t, 1)
	rollBack := f.captureSwitchDisk()
	f.enforceOperations(revocation)
	require.NoError(t, f.Replicas[0].Kill())
	testutil.ExpectKnownBug(t, "switch-disk-rollback-revives-rule", f.restartWithOutdatedTable(rollBack))
}

// A replica that was down during the revocation has the same disk as one whose disk stalled.
func TestKnownBugSwitchDiskRollbackWithARestartedReplica(t *testing.T) {
	f := newMachineFixture(t, 3)
	require.NoError(t, f.WaitForVoters(t.Context(), f.Replicas...))
	rollBack := f.captureSwitchDisk()
	require.NoError(t, f.Replicas[2].Kill())
	f.enforceOperations(revocation)
	require.NoError(t, errors.Join(f.first.Kill(), f.Replicas[0].Kill(), f.Replicas[1].Kill(), f.Replicas[2].Start()))
	testutil.ExpectKnownBug(t, "switch-disk-rollback-revives-rule", f.restartWithOutdatedTable(rollBack))
}

// The file size limit fails every write, and the link undoes the removal that a read-only disk would refuse.
func TestKnownBugReadOnlyDiskRebootRevivesRule(t *testing.T) {
	f := newMachineFixture(t, 1)
	require.NoError(t, f.first.Pause())
	restoreTable := linkFile(t, filepath.Join(f.first.StoreDirectory, "table"))
	require.NoError(t, errors.Join(f.first.LimitFileSize(0), f.first.Resume()))
	f.waitForReason(f.commitOperations(f.Client, revocation), "first", "store_error")
	f.waitForDelivery(f.first, false)
	require.NoError(t, errors.Join(f.Replicas[0].Kill(), f.first.Kill(), f.first.LimitFileSize(math.MaxUint64)))
	testutil.ExpectKnownBug(t, "read-only-disk-reboot-revives-rule", f.restartWithOutdatedTable(restoreTable))
}
