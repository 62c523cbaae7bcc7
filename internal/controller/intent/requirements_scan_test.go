package intent

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIterateRequirementsYieldsEachExpiredVersionOnce(t *testing.T) {
	f := newFixture(t)
	f.setHistoryLimits(1<<10, 4<<10)
	for range 10 {
		f.commitRepeated(20, 1, regroupPort)
		f.commit("type: tenant_check, tenant: globex")
	}
	var lastVersion, lastUnknownVersion uint64
	for version := range f.IterateRequirements(0, nil, func(version uint64) []Requirement {
		lastUnknownVersion = version
		return nil
	}) {
		require.Equal(t, lastVersion+1, version)
		lastVersion = version
	}
	expiredVersion, _ := f.GetExpiredVersions()
	require.NotZero(t, expiredVersion)
	require.Equal(t, []uint64{f.Version(), expiredVersion}, []uint64{lastVersion, lastUnknownVersion})
}
