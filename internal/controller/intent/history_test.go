package intent

import (
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/testutil"
)

// listHistory runs one step of query on the history in memory.
func (s *State) listHistory(actor Actor, query HistoryQuery) ([]apitypes.HistoryEntry, uint64, error) {
	scan, err := s.NewHistoryScan(actor, query)
	if err != nil {
		return nil, 0, err
	}
	return scan.ListEntries(nil)
}

// listWholeHistory repeats query until its end, as the API does.
func listWholeHistory(s *State, actor Actor, query HistoryQuery) (all []apitypes.HistoryEntry, err error) {
	for {
		entries, next, err := s.listHistory(actor, query)
		all = append(all, entries...)
		switch {
		case err != nil || next == 0 || (query.Before == 0 && next >= s.Version()):
			return all, err
		case query.Before == 0:
			query.After = next
		default:
			query.Before = next
		}
	}
}

func (f *fixture) readHistory(query HistoryQuery) []apitypes.HistoryEntry {
	f.t.Helper()
	entries, err := listWholeHistory(f.State, f.actor, query)
	require.NoError(f.t, err)
	return entries
}

func listVersions(entries []apitypes.HistoryEntry) []uint64 {
	return collection.MapSlice(entries, func(entry apitypes.HistoryEntry) uint64 { return entry.Version })
}

// commitRepeated commits transactionCount transactions, each of which repeats operations repeatCount times.
func (f *fixture) commitRepeated(transactionCount, repeatCount int, operations ...string) {
	f.t.Helper()
	command := &Command{Actor: f.actor, Time: testTime, Operations: slices.Repeat(f.newCommand("", operations...).Operations, repeatCount)}
	for range transactionCount {
		_, err := f.Apply(command)
		require.NoError(f.t, err)
	}
}

// setHistoryLimits limits only the scopes from Level4. Package historystore tests the retention of that level.
func (s *State) setHistoryLimits(windowSize, archiveSize int) {
	s.history.SetLimits(windowSize, archiveSize)
	s.scopeHistory.SetLimits(windowSize, 0)
}

func TestFloodLeavesHistoryAndEnforcementOfOthersUnchanged(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	versions := []uint64{acme.commit(regroupPort).Version, f.commit(acmeToGlobex + "peering_create").Version}
	acme.commit(regroupPort)
	readAnswers := func() (answers []any) {
		for _, version := range versions {
			requirements, err := f.listVersionRequirements(acme.actor, version)
			answers = append(answers, f.CheckVersionAccess(acme.actor, version, nil), requirements, err, f.readRequirements(version))
		}
		for _, query := range []HistoryQuery{{Tenant: "acme"}, {Tenant: "acme", After: 1}, {Tenant: "acme", Before: math.MaxUint64}} {
			answers = append(answers, acme.readHistory(query), f.readHistory(query))
		}
		return answers
	}
	expected := readAnswers()

	longName := strings.Repeat("x", syntax.MaxNameLength)
	globex.commitRepeated(170, 1000, `type: peering_request, tenant: globex, a: globex/web, b: `+longName+"/"+longName)
	windowSize, archiveSize := f.history.GetSizes()
	require.LessOrEqual(t, windowSize+archiveSize, operationWindowSize+operationArchiveSize+1<<20)
	*f.State = *reloadState(t, f.State)
	require.Equal(t, expected, readAnswers())
	require.Equal(t, "token_create", f.readHistory(HistoryQuery{Before: 3})[0].Operations[0].Type)
	for _, actor := range []Actor{globex.actor, f.actor} {
		_, _, err := f.listHistory(actor, HistoryQuery{After: 1})
		requireCode(t, CodeGone, err)
	}
}

func TestRepeatedPeeringRequestAddsNothingForItsTarget(t *testing.T) {
	f := newFixture(t)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	acme.commit(acmeToGlobex + "peering_request")
	readAnswers := func() []any {
		return []any{globex.readHistory(HistoryQuery{}), globex.readPeerings("globex"), f.GetVisibleVersion(globex.actor)}
	}
	expected := readAnswers()
	acme.commitRepeated(3, 10, acmeToGlobex+"peering_request")
	require.Equal(t, expected, readAnswers())
}

func TestUnansweredRequestsDoNotDisplaceRecordsOfTheirTarget(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	f.setHistoryLimits(1<<10, 8<<10)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	version := acme.commit(regroupPort).Version
	acme.commit(regroupPort)
	globex.commitRepeated(1000, 10, globexToAcme+"peering_request", globexToAcme+"peering_delete")
	require.NoError(t, f.CheckVersionAccess(acme.actor, version, nil))
	require.Equal(t, []uint64{version, version + 1}, listVersions(acme.readHistory(HistoryQuery{After: 1}))[:2])
}

