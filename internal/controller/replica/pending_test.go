package replica_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
)

// A pendingFixture is one replica whose acknowledgments the test records.
type pendingFixture struct {
	*cluster
	appliedVersions map[uint64]uint64
}

// startPendingFixture starts from a snapshot of initial, which may be nil.
func startPendingFixture(t *testing.T, initial *intent.State, appliedVersions map[uint64]uint64) *pendingFixture {
	f := &pendingFixture{startCluster(t, 1, initial), appliedVersions}
	replica := f.replicas[0]
	require.NoError(t, replica.Consensus().WaitReady(t.Context()))
	for hostID, version := range appliedVersions {
		replica.Tracker().RecordAcknowledgment(hostID, version)
	}
	return f
}

func (f *pendingFixture) restartFromSnapshot() *pendingFixture {
	var encoded bytes.Buffer
	require.NoError(f.t, f.replicas[0].CaptureSnapshot().Encode(&encoded))
	state, err := intent.DecodeSnapshot(&encoded)
	require.NoError(f.t, err)
	return startPendingFixture(f.t, state, f.appliedVersions)
}

func (f *pendingFixture) listHosts() (hosts []client.Host) {
	hosts, _, _ = f.replicas[0].CaptureHosts().ListPage(intent.SystemActor, intent.Page{})
	return hosts
}

func (f *pendingFixture) readGauges() map[string]float64 {
	families, err := f.replicas[0].registry.Gather()
	require.NoError(f.t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	return values
}

func (r *testReplica) listPendingChanges(t *testing.T) []client.PendingChange {
	changes, err := r.ListPendingChanges(t.Context())
	require.NoError(t, err)
	return changes
}

func (r *testReplica) getHostStatuses(t *testing.T, hosts []client.Host) []client.HostStatus {
	statuses, err := r.GetHostStatuses(t.Context(), hosts)
	require.NoError(t, err)
	return statuses
}

func getPendingHostName(host client.PendingHost) string { return host.Host }

// listExpectedHosts reads the state's spans instead of the index. The history must still have version.
func (f *pendingFixture) listExpectedHosts(version uint64) (names []string) {
	f.replicas[0].ReadLocal(func(state *intent.State) {
		scope, _, err := state.ResolveVersionScope(intent.SystemActor, version, nil)
		require.NoError(f.t, err)
		for _, requirement := range state.ListRequirements(scope) {
			if f.replicas[0].Tracker().GetAppliedVersion(requirement.HostID) < requirement.Version {
				names = append(names, state.GetHostByID(requirement.HostID).Name)
			}
		}
	})
	return names
}

// checkAgreement compares the lists, the gauges and the enforcement of every version with listExpectedHosts.
func (f *pendingFixture) checkAgreement() {
	replica := f.replicas[0]
	expectedChanges, expectedOldest := map[uint64][]string{}, map[string]uint64{}
	versions, results := make([]uint64, replica.Version()), map[uint64]status.VersionResult{}
	for index := range versions {
		versions[index] = uint64(index + 1)
	}
	replica.WaitForVersions(f.t.Context(), status.EnforcementQuery{}, versions, func(reported []status.VersionResult) {
		for _, result := range reported {
			results[result.Version] = result
		}
	})
	for _, version := range versions {
		enforcement := results[version].Enforcement
		require.NoError(f.t, results[version].Err)
		require.Equal(f.t, len(enforcement.Pending) == 0, enforcement.Enforced)
		require.ElementsMatch(f.t, f.listExpectedHosts(version), collection.MapSlice(enforcement.Pending, getPendingHostName), "version %d", version)
		isListed := len(expectedChanges) < status.MaxPendingChangeCount
		for _, pending := range enforcement.Pending {
			expectedOldest[pending.Host] = cmp.Or(expectedOldest[pending.Host], version)
			if isListed {
				expectedChanges[version] = append(expectedChanges[version], pending.Host)
			}
		}
	}
	actualChanges, actualOldest := map[uint64][]string{}, map[string]uint64{}
	for _, change := range replica.listPendingChanges(f.t) {
		require.Len(f.t, change.PendingHosts, change.PendingHostCount)
		actualChanges[change.Version] = slices.Sorted(slices.Values(change.PendingHosts))
	}
	for _, status := range replica.getHostStatuses(f.t, f.listHosts()) {
		if status.PendingVersion != 0 {
			actualOldest[status.Name] = status.PendingVersion
		}
	}
	require.Equal(f.t, expectedChanges, actualChanges)
	require.Equal(f.t, expectedOldest, actualOldest)
	time.Sleep(time.Millisecond) // A pending version must have an age.
	gauges := f.readGauges()
	require.EqualValues(f.t, len(expectedOldest), gauges["fabric_pending_hosts"])
	require.Equal(f.t, len(expectedOldest) > 0, gauges["fabric_oldest_pending_seconds"] > 0)
}

// acknowledgeRandomly lets each host acknowledge one of the last three versions, once in meanInterval calls.
func (f *pendingFixture) acknowledgeRandomly(random *rand.Rand, meanInterval int, version uint64) {
	for _, host := range f.listHosts() {
		if applied := f.appliedVersions[host.ID]; random.IntN(meanInterval) == 0 {
			f.appliedVersions[host.ID] = version - random.Uint64N(min(3, version-applied))
			f.replicas[0].Tracker().RecordAcknowledgment(host.ID, f.appliedVersions[host.ID])
		}
	}
}

func isTenantDeletion(operation client.Operation) bool {
	return operation.Type == client.OperationTenantDelete
}

func TestPendingListsAgreeWithEnforcement(t *testing.T) {
	t.Parallel()
	const archiveSeed = 3 // Its versions leave the window before the first restart, and none expires with its tenant.
	for seed := range uint64(4) {
		testutil.SimulateSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			var initial *intent.State
			if seed == archiveSeed {
				initial = intent.NewStateAtLevel(intent.Level3)
			}
			f := startPendingFixture(t, initial, map[uint64]uint64{})
			generator, random := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1))
			for commitCount := 1; commitCount <= 300; {
				command := intent.Command{Actor: intent.SystemActor, Operations: generator.GenerateTransaction()}
				if seed == archiveSeed && slices.ContainsFunc(command.Operations, isTenantDeletion) {
					continue
				}
				if _, err := retryUntilAvailable(t, func() (uint64, error) {
					_, version, err := f.replicas[0].DryRunAtVersion(t.Context(), command)
					return version, err
				}); err != nil {
					continue
				}
				version := f.commit(command.Operations...)
				f.acknowledgeRandomly(random, []int{2, 10, 200, 60}[seed], version) // With seed 2, more versions are pending than the list holds.
				if commitCount++; commitCount%140 == 0 {
					if seed == archiveSeed && commitCount == 140 {
						f.advanceWindowTo(version)
						f.checkAgreement()
					}
					f = f.restartFromSnapshot()
					f.checkAgreement()
				} else if random.IntN(3) == 0 {
					f.checkAgreement()
				}
			}
		})
	}
}

