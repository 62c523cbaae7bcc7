package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const stallingCost = 50 * time.Millisecond

func TestLargeWritesDoNotFollowAStallAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		request  Request
		isPaused bool
	}{
		"same tenant":     {Request{AccountKey: AccountKey{Tenant: "first"}, Estimate: MaxEstimate}, true},
		"idle tenant":     {Request{AccountKey: AccountKey{Tenant: "idle"}, Estimate: MaxEstimate}, true},
		"flooding tenant": {Request{AccountKey: AccountKey{Tenant: "flooding"}, Estimate: MaxEstimate}, true},
		"revocation":      {Request{AccountKey: AccountKey{Tenant: "first"}, Estimate: usualCost}, false},
		"operator":        {Request{AccountKey: AccountKey{Tenant: "first", IsTrusted: true}, Estimate: MaxEstimate}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation()
			s.MarkFlooding("flooding")
			s.runQuietTenant(t, time.Millisecond)
			_, err := s.runRequest("first", stallingCost, stallingCost)
			require.NoError(t, err)
			startTime := time.Now()
			_, err = s.Acquire(t.Context(), test.request)
			require.NoError(t, err)
			require.Equal(t, test.isPaused, time.Since(startTime) > 0, name)
			require.LessOrEqual(t, time.Since(startTime), queueSlowdown*stallingCost, name)
			require.False(t, s.IsFlooding("first"), name)
		})
	}
}

func TestPausesDoNotHideAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		for range 5 {
			s.runQuietTenant(t, time.Millisecond)
			_, _ = s.runRequest("heavy", stallingCost, stallingCost)
		}
		require.True(t, s.IsFlooding("heavy"))
	})
}
