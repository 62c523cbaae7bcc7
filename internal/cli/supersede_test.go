package cli_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func (f *fixture) saveBackup() (path string) {
	path = filepath.Join(f.t.TempDir(), "backup")
	f.requireSuccess("backup save " + path)
	return path
}

// restoreBackup starts a cluster from the backup at path, at an address that f does not use.
func (f *fixture) restoreBackup(path string) *fixture {
	directory := f.t.TempDir()
	return wrapCluster(f.t, controllertest.StartFromDirectory(f.t, directory, f.Token, func(settings controller.Settings) {
		_, err := controller.Restore(f.t.Context(), directory, settings, path, 0, nil)
		require.NoError(f.t, err)
	}))
}

func (f *fixture) waitForFailure(expectedMessage, commandLine string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, fmt.Sprintf("%q fails with %q", commandLine, expectedMessage), func() bool {
		_, err := f.executeCommand(commandLine+" --timeout 1ms", "")
		return err != nil && strings.Contains(err.Error(), expectedMessage)
	})
}

// requireRefusal checks the first response to commandLine. On an overloaded machine, a single attempt can time out without one.
func (f *fixture) requireRefusal(expectedMessage, commandLine string) {
	f.t.Helper()
	var err error
	testutil.WaitUntil(f.t, fmt.Sprintf("%q gets a response", commandLine), func() bool {
		_, err = f.executeCommand(commandLine+" --timeout 1ms", "")
		return err == nil || !attemptTimeoutPattern.MatchString(err.Error())
	})
	require.ErrorContains(f.t, err, expectedMessage, commandLine)
}

var attemptTimeoutPattern = regexp.MustCompile(`handshake timeout|i/o timeout|no response`)

// forceSupersession repeats the command, because a replica on an overloaded machine may answer too late.
func (f *fixture) forceSupersession(expectedUnconfirmed ...string) {
	testutil.WaitUntil(f.t, fmt.Sprintf("exactly %q did not confirm", expectedUnconfirmed), func() bool {
		output := f.requireSuccess("backup supersede --force")
		isOmitted := func(name string) bool { return !strings.Contains(output, strconv.Quote(name)) }
		return strings.Contains(output, fmt.Sprint("did not confirm: ", len(expectedUnconfirmed))) &&
			!slices.ContainsFunc(expectedUnconfirmed, isOmitted)
	})
}

func getConsensusPath(replica *controllertest.Replica, name string) string {
	return filepath.Join(replica.Config.Directory, controller.ConsensusDirectoryName, name)
}

func TestRehearsalDoesNotStopClusterWithQuorum(t *testing.T) {
	testutil.Simulate(t, testRehearsalDoesNotStopClusterWithQuorum)
}

func testRehearsalDoesNotStopClusterWithQuorum(t *testing.T) {
	production := newFixture(t, 3)
	rehearsal := production.restoreBackup(production.saveBackup())
	rehearsal.waitForFailure("has a quorum", "backup supersede")
	rehearsal.waitForFailure("has a quorum", "backup release")
	production.requireSuccess("tenant create acme")
}

func TestRehearsalDoesNotStopClusterThroughReplicaWithoutState(t *testing.T) {
	testutil.Simulate(t, testRehearsalDoesNotStopClusterThroughReplicaWithoutState)
}

func testRehearsalDoesNotStopClusterThroughReplicaWithoutState(t *testing.T) {
	production := newFixture(t, 1)
	path := production.saveBackup()
	production.url = production.AddReplica("second").URL
	production.AddReplica("third")
	first := production.Replicas[0]
	testutil.WaitUntil(t, "the first replica has stored its peers", func() bool {
		settings, _ := os.ReadFile(filepath.Join(first.Config.Directory, controller.SettingsFileName))
		return strings.Contains(string(settings), production.Replicas[2].Settings.Address.String())
	})
	require.NoError(t, first.Stop())
	require.NoError(t, os.Mkdir(getConsensusPath(first, "state/suspect"), 0o700)) // Reading it fails.
	first.Start()
	production.requireSuccess("tenant create before")
	_, _ = production.restoreBackup(path).executeCommand("backup supersede", "")
	markers, err := filepath.Glob(getConsensusPath(first, "minimum-epoch-*"))
	require.NoError(t, err)
	require.Empty(t, markers)
	production.requireSuccess("tenant create after")
}

func TestRehearsalDuringOutageOfProduction(t *testing.T) {
	testutil.Simulate(t, testRehearsalDuringOutageOfProduction)
}

func testRehearsalDuringOutageOfProduction(t *testing.T) {
	production := newFixture(t, 3)
	rehearsal := production.restoreBackup(production.saveBackup())
	for _, replica := range production.Replicas[1:] {
		require.NoError(t, replica.Stop())
	}
	testutil.WaitUntil(t, "the first replica has lost its quorum", func() bool {
		output, err := rehearsal.executeCommand("backup supersede", "")
		if err == nil {
			require.Contains(t, output, "did not confirm: 3")
		}
		return strings.Contains(output, "may be a rehearsal")
	})
	rehearsal.requireFailure("still runs", "backup release")
	for _, replica := range production.Replicas[1:] {
		replica.Start()
	}
	production.requireSuccess("tenant create acme")
}

