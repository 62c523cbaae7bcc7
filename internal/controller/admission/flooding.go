package admission

import (
	"maps"
	"time"
)

// A tenant floods while it asks for more than it can be served. Fair queueing alone would give it as much as any other tenant, and
// would keep every bucket saturated. So its requests move to buckets whose shares shrink with the number of such tenants.

const (
	floodingPeriod = 10 * time.Second
	// A bucket is contended while contendedAccountCount other accounts wait in it, or while its share is overdrawn by maxOverdraft.
	contendedAccountCount = 3
	maxOverdraft          = time.Second
	// An account is backlogged once it has waited in buckets during 1/waitSlowdown of the time.
	waitSlowdown = 3
	// A stall is a transaction that occupies the applier for over minStallCost. A tenant gets stallAllowance of them in stallWindow.
	minStallCost   = 20 * time.Millisecond
	stallAllowance = 300 * time.Millisecond
	stallWindow    = time.Minute
)

type floodingSet struct {
	endTimes      map[string]instant // By tenant.
	nextPruneTime instant
}

func (s *floodingSet) contains(tenant string, now instant) bool { return s.endTimes[tenant] > now }

func (s *floodingSet) add(tenant string, duration time.Duration, now instant) {
	if s.count(now); s.endTimes == nil {
		s.endTimes = map[string]instant{}
	}
	s.endTimes[tenant] = max(s.endTimes[tenant], now+duration)
}

// count may include the tenants that have stopped flooding in the last second.
func (s *floodingSet) count(now instant) int {
	if now >= s.nextPruneTime {
		s.nextPruneTime = now + time.Second
		maps.DeleteFunc(s.endTimes, func(_ string, endTime instant) bool { return endTime <= now })
	}
	return len(s.endTimes)
}

// MarkFlooding records that any limit has refused a request sent with one of the tenant's own tokens.
func (q *FairQueue) MarkFlooding(tenant string) {
	now := q.lock()
	defer q.mutex.Unlock()
	q.flooding.add(tenant, floodingPeriod, now)
}

// IsFlooding reports whether the tenant's own tokens have recently sent more than they could be served.
func (q *FairQueue) IsFlooding(tenant string) bool {
	now := q.lock()
	defer q.mutex.Unlock()
	return q.flooding.contains(tenant, now)
}

// detectFlooding is called for a ticket that has to wait in b. A sender that awaits each response is never refused, so only its
// waits show that it floods. Ordinary requests do not count, so a tenant that returns below its rate limits recovers.
func (q *FairQueue) detectFlooding(t *Ticket, b *bucket, isFlooding bool, now instant) (hasBegun bool) {
	owner := t.owner.paced
	if t.request.Origin != OriginTenant || t.cost <= freeCost || b.kind == bucketUrgent {
		return false
	}
	isRepeated := owner.pendingCosts[b.kind] > 0 || owner.load.getDelay(now) > 0
	isBacklogged := (isFlooding || owner.waits.getDelay(now) > rateWindow) && b.getDelay(owner, now) > 0
	if isBacklogged || !isFlooding && isRepeated && isContended(b, t.owner) {
		q.flooding.add(t.request.Tenant, floodingPeriod, now)
		return !isFlooding
	}
	return false
}

// isContended reports whether contendedAccountCount accounts other than owner wait in b.
func isContended(b *bucket, owner *account) bool {
	others := map[*account]bool{}
	b.waiting.Scan(func(t *Ticket) bool { // maxActiveCount bounds the tickets of each.
		if t.owner != owner {
			others[t.owner] = true
		}
		return len(others) < contendedAccountCount
	})
	return len(others) == contendedAccountCount
}

// recordLoad makes a tenant flood that exceeds a bucket's share by itself, or keeps adding to one that is overdrawn. Requests
// without a ticket, and those of other replicas, can do that.
func (q *FairQueue) recordLoad(key AccountKey, owner *pacedAccount, b *bucket, cost time.Duration, now instant) {
	previousDelay := owner.load.getDelay(now)
	owner.load.addDelay(cost*bucketSlowdown, 0, 2*rateWindow, now)
	isOverdrawing := b.kind == bucketSmall && b.share.getDelay(now) > maxOverdraft
	if key.Origin == OriginTenant && (previousDelay > rateWindow || isOverdrawing) {
		q.flooding.add(key.Tenant, floodingPeriod, now)
	}
}

// recordStall reports whether the tenant has exceeded its allowance. It then floods for 1,000 times the stall, which other
// tenants' 99th percentile does not show.
func (q *FairQueue) recordStall(tenant string, owner *pacedAccount, cost time.Duration, now instant) (isExcessive bool) {
	duration := min(cost*maxLargeWriteSlowdown, maxStallPause)
	if owner.activeUrgentCount > 0 {
		owner.urgentStartTime = now + duration
	}
	if isExcessive = owner.stalls.getDelay(now) > stallWindow; isExcessive {
		q.flooding.add(tenant, duration, now)
	}
	owner.stalls.addDelay(min(cost, stallAllowance)*(stallWindow/stallAllowance), 0, 2*stallWindow, now)
	return isExcessive
}
