package admission

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMemoryPoolRefusesLargestOwnerFirst(t *testing.T) {
	pool := NewMemoryPool(100, 4)
	reservedCount := 0
	for pool.Reserve(1, 10) {
		reservedCount++
	}
	require.Equal(t, 3, reservedCount)
	require.False(t, pool.Reserve(2, 48))
	require.True(t, pool.Reserve(2, 46))

	pool.Release(1, 30)
	pool.Release(2, 46)
	require.Empty(t, pool.sizeByOwner)
	require.True(t, pool.Reserve(1, 66))
}

func TestRateLimiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter RateLimiter
		require.True(t, limiter.Take(1, 10, 1000), "a cost above the bucket size")
		require.False(t, limiter.Take(1, 10, 1), "an empty bucket")
		require.True(t, limiter.Take(2, 10, 1), "another tenant")

		limiter.Charge(1, 10, 5)
		time.Sleep(time.Second)
		require.False(t, limiter.Take(1, 10, 6))
		require.True(t, limiter.Take(1, 10, 5))
		require.True(t, limiter.Take(1, 100, 200), "a changed rate")

		time.Sleep(3 * time.Minute)
		require.True(t, limiter.Take(3, 10, 1))
		require.Len(t, maps.Collect(limiter.buckets.iterate()), 1)
	})
}

// schedulerTest has a scheduler whose window is filled by one transaction of the tenant heavy.
type schedulerTest struct {
	*Scheduler
	light, medium, heavy string
}

func newSchedulerTest(t *testing.T) schedulerTest {
	scheduler := NewScheduler(SchedulerConfig{Window: 1, CostWindow: 1000, LightWindow: 2, LightLoad: 5, QueueLength: 2, QueueTimeout: time.Second})
	tenants := []string{"light", "medium", "heavy"}
	require.NoError(t, scheduler.Acquire(t.Context(), tenants[2], 100))
	return schedulerTest{scheduler, tenants[0], tenants[1], tenants[2]}
}

// startAcquire returns once Acquire has returned or blocked.
func (s schedulerTest) startAcquire(ctx context.Context, tenant string, cost int) chan error {
	result := make(chan error, 1)
	go func() { result <- s.Acquire(ctx, tenant, cost) }()
	synctest.Wait()
	return result
}

func TestSchedulerAdmitsLightTenantPastBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedulerTest(t)
		heavy := s.startAcquire(t.Context(), s.heavy, 1)
		require.NoError(t, s.Acquire(t.Context(), s.light, 1))
		secondLight := s.startAcquire(t.Context(), s.light, 1)
		require.Equal(t, 2, s.GetQueueLength())

		s.Release(100)
		s.Release(1)
		require.NoError(t, <-secondLight)
		require.Empty(t, heavy)
		s.Release(1)
		require.NoError(t, <-heavy)
		s.Release(1)
		require.Zero(t, s.activeCount)
		require.Zero(t, s.activeCost)
	})
}

func TestSchedulerBoundsTheCostInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedulerTest(t)
		s.config.Window, s.config.LightWindow = 10, 10
		require.NoError(t, s.Acquire(t.Context(), s.heavy, 1000))
		first, second := s.startAcquire(t.Context(), s.heavy, 10), s.startAcquire(t.Context(), s.heavy, 10)
		require.NoError(t, s.Acquire(t.Context(), s.light, 1))
		s.Release(100)
		require.Equal(t, 2, s.GetQueueLength())
		s.Release(1000)
		require.NoError(t, <-first)
		require.NoError(t, <-second)
	})
}

func TestSchedulerShedsHeaviestTenantAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedulerTest(t)
		startTime := time.Now()
		heavy := s.startAcquire(t.Context(), s.heavy, 1)
		firstMedium := s.startAcquire(t.Context(), s.medium, 10)
		secondMedium := s.startAcquire(t.Context(), s.medium, 10)
		require.ErrorIs(t, <-heavy, ErrOverloaded)
		require.ErrorIs(t, s.Acquire(t.Context(), s.heavy, 1), ErrOverloaded)
		require.Zero(t, time.Since(startTime))

		s.Release(100)
		require.NoError(t, <-firstMedium)
		s.Release(10)
		require.NoError(t, <-secondMedium)
	})
}

func TestSchedulerRemovesCanceledAndExpiredWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSchedulerTest(t)
		ctx, cancel := context.WithCancel(t.Context())
		canceled := s.startAcquire(ctx, s.heavy, 1)
		cancel()
		require.ErrorIs(t, <-canceled, context.Canceled)
		require.ErrorIs(t, s.Acquire(t.Context(), s.heavy, 1), ErrOverloaded)
		require.Zero(t, s.GetQueueLength())

		time.Sleep(10 * loadTimeConstant)
		require.NoError(t, s.Acquire(t.Context(), s.heavy, 1), "the load has decayed")
	})
}

// With more light tenants than LightWindow, the count in progress never falls to Window.
func TestSchedulerServesLightTenantsInTheOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senderCount, commitDuration = 40, 10 * time.Millisecond
		config := SchedulerConfig{Window: 4, CostWindow: 100, LightWindow: 20, LightLoad: 10, QueueLength: 100, QueueTimeout: time.Second}
		s := NewScheduler(config)
		var senders sync.WaitGroup
		defer senders.Wait()
		for senderIndex := range senderCount {
			senders.Go(func() {
				time.Sleep(time.Duration(senderIndex) * commitDuration / senderCount)
				for index := range 200 {
					startTime := time.Now()
					if !assert.NoError(t, s.Acquire(t.Context(), fmt.Sprint(senderIndex, "-", index%(10+senderIndex)), 1)) {
						return
					}
					waitDuration := time.Since(startTime)
					time.Sleep(commitDuration)
					s.Release(1)
					if !assert.LessOrEqual(t, waitDuration, commitDuration) {
						return
					}
				}
			})
		}
	})
}
