package admission_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/testutil"
)

func TestNoticesArePacedWithoutMakingTheirTargetFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle admission.Throttle
		measureWait := func(account admission.AccountKey) time.Duration {
			startTime := time.Now()
			ticket, err := throttle.Acquire(t.Context(), admission.Request{AccountKey: account})
			require.NoError(t, err)
			defer ticket.Release()
			throttle.Charge(account, time.Millisecond)
			return time.Since(startTime)
		}
		var watchDelay time.Duration
		for range 1000 {
			watchDelay += measureWait(admission.AccountKey{Tenant: "acme", Class: admission.ClassRead, IsForNotices: true})
			require.False(t, throttle.IsFlooding("acme"))
		}
		require.Greater(t, watchDelay, 4*time.Second, "notices must not exceed the share of a queue")
		for range 50 { // The account becomes heavy, and the share of its queue is unused.
			require.Zero(t, measureWait(admission.AccountKey{Tenant: "acme", Class: admission.ClassRead}))
		}
		testutil.ExpectKnownBug(t, "foreign-peering-requests-throttle-watcher", watchDelay == 0)
	})
}
