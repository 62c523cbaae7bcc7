package pending

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/span"
)

const wideNetworkID, wideHostCount = 100_000, 2000

// newWideIndex returns an index at version 1, whose hosts are all in the span of wideNetworkID and have applied that version.
func newWideIndex() (x *Index, hostIDs []uint64) {
	x = NewIndex(Config{OnEnforced: func(time.Duration) {}, OnLocalHostsDone: func() {}})
	change := Change{Scope: span.Scope{Version: 1}}
	for hostID := uint64(1); hostID <= wideHostCount; hostID++ {
		hostIDs, change.Hosts = append(hostIDs, hostID), append(change.Hosts, Host{ID: hostID, CreatedVersion: 1})
		x.SetLocal(hostID, hostID%3 == 0)
		x.RaiseAppliedVersion(hostID, 1)
	}
	change.Spans = []span.Change{{NetworkID: wideNetworkID, JoinedHostIDs: hostIDs}}
	x.AddChanges(change)
	return x, hostIDs
}

func newWideScope(version uint64) span.Scope {
	return span.Scope{Version: version, NetworkIDs: []uint64{wideNetworkID}}
}

func TestBurstInAWideNetworkReadsItsSpanAFewTimes(t *testing.T) {
	const lastVersion = 5000
	x, hostIDs := newWideIndex()
	var waits []<-chan int
	for version := uint64(2); version <= lastVersion; version++ {
		x.AddChanges(Change{Scope: newWideScope(version)})
		satisfied, stopWaits := x.StartWaits(Query{Scope: newWideScope(version)})
		defer stopWaits()
		waits = append(waits, satisfied)
	}
	for _, version := range []uint64{lastVersion / 2, lastVersion} {
		for _, hostID := range hostIDs { // In this order, every host blocks the scan.
			require.Empty(t, waits[version-2])
			x.RaiseAppliedVersion(hostID, version)
			x.CountVisits()
		}
		require.Len(t, waits[version-2], 1)
	}
	require.Less(t, x.CountVisits(), 20*wideHostCount)
	require.Zero(t, x.FindLoggedVersion(0))
}

func TestStatusDoesNotDependOnTheLengthOfAnOutage(t *testing.T) {
	x, hostIDs := newWideIndex()
	const lastVersion = 100_000
	for version := uint64(2); version <= lastVersion; version++ {
		x.AddChanges(Change{Scope: newWideScope(version)})
	}
	for _, hostID := range hostIDs[wideHostCount/3:] {
		x.RaiseAppliedVersion(hostID, lastVersion)
	}
	oldest, err := x.ListOldestVersions(t.Context(), hostIDs)
	require.NoError(t, err)
	require.Equal(t, []uint64{2, 0}, []uint64{oldest[0].Version, oldest[wideHostCount-1].Version})
	require.Less(t, x.CountVisits(), 4*wideHostCount)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	visitCount := x.CountVisits()
	_, err = x.ListOldestVersions(ctx, hostIDs)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, visitCount, x.CountVisits())
}

func TestHostThatLeavesOftenHasBoundedIntervals(t *testing.T) {
	x, _ := newWideIndex()
	const lastVersion = 100
	for version := uint64(2); version <= lastVersion; version++ {
		change := span.Change{NetworkID: wideNetworkID, LeftHostIDs: []uint64{1}}
		if version%2 == 1 {
			change.JoinedHostIDs, change.LeftHostIDs = change.LeftHostIDs, nil
		}
		x.AddChanges(Change{Scope: newWideScope(version), Spans: []span.Change{change}})
	}
	for offset, expected := range [][]uint64{{1}, nil} {
		x.RaiseAppliedVersion(1, uint64(lastVersion-1+offset))
		actual, _ := x.ListPendingHosts(Query{Scope: newWideScope(lastVersion), HostID: 1}, false)
		require.Equal(t, expected, actual)
	}
	require.Len(t, x.networks[wideNetworkID].intervals, wideHostCount-1+span.MaxClosedIntervalCount)
}
