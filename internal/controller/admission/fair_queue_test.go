package admission

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

const usualCost = 15 * time.Microsecond

// A simulation runs requests through a FairQueue and one applier, on the virtual clock of synctest.
type simulation struct {
	FairQueue
	applier chan struct{}
}

func newSimulation() *simulation { return &simulation{applier: make(chan struct{}, 1)} }

func (s *simulation) runRequest(tenant string, estimate, cost time.Duration) (latency time.Duration, err error) {
	startTime := time.Now()
	request := Request{AccountKey: AccountKey{Tenant: tenant}, Estimate: estimate, IsBulk: estimate > LargeCost}
	ticket, err := s.Acquire(context.Background(), request)
	if err == nil {
		s.applier <- struct{}{}
		time.Sleep(cost)
		s.AddCharge(Charge{AccountKey: request.AccountKey, Cost: cost, IsBulk: request.IsBulk})
		<-s.applier
		ticket.Release()
	}
	return time.Since(startTime), err
}

// runQuietTenant sends a usual request every 10 ms, and returns the highest latency.
func (s *simulation) runQuietTenant(t *testing.T, duration time.Duration) (maxLatency time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
		latency, err := s.runRequest("quiet", usualCost, usualCost)
		assert.NoError(t, err)
		maxLatency = max(maxLatency, latency)
	}
	return maxLatency
}

func TestHeavyTenantsTogetherGetBoundedShare(t *testing.T) {
	for name, test := range map[string]struct {
		estimate, cost     time.Duration
		minShare, maxShare float64
	}{
		"large":          {20 * time.Millisecond, 20 * time.Millisecond, 0, 0.007},
		"small":          {500 * time.Microsecond, 500 * time.Microsecond, 0.02, 0.04},
		"underestimated": {usualCost, 20 * time.Millisecond, 0, 0.007},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSimulation()
				var senders sync.WaitGroup
				var isStopped atomic.Bool
				var servedCounts [20]atomic.Int64
				for index := range 4 * len(servedCounts) {
					senders.Go(func() {
						for !isStopped.Load() {
							if _, err := s.runRequest(fmt.Sprint("heavy-", index/4), test.estimate, test.cost); err == nil {
								servedCounts[index/4].Add(1)
							} else {
								time.Sleep(50 * time.Millisecond)
							}
						}
					})
				}
				s.runQuietTenant(t, 10*time.Second)
				for index := range servedCounts { // Before its cost is known, a tenant's share depends on the order of arrival.
					servedCounts[index].Store(0)
				}
				startCost := s.GetTotalCost(ClassWrite)
				maxLatency := s.runQuietTenant(t, 10*time.Second)
				share := (s.GetTotalCost(ClassWrite) - startCost).Seconds() / 10
				const largeRequestCost = 50 * time.Millisecond
				largeLatency, err := s.runRequest("occasional", largeRequestCost, largeRequestCost)
				isStopped.Store(true)
				senders.Wait()

				require.Less(t, share, test.maxShare)
				require.GreaterOrEqual(t, share, test.minShare)
				require.LessOrEqual(t, maxLatency, test.cost+bucketWindow)
				require.NoError(t, err)
				require.LessOrEqual(t, largeLatency, largeRequestCost+test.cost+bucketWindow)
				for index := range servedCounts {
					require.InDelta(t, servedCounts[0].Load(), servedCounts[index].Load(), 3+0.3*float64(servedCounts[0].Load()), "tenant %d", index)
				}
			})
		})
	}
}

func TestLargeWorkWithinTheShareNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		var quiet sync.WaitGroup
		defer quiet.Wait()
		quiet.Go(func() { s.runQuietTenant(t, 20*time.Second) })
		const cost = 150 * time.Millisecond
		for range 20 {
			latency, err := s.runRequest("portal", cost, cost)
			require.NoError(t, err)
			require.LessOrEqual(t, latency, cost+usualCost)
			latency, err = s.runRequest("portal", usualCost, usualCost)
			require.NoError(t, err)
			require.LessOrEqual(t, latency, 2*usualCost, "a revocation after a large transaction")
			time.Sleep(time.Second - cost)
		}
	})
}

