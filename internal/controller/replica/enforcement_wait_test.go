package replica

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

func TestPendingAndUnknownVersionsDelayNoOtherResult(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	pendingVersions, enforcedVersions := c.commitRuleBatch("blue", 2), c.commitRuleBatch("red", maxVersionsPerLock+1)
	unknownVersion := slices.Max(enforcedVersions) + 1

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var results []VersionResult
	versions := slices.Concat(pendingVersions, enforcedVersions, []uint64{unknownVersion})
	c.replicas[0].WaitForVersions(ctx, EnforcementQuery{Wait: testutil.Timeout}, versions, func(finished []VersionResult) {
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