func TestPendingVersionKeepsItsAgeAfterRestart(t *testing.T) {
	testutil.Simulate(t, testPendingVersionKeepsItsAgeAfterRestart)
}

func testPendingVersionKeepsItsAgeAfterRestart(t *testing.T) {
	f := startPendingFixture(t, nil, nil)
	command := intent.Command{Actor: intent.SystemActor, Time: time.Now().Add(-time.Hour), IdempotencyKey: "key", Operations: listTopology()}
	version, err := retryUntilAvailable(t, func() (uint64, error) { return f.replicas[0].Commit(t.Context(), command) })
	require.NoError(t, err)
	f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "without-ports"})
	fromSnapshot := f.restartFromSnapshot()
	f.stops[0]()
	f.startReplica(0)
	require.NoError(t, f.replicas[0].Consensus().WaitReady(t.Context()))
	for _, restarted := range []*pendingFixture{f, fromSnapshot} {
		changes := restarted.replicas[0].listPendingChanges(t)
		require.Len(t, changes, 1)
		require.Equal(t, version, changes[0].Version)
		require.GreaterOrEqual(t, changes[0].AgeMilliseconds, time.Hour.Milliseconds())
	}
	require.GreaterOrEqual(t, fromSnapshot.readGauges()["fabric_oldest_pending_seconds"], time.Hour.Seconds())
}

