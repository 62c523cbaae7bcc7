package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTenantCannotOccupyTheQueueOfOperators(t *testing.T) {
	var throttle Throttle
	for _, isTrusted := range []bool{false, true} {
		_, err := throttle.Acquire(t.Context(), Request{
			AccountKey: AccountKey{Tenant: "acme", IsTrusted: isTrusted}, Estimate: time.Second, MustNotWait: true,
		})
		require.NoError(t, err)
	}
}

func TestUsageIsTheSumOfATenantsAccounts(t *testing.T) {
	var throttle Throttle
	for _, isTrusted := range []bool{false, true} {
		throttle.Charge(AccountKey{Tenant: "busy", IsTrusted: isTrusted}, 10*time.Second)
	}
	throttle.Charge(AccountKey{Tenant: "moderate"}, 11*time.Second)
	require.Equal(t, "busy", throttle.ListTopUsage(1)[0].Tenant)
}
