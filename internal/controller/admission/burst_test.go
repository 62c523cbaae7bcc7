package admission

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"norvale.example/fabric/internal/testutil"
)

func TestTenantsThatStartAtOnceDoNotSaturateAQueue(t *testing.T) {
	const period, cost = 100 * time.Millisecond, time.Millisecond
	var totalCost time.Duration
	synctest.Test(t, func(t *testing.T) {
		s, endTime := newSimulation(), time.Now().Add(period)
		s.Charge(AccountKey{Tenant: "quiet"}, usualCost)
		var senders sync.WaitGroup
		defer senders.Wait()
		for index := range 20 {
			senders.Go(func() {
				for err := error(nil); err == nil && time.Now().Before(endTime); {
					_, err = s.runRequest(fmt.Sprint("heavy-", index), cost, cost)
				}
			})
		}
		time.Sleep(period)
		totalCost = s.GetTotalCost(ClassWrite)
	})
	testutil.ExpectKnownBug(t, "noisy-tenants", totalCost < period*3/4)
}
