package pending

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
)

const modelHostCount, modelNetworkCount = 8, 5

// A model keeps every scope and interval, and answers by the definition in span.Scope.
type model struct {
	t      *testing.T
	random *rand.Rand
	config Config
	index  *Index

	changes   []Change // By version - 1.
	intervals []span.Interval
	// createdVersions has the registered hosts.
	createdVersions, appliedVersions map[uint64]uint64
	nextHostID                       uint64
	waits                            []modelWait
}

type modelWait struct {
	query     Query
	satisfied <-chan int
	stop      func()
}

func newModel(t *testing.T, seed uint64, maxLogSize int) *model {
	config := Config{OnEnforced: func(time.Duration) {}, OnLocalHostsDone: func() {}, MaxLogSize: maxLogSize}
	return &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), config: config, index: NewIndex(config),
		createdVersions: map[uint64]uint64{}, appliedVersions: map[uint64]uint64{},
	}
}

func (m *model) getVersion() uint64 { return uint64(len(m.changes)) }

func (m *model) listHostIDs() []uint64 { return slices.Sorted(maps.Keys(m.createdVersions)) }

func (m *model) drawHostID() uint64 { return m.listHostIDs()[m.random.IntN(len(m.createdVersions))] }

func (m *model) drawNetworkID() uint64 { return 1 + m.random.Uint64N(modelNetworkCount) }

func (m *model) selectIntervals(networkID, hostID uint64) (selected []*span.Interval) {
	for index := range m.intervals {
		if i := &m.intervals[index]; i.NetworkID == networkID && i.HostID == hostID {
			selected = append(selected, i)
		}
	}
	return selected
}

func (m *model) listPendingHosts(query Query) (hostIDs []uint64) {
	for _, i := range m.intervals {
		var required uint64
		raiseRequirement := func(isSelected bool, version uint64) {
			if isSelected && i.JoinedAt <= version {
				required = max(required, min(version, i.LeftAt))
			}
		}
		raiseRequirement(i.NetworkID == span.UnknownTableNetworkID || slices.Contains(query.NetworkIDs, i.NetworkID), query.Version)
		raiseRequirement(i.JoinedAt < query.DepartureVersion, query.DepartureVersion)
		for _, earlier := range query.EarlierVersions {
			raiseRequirement(earlier.NetworkID == i.NetworkID, earlier.Version)
		}
		if m.appliedVersions[i.HostID] < required {
			hostIDs = append(hostIDs, i.HostID)
		}
	}
	for hostID, createdVersion := range m.createdVersions {
		if query.IsUnknown && createdVersion <= query.Version && m.appliedVersions[hostID] < query.Version {
			hostIDs = append(hostIDs, hostID)
		}
	}
	hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return query.HostID != 0 && hostID != query.HostID })
	return append([]uint64(nil), collection.SortUnique(hostIDs)...)
}

func (m *model) commitChange() {
	change := Change{Scope: span.Scope{Version: m.getVersion() + 1}, CommitTime: time.Now()}
	switch choice := m.random.IntN(100); {
	case len(m.createdVersions) < modelHostCount:
		m.nextHostID++
		m.createdVersions[m.nextHostID] = change.Version
		change.Hosts = []Host{{ID: m.nextHostID, CreatedVersion: change.Version}}
	case choice < 1:
		hostID := m.drawHostID()
		delete(m.createdVersions, hostID)
		m.intervals = slices.DeleteFunc(m.intervals, func(i span.Interval) bool { return i.HostID == hostID })
		change.Hosts = []Host{{ID: hostID, IsRemoved: true}}
	case choice < 2:
		m.loseTable(&change)
	case choice < 7:
		change.DepartureVersion = 1 + m.random.Uint64N(change.Version)
	case choice < 15:
		earlier := m.changes[m.random.IntN(len(m.changes))]
		for _, networkID := range earlier.NetworkIDs {
			change.EarlierVersions = append(change.EarlierVersions, span.NetworkVersion{NetworkID: networkID, Version: earlier.Version})
		}
	case choice < 40:
		m.toggleMembership(&change)
	default:
		change.NetworkIDs = collection.SortUnique([]uint64{m.drawNetworkID(), m.drawNetworkID()}[:1+m.random.IntN(2)])
	}
	m.changes = append(m.changes, change)
	m.index.AddChanges(change)
}

func (m *model) loseTable(change *Change) {
	hostID := m.drawHostID()
	m.intervals = append(m.intervals, span.Interval{HostID: hostID, JoinedAt: 1, LeftAt: change.Version})
	change.Hosts = []Host{{ID: hostID, CreatedVersion: m.createdVersions[hostID], UnknownTableVersion: 1}}
	for _, wait := range m.waits { // A wait keeps the dependencies of its start.
		wait.stop()
	}
	m.waits = nil
}

