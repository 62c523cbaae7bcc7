package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestOnlyExpensiveChangesOfTenantTokensArePaced(t *testing.T) {
	var costs costMeter
	isPaced := func(account admission.AccountKey, cost time.Duration) bool {
		return costs.submitCharge(commandCharge{account: account, fanOutCost: cost})
	}
	synctest.Test(t, func(t *testing.T) {
		require.False(t, isPaced(admission.AccountKey{Tenant: "alone"}, admission.MaxEstimate))
		require.False(t, isPaced(admission.AccountKey{Tenant: "light"}, admission.LargeCost))
		require.False(t, isPaced(admission.AccountKey{Tenant: "heavy", Origin: admission.OriginAdministrator}, admission.MaxEstimate))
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

// The region's largest network gains 1,000 ports a second, a third of them on hosts that are new to it.
func TestScaleOutFitsTheShareOfAnOperator(t *testing.T) {
	ports := make([]flowtable.Entry, 64_000)
	for index := range ports {
		ports[index] = (&flowtable.Port{ID: uint64(index + 1), Bindings: []flowtable.Binding{{HostID: 1}}}).Encode()
	}
	segment, _ := flowtable.NewEntrySet(1).Apply(ports, nil)
	join := &updatelog.NetworkChange{Affected: true, SpanSize: 16_000, JoinedHostIDs: []uint64{2}, Previous: segment, Current: segment}
	operator := admission.AccountKey{Tenant: "largest", Origin: admission.OriginAdministrator}
	binding, peering := commandCharge{account: operator, fabricHostCount: 30_000}, commandCharge{account: operator, fabricHostCount: 30_000, hasPeering: true}
	binding.addSegment(join)
	peering.addSegment(join)
	require.Less(t, 333*binding.fanOutCost, 10*time.Millisecond)
	require.Greater(t, peering.fanOutCost, 250*time.Millisecond)
}
