package intent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/span"
)

const regroupPort = `type: port_regroup, tenant: acme, name: p1, groups: [app]`

func TestDepartedHostIsRequiredUntilPruned(t *testing.T) {
	f := newFixture(t)
	moved := f.commit(`type: port_move, tenant: acme, name: p1, host: h2`).Version
	unchanged := f.commit(regroupPort).Version
	unrelated := f.commit(`type: port_create, tenant: globex, port: {name: p1, network: web, host: h3}`).Version
	deleted := f.commit(`type: tenant_delete, tenant: acme`).Version
	f.State = reloadState(t, f.State)

	require.Equal(t, []Requirement{{HostID: 1, Version: 1}}, f.readRequirements(1))
	require.Equal(t, []Requirement{{HostID: 1, Version: moved}, {HostID: 2, Version: unchanged}}, f.readRequirements(unchanged))
	require.Equal(t, []Requirement{{HostID: 3, Version: unrelated}}, f.readRequirements(unrelated))
	require.Equal(t, []Requirement{{HostID: 1, Version: moved}, {HostID: 2, Version: deleted}}, f.readRequirements(deleted))
	require.Equal(t, map[uint64]uint64{1: moved, 2: deleted}, f.CopyDepartures())
	_, err := f.listVersionRequirements(SystemActor, deleted+1)
	requireCode(t, CodeNotFound, err)

	for _, step := range []struct {
		appliedVersion uint64
		expected       []Requirement
	}{{moved - 1, []Requirement{{HostID: 1, Version: moved}}}, {moved, nil}} {
		result, err := f.Apply(&Command{Prune: &Prune{FloorVersion: deleted, LaggingHosts: map[uint64]uint64{1: step.appliedVersion}}})
		require.NoError(t, err)
		require.Equal(t, Result{Version: deleted}, result)
		require.Equal(t, step.expected, f.readRequirements(deleted))
	}
}

func TestToggledSpanOfLaggingHostKeepsBoundedIntervals(t *testing.T) {
	f := newFixture(t)
	requiredVersions := map[uint64]uint64{} // Of h1, by version.
	for range 50 {
		left := f.commit(`type: port_move, tenant: acme, name: p1, host: h2`).Version
		requiredVersions[left], requiredVersions[f.commit(regroupPort).Version] = left, left
		joined := f.commit(`type: port_move, tenant: acme, name: p1, host: h1`).Version
		requiredVersions[joined] = joined
	}
	require.Equal(t, 2*span.MaxClosedIntervalCount, f.CountClosedIntervals())
	for version, minimum := range requiredVersions {
		actual := f.readRequirements(version)[0]
		require.EqualValues(t, 1, actual.HostID)
		require.Contains(t, []uint64{minimum, version}, actual.Version)
	}
}

func TestFenceAffectsNetworksOfPortsThatMovedAway(t *testing.T) {
	f := newFixture(t)
	moved := f.commit(`type: port_move, tenant: acme, name: p1, host: h2`).Version
	fenced := f.commit(`type: host_fence, name: h1`).Version
	require.Equal(t, []Requirement{{HostID: 1, Version: moved}, {HostID: 2, Version: fenced}}, f.readRequirements(fenced))
}

func TestPortInSpokeDoesNotAffectOtherSpokes(t *testing.T) {
	f := newFixture(t)
	f.commit(
		`type: port_create, tenant: acme, port: {name: p2, network: db, host: h2}`,
		`type: peering_create, tenant: acme, a: acme/web, b: acme/db`,
		acmeToGlobex+"peering_create",
	)
	const createPort = `type: port_create, tenant: globex, port: {name: p1, network: web, host: h3}`
	affectedHosts, err := f.DryRun(f.newCommand("", createPort))
	require.NoError(t, err)
	require.Equal(t, []string{"h1", "h3"}, affectedHosts)

	result := f.commit(createPort)
	require.Equal(t, NetworkChange{NetworkID: f.readNetworkID("acme", "web"), JoinedHostIDs: []uint64{3}}, result.Change.Networks[0])
	require.Equal(t, []Requirement{{HostID: 1, Version: result.Version}, {HostID: 3, Version: result.Version}}, f.readRequirements(result.Version))
}

func TestRestoreUsesNewRangesAndRequiresEveryHost(t *testing.T) {
	f := newFixture(t)
	later := reloadState(t, f.State)
	later.AdvanceForRestore(testTime.Add(time.Second))
	f.AdvanceForRestore(testTime)
	f.State = reloadState(t, f.State)
	restore, exists := f.GetLastRestore()
	require.True(t, exists)
	require.Equal(t, Restore{BackupVersion: 1, Version: uint64(testTime.UnixMicro())}, restore)

	_, err := f.listVersionRequirements(SystemActor, 2)
	requireCode(t, CodeGone, err)
	_, _, err = f.listHistory(f.actor, HistoryQuery{After: 2})
	requireCode(t, CodeGone, err)

	version := f.commit(`type: port_create, tenant: acme, port: {name: p2, network: web}`).Version
	require.Equal(t, []Requirement{{HostID: 1, Version: version}, {HostID: 2, Version: restore.Version}, {HostID: 3, Version: restore.Version}, {HostID: 4, Version: restore.Version}},
		f.readRequirements(version))
	require.Greater(t, f.readPort("p2").ID, restore.Version)
	require.Greater(t, later.Version(), version)
	require.Greater(t, later.metadata.LastID, f.readPort("p2").ID)

	f.expectRejection(CodeInvalid, `type: restore_confirm`, `type: invalid`)
	f.commit(`type: restore_confirm`)
	restore, _ = f.GetLastRestore()
	require.True(t, restore.Released)
}
