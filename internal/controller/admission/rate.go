package admission

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const defaultBurstSeconds = 2

// A RateLimiter keeps one token bucket per tenant. The zero value is ready to use.
type RateLimiter struct {
	// BurstSeconds is the size of a bucket, in seconds of its rate. The default is 2.
	BurstSeconds int

	mutex   sync.Mutex
	buckets recentTable[uint64, *rate.Limiter]
}

// Take removes cost tokens from a tenant's bucket, which refills at ratePerSecond, and reports whether the
// bucket had them. A cost above the size of the bucket takes a full bucket.
func (l *RateLimiter) Take(tenantID uint64, ratePerSecond, cost int) bool {
	now := time.Now()
	bucket := l.getBucket(tenantID, ratePerSecond, now)
	return bucket.AllowN(now, min(cost, bucket.Burst()))
}

// Charge is Take for work that is already done: it always succeeds, and may make the balance negative.
func (l *RateLimiter) Charge(tenantID uint64, ratePerSecond, cost int) {
	now := time.Now()
	bucket := l.getBucket(tenantID, ratePerSecond, now)
	bucket.ReserveN(now, min(cost, bucket.Burst()))
}

func (l *RateLimiter) getBucket(tenantID uint64, ratePerSecond int, now time.Time) *rate.Limiter {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	burstSeconds := cmp.Or(l.BurstSeconds, defaultBurstSeconds)
	// Even an overdrawn bucket is full by then, and equals a new one.
	lifetime := max(time.Minute, 2*time.Duration(burstSeconds)*time.Second)
	bucket := l.buckets.getOrAdd(tenantID, lifetime, now)
	if *bucket == nil || (*bucket).Limit() != rate.Limit(ratePerSecond) {
		*bucket = rate.NewLimiter(rate.Limit(ratePerSecond), burstSeconds*ratePerSecond)
	}
	return *bucket
}
