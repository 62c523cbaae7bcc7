package runner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload/profile"
)

func TestEveryLargeNetworkHasRealHosts(t *testing.T) {
	const realCount = 40
	w, err := profile.Generate("region", profile.Options{Scale: 0.04, Seed: 1, Duration: time.Second})
	require.NoError(t, err)
	p, err := plan.New(w)
	require.NoError(t, err)
	isEmulated := selectEmulatedHosts(p, realCount)
	countRealHosts := func(hosts []int) int {
		return len(slices.DeleteFunc(hosts, func(host int) bool { return isEmulated[host] }))
	}
	require.Len(t, slices.DeleteFunc(slices.Clone(isEmulated), func(value bool) bool { return value }), realCount)
	spans := listLargeSpans(p)
	require.NotEmpty(t, spans)
	for _, span := range spans {
		require.GreaterOrEqual(t, countRealHosts(span), largeNetworkHostCount)
	}
	require.Equal(t, isEmulated, selectEmulatedHosts(p, realCount))
	require.NotContains(t, selectEmulatedHosts(p, 0), true)
}
