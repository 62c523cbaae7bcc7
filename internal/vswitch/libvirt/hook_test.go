package libvirt

import (
	"context"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestStartBindsAndStopReleases(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	require.Equal(t, "source", f.readBindings())
	data, err := f.source.GuestData.Get(f.port.ID)
	require.NoError(t, err)
	require.Equal(t, "uuid-vm #cloud-config", data.InstanceID+" "+string(data.UserData))

	require.ErrorContains(t, f.destination.start(), `bound to host "source"`)
	require.Equal(t, "source", f.readBindings())
	require.False(t, f.destination.hasGuestData())

	f.source.stop()
	require.Empty(t, f.readBindings())
	require.False(t, f.source.hasGuestData())
	require.Empty(t, f.source.listPortIDs())
	require.NoError(t, f.destination.start())
}

func TestStartFailsWithItsCause(t *testing.T) {
	f := newFixture(t)
	f.grant("destination")
	require.ErrorContains(t, f.source.start(), `not granted to host "source"`)
	f.commit(client.Operation{Type: client.OperationHostDrain, Name: "destination"})
	require.ErrorContains(t, f.destination.start(), "draining")

	f.editPort(client.OperationPortDelete, "")
	f.createPort()
	require.ErrorContains(t, f.source.start(), "deleted", "another port has its name")
	f.source.isOffline.Store(true)
	require.ErrorContains(t, f.source.start(), "the controller is down")
	require.Empty(t, f.readBindings())
}

func TestSecondDomainCannotTakeOrReleaseAPort(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	require.ErrorContains(t, f.source.callHookAs(t.Context(), "copy", "prepare"), `domain "vm" uses it`)
	require.NoError(t, f.source.callHookAs(t.Context(), "copy", "release"))
	require.Equal(t, "source", f.readBindings())
	require.True(t, f.source.hasGuestData())
}

func TestDomainThatResumesAtBootNeedsNoController(t *testing.T) {
	for directory, name := range map[string]string{autostartDirectory: "vm.xml", managedSaveDirectory: "vm.save"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.source.writeFile(directory, name, "")
			require.NoError(t, f.source.start())
			f.source.stop()
			f.source.crash()
			requestCount := f.source.requestCount.Load()
			require.True(t, f.source.runWatcherPass())
			require.NoError(t, f.source.start())
			require.True(t, f.source.runWatcherPass())
			require.Equal(t, requestCount, f.source.requestCount.Load())

			f.source.stop()
			f.source.startWatcher()
			require.NoError(t, os.Remove(f.source.getPath(directory, name)))
			f.waitForBindings("")
		})
	}
}

func TestStoppedDomainLeavesNoDataOnItsBoundPort(t *testing.T) {
	f := newFixture(t)
	f.source.writeFile(autostartDirectory, "vm.xml", "")
	require.NoError(t, f.source.start())
	f.source.isOffline.Store(true)
	f.source.stop()
	require.False(t, f.source.hasGuestData())
	require.NoError(t, f.source.start())
	require.True(t, f.source.hasGuestData())
}

func TestPortThatAnAutostartDomainNoLongerHasIsReleased(t *testing.T) {
	f := newFixture(t)
	f.source.writeFile(autostartDirectory, "vm.xml", "")
	require.NoError(t, f.source.start())
	f.source.crash()
	require.NoError(t, f.source.RunHook(t.Context(), "prepare", strings.NewReader("<domain><name>vm</name><uuid>uuid-vm</uuid></domain>")))
	f.source.setJob("none")
	require.True(t, f.source.runWatcherPass())
	require.Empty(t, f.readBindings())
	require.False(t, f.source.hasGuestData())
}

func TestPortThatAnOrchestratorHasBoundNeedsNoGrantAndNoController(t *testing.T) {
	f := newFixture(t)
	f.grant()
	f.editPort(client.OperationPortMove, "source")
	f.source.isOffline.Store(true)
	require.NoError(t, f.source.start())
	f.source.isOffline.Store(false)
	f.source.stop()
	require.Equal(t, "source", f.readBindings())
	require.Empty(t, f.source.listPortIDs())
}

func TestWatcherReleasesAfterAnOutageOrACrash(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	f.source.isOffline.Store(true)
	f.source.stop()
	require.False(t, f.source.runWatcherPass())
	require.NoError(t, f.source.start(), "the port is still bound")
	f.source.crash()
	f.source.startWatcher()
	f.source.isOffline.Store(false)
	f.waitForBindings("")
}

