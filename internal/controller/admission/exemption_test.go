package admission

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExemptionsFromAClosedQueueAreBounded(t *testing.T) {
	const duration, wideCost = 8 * time.Second, 10 * time.Millisecond
	for name, test := range map[string]struct {
		tenantCount, rate  int
		applierCost        time.Duration
		minCount, maxCount int
		isRevocation       bool
	}{
		"few requests":                {1, 3, usualCost, 24, 24, false},
		"flood":                       {1, 8, usualCost, 0, 13, false},
		"unforeseen stalls":           {1, 3, 2 * minStallCost, 1, 1, false},
		"many tenants":                {100, 3, usualCost, 18, 23, false},
		"retried revocations":         {1, 50, usualCost, 24, 40, true},
		"revocations of many tenants": {100, 50, usualCost, 18, 23, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var throttle Throttle
				var keys []AccountKey
				for index := range test.tenantCount {
					keys = append(keys, AccountKey{Tenant: fmt.Sprint(index)})
					throttle.MarkFlooding(keys[index].Tenant)
					for range 100 {
						throttle.Charge(keys[index], wideCost)
					}
				}
				admittedCount := 0
				for range test.rate * int(duration.Seconds()) {
					for _, key := range keys {
						request := Request{AccountKey: key, Estimate: usualCost, IsEstimateReliable: true, IsRevocation: test.isRevocation}
						if ticket, err := throttle.Acquire(t.Context(), request); err == nil {
							admittedCount++
							throttle.RecordApplierCost(key, test.applierCost)
							throttle.Charge(key, test.applierCost+wideCost)
							ticket.Release()
						}
					}
					time.Sleep(time.Second / time.Duration(test.rate))
				}
				require.GreaterOrEqual(t, admittedCount, test.minCount)
				require.LessOrEqual(t, admittedCount, test.maxCount)
				time.Sleep(floodingPeriod - duration + time.Second)
				require.Equal(t, name != "few requests", throttle.IsFlooding(keys[len(keys)-1].Tenant))
			})
		})
	}
}