func TestVersionStaysPendingAfterItLeavesTheHistoryWindow(t *testing.T) {
	testutil.Simulate(t, testVersionStaysPendingAfterItLeavesTheHistoryWindow)
}

func testVersionStaysPendingAfterItLeavesTheHistoryWindow(t *testing.T) {
	f := startPendingFixture(t, nil, map[uint64]uint64{})
	replica, firstVersion := f.replicas[0], f.commit(listTopology()...)
	for _, host := range f.listHosts() {
		f.appliedVersions[host.ID] = firstVersion
		replica.Tracker().RecordAcknowledgment(host.ID, firstVersion)
	}
	version := f.commit(newAllowRule("red", "pending"))
	f.checkAgreement()
	f.advanceWindowTo(version)
	for _, restarted := range []*pendingFixture{f, f.restartFromSnapshot()} {
		changes := restarted.replicas[0].listPendingChanges(t)
		require.Len(t, changes, 1)
		require.Equal(t, version, changes[0].Version)
		require.Equal(t, []string{"h2"}, changes[0].PendingHosts)
		for _, host := range restarted.replicas[0].getHostStatuses(t, f.listHosts()) {
			require.Equal(t, map[string]uint64{"h2": version}[host.Name], host.PendingVersion, host.Name)
		}
	}
}

// advanceWindowTo commits changes without hosts until the scope of version has left the window.
func (f *pendingFixture) advanceWindowTo(version uint64) {
	networks := []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}}
	rule := newAllowRule("busy", strings.Repeat("a", 253))
	fillers := [][]client.Operation{slices.Repeat([]client.Operation{rule}, 1000)}
	f.replicas[0].ReadLocal(func(state *intent.State) {
		if !state.HasLevel(intent.Level4) {
			return
		}
		for index := range 5000 { // The scope of a moved rule's deletion lists every network.
			networks = append(networks, client.Network{Name: fmt.Sprint("net-", index), CIDR: "10.0.0.0/24"})
		}
		move := newAllowRule("busy", rule.Rule.Name)
		move.Rule.Network = "net-0"
		fillers = [][]client.Operation{{rule}, {move}, {{Type: client.OperationRuleDelete, Tenant: "busy", Name: rule.Rule.Name}}}
	})
	f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "busy", Networks: networks, Quota: &client.Quota{MaxNetworks: len(networks)}})
	for windowStart := uint64(0); windowStart < version; {
		for _, filler := range fillers {
			f.commit(filler...)
		}
		f.replicas[0].ReadLocal(func(state *intent.State) { windowStart = state.GetWindowStart() })
	}
}

func TestPendingListHasEveryVersionBeforeTheHistoryWindow(t *testing.T) {
	testutil.Simulate(t, testPendingListHasEveryVersionBeforeTheHistoryWindow)
}

func testPendingListHasEveryVersionBeforeTheHistoryWindow(t *testing.T) {
	f := startPendingFixture(t, intent.NewStateAtLevel(intent.Level3), map[uint64]uint64{})
	versions := []uint64{f.commit(listTopology()...)}
	for index := range status.MaxPendingChangeCount + 10 {
		versions = append(versions, f.commit(newAllowRule("red", fmt.Sprint("rule-", index))))
	}
	f.advanceWindowTo(versions[len(versions)-1])
	f = f.restartFromSnapshot()
	for _, appliedVersion := range []uint64{versions[0], versions[5], versions[50], versions[len(versions)-1]} {
		f.checkAgreement()
		for _, host := range f.listHosts() {
			f.replicas[0].Tracker().RecordAcknowledgment(host.ID, appliedVersion)
		}
	}
	f.checkAgreement()
}

func TestTenantKeepsTheEnforcementOfAVersionWhoseScopeHasLeftMemory(t *testing.T) {
	for _, level := range []int{intent.Level3, intent.Level4} {
		testutil.SimulateSubtest(t, fmt.Sprint("level ", level), func(t *testing.T) {
			testTenantKeepsTheEnforcementOfAVersionWhoseScopeHasLeftMemory(t, level)
		})
	}
}

