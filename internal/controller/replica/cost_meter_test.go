package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/updatelog"
)

func TestOnlyExpensiveChangesOfTenantTokensArePaced(t *testing.T) {
	var costs costMeter
	isPaced := func(account admission.AccountKey, cost time.Duration) bool {
		return costs.submitCharge(commandCharge{account: account, fanOutCost: cost})
	}
	synctest.Test(t, func(t *testing.T) {
		require.False(t, isPaced(admission.AccountKey{Tenant: "alone"}, admission.MaxEstimate))
		require.False(t, isPaced(admission.AccountKey{Tenant: "light"}, admission.LargeCost))
		require.False(t, isPaced(admission.AccountKey{Tenant: "heavy", IsTrusted: true}, admission.MaxEstimate))
		require.True(t, isPaced(admission.AccountKey{Tenant: "heavy"}, admission.MaxEstimate))
	})
}

func TestEachFurtherNetworkIsChargedForItsHosts(t *testing.T) {
	var charge commandCharge
	for _, hostCount := range []int{100, 2000, 300} {
		charge.addSegment(&updatelog.NetworkChange{Affected: true, SpanSize: hostCount})
	}
	require.Equal(t, commandCharge{hostCount: 2000, fanOutCost: 400 * costPerFurtherHost}, charge)
}
