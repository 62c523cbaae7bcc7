package vswitch

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// runUntilVersion runs a switch until it has acknowledged version, and returns its Hello.
func (r *fakeReplica) runUntilVersion(t *testing.T, config Config, version uint64) *protocol.Hello {
	defer startSwitch(t, config)()
	s := r.acceptStream()
	require.NoError(t, s.exchangeDelta(flowtable.Delta{BaseVersion: s.hello.Version, Version: version}))
	return s.hello
}

// captureFile returns a function that writes the file's current content into it.
func captureFile(t *testing.T, directory, name string) (restore func()) {
	path := filepath.Join(directory, name)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return func() { require.NoError(t, os.WriteFile(path, content, 0o600)) }
}

func TestStateDirectoryThatWasMovedBackIsDiscarded(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	replica.runUntilVersion(t, config, 1)
	require.NoError(t, os.Rename(config.StateDirectory, config.StateDirectory+".old"))
	replica.runUntilVersion(t, config, 2)
	require.NoError(t, os.RemoveAll(config.StateDirectory))
	require.NoError(t, os.Rename(config.StateDirectory+".old", config.StateDirectory))
	require.Zero(t, replica.runUntilVersion(t, config, 2).Version)
}

func TestOldContentInTheTableFileIsDiscarded(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	replica.runUntilVersion(t, config, 1)
	restoreTable := captureFile(t, config.StateDirectory, tablestore.FileName)
	require.EqualValues(t, 1, replica.runUntilVersion(t, config, 2).Version)
	restoreTable()
	require.Zero(t, replica.runUntilVersion(t, config, 2).Version)
}

func TestInstallationIDDiffersOnlyInACopy(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	expected := replica.runUntilVersion(t, config, 1).InstallationId
	require.Equal(t, expected, replica.runUntilVersion(t, config, 1).InstallationId)
	original := os.DirFS(config.CredentialsDirectory)
	config.CredentialsDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(config.CredentialsDirectory, original))
	require.NotEqual(t, expected, replica.runUntilVersion(t, config, 1).InstallationId)
}

func TestOnlyCopiedCredentialsAreReportedAsACopy(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	stopSwitch := startSwitch(t, config)
	require.False(t, replica.acceptStream().hello.IsCopy)
	testutil.WaitUntil(t, "the credentials are bound", func() bool {
		boundID, _ := pki.ReadBinding(config.CredentialsDirectory)
		return boundID != 0
	})
	stopSwitch()
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(config.CredentialsDirectory, movedDirectory))
	config.CredentialsDirectory = movedDirectory
	require.False(t, replica.runUntilVersion(t, config, 1).IsCopy)
	config.CredentialsDirectory = t.TempDir()
	require.NoError(t, os.CopyFS(config.CredentialsDirectory, os.DirFS(movedDirectory)))
	for range 2 {
		require.True(t, replica.runUntilVersion(t, config, 1).IsCopy)
	}
	require.NoError(t, bindCredentials(config.CredentialsDirectory))
	require.False(t, replica.runUntilVersion(t, config, 1).IsCopy)
}

func TestEnrollmentInARunningCopyIsFollowedByANewHello(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	require.NoError(t, pki.WriteBinding(config.CredentialsDirectory, 2))
	startSwitch(t, config)
	s := replica.acceptStream()
	require.True(t, s.hello.IsCopy)
	require.NoError(t, bindCredentials(config.CredentialsDirectory))
	testutil.WaitUntil(t, "the switch ends the stream, although it is not silent", func() bool { return s.exchangeDelta(flowtable.Delta{}) != nil })
	require.False(t, replica.acceptStream().hello.IsCopy)
}

// copyUnboundCredentials returns config for a copy of its credentials directory, which has the state directory, from before
// the upgrade. The copy is made by cp with option, in a later second than the original.
func copyUnboundCredentials(t *testing.T, config Config, option string) Config {
	original, copied := config.CredentialsDirectory, filepath.Join(t.TempDir(), "copy")
	if durable.GetBirthTime(original).IsZero() {
		t.Skip("the file system records no birth times")
	}
	require.NoError(t, pki.WriteBinding(original, 0))
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	require.NoError(t, exec.Command("cp", option, original, copied).Run())
	config.CredentialsDirectory, config.StateDirectory = copied, filepath.Join(copied, "state")
	return config
}

func TestCopyFromBeforeTheUpgradeIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		option    string
		hasStored bool
	}{"times preserved": {"--archive", false}, "times changed": {"--recursive", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := newFakeReplica(t)
			config := replica.newHostConfig(1)
			if test.hasStored {
				replica.runUntilVersion(t, config, 1)
			}
			copied := copyUnboundCredentials(t, config, test.option)
			for range 2 { // The second start has a store of its own.
				require.True(t, replica.runUntilVersion(t, copied, 1).IsCopy)
			}
			require.NoError(t, os.RemoveAll(config.StateDirectory))
			require.False(t, replica.runUntilVersion(t, config, 1).IsCopy)
		})
	}
}

// A host that was restored under an earlier release has the same files, and must stay usable.
func TestKnownBugCopyThatRanUnderAnEarlierRelease(t *testing.T) {
	replica := newFakeReplica(t)
	original := replica.newHostConfig(1)
	original.StateDirectory = t.TempDir()
	replica.runUntilVersion(t, original, 1)
	restored := copyUnboundCredentials(t, original, "--archive")
	restored.StateDirectory = original.StateDirectory
	testutil.ExpectKnownBug(t, "clone-acknowledges-for-cut-off-host", replica.runUntilVersion(t, restored, 1).IsCopy)
}

func TestRunningCopyThatEnrollsAsAnotherHostStaysACopyAndStops(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	require.NoError(t, pki.WriteBinding(config.CredentialsDirectory, 2))
	initial := readEnrollment(config.CredentialsDirectory)
	monitor := newEnrollmentMonitor(config, initial, getOwner(initial.credentials), nil)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.Timeout)
	defer cancel()
	runErrors := make(chan error, 1)
	go func() { runErrors <- Run(ctx, config) }()
	require.True(t, replica.acceptStream().hello.IsCopy)

	bundle, err := replica.authority.Issue(pki.Subject{Identity: pki.Identity{Role: pki.RoleHost, Name: "host-2", ID: 2}})
	require.NoError(t, err)
	require.NoError(t, bundle.Save(config.CredentialsDirectory))
	require.NoError(t, bindCredentials(config.CredentialsDirectory))
	require.True(t, monitor.isCopy(t.Context()), "the process still presents the certificate of host-1")
	require.ErrorContains(t, <-runErrors, "certificate of another host")
}

func TestCopyThatCannotWriteItsBindingStaysACopy(t *testing.T) {
	t.Parallel()
	replica := newFakeReplica(t)
	copied := copyUnboundCredentials(t, replica.newHostConfig(1), "--archive")
	removeBinding := captureFile(t, copied.CredentialsDirectory, pki.NodeFileName)
	require.NoError(t, os.Mkdir(copied.StateDirectory, 0o700))
	for _, hasStoredTable := range []bool{false, true} {
		copied.Datapath.HasStoredTable = hasStoredTable
		initial := readEnrollment(copied.CredentialsDirectory)
		newEnrollmentMonitor(copied, initial, getOwner(initial.credentials), nil)
		require.True(t, initial.isCopy())
	}
	require.NoError(t, bindCredentials(copied.CredentialsDirectory))
	require.False(t, replica.runUntilVersion(t, copied, 1).IsCopy)
	removeBinding() // As a renewal by an earlier release does.
	require.False(t, replica.runUntilVersion(t, copied, 1).IsCopy)
}

func TestStoreWithAnotherOwnerOrModeProvesNoCopy(t *testing.T) {
	t.Parallel()
	replica := newFakeReplica(t)
	// These times equal those of an original whose clock was a second ahead at its enrollment.
	config := copyUnboundCredentials(t, replica.newHostConfig(1), "--recursive")
	require.False(t, replica.runUntilVersion(t, config, 1).IsCopy)
	require.NoError(t, pki.WriteBinding(config.CredentialsDirectory, 0))
	time.Sleep(20 * time.Millisecond) // The resolution of file times is a kernel tick.
	require.NoError(t, exec.Command("chmod", "--recursive", "g+r", config.StateDirectory).Run())
	hello := replica.runUntilVersion(t, config, 1)
	require.Zero(t, hello.Version)
	require.False(t, hello.IsCopy)
}

func TestCopyAnswersNoProbeForItsHelloAfterAnEnrollment(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	require.NoError(t, pki.WriteBinding(config.CredentialsDirectory, 2))
	startSwitch(t, config)
	s := replica.acceptStream()
	require.True(t, s.hello.IsCopy)
	require.NoError(t, bindCredentials(config.CredentialsDirectory))
	probe := &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS}
	_ = framing.WriteMessage(s, &protocol.ReplicaMessage{DiagnosticRequest: probe}) // The switch may have reconnected already.
	_, err := s.readMessage()
	require.Error(t, err)
}