func TestReleaseSucceedsAfterForcedSupersessionWithoutSwitches(t *testing.T) {
	testutil.Simulate(t, testReleaseSucceedsAfterForcedSupersessionWithoutSwitches)
}

func testReleaseSucceedsAfterForcedSupersessionWithoutSwitches(t *testing.T) {
	former := newFixture(t, 1)
	restored := former.restoreBackup(former.saveBackup())
	restored.forceSupersession()
	require.NoError(t, former.Replicas[0].Stop())
	former.Replicas[0].Start()
	former.waitForFailure("superseded by a cluster", "status")
	restored.requireSuccess("backup release")
}

func TestSupersededReplicaGivesStaleBackupAfterRestart(t *testing.T) {
	testutil.Simulate(t, testSupersededReplicaGivesStaleBackupAfterRestart)
}

func testSupersededReplicaGivesStaleBackupAfterRestart(t *testing.T) {
	former := newFixture(t, 1)
	replica := former.Replicas[0]
	restored := former.restoreBackup(former.saveBackup())
	former.requireSuccess("tenant create discarded")
	former.requireSuccess("tenant create last") // Its log record stores the previous commit.
	restored.forceSupersession()
	require.NoError(t, replica.Stop())
	replica.Start()
	path := filepath.Join(t.TempDir(), "backup")
	former.requireSuccess("backup save --stale --data-directory " + replica.Config.Directory + " " + path)
	former.requireRefusal("superseded by a cluster", "tenant list")
	former.restoreBackup(path).requireSuccess("tenant get discarded")
}

func TestSupersededReplicaGivesStaleBackupAfterItsPeersAddressWasReused(t *testing.T) {
	testutil.Simulate(t, testSupersededReplicaGivesStaleBackupAfterItsPeersAddressWasReused)
}

func testSupersededReplicaGivesStaleBackupAfterItsPeersAddressWasReused(t *testing.T) {
	f := newFixture(t, 1)
	path, first := f.saveBackup(), f.Replicas[0]
	survivor := f.AddReplica("survivor")
	f.url = survivor.URL
	f.requireSuccess("tenant create discarded")
	f.requireSuccess("tenant create last") // Its log record stores the previous commit.
	require.NoError(t, first.Stop())
	require.NoError(t, survivor.Stop())
	restored := *first // The fixture keeps using the former token.
	restored.Config.Directory = t.TempDir()
	_, err := controller.Restore(t.Context(), restored.Config.Directory, restored.Settings, path, 0, nil)
	require.NoError(t, err)
	restored.Start()
	for range 2 { // The replica is superseded while it runs, and then starts as superseded.
		log := &testutil.Buffer{}
		survivor.Config.Logger = slog.New(slog.NewTextHandler(log, nil))
		survivor.Start()
		testutil.WaitUntil(t, "the restored cluster has rejected the survivor", func() bool { return strings.Contains(log.String(), "only for a stale backup") })
		f.requireSuccess("backup save --stale --data-directory " + survivor.Config.Directory + " " + path)
		require.NoError(t, survivor.Stop())
	}
	f.restoreBackup(path).requireSuccess("tenant get discarded")
}

func TestRefusedReleaseSupersedesNothing(t *testing.T) {
	testutil.Simulate(t, testRefusedReleaseSupersedesNothing)
}

func testRefusedReleaseSupersedesNothing(t *testing.T) {
	former := newFixture(t, 1)
	restored := former.restoreBackup(former.saveBackup())
	require.NoError(t, former.Replicas[0].Stop())
	output, err := restored.executeCommand("backup release --expected-id 12345", "")
	require.Error(t, err)
	require.NotContains(t, output, "did not confirm")
}

func TestSupersessionSurvivesFailedWriteAndRestart(t *testing.T) {
	testutil.Simulate(t, testSupersessionSurvivesFailedWriteAndRestart)
}

func testSupersessionSurvivesFailedWriteAndRestart(t *testing.T) {
	former := newFixture(t, 1)
	replica := former.Replicas[0]
	restored := former.restoreBackup(former.saveBackup())
	former.requireSuccess("tenant create discarded")
	// As on a full disk, the file with the reason cannot be written.
	reasonPath := getConsensusPath(replica, "state/suspect")
	require.NoError(t, os.Mkdir(reasonPath, 0o700))
	restored.forceSupersession()
	require.NoError(t, replica.Stop())
	require.NoError(t, os.Remove(reasonPath))
	replica.Start()
	former.waitForFailure("HTTP 503", "tenant list")
	former.requireFailure("HTTP 503", "tenant create acme --timeout 4s")

	// The manual's procedure for a cluster that was superseded by mistake.
	require.NoError(t, replica.Stop())
	markers, err := filepath.Glob(getConsensusPath(replica, "minimum-epoch-*"))
	require.NoError(t, err)
	for _, path := range append(markers, reasonPath) {
		require.NoError(t, os.RemoveAll(path))
	}
	replica.Start()
	former.requireSuccess("tenant get discarded")
}