func TestBulkLoadIsNotPacedWithoutLightTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		for range 10 {
			latency, err := s.runRequest("portal", time.Second, time.Second)
			require.NoError(t, err)
			require.Equal(t, time.Second, latency)
		}
	})
}

func TestQueueRefusesBacklogAtOnceAndKeepsNoIdleAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		request := Request{AccountKey: AccountKey{Tenant: "heavy", Class: ClassRead}, Estimate: time.Second}
		ticket, err := fairQueue.Acquire(t.Context(), request)
		require.NoError(t, err)
		waiterErr := make(chan error)
		go func() {
			_, err := fairQueue.Acquire(t.Context(), request)
			waiterErr <- err
		}()
		synctest.Wait()
		startTime := time.Now()
		_, err = fairQueue.Acquire(t.Context(), request)
		require.ErrorIs(t, err, ErrThrottled)
		require.Zero(t, time.Since(startTime))
		require.ErrorIs(t, <-waiterErr, ErrThrottled)

		fairQueue.AddCharge(Charge{AccountKey: request.AccountKey, Cost: usageTimeConstant / 10})
		fairQueue.AddCharge(Charge{AccountKey: AccountKey{Tenant: "light"}, Cost: usualCost})
		ticket.Release()
		usages := fairQueue.ListTopUsage(1)
		require.Len(t, usages, 1)
		require.Equal(t, "heavy", usages[0].Tenant)
		require.InDelta(t, 0.1, usages[0].Shares[ClassRead], 1e-6)
		require.InEpsilon(t, 2.0/60, usages[0].RefusalsPerSecond, 0.05)

		time.Sleep(20 * usageTimeConstant)
		fairQueue.AddCharge(Charge{AccountKey: AccountKey{Tenant: "other"}, Cost: usualCost})
		synctest.Wait()
		require.Len(t, maps.Collect(fairQueue.accounts.iterate()), 1)
	})
}

func TestRequestsOfUnknownCostAreLimitedInNumber(t *testing.T) {
	var fairQueue FairQueue
	request := Request{AccountKey: AccountKey{Tenant: "tenant"}, MustNotWait: true}
	for range maxActiveCount {
		_, err := fairQueue.Acquire(t.Context(), request)
		require.NoError(t, err)
	}
	_, err := fairQueue.Acquire(t.Context(), request)
	require.ErrorIs(t, err, ErrThrottled)
	request.Origin = OriginAdministrator
	_, err = fairQueue.Acquire(t.Context(), request)
	require.NoError(t, err)
}

func TestFloodingTenantsShareLessAndRecover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		for _, tenant := range []string{"heavy", "second", "third", "fourth"} {
			s.MarkFlooding(tenant)
		}
		const cost = 50 * time.Millisecond
		_, err := s.runRequest("heavy", cost, cost)
		require.NoError(t, err)
		latency, err := s.runRequest("heavy", cost, cost)
		require.ErrorIs(t, err, ErrThrottled)
		require.Zero(t, latency, "the refusal does not wait for the timeout")
		for _, tenant := range []string{"other", "heavy"} {
			for range 2 {
				latency, err = s.runRequest(tenant, cost, cost)
				require.NoError(t, err)
				require.Equal(t, cost, latency, tenant)
			}
			time.Sleep(floodingPeriod)
		}
	})
}

func TestTenantWithinTheShareOfEachBucketFloodsByTheirSum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reportCount atomic.Int64
		fairQueue := FairQueue{ReportFlooding: func(string) { reportCount.Add(1) }}
		chargeClasses := func(classes ...Class) {
			for range 100 {
				fairQueue.AddCharge(Charge{AccountKey: AccountKey{Tenant: "quiet"}, Cost: usualCost})
				for _, class := range classes {
					fairQueue.AddCharge(Charge{AccountKey: AccountKey{Tenant: "heavy", Class: class}, Cost: 15 * time.Millisecond})
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		chargeClasses(ClassPreparation)
		fairQueue.AdoptFlooding("remote")
		synctest.Wait()
		require.False(t, fairQueue.IsFlooding("heavy"))
		require.True(t, fairQueue.IsFlooding("remote"))
		require.Zero(t, reportCount.Load(), "an adopted report is not repeated")

		chargeClasses(ClassPreparation, ClassRead, ClassWrite)
		require.True(t, fairQueue.IsFlooding("heavy"))
		require.False(t, fairQueue.IsFlooding("quiet"))
		require.EqualValues(t, 1, reportCount.Load())
	})
}

