package admission

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstSeconds is the size of a token bucket, in seconds of its rate.
	burstSeconds = 2
	// evictionInterval is the time between removals of full buckets, which equal new ones.
	evictionInterval = time.Minute
)

// A RateLimiter keeps one token bucket per tenant. The zero value is ready to use.
type RateLimiter struct {
	mutex        sync.Mutex
	buckets      map[uint64]*rate.Limiter
	nextEviction time.Time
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
	if l.buckets == nil {
		l.buckets = map[uint64]*rate.Limiter{}
	}
	if now.After(l.nextEviction) {
		l.nextEviction = now.Add(evictionInterval)
		maps.DeleteFunc(l.buckets, func(_ uint64, bucket *rate.Limiter) bool {
			return bucket.TokensAt(now) >= float64(bucket.Burst())
		})
	}
	bucket := l.buckets[tenantID]
	if bucket == nil || bucket.Limit() != rate.Limit(ratePerSecond) {
		bucket = rate.NewLimiter(rate.Limit(ratePerSecond), burstSeconds*ratePerSecond)
		l.buckets[tenantID] = bucket
	}
	return bucket
}