func TestSupersessionThatCannotBeStoredIsNotConfirmed(t *testing.T) {
	testutil.Simulate(t, testSupersessionThatCannotBeStoredIsNotConfirmed)
}

func testSupersessionThatCannotBeStoredIsNotConfirmed(t *testing.T) {
	former := newFixture(t, 1)
	restored := former.restoreBackup(former.saveBackup())
	report, err := restored.Client.GetRestoreReport(t.Context())
	require.NoError(t, err)
	// As on a disk without a free inode, not even the empty file can be created.
	markerPath := getConsensusPath(former.Replicas[0], fmt.Sprint("minimum-epoch-", report.Version))
	require.NoError(t, os.Mkdir(markerPath, 0o700))
	restored.forceSupersession("replica-0")
	former.waitForFailure("superseded by a cluster", "status")
	require.Contains(t, restored.requireSuccess("backup supersede --force"), "did not confirm: 1")
	require.NoError(t, os.Remove(markerPath))
	restored.forceSupersession()
}

func TestSupersededReplicaRefusesRequests(t *testing.T) {
	testutil.Simulate(t, testSupersededReplicaRefusesRequests)
}

func testSupersededReplicaRefusesRequests(t *testing.T) {
	former := newFixture(t, 1)
	former.restoreBackup(former.saveBackup()).forceSupersession()
	for _, commandLine := range []string{"enforcement 1", "pending", "status"} {
		former.requireRefusal("superseded by a cluster", commandLine)
	}
}

func TestSupersedeFindsReplicasAddedAfterBackup(t *testing.T) {
	testutil.Simulate(t, testSupersedeFindsReplicasAddedAfterBackup)
}

func testSupersedeFindsReplicasAddedAfterBackup(t *testing.T) {
	former := newFixture(t, 1)
	path := former.saveBackup()
	former.AddReplica("running")
	require.NoError(t, former.AddReplica("stopped").Stop())
	restored := former.restoreBackup(path)
	restored.forceSupersession("stopped")
	restored.forceSupersession("stopped") // Replicas that are already superseded name it too.
}

func TestReplicaRestoredUnderAnotherNameSupersedesItsCallers(t *testing.T) {
	testutil.Simulate(t, testReplicaRestoredUnderAnotherNameSupersedesItsCallers)
}

func testReplicaRestoredUnderAnotherNameSupersedesItsCallers(t *testing.T) {
	f := newFixture(t, 1)
	path := f.saveBackup()
	later := []*controllertest.Replica{f.AddReplica("second"), f.AddReplica("third")}
	first := f.Replicas[0]
	require.NoError(t, first.Stop())
	first.Settings.Name, first.Config.Directory = "spare", t.TempDir()
	_, err := controller.Restore(t.Context(), first.Config.Directory, first.Settings, path, 0, nil)
	require.NoError(t, err)
	first.Start()
	for _, replica := range later {
		testutil.WaitUntil(t, replica.Settings.Name+" is superseded", func() bool {
			reason, _ := os.ReadFile(getConsensusPath(replica, "state/suspect"))
			return strings.Contains(string(reason), "superseded")
		})
	}
}

func TestSupersedeFailsInClusterThatWasNotRestored(t *testing.T) {
	testutil.Simulate(t, testSupersedeFailsInClusterThatWasNotRestored)
}

func testSupersedeFailsInClusterThatWasNotRestored(t *testing.T) {
	newFixture(t, 1).requireFailure("was not restored", "backup supersede")
}

func TestCopyOfSupersededReplicaIsNotAccepted(t *testing.T) {
	testutil.Simulate(t, testCopyOfSupersededReplicaIsNotAccepted)
}

func testCopyOfSupersededReplicaIsNotAccepted(t *testing.T) {
	former := newFixture(t, 1)
	replica := former.Replicas[0]
	restored := former.restoreBackup(former.saveBackup())
	require.NoError(t, replica.Stop())
	require.NoError(t, os.Chmod(getConsensusPath(replica, "identity"), 0o400)) // The replica takes the directory for a copy.
	replica.Start()
	restored.forceSupersession()
	require.NoError(t, replica.Stop())
	require.ErrorContains(t, controller.AcceptCopy(replica.Config.Directory), "superseded")
}

func TestKnownBugFormerClusterAnswersSupersedeForItsOwnRestore(t *testing.T) {
	testutil.Simulate(t, testKnownBugFormerClusterAnswersSupersedeForItsOwnRestore)
}

func testKnownBugFormerClusterAnswersSupersedeForItsOwnRestore(t *testing.T) {
	first := newFixture(t, 1)
	former := first.restoreBackup(first.saveBackup())
	former.forceSupersession()
	former.restoreBackup(former.saveBackup())
	former.forceSupersession() // The client reaches no replica of the latest cluster.
	_, err := former.executeCommand("tenant create discarded", "")
	testutil.ExpectKnownBug(t, "unreachable-former-replicas-commit", err != nil)
}