func testTenantKeepsTheEnforcementOfAVersionWhoseScopeHasLeftMemory(t *testing.T, level int) {
	f := startPendingFixture(t, buildStateAtLevel(t, level, listTopology()), map[uint64]uint64{})
	replica := f.replicas[0]
	version := f.commit(newAllowRule("red", "old"))
	f.commit(newAllowRule("red", "latest"))
	actor := intent.Actor{Role: client.RoleTenant, TenantName: "red"}
	readAnswers := func() (answers []any) {
		stored, err := replica.LoadStoredEntries(actor, []uint64{version})
		require.NoError(t, err)
		replica.ReadLocal(func(state *intent.State) {
			scope, _, err := state.ResolveVersionScope(actor, version, stored)
			answers = []any{scope, err, state.CheckVersionAccess(actor, version, stored)}
		})
		return answers
	}
	replica.ReadLocal(func(state *intent.State) {
		tenant, _ := state.GetTenant(intent.SystemActor, "red")
		actor.TenantID = tenant.ID
	})
	expected := readAnswers()
	require.Nil(t, expected[2])
	f.advanceWindowTo(version)
	if level == intent.Level3 { // The archive stays in memory until the first change after it has been stored.
		f.commit(client.Operation{Type: client.OperationFeatureLevelSet, FeatureLevel: intent.Level4})
	}
	require.Equal(t, expected, readAnswers())
	time.Sleep(time.Second)
	f.commit(newAllowRule("blue", "last")) // It frees the versions that are on disk.
	require.Equal(t, expected, readAnswers())
}

func TestPendingListHasVersionsWithoutAHistoryEntry(t *testing.T) {
	testutil.Simulate(t, testPendingListHasVersionsWithoutAHistoryEntry)
}

func testPendingListHasVersionsWithoutAHistoryEntry(t *testing.T) {
	f := startPendingFixture(t, nil, map[uint64]uint64{})
	firstVersion := f.commit(listTopology()...)
	for _, host := range f.listHosts() {
		f.appliedVersions[host.ID] = firstVersion
		f.replicas[0].Tracker().RecordAcknowledgment(host.ID, firstVersion)
	}
	expiredVersion := f.commit(newAllowRule("red", "expired"))
	deletionVersion := f.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "red"})
	f.advanceWindowTo(deletionVersion)
	require.Equal(t, expiredVersion, f.replicas[0].listPendingChanges(t)[0].Version)
	listed := f.restartFromSnapshot().replicas[0].listPendingChanges(t)
	require.NotEmpty(t, listed)
	require.Equal(t, deletionVersion, listed[len(listed)-1].Version)
	require.Equal(t, expiredVersion, listed[0].Version)
	require.Equal(t, []string{"h2"}, listed[0].PendingHosts)
}

// startWithStranger returns a fixture at level whose hosts lack only ruleCount changes of a deleted tenant without ports.
func startWithStranger(t *testing.T, level, ruleCount int) *pendingFixture {
	f := startPendingFixture(t, buildStateAtLevel(t, level, listTopology()), map[uint64]uint64{})
	for _, host := range f.listHosts() {
		f.appliedVersions[host.ID] = f.replicas[0].Version()
	}
	f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "stranger", Networks: []client.Network{{Name: "main", CIDR: "10.9.0.0/24"}}})
	for index := range ruleCount {
		f.commit(newAllowRule("stranger", fmt.Sprint("rule-", index%200)))
	}
	f.commit(client.Operation{Type: client.OperationTenantDelete, Tenant: "stranger"})
	return f
}

func TestUncertainVersionsDisplaceNoKnownOneAndNeedAHostThatLacksAChange(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startWithStranger(t, intent.Level3, 2*status.MaxPendingChangeCount) // Its history drops the entries of a deleted tenant.
		f.advanceWindowTo(f.replicas[0].Version())
		f = f.restartFromSnapshot()
		require.Empty(t, f.replicas[0].listPendingChanges(t))

		revocationVersion := f.commit(client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: "p2"})
		listed := f.replicas[0].listPendingChanges(t)
		require.Len(t, listed, status.MaxPendingChangeCount)
		require.True(t, listed[0].Uncertain)
		require.Equal(t, revocationVersion, listed[len(listed)-1].Version)
		require.False(t, listed[len(listed)-1].Uncertain)
	})
}

