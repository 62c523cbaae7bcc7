package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const usualCost = 15 * time.Microsecond

// A simulation runs requests through a Throttle and one applier, on the virtual clock of synctest.
type simulation struct {
	Throttle
	applier chan struct{}
}

func newSimulation() *simulation { return &simulation{applier: make(chan struct{}, 1)} }

func (s *simulation) runRequest(tenant string, estimate, cost time.Duration) (latency time.Duration, err error) {
	startTime := time.Now()
	request := Request{AccountKey: AccountKey{Tenant: tenant}, Estimate: estimate}
	ticket, err := s.Acquire(context.Background(), request)
	if err == nil {
		s.applier <- struct{}{}
		time.Sleep(cost)
		s.Charge(request.AccountKey, cost)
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
				require.LessOrEqual(t, maxLatency, test.cost+queueWindow)
				require.NoError(t, err)
				require.LessOrEqual(t, largeLatency, largeRequestCost+test.cost+queueWindow)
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

func TestThrottleRefusesBacklogAtOnceAndKeepsNoIdleAccounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		request := Request{AccountKey: AccountKey{Tenant: "heavy", Class: ClassRead}, Estimate: time.Second}
		ticket, err := throttle.Acquire(t.Context(), request)
		require.NoError(t, err)
		waiterErr := make(chan error)
		go func() {
			_, err := throttle.Acquire(t.Context(), request)
			waiterErr <- err
		}()
		synctest.Wait()
		startTime := time.Now()
		_, err = throttle.Acquire(t.Context(), request)
		require.ErrorIs(t, err, ErrThrottled)
		require.Zero(t, time.Since(startTime))
		require.ErrorIs(t, <-waiterErr, ErrThrottled)

		throttle.Charge(request.AccountKey, usageTimeConstant/10)
		throttle.Charge(AccountKey{Tenant: "light"}, usualCost)
		ticket.Release()
		usages := throttle.ListTopUsage(1)
		require.Len(t, usages, 1)
		require.Equal(t, "heavy", usages[0].Tenant)
		require.InDelta(t, 0.1, usages[0].Shares[ClassRead], 1e-6)
		require.InEpsilon(t, 2.0/60, usages[0].RefusalsPerSecond, 0.05)

		time.Sleep(20 * usageTimeConstant)
		throttle.Charge(AccountKey{Tenant: "other"}, usualCost)
		synctest.Wait()
		require.Len(t, throttle.accounts, 1)
	})
}

func TestRequestsOfUnknownCostAreLimitedInNumber(t *testing.T) {
	var throttle Throttle
	request := Request{AccountKey: AccountKey{Tenant: "tenant"}, MustNotWait: true}
	for range maxActiveCount {
		_, err := throttle.Acquire(t.Context(), request)
		require.NoError(t, err)
	}
	_, err := throttle.Acquire(t.Context(), request)
	require.ErrorIs(t, err, ErrThrottled)
	request.IsTrusted = true
	_, err = throttle.Acquire(t.Context(), request)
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

func TestTenantWithinTheShareOfEachQueueFloodsByTheirSum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reportCount atomic.Int64
		throttle := Throttle{ReportFlooding: func(string) { reportCount.Add(1) }}
		chargeClasses := func(classes ...Class) {
			for range 100 {
				throttle.Charge(AccountKey{Tenant: "quiet"}, usualCost)
				for _, class := range classes {
					throttle.Charge(AccountKey{Tenant: "heavy", Class: class}, 15*time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
		chargeClasses(ClassPreparation)
		throttle.AdoptFlooding("remote")
		synctest.Wait()
		require.False(t, throttle.IsFlooding("heavy"))
		require.True(t, throttle.IsFlooding("remote"))
		require.Zero(t, reportCount.Load(), "an adopted report is not repeated")

		chargeClasses(ClassPreparation, ClassRead, ClassWrite)
		require.True(t, throttle.IsFlooding("heavy"))
		require.False(t, throttle.IsFlooding("quiet"))
		require.EqualValues(t, 1, reportCount.Load())
	})
}

func TestTenantsFloodOnlyIfSeveralReachTheirRateLimit(t *testing.T) {
	for tenantCount, expected := range map[int]bool{1: false, 20: true} {
		synctest.Test(t, func(t *testing.T) {
			const rateLimit = 500
			var throttle Throttle
			hasFlooded := false
			for range 5 * rateLimit {
				for index := range tenantCount {
					isFlooding := throttle.CountRequest(fmt.Sprint(index), rateLimit)
					hasFlooded = hasFlooded || isFlooding
				}
				time.Sleep(time.Second / rateLimit)
			}
			require.Equal(t, expected, hasFlooded)
			require.False(t, throttle.CountRequest("quiet", rateLimit))
		})
	}
}

func TestSecondLargeRequestFloodsOnlyUnderContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		var senders sync.WaitGroup
		defer time.Sleep(2 * throttleTimeout)
		defer senders.Wait()
		for _, tenant := range []string{"first", "first", "second", "third", "fourth", "fifth", "fifth"} {
			senders.Go(func() {
				_, _ = throttle.Acquire(t.Context(), Request{AccountKey: AccountKey{Tenant: tenant}, Estimate: MaxEstimate})
			})
			synctest.Wait()
		}
		require.Len(t, throttle.floodingEndTimes, 1)
		require.True(t, throttle.IsFlooding("fifth"))
	})
}

func TestRepeatedStallsOfOneTenantBecomeRare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost, runSeconds = 100 * time.Millisecond, 600
		var throttle Throttle
		key := AccountKey{Tenant: "heavy"}
		for second := range runSeconds {
			ticket, err := throttle.Acquire(t.Context(), Request{AccountKey: key, MustNotWait: true})
			require.True(t, err == nil || second > 3, "the first stalls are admitted")
			if err == nil {
				throttle.RecordApplierCost(key, cost)
				throttle.Charge(key, cost)
				ticket.Release()
			}
			time.Sleep(time.Second)
		}
		require.InDelta(t, 0.003, throttle.GetTotalCost(ClassWrite).Seconds()/runSeconds, 0.0005)
	})
}

func TestTenantCannotDelayOperatorsSmallChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		key := AccountKey{Tenant: "heavy"}
		_, err := throttle.Acquire(t.Context(), Request{AccountKey: key, Estimate: time.Second})
		require.NoError(t, err)
		throttle.Charge(key, time.Second)
		request := Request{AccountKey: key, Estimate: usualCost, MustNotWait: true}
		_, err = throttle.Acquire(t.Context(), request)
		require.ErrorIs(t, err, ErrThrottled)
		request.IsTrusted = true
		_, err = throttle.Acquire(t.Context(), request)
		require.NoError(t, err)
	})
}