func TestHistoryListsEveryPeeringRequestOrFails(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	f.setHistoryLimits(1<<10, 8<<10)
	acme, globex := f.createTenantActor("acme"), f.createTenantActor("globex")
	version := globex.commit(globexToAcme+"peering_request", globexToAcme+"peering_delete").Version
	query := HistoryQuery{After: version - 1}
	require.Equal(t, []uint64{version}, listVersions(acme.readHistory(query)))
	globex.commitRepeated(1000, 10, globexToAcme+"peering_request", globexToAcme+"peering_delete")
	entries, err := listWholeHistory(f.State, acme.actor, query)
	testutil.ExpectKnownBug(t, "history-omits-expired-peering-requests", err != nil || slices.Contains(listVersions(entries), version))
}

func TestOwnHistoryDoesNotRevealTargetOfRequest(t *testing.T) {
	readLastEntry := func(deletedTenant string) apitypes.HistoryEntry {
		f := newFixture(t)
		acme := f.createTenantActor("acme")
		version := f.commit(`type: tenant_delete, tenant: ` + deletedTenant).Version
		acme.commit(append([]string{acmeToGlobex + "peering_request"}, slices.Repeat([]string{regroupPort}, history.MaxSummaryCount-1)...)...)
		return acme.readHistory(HistoryQuery{After: version})[0]
	}
	withTarget := readLastEntry("initech")
	require.Equal(t, readLastEntry("globex"), withTarget)
	require.Equal(t, history.MaxSummaryCount, withTarget.OperationCount)
}

func TestOperationsOfOtherTenantsDoNotTruncateAnEntry(t *testing.T) {
	f := newFixture(t)
	f.commit(append(slices.Repeat([]string{regroupPort}, history.MaxSummaryCount+5), `type: tenant_update, tenant: globex, quota: {}`)...)
	require.Len(t, f.readHistory(HistoryQuery{After: 1, Tenant: "globex"})[0].Operations, 1)
	require.Equal(t, history.MaxSummaryCount+5, f.readHistory(HistoryQuery{After: 1, Tenant: "acme"})[0].OperationCount)
	require.Equal(t, []string{"acme", "globex"}, f.readHistory(HistoryQuery{After: 1})[0].Tenants)
}

func TestUnfilteredHistoryNamesPeerOfDeletedNetwork(t *testing.T) {
	for _, deletion := range []string{`type: tenant_delete, tenant: globex`, `type: network_delete, tenant: globex, name: web`} {
		f := newFixture(t)
		f.commit(acmeToGlobex + "peering_create")
		f.commit(deletion)
		entries := f.readHistory(HistoryQuery{After: 1})
		require.Len(t, entries[0].Operations, 1)
		require.Contains(t, entries[1].Operations,
			apitypes.OperationSummary{Type: "peering_delete", Tenant: "acme", Name: "acme/web globex/web"})
	}
}

func TestHistoryByNameShowsDeletionOrFails(t *testing.T) {
	for _, level := range []int{Level1, Level2} {
		f := newFixtureAtLevel(t, level)
		changed, deleted := f.commit(regroupPort).Version, f.commit(`type: tenant_delete, tenant: acme`).Version
		require.Equal(t, []uint64{changed, deleted}, listVersions(f.readHistory(HistoryQuery{After: 1, Tenant: "acme"})))
		_, _, err := f.listHistory(f.actor, HistoryQuery{After: deleted, Tenant: "acme"})
		requireCode(t, CodeNotFound, err)

		created := f.commit(`type: tenant_create, tenant: acme`).Version
		require.Equal(t, []uint64{changed, deleted, created}, listVersions(f.readHistory(HistoryQuery{After: 1, Tenant: "acme"})))
		require.Equal(t, []uint64{created}, listVersions(f.readHistory(HistoryQuery{Tenant: "acme"})))
		require.Equal(t, []uint64{created}, listVersions(f.createTenantActor("acme").readHistory(HistoryQuery{After: 1})))

		f.setHistoryLimits(1<<10, 1<<20)
		f.commitRepeated(40, 1000, `type: tenant_check, tenant: globex`)
		_, _, err = f.listHistory(f.actor, HistoryQuery{After: 1, Tenant: "acme"})
		requireCode(t, CodeGone, err)
	}
}