func (m *model) toggleMembership(change *Change) {
	networkID, hostID := m.drawNetworkID(), m.drawHostID()
	change.NetworkIDs = []uint64{networkID}
	switch intervals := m.selectIntervals(networkID, hostID); {
	case len(intervals) > 0 && intervals[len(intervals)-1].LeftAt == span.OpenEnd:
		intervals[len(intervals)-1].LeftAt = change.Version
		change.Spans = []span.Change{{NetworkID: networkID, LeftHostIDs: []uint64{hostID}}}
	case len(intervals) < span.MaxClosedIntervalCount:
		m.intervals = append(m.intervals, span.Interval{NetworkID: networkID, HostID: hostID, JoinedAt: change.Version, LeftAt: span.OpenEnd})
		change.Spans = []span.Change{{NetworkID: networkID, JoinedHostIDs: []uint64{hostID}}}
	}
}

func (m *model) acknowledgeVersion(hostID, version uint64) {
	m.appliedVersions[hostID] = max(m.appliedVersions[hostID], version)
	m.index.RaiseAppliedVersion(hostID, version)
	m.index.SetLocal(hostID, m.random.IntN(2) == 0)
}

func (m *model) pruneIntervals() {
	appliedVersions := maps.Clone(m.appliedVersions)
	m.intervals = slices.DeleteFunc(m.intervals, func(i span.Interval) bool { return i.LeftAt <= appliedVersions[i.HostID] })
	m.index.Prune(func(hostID uint64) uint64 { return appliedVersions[hostID] })
}

// buildBaseline returns that of a snapshot whose history has lost the versions up to expiredVersion, except a random part of some.
func (m *model) buildBaseline(expiredVersion uint64) Baseline {
	baseline := Baseline{Version: m.getVersion(), CompleteAfter: expiredVersion}
	for _, hostID := range m.listHostIDs() {
		baseline.Hosts = append(baseline.Hosts, Host{ID: hostID, CreatedVersion: m.createdVersions[hostID]})
	}
	spans := span.NewSet()
	for _, i := range m.intervals {
		spans.AddInterval(i)
	}
	baseline.Spans = spans.ShareAll()
	var changes []Change
	baseline.ListChanges = func() []Change { return changes }
	for _, change := range m.changes {
		if change.Version > expiredVersion || m.random.IntN(4) == 0 {
			changes = append(changes, Change{Scope: change.Scope, CommitTime: change.CommitTime})
		} else if len(change.NetworkIDs) > 0 && m.random.IntN(4) == 0 {
			scope := span.Scope{Version: change.Version, NetworkIDs: change.NetworkIDs[:1]}
			changes = append(changes, Change{Scope: scope, IsPartial: true, CommitTime: change.CommitTime})
		}
	}
	return baseline
}

// installSnapshot loads a baseline. The pages come from a peer that has the whole history and knows only some acknowledgments.
func (m *model) installSnapshot() {
	peer := NewIndex(m.config)
	peer.LoadBaseline(m.buildBaseline(0))
	for _, hostID := range m.listHostIDs() {
		peer.RaiseAppliedVersion(hostID, m.appliedVersions[hostID]*m.random.Uint64N(2))
	}
	m.index.LoadBaseline(m.buildBaseline(m.random.Uint64N(m.getVersion() + 1)))
	m.checkAnswers(false)
	for version := m.index.GetMissingVersion(); version != 0; version = m.index.GetMissingVersion() {
		page, isFound := peer.ReadPage(version)
		require.True(m.t, isFound && m.index.MergePage(page))
	}
}

func (m *model) drawQuery() Query {
	query := Query{Scope: m.changes[m.random.IntN(len(m.changes))].Scope}
	switch m.random.IntN(6) {
	case 0:
		query.Scope = span.Scope{Version: query.Version, IsUnknown: true}
	case 1:
		query.HostID = m.drawHostID()
	}
	return query
}

func (m *model) startWait() {
	wait := modelWait{query: m.drawQuery()}
	wait.satisfied, wait.stop = m.index.StartWaits(wait.query)
	m.waits = append(m.waits, wait)
}

func (m *model) checkWaits() {
	m.index.CountVisits() // Like Run, this applies the queued updates.
	m.waits = slices.DeleteFunc(m.waits, func(wait modelWait) bool {
		isSatisfied := len(m.listPendingHosts(wait.query)) == 0
		require.Equal(m.t, isSatisfied, len(wait.satisfied) == 1, "%+v", wait.query)
		if isStopped := isSatisfied || m.random.IntN(50) == 0; !isStopped {
			return false
		}
		wait.stop()
		return true
	})
}