func TestSendersThatAwaitEachResponseFlood(t *testing.T) {
	for _, test := range []struct {
		tenantCount int
		cost        time.Duration
	}{{1, 500 * time.Microsecond}, {1, time.Second}, {2, 100 * time.Millisecond}, {3, 10 * time.Millisecond}, {3, 500 * time.Microsecond}} {
		synctest.Test(t, func(t *testing.T) {
			s, endTime := newSimulation(), time.Now().Add(8*time.Second)
			var senders sync.WaitGroup
			for index := range test.tenantCount {
				senders.Go(func() {
					for time.Now().Before(endTime) && !s.IsFlooding(fmt.Sprint(index)) {
						_, _ = s.runRequest(fmt.Sprint(index), test.cost, test.cost)
					}
				})
			}
			s.runQuietTenant(t, time.Until(endTime))
			senders.Wait()
			for index := range test.tenantCount {
				require.True(t, s.IsFlooding(fmt.Sprint(index)), "%+v", test)
			}
			require.False(t, s.IsFlooding("quiet"))
		})
	}
}

func TestTenantsFloodOnlyIfSeveralReachTheirRateLimit(t *testing.T) {
	for tenantCount, expected := range map[int]bool{1: false, 20: true} {
		synctest.Test(t, func(t *testing.T) {
			const rateLimit = 2000
			var fairQueue FairQueue
			hasFlooded := false
			for range 5 * rateLimit {
				for index := range tenantCount {
					fairQueue.AddCharge(Charge{AccountKey: AccountKey{Tenant: fmt.Sprint(index), Class: ClassRead}, Cost: 30 * time.Microsecond})
				}
				hasFlooded = hasFlooded || fairQueue.IsFlooding("0")
				time.Sleep(time.Second / rateLimit)
			}
			require.Equal(t, expected, hasFlooded)
		})
	}
}

func TestSecondLargeRequestFloodsOnlyUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		var senders sync.WaitGroup
		defer time.Sleep(2 * queueTimeout)
		defer senders.Wait()
		for _, tenant := range []string{"first", "first", "second", "third", "fourth", "fifth", "fifth"} {
			senders.Go(func() {
				_, _ = fairQueue.Acquire(t.Context(), Request{AccountKey: AccountKey{Tenant: tenant}, Estimate: MaxEstimate})
			})
			synctest.Wait()
		}
		require.Len(t, fairQueue.flooding.endTimes, 1)
		require.True(t, fairQueue.IsFlooding("fifth"))
	})
}

func TestRepeatedStallsOfOneTenantBecomeRare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, runSeconds = 100 * time.Millisecond, 600
		var fairQueue FairQueue
		key := AccountKey{Tenant: "heavy"}
		for second := range runSeconds {
			ticket, err := fairQueue.Acquire(t.Context(), Request{AccountKey: key, MustNotWait: true})
			require.True(t, err == nil || second > 3, "the first stalls are admitted")
			if err == nil {
				fairQueue.AddCharge(Charge{AccountKey: key, Cost: cost, ApplierCost: cost})
				ticket.Release()
			}
			time.Sleep(time.Second)
		}
		require.InDelta(t, 0.003, fairQueue.GetTotalCost(ClassWrite).Seconds()/runSeconds, 0.0005)
	})
}

func TestTenantCannotDelayOperatorsSmallChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		key := AccountKey{Tenant: "heavy"}
		_, err := fairQueue.Acquire(t.Context(), Request{AccountKey: key, Estimate: time.Second})
		require.NoError(t, err)
		fairQueue.AddCharge(Charge{AccountKey: key, Cost: time.Second})
		request := Request{AccountKey: key, Estimate: usualCost, MustNotWait: true}
		_, err = fairQueue.Acquire(t.Context(), request)
		require.ErrorIs(t, err, ErrThrottled)
		request.Origin = OriginAdministrator
		_, err = fairQueue.Acquire(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestUsageIsTheSumOfATenantsAccounts(t *testing.T) {
	s := newSimulation()
	for _, origin := range []Origin{OriginTenant, OriginAdministrator} {
		s.AddCharge(Charge{AccountKey: AccountKey{Tenant: "busy", Origin: origin}, Cost: 10 * time.Second})
	}
	s.AddCharge(Charge{AccountKey: AccountKey{Tenant: "moderate"}, Cost: 11 * time.Second})
	require.Equal(t, "busy", s.ListTopUsage(1)[0].Tenant)
	require.Equal(t, "busy", s.ListBusiestUsage(1)[0].Tenant)
}

// Small requests add the 10 ms with which each tenant is still light.
func TestTenantsThatStartAtOnceGetOnlyTheShareOfOneBucket(t *testing.T) {
	var maxCost time.Duration
	for cost, lightCost := range map[time.Duration]time.Duration{time.Millisecond: rateWindow / lightSlowdown, 10 * time.Millisecond: 0} {
		synctest.Test(t, func(t *testing.T) {
			const period = 500 * time.Millisecond
			s, endTime := newSimulation(), time.Now().Add(period)
			s.AddCharge(Charge{AccountKey: AccountKey{Tenant: "quiet"}, Cost: usualCost})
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
			require.Less(t, s.GetTotalCost(ClassWrite), 20*lightCost+period/3)
			maxCost = max(maxCost, s.GetTotalCost(ClassWrite))
		})
	}
	testutil.ExpectKnownBug(t, "noisy-tenants", maxCost < 500*time.Millisecond/3)
}

func TestLargeWritesDoNotFollowAStallAtOnce(t *testing.T) {
	const cost = 50 * time.Millisecond
	const pause = (cost-freeCost)*bucketSlowdown - tenantBurst
	for name, test := range map[string]struct {
		request  Request
		expected time.Duration
	}{
		"same tenant":     {Request{AccountKey: AccountKey{Tenant: "first"}, Estimate: MaxEstimate}, pause},
		"idle tenant":     {Request{AccountKey: AccountKey{Tenant: "idle"}, Estimate: MaxEstimate}, pause},
		"flooding tenant": {Request{AccountKey: AccountKey{Tenant: "flooding"}, Estimate: MaxEstimate}, pause},
		"revocation":      {Request{AccountKey: AccountKey{Tenant: "first"}, Estimate: usualCost}, 0},
		"operator":        {Request{AccountKey: AccountKey{Tenant: "first", Origin: OriginAdministrator}, Estimate: MaxEstimate}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation()
			s.MarkFlooding("flooding")
			s.runQuietTenant(t, time.Millisecond)
			latency, err := s.runRequest("first", cost, cost)
			require.NoError(t, err)
			require.Equal(t, cost, latency)
			startTime := time.Now()
			_, err = s.Acquire(t.Context(), test.request)
			require.NoError(t, err)
			require.Equal(t, test.expected, time.Since(startTime), name)
			require.False(t, s.IsFlooding("first"), name)
		})
	}
}

func TestPausesDoNotHideAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 50 * time.Millisecond
		s := newSimulation()
		for range 5 {
			s.runQuietTenant(t, time.Millisecond)
			_, _ = s.runRequest("heavy", cost, cost)
		}
		require.True(t, s.IsFlooding("heavy"))
	})
}

func TestTenantCannotOccupyTheBucketOfOperators(t *testing.T) {
	var fairQueue FairQueue
	for _, origin := range []Origin{OriginTenant, OriginAdministrator} {
		_, err := fairQueue.Acquire(t.Context(), Request{AccountKey: AccountKey{Tenant: "acme", Origin: origin}, Estimate: time.Second, MustNotWait: true})
		require.NoError(t, err)
	}
}

func TestAccountsShareABucketByCostAndNotByRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		var senders sync.WaitGroup
		endTime := time.Now().Add(20 * time.Second)
		var servedCosts [3]atomic.Int64
		for index, test := range []struct {
			senderCount    int
			estimate, cost time.Duration
		}{{2, time.Millisecond, time.Millisecond}, {20, 200 * time.Microsecond, 200 * time.Microsecond}, {2, 0, 1800 * time.Microsecond}} {
			key := AccountKey{Tenant: fmt.Sprint(index), Class: ClassRead, Origin: OriginReadOnly}
			for range test.senderCount {
				senders.Go(func() {
					for time.Now().Before(endTime) {
						ticket, err := fairQueue.Acquire(t.Context(), Request{AccountKey: key, Estimate: test.estimate})
						if assert.NoError(t, err) {
							fairQueue.AddCharge(Charge{AccountKey: key, Cost: test.cost})
							servedCosts[index].Add(int64(test.cost - freeCost))
							ticket.Release()
						}
					}
				})
			}
		}
		senders.Wait()
		for index := range servedCosts {
			require.InEpsilon(t, int64(20*time.Second/bucketSlowdown/3), servedCosts[index].Load(), 0.15, "account %d", index)
		}
	})
}

// 100,000 tenants send 20,000 changes a second with their own tokens, and ten of them 400 each, while 20 others flood.
func TestRegionOfLightTenantsIsNeverPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		for step := range 200_000 {
			tenant := fmt.Sprint("light-", step%100_000)
			if step%5 == 0 {
				tenant = fmt.Sprint("busy-", step/5%10)
			}
			for class, cost := range map[Class]time.Duration{ClassPreparation: 30 * time.Microsecond, ClassWrite: 25 * time.Microsecond} {
				key := AccountKey{Tenant: tenant, Class: class}
				ticket, err := s.Acquire(t.Context(), Request{AccountKey: key, Estimate: cost, MustNotWait: true})
				if err != nil || s.AddCharge(Charge{AccountKey: key, Cost: cost}) {
					require.Failf(t, "a light request was paced", "step %d, error %v", step, err)
				}
				ticket.Release()
			}
			if step%20 == 0 {
				s.AddCharge(Charge{AccountKey: AccountKey{Tenant: fmt.Sprint("heavy-", step/20%20)}, Cost: time.Millisecond})
				time.Sleep(time.Millisecond)
			}
		}
		require.Equal(t, 20, s.flooding.count(time.Since(s.startTime)))
		require.Len(t, s.ListBusiestUsage(100), 30)
	})
}

func TestUrgentRequestsPassAClosedBucketWithinAShare(t *testing.T) {
	const duration, wideCost = 8 * time.Second, 10 * time.Millisecond
	for name, test := range map[string]struct {
		tenantCount, rate  int
		applierCost        time.Duration
		minCount, maxCount int
		// Without isOverdrawn, only the bucket of large requests is closed.
		isRevocation, isOverdrawn bool
	}{
		"few requests":                           {1, 3, usualCost, 24, 24, false, false},
		"flood":                                  {1, 8, usualCost, 0, 13, false, false},
		"unforeseen stalls":                      {1, 3, 2 * minStallCost, 1, 1, false, false},
		"many tenants":                           {100, 3, usualCost, 18, 23, false, false},
		"retried revocations":                    {1, 50, usualCost, 24, 40, true, false},
		"revocations of many tenants":            {100, 50, usualCost, 18, 23, true, false},
		"overdrawn, few revocations":             {1, 3, usualCost, 24, 24, true, true},
		"overdrawn, flood":                       {1, 8, usualCost, 0, 13, false, true},
		"overdrawn, unforeseen stalls":           {1, 3, 2 * minStallCost, 1, 1, true, true},
		"overdrawn, retried revocations":         {1, 50, usualCost, 24, 40, true, true},
		"overdrawn, revocations of many tenants": {100, 50, usualCost, 18, 23, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var fairQueue FairQueue
				var keys []AccountKey
				for index := range test.tenantCount {
					keys = append(keys, AccountKey{Tenant: fmt.Sprint(index)})
					fairQueue.MarkFlooding(keys[index].Tenant)
					for range 100 {
						fairQueue.AddCharge(Charge{AccountKey: keys[index], Cost: wideCost})
					}
				}
				if !test.isOverdrawn {
					*fairQueue.getBucket(keys[0], bucketFloodingSmall).share = 0
				}
				admittedCount := 0
				for range test.rate * int(duration.Seconds()) {
					for _, key := range keys {
						request := Request{AccountKey: key, Estimate: usualCost, IsEstimateReliable: true, IsRevocation: test.isRevocation, MustNotWait: true}
						if ticket, err := fairQueue.Acquire(t.Context(), request); err == nil {
							admittedCount++
							fairQueue.AddCharge(Charge{AccountKey: key, Cost: test.applierCost + wideCost, ApplierCost: test.applierCost})
							ticket.Release()
						} else {
							fairQueue.MarkFlooding(key.Tenant) // As the API does for each 429.
						}
					}
					time.Sleep(time.Second / time.Duration(test.rate))
				}
				require.GreaterOrEqual(t, admittedCount, test.minCount)
				require.LessOrEqual(t, admittedCount, test.maxCount)
				time.Sleep(floodingPeriod - duration + time.Second)
				require.Equal(t, test.minCount != test.rate*int(duration.Seconds()), fairQueue.IsFlooding(keys[len(keys)-1].Tenant))
			})
		})
	}
}

