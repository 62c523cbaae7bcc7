package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/updatelog"
)

// A sender that rotates among the replicas waits too little on each to flood, so its charges alone must show that it does.
func TestTenantThatTogglesWidePeeringsFloodsByItsCharges(t *testing.T) {
	for networkCount, expected := range map[int]bool{1: false, 90: true} {
		synctest.Test(t, func(t *testing.T) {
			const hostCount = 1700
			var meter costMeter
			for range 3 {
				meter.fairQueue.AddCharge(admission.Charge{AccountKey: admission.AccountKey{Tenant: "quiet"}})
				charge := commandCharge{account: admission.AccountKey{Tenant: "wide"}, isBulk: true, hasPeering: true, fabricHostCount: referenceHostCount}
				for range networkCount {
					charge.addSegment(&updatelog.NetworkChange{LeftHostIDs: make([]uint64, hostCount)})
				}
				meter.submitCharge(charge)
				time.Sleep(500 * time.Millisecond)
			}
			require.Equal(t, expected, meter.fairQueue.IsFlooding("wide"), "networkCount=%d", networkCount)
		})
	}
}