func TestHistoryFromTheStartNeverShowsFormerTenant(t *testing.T) {
	f := newFixture(t)
	f.commitRepeated(maxHistoryScanCost+1, 1, `type: tenant_check, tenant: globex`)
	f.commit(`type: tenant_delete, tenant: acme`)
	created := f.commit(`type: tenant_create, tenant: acme`).Version
	require.Equal(t, []uint64{created}, listVersions(f.readHistory(HistoryQuery{Tenant: "acme"})))
}

func TestExpiredVersionRequiresEveryHostThatExisted(t *testing.T) {
	f := newFixture(t)
	f.setHistoryLimits(1, 1)
	acme := f.createTenantActor("acme")
	f.commit(`type: host_create, name: h5, tunnel_address: 192.0.2.5`)
	require.Equal(t, []Requirement{{HostID: 1, Version: 1}, {HostID: 2, Version: 1}, {HostID: 3, Version: 1}, {HostID: 4, Version: 1}}, f.readRequirements(1))
	ownRequirements, err := f.listVersionRequirements(acme.actor, 1)
	require.NoError(t, err)
	require.Equal(t, []Requirement{{HostID: 1, Version: 1}}, ownRequirements)
}

// withoutPeeringRequests drops the entries that may be only notices of requests, which expire without an error.
func withoutPeeringRequests(entries []apitypes.HistoryEntry) (others []apitypes.HistoryEntry) {
	for _, entry := range entries {
		if slices.ContainsFunc(entry.Operations, func(summary apitypes.OperationSummary) bool {
			return summary.Type != apitypes.OperationPeeringRequest && summary.Type != apitypes.OperationPeeringDelete
		}) {
			others = append(others, entry)
		}
	}
	return others
}

// The small history starts at level 1, and is compared with one that evicts nothing.
func TestSmallHistoryAnswersCompletelyOrFails(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		generator := intenttest.NewGenerator(rapid.Uint64().Draw(t, "seed"))
		archiveSize := rapid.IntRange(1000, 20_000).Draw(t, "archive size")
		small, complete := NewStateAtLevel(Level1), NewStateAtLevel(Level1)
		for index := range 300 {
			command := generateCommand(generator)
			if index == 100 {
				command.Operations = raiseOperations
				small.setHistoryLimits(500, archiveSize)
			}
			_, _ = small.Apply(command)
			_, _ = complete.Apply(command)
		}
		small = reloadState(t, small)
		for version := uint64(1); version <= small.Version(); version += 3 {
			expected, _ := complete.listVersionRequirements(SystemActor, version)
			actual, _ := small.listVersionRequirements(SystemActor, version)
			require.Equal(t, actual, span.MergeRequirements(append(slices.Clone(actual), expected...)), "requirements of version %d", version)

			query := HistoryQuery{After: version, Tenant: []string{"", "tenant-0", "tenant-1", "tenant-2"}[version%4]}
			expectedEntries, _ := listWholeHistory(complete, SystemActor, query)
			if actualEntries, err := listWholeHistory(small, SystemActor, query); err == nil {
				require.Equal(t, withoutPeeringRequests(expectedEntries), withoutPeeringRequests(actualEntries), "%+v", query)
			}
		}
	})
}

func TestTenantReadsEveryEntryUpToItsVisibleVersion(t *testing.T) {
	f := newFixture(t)
	acme := f.createTenantActor("acme")
	after := acme.commit(regroupPort).Version
	var expected []uint64
	for _, operation := range []string{
		`type: tenant_check, tenant: acme`, `type: tenant_check, tenant: acme`,
		globexToAcme + "peering_request", `type: tenant_delete, tenant: globex`,
	} {
		expected = append(expected, f.commit(operation).Version)
		require.Equal(t, expected, listVersions(acme.readHistory(HistoryQuery{After: after})), operation)
		require.Equal(t, f.Version(), f.GetVisibleVersion(acme.actor), operation)
	}
	require.Equal(t, after, f.GetTenantByID(acme.actor.TenantID).Version, "the version that preconditions compare")
}

func TestHistoryScanKeepsItsEntries(t *testing.T) {
	f := newFixtureAtLevel(t, Level3)
	f.setHistoryLimits(500, 2000)
	acme := f.createTenantActor("acme")
	for range 20 {
		query := HistoryQuery{Before: math.MaxUint64}
		expected := acme.readHistory(query)
		scan, err := f.NewHistoryScan(acme.actor, query)
		require.NoError(t, err)
		var writer sync.WaitGroup
		writer.Go(func() {
			for _, operation := range []string{regroupPort, globexToAcme + "peering_request", globexToAcme + "peering_delete"} {
				f.commit(operation)
			}
		})
		actual, _, err := scan.ListEntries(nil)
		writer.Wait()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