// runBatch sends length small transactions. Like the API, it lets a refusal make the tenant flood.
func (s *simulation) runBatch(tenant string, length int, cost time.Duration) error {
	request := Request{AccountKey: AccountKey{Tenant: tenant}, Estimate: usualCost, IsEstimateReliable: true, MustNotWait: true}
	for range length - 1 {
		request.AddEstimate(usualCost)
	}
	ticket, err := s.Acquire(context.Background(), request)
	if err != nil {
		s.MarkFlooding(tenant)
		return err
	}
	for range length {
		s.AddCharge(Charge{AccountKey: request.AccountKey, Cost: cost})
	}
	ticket.Release()
	return nil
}

func TestBatchesOfAFloodingTenantDelayNoUrgentRequest(t *testing.T) {
	for _, request := range []Request{
		{AccountKey: AccountKey{Tenant: "heavy"}, IsRevocation: true},
		{AccountKey: AccountKey{Tenant: "other"}, IsRevocation: true},
		{AccountKey: AccountKey{Tenant: "other"}},
		{AccountKey: AccountKey{Tenant: "other"}, isBatch: true},
		{AccountKey: AccountKey{Tenant: "heavy"}, IsRevocation: true, isBatch: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation()
			request.Estimate, request.IsEstimateReliable, request.MustNotWait = usualCost, true, true
			for range 20 {
				s.MarkFlooding("other")
				s.MarkFlooding("heavy")
				_ = s.runBatch("heavy", 500, time.Millisecond)
				ticket, err := s.Acquire(t.Context(), request)
				require.NoError(t, err, "%+v", request)
				s.AddCharge(Charge{AccountKey: request.AccountKey, Cost: usualCost})
				ticket.Release()
				time.Sleep(time.Second)
			}
		})
	}
}

func TestFrequentRevocationsDelayNoUrgentRequestOfAnotherTenant(t *testing.T) {
	const wideCost, attemptInterval, attemptsPerRareRequest = 10 * time.Millisecond, 7 * time.Millisecond, 71
	for _, isRevocation := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			var fairQueue FairQueue
			sendRequest := func(tenant string, cost time.Duration, isRevocation bool) error {
				fairQueue.MarkFlooding(tenant)
				key := AccountKey{Tenant: tenant}
				request := Request{AccountKey: key, Estimate: usualCost, IsEstimateReliable: true, IsRevocation: isRevocation, MustNotWait: true}
				ticket, err := fairQueue.Acquire(t.Context(), request)
				if err == nil {
					fairQueue.AddCharge(Charge{AccountKey: key, Cost: cost, ApplierCost: usualCost})
					ticket.Release()
				}
				return err
			}
			for step := range 40 * attemptsPerRareRequest {
				_ = sendRequest("frequent", wideCost, true)
				if step%attemptsPerRareRequest == 0 {
					require.NoError(t, sendRequest("rare", usualCost, isRevocation), "step=%d, isRevocation=%t", step, isRevocation)
				}
				time.Sleep(attemptInterval)
			}
		})
	}
}

