package replica_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
)

func TestPendingAndUnknownVersionsDelayNoOtherResult(t *testing.T) {
	testutil.Simulate(t, testPendingAndUnknownVersionsDelayNoOtherResult)
}

func testPendingAndUnknownVersionsDelayNoOtherResult(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	pendingVersions, enforcedVersions := c.commitRuleBatch("blue", 2), c.commitRuleBatch("red", status.MaxVersionsPerLock+1)
	unknownVersion := slices.Max(enforcedVersions) + 1

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var results []status.VersionResult
	versions := slices.Concat(pendingVersions, enforcedVersions, []uint64{unknownVersion})
	c.replicas[0].WaitForVersions(ctx, status.EnforcementQuery{Wait: testutil.Timeout}, versions, func(finished []status.VersionResult) {
		results = append(results, finished...)
		switch len(results) {
		case 1:
			s.Synchronize(unknownVersion - 1)
		case 1 + len(enforcedVersions):
			cancel()
		}
	})

	require.Equal(t, unknownVersion, results[0].Version)
	requireCode(t, intent.CodeNotFound, results[0].Err)
	versionsByPendingCount := map[int][]uint64{}
	for _, result := range results[1:] {
		require.NoError(t, result.Err)
		pendingCount := len(result.Enforcement.Pending)
		require.Equal(t, pendingCount == 0, result.Enforcement.Enforced)
		versionsByPendingCount[pendingCount] = append(versionsByPendingCount[pendingCount], result.Version)
	}
	require.ElementsMatch(t, enforcedVersions, versionsByPendingCount[0])
	require.Equal(t, pendingVersions, versionsByPendingCount[2])
}

// A limitedMeter reserves memory for no requirement.
type limitedMeter struct{ readCount, maxDependencyCount int }

func (m *limitedMeter) ReserveDependencies(count int) bool {
	m.readCount++
	m.maxDependencyCount = max(m.maxDependencyCount, count)
	return count == 0
}

func (*limitedMeter) ChargeWork(context.Context, time.Duration) {}
func (*limitedMeter) SetDependencyCount(count int) bool         { return count == 0 }

func TestQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements(t *testing.T) {
	testutil.Simulate(t, testQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements)
}

func testQueryWithoutMemoryAnswersBeforeItReadsMoreRequirements(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	pendingVersions := c.commitRuleBatch("blue", 2*status.MaxVersionsPerLock+1)
	unknownVersion := slices.Max(pendingVersions) + 1

	meter := new(limitedMeter)
	var results []status.VersionResult
	versions := append([]uint64{unknownVersion}, pendingVersions...)
	c.replicas[0].WaitForVersions(t.Context(), status.EnforcementQuery{Meter: meter}, versions, func(finished []status.VersionResult) {
		if len(results) == 0 {
			require.Equal(t, 1, meter.readCount)
		}
		results = append(results, finished...)
	})

	require.Len(t, results, len(versions))
	for index, version := range pendingVersions {
		require.Equal(t, version, results[index].Version)
		require.False(t, results[index].Enforcement.Enforced)
		require.Len(t, results[index].Enforcement.Pending, 2)
	}
	requireCode(t, intent.CodeNotFound, results[len(pendingVersions)].Err)

	// A query with a wait withholds pending results, so an enforced version shows when it finishes the versions of its first read.
	versions[0], meter.readCount = c.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "without-hosts"}), 0
	var readCounts []int
	c.replicas[0].WaitForVersions(t.Context(), status.EnforcementQuery{Wait: status.MinWaitPollInterval, Meter: meter}, versions, func([]status.VersionResult) {
		readCounts = append(readCounts, meter.readCount)
	})
	require.Equal(t, 1, readCounts[0])
	require.Less(t, meter.maxDependencyCount, 2*len(pendingVersions), "a query with a wait frees the requirements of each read too")
}

func TestQueryWithoutMemoryWaitsUntilEnforcementOrTimeout(t *testing.T) {
	testutil.Simulate(t, testQueryWithoutMemoryWaitsUntilEnforcementOrTimeout)
}

func testQueryWithoutMemoryWaitsUntilEnforcementOrTimeout(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	version := c.commitRuleBatch("red", 1)[0]

	query, startTime := status.EnforcementQuery{Version: version, Wait: 2 * status.MinWaitPollInterval, Meter: new(limitedMeter)}, time.Now()
	enforcement, err := c.replicas[0].WaitForEnforcement(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, enforcement.Pending, 1)
	require.GreaterOrEqual(t, time.Since(startTime), query.Wait)

	query.Wait = testutil.Timeout
	var results []status.VersionResult
	c.replicas[0].WaitForVersions(t.Context(), query, []uint64{version, version + 1}, func(finished []status.VersionResult) {
		if results = append(results, finished...); len(results) == 1 { // The unknown version follows the first poll.
			s.Synchronize(version)
		}
	})
	require.Len(t, results, 2)
	require.True(t, results[1].Enforcement.Enforced)
}