func TestWatcherKeepsThePortOfARunningDomain(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	require.NoError(t, os.RemoveAll(f.source.getPath(runtimeDirectory)))
	require.True(t, f.source.runWatcherPass())
	require.Equal(t, "source", f.readBindings())
}

func TestDelayedReleaseDoesNotDisconnectTheNextStart(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	f.source.dropsWrites.Store(true)
	f.source.stop()
	f.source.dropsWrites.Store(false)
	require.NoError(t, f.source.start())
	require.Equal(t, http.StatusPreconditionFailed, f.source.deliverDelayedWrite())

	f.source.dropsWrites.Store(true)
	f.source.stop()
	f.source.isOffline.Store(true)
	require.NoError(t, f.source.start())
	require.Equal(t, http.StatusOK, f.source.deliverDelayedWrite())
	f.source.isOffline.Store(false)
	f.source.dropsWrites.Store(false)
	require.True(t, f.source.runWatcherPass())
	require.Equal(t, "source", f.readBindings())
}

func TestDelayedBindingOfAFailedStartIsReleased(t *testing.T) {
	f := newFixture(t)
	f.source.dropsWrites.Store(true)
	require.Error(t, f.source.start())
	f.source.dropsWrites.Store(false)
	require.False(t, f.source.runWatcherPass())
	require.Equal(t, http.StatusOK, f.source.deliverDelayedWrite())
	require.True(t, f.source.runWatcherPass())
	require.Empty(t, f.readBindings())
}

func TestOnlyAStartCanFail(t *testing.T) {
	f := newFixture(t)
	f.source.isOffline.Store(true)
	const invalid = `<domain><metadata><guest xmlns="urn:fabric:guest:1"><prot/></guest></metadata></domain>`
	for _, operation := range []string{"reconnect", "attach", "release", "stopped", "start", "started", "restore"} {
		require.NoError(t, f.source.callHookAs(t.Context(), "vm", operation))
		require.NoError(t, f.source.RunHook(t.Context(), operation, strings.NewReader(invalid)))
	}
	for _, operation := range []string{"migrate", "prepare"} {
		require.ErrorContains(t, f.source.RunHook(t.Context(), operation, strings.NewReader(invalid)), "<prot>")
		require.NoError(t, f.source.RunHook(t.Context(), operation, strings.NewReader("<domain><name>other</name></domain>")))
	}
}

// beginMigration leaves the domain running on the source, and paused on the destination.
func (f *fixture) beginMigration() {
	require.NoError(f, f.source.start())
	f.source.setJob("migration out")
	require.True(f, f.source.runWatcherPass())
	require.NoError(f, f.destination.receiveMigration())
	require.Equal(f, "source destination", f.readBindings())
}

func TestMigrationEndsOnTheHostWhoseDomainRemains(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(f *fixture)
		expected string
	}{
		"completed": {func(f *fixture) { f.source.stop() }, "destination"},
		"completed with autostart on the source": {func(f *fixture) {
			f.source.writeFile(autostartDirectory, "vm.xml", "")
			f.source.stop()
		}, "destination"},
		"completed without a grant": {func(f *fixture) { f.grant(); f.source.stop() }, "destination"},
		"aborted":                   {func(f *fixture) { f.destination.stop(); f.source.setJob("none") }, "source"},
		"both stop":                 {func(f *fixture) { f.source.stop(); f.destination.stop() }, ""},
		"the source crashes":        {func(f *fixture) { f.source.crash() }, "destination"},
		"the destination crashes":   {func(f *fixture) { f.destination.crash(); f.source.setJob("none") }, "source"},
		"the source autostarts after a crash": {func(f *fixture) {
			f.source.crash()
			require.ErrorContains(f, f.source.start(), "is migrating")
		}, "destination"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.beginMigration()
			test.end(f)
			require.True(t, f.destination.runWatcherPass())
			require.True(t, f.source.runWatcherPass())
			require.Equal(t, test.expected, f.readBindings())
			require.Equal(t, test.expected == "source", f.source.hasGuestData())
			require.Equal(t, test.expected == "destination", f.destination.hasGuestData())
		})
	}
}

func TestOfferLastsAsLongAsTheJobOfLibvirt(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.source.start())
	f.source.startWatcher()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.NoError(t, f.destination.callHookAs(ctx, "vm", "migrate"))
	require.Error(t, f.destination.callHookAs(ctx, "vm", "prepare"))
	require.Equal(t, "source", f.readBindings())

	f.source.setJob("migration out")
	f.waitForBindings("source offered")
	require.ErrorContains(t, f.destination.start(), `bound to host "source"`, "a plain start must not use the offer")
	f.source.setJob("none")
	f.waitForBindings("source")
}