func TestBatchesOfFloodingTenantsStayWithinTheirShare(t *testing.T) {
	const duration = time.Minute
	for _, test := range []struct {
		tenantCount, length int
		cost, slowdown      time.Duration
	}{
		{1, 500, time.Millisecond, bucketSlowdown}, {20, 500, time.Millisecond, maxSmallSlowdown},
		{1, 130, LargeCost, bucketSlowdown}, {8, 130, LargeCost, maxSmallSlowdown}, // These are small enough to be urgent.
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSimulation()
			sendBatches := func(duration time.Duration) {
				for range duration / (2 * urgentInterval) {
					for index := range test.tenantCount {
						s.MarkFlooding(fmt.Sprint(index))
					}
					for index := range test.tenantCount {
						_ = s.runBatch(fmt.Sprint(index), test.length, test.cost)
					}
					time.Sleep(2 * urgentInterval)
				}
			}
			sendBatches(duration) // Each tenant's first urgent batch passes, because its account has no usage yet.
			startCost := s.GetTotalCost(ClassWrite)
			sendBatches(10 * duration)
			require.InEpsilon(t, 10*duration/test.slowdown, s.GetTotalCost(ClassWrite)-startCost, 0.25, "%+v", test)
			require.LessOrEqual(t, s.GetTotalCost(ClassWrite)-startCost, 10*duration/test.slowdown+time.Second, "%+v", test)
		})
	}
}

func TestQueueOfOrdinaryChangesRecoversFromFlooding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSimulation()
		s.MarkFlooding("acme")
		require.NoError(t, s.runBatch("acme", 500, time.Millisecond))
		require.ErrorIs(t, s.runBatch("acme", 256, usualCost), ErrThrottled)
		time.Sleep(500 * time.Millisecond * bucketSlowdown)
		for range 2 * floodingPeriod / time.Second { // 512 changes a second, which is the default rate limit.
			require.NoError(t, s.runBatch("acme", 256, usualCost))
			time.Sleep(time.Second / 2)
		}
		require.False(t, s.IsFlooding("acme"))
	})
}

func TestNoticesArePacedWithoutMakingTheirTargetFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		measureWait := func(origin Origin) time.Duration {
			startTime, key := time.Now(), AccountKey{Tenant: "acme", Class: ClassRead, Origin: origin}
			ticket, err := fairQueue.Acquire(t.Context(), Request{AccountKey: key})
			require.NoError(t, err)
			defer ticket.Release()
			fairQueue.AddCharge(Charge{AccountKey: key, Cost: time.Millisecond})
			return time.Since(startTime)
		}
		var watchDelay time.Duration
		for range 1000 {
			watchDelay += measureWait(OriginNotices)
			require.False(t, fairQueue.IsFlooding("acme"))
		}
		require.Greater(t, watchDelay, 4*time.Second, "notices must not exceed the share of a bucket")
		for range 50 { // The account becomes heavy, and the share of its bucket is unused.
			require.Zero(t, measureWait(OriginTenant))
		}
	})
}

func BenchmarkAdmission(b *testing.B) {
	var fairQueue FairQueue
	keys := make([]AccountKey, 100_000)
	for index := range keys {
		keys[index].Tenant = fmt.Sprint("tenant-", index*7919%len(keys))
	}
	for index := 0; b.Loop(); index++ {
		key := keys[index%len(keys)]
		ticket, _ := fairQueue.Acquire(b.Context(), Request{AccountKey: key, Estimate: usualCost})
		fairQueue.AddCharge(Charge{AccountKey: key, Cost: usualCost})
		ticket.Release()
	}
}

func TestLongBatchIsFollowedByAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fairQueue FairQueue
		request := Request{AccountKey: AccountKey{Tenant: "first"}, Estimate: 1000 * usualCost, MustNotWait: true}
		ticket, err := fairQueue.Acquire(t.Context(), request)
		require.NoError(t, err)
		for range 1000 {
			fairQueue.AddCharge(Charge{AccountKey: request.AccountKey, Cost: usualCost})
		}
		ticket.Release()
		request.Tenant = "second"
		_, err = fairQueue.Acquire(t.Context(), request)
		require.ErrorIs(t, err, ErrThrottled)
	})
}

func TestLargeRequestOfAFloodingTenantYieldsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 100 * time.Millisecond
		s := newSimulation()
		s.runQuietTenant(t, time.Millisecond)
		s.MarkFlooding("heavy")
		go func() { _, _ = s.runRequest("occasional", cost, cost) }()
		synctest.Wait()
		latency, err := s.runRequest("heavy", cost, cost)
		require.NoError(t, err)
		require.Equal(t, cost+maxTenantPause+cost, latency)
	})
}