// checkAnswers requires that whatever the index claims to know is right. With isComplete, it must know everything.
func (m *model) checkAnswers(isComplete bool) {
	expectedOldest := map[uint64]uint64{}
	for _, change := range m.changes {
		expected := m.listPendingHosts(Query{Scope: change.Scope})
		scope, isKnown := m.index.FindScope(change.Version)
		actual, _ := m.index.ListPendingHosts(Query{Scope: scope}, false)
		if isKnown || isComplete {
			require.Equal(m.t, expected, actual, "version %d", change.Version)
		}
		for _, hostID := range expected {
			expectedOldest[hostID] = cmp.Or(expectedOldest[hostID], change.Version)
		}
	}
	expectedMembers := slices.DeleteFunc(m.listHostIDs(), func(hostID uint64) bool {
		return !slices.ContainsFunc(m.intervals, func(i span.Interval) bool { return i.HostID == hostID && i.LeftAt == span.OpenEnd })
	})
	require.Equal(m.t, expectedMembers, m.index.SelectSpanMembers(m.listHostIDs()))
	query := m.drawQuery()
	expected := m.listPendingHosts(query)
	actual, _ := m.index.ListPendingHosts(query, false)
	require.Equal(m.t, expected, actual, "%+v", query)
	sample, _ := m.index.ListPendingHosts(query, true)
	require.Len(m.t, sample, min(1, len(expected)))
	require.Subset(m.t, expected, sample)
	if isComplete {
		m.checkOldestVersions(expectedOldest)
	}
}

func (m *model) checkOldestVersions(expected map[uint64]uint64) {
	for _, hostIDs := range [][]uint64{m.listHostIDs(), slices.Repeat(m.listHostIDs(), minSweptHostCount/len(m.createdVersions)+1)} {
		actual, err := m.index.ListOldestVersions(m.t.Context(), hostIDs)
		require.NoError(m.t, err)
		for index, hostID := range m.listHostIDs() {
			require.Equal(m.t, expected[hostID], actual[index].Version, "host %d of %d", hostID, len(hostIDs))
		}
	}
}

func TestIndexAgreesWithTheDefinition(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed, 0)
			for m.commitChange(); m.getVersion() < 200; m.checkWaits() {
				switch choice := m.random.IntN(100); {
				case choice < 45:
					m.commitChange()
				case choice < 45+int(seed):
					m.acknowledgeVersion(m.drawHostID(), m.getVersion()-m.random.Uint64N(min(m.getVersion(), 10)))
				case choice < 85:
					m.startWait()
				case choice < 88:
					m.pruneIntervals()
				case choice < 90:
					m.installSnapshot()
				default:
					m.checkAnswers(true)
				}
			}
			for _, hostID := range m.listHostIDs() {
				m.acknowledgeVersion(hostID, m.getVersion())
			}
			m.checkWaits()
			require.Zero(t, m.index.FindLoggedVersion(0))
			require.Zero(t, m.index.logSize)
		})
	}
}

// Three hosts stop at different versions, and stay away for many times the size of the log.
func TestThinnedLogKeepsTheOldestVersionsOfEachHost(t *testing.T) {
	const changeCount, maxLogSize = 20_000, 64 << 10
	m := newModel(t, 1, maxLogSize)
	for m.getVersion() < changeCount {
		m.commitChange()
		for _, hostID := range m.listHostIDs()[min(3, m.getVersion()/1000):] {
			m.acknowledgeVersion(hostID, m.getVersion())
		}
		if m.getVersion()%20 == 0 {
			m.pruneIntervals()
		}
	}
	m.checkAnswers(false)
	require.True(t, m.index.isThinned)
	require.Less(t, m.index.changes.Len(), changeCount/4)
	expectedOldest, expectedCounts := map[uint64]uint64{}, map[uint64]int{}
	for _, change := range m.changes {
		scope, _ := m.index.FindScope(change.Version)
		actual, _ := m.index.ListPendingHosts(Query{Scope: scope}, false)
		for _, hostID := range m.listPendingHosts(Query{Scope: span.Scope{Version: change.Version, NetworkIDs: change.NetworkIDs}}) {
			expectedOldest[hostID] = cmp.Or(expectedOldest[hostID], change.Version)
			if expectedCounts[hostID]++; expectedCounts[hostID] <= ExactChangeCount {
				require.Contains(t, actual, hostID, "version %d", change.Version)
			}
		}
	}
	m.checkOldestVersions(expectedOldest)
}