func TestPendingListHasExpiredVersionsThatFollowManyEnforcedOnes(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startWithStranger(t, intent.Level4, status.MaxExpiredVersionCount+status.MaxPendingChangeCount)
		expiredVersion, lastVersion := f.commit(newAllowRule("red", "first")), f.commit(newAllowRule("red", "last"))
		f.advanceWindowTo(lastVersion)
		f = f.restartFromSnapshot()
		time.Sleep(5 * time.Second)
		f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "last"}) // It frees the versions that are on disk.
		listed := f.replicas[0].listPendingChanges(t)
		require.Len(t, listed, status.MaxPendingChangeCount, "the versions that one call has not looked up fill the list")
		require.True(t, listed[0].Uncertain)
		require.Greater(t, listed[0].Version, uint64(status.MaxExpiredVersionCount))
		require.Equal(t, lastVersion, listed[len(listed)-1].Version)

		requireVersions := func(expected ...uint64) {
			var actual []uint64
			for _, change := range f.replicas[0].listPendingChanges(t) {
				require.False(t, change.Uncertain)
				require.Equal(t, []string{"h2"}, change.PendingHosts)
				actual = append(actual, change.Version)
			}
			require.Equal(t, expected, actual)
		}
		requireVersions(expiredVersion, lastVersion)
		requireVersions(expiredVersion, lastVersion)
		for _, host := range f.listHosts() {
			f.replicas[0].Tracker().RecordAcknowledgment(host.ID, expiredVersion)
		}
		requireVersions(lastVersion)
	})
}

func TestMachineFaultKeepsEarlierVersionsListedAndItsAgeAfterARestart(t *testing.T) {
	t.Parallel()
	for _, reason := range []string{intent.ReasonDiverged, intent.ReasonDuplicate} {
		testutil.SimulateSubtest(t, reason, func(t *testing.T) {
			state, commitTime := intent.NewState(), time.Now().Add(-time.Hour)
			for _, operations := range [][]client.Operation{listTopology(), {newAllowRule("blue", "first")}, {newAllowRule("red", "second")}} {
				_, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Time: commitTime, Operations: operations})
				require.NoError(t, err)
			}
			fault := intent.MachineFault{Machine: state.FindHost("h2").GetMachine(), HostName: "h2", Reason: reason, Version: 3}
			_, err := state.Apply(&intent.Command{Observation: &intent.Observation{MachineFaults: []intent.MachineFault{fault}}})
			require.NoError(t, err)
			appliedVersions := map[uint64]uint64{}
			for host := range state.Hosts() {
				appliedVersions[host.ID] = 3
			}
			f := startPendingFixture(t, state, appliedVersions)
			var actual []uint64
			for _, change := range f.replicas[0].listPendingChanges(t) {
				actual = append(actual, change.Version)
				assert.Equal(t, []string{"h2"}, change.PendingHosts)
				assert.Greater(t, change.AgeMilliseconds, (59 * time.Minute).Milliseconds())
			}
			assert.Equal(t, map[string][]uint64{intent.ReasonDiverged: {1, 2, 3}, intent.ReasonDuplicate: {1, 3}}[reason], actual)
			assert.Greater(t, f.readGauges()["fabric_oldest_pending_seconds"], (59 * time.Minute).Seconds())
		})
	}
}

func TestPendingListHasEarlierVersionsAfterAHostReturnsToAFormerAddress(t *testing.T) {
	testutil.Simulate(t, testPendingListHasEarlierVersionsAfterAHostReturnsToAFormerAddress)
}

func testPendingListHasEarlierVersionsAfterAHostReturnsToAFormerAddress(t *testing.T) {
	for _, hasAcknowledged := range []bool{false, true} {
		f := startPendingFixture(t, nil, map[uint64]uint64{})
		f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "before-hosts"})
		version := f.commit(listTopology()...)
		if hasAcknowledged {
			for _, host := range f.listHosts() {
				f.replicas[0].Tracker().RecordAcknowledgment(host.ID, version)
			}
		}
		for index, address := range []string{"127.0.0.1:7000", "127.0.0.1:6084", "127.0.0.1:7000"} {
			f.commit(newAllowRule("red", fmt.Sprint("rule-", index)))
			f.checkAgreement()
			f.commit(client.Operation{Type: client.OperationHostUpdate, Name: "h3", TunnelAddress: address, FormerMachineStopped: true})
			f.checkAgreement()
		}
	}
}
