package admission

import (
	"maps"
	"time"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A tenant floods while it asks for more than it can be served. Fair queueing alone would give it as much as any other tenant, and
// would keep every bucket saturated. So its requests move to buckets whose shares shrink with the number of such tenants.

const (
	floodingPeriod         = 10 * time.Second
	floodingReportInterval = time.Second
	// The tenants that do not flood may use 1/totalSlowdown of a core in all buckets together, and totalOverdraft of future time.
	totalSlowdown  = 4
	totalOverdraft = time.Second
	// A bucket is contended while contendedAccountCount other accounts wait in it.
	contendedAccountCount = 3
	// An account is backlogged once it has waited in buckets during 1/waitSlowdown of the time, and of waitOverdraft more.
	waitSlowdown  = 3
	waitOverdraft = time.Second
	// batchOverdraft exceeds the pause that single requests cause, which would otherwise keep every batch out.
	batchOverdraft = 2 * bucketWindow * maxSmallSlowdown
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

// add returns false, and changes nothing, if it would extend the flooding by less than floodingReportInterval.
func (s *floodingSet) add(tenant string, duration time.Duration, now instant) bool {
	if now+duration-s.endTimes[tenant] < floodingReportInterval {
		return false
	}
	s.count(now)
	collection.SetMapValue(&s.endTimes, tenant, now+duration)
	return true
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
	q.markFlooding(tenant, floodingPeriod, now)
}

// AdoptFlooding records a call of ReportFlooding on another replica.
func (q *FairQueue) AdoptFlooding(tenant string) {
	now := q.lock()
	defer q.mutex.Unlock()
	q.flooding.add(tenant, floodingPeriod, now)
}

func (q *FairQueue) markFlooding(tenant string, duration time.Duration, now instant) {
	if q.flooding.add(tenant, duration, now) && q.ReportFlooding != nil {
		go q.ReportFlooding(tenant)
	}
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
	if t.request.Origin != OriginTenant || t.cost <= freeCost || b.kind.isUrgent() {
		return false
	}
	isRepeated := owner.pendingCosts[b.kind] > 0 || owner.isHeavy(now)
	isBacklogged := (isFlooding || owner.waits.getDelay(now) > waitOverdraft) && b.getDelay(owner, now) > 0
	if isBacklogged || !isFlooding && isRepeated && isContended(b, t.owner) {
		q.markFlooding(t.request.Tenant, floodingPeriod, now)
		return !isFlooding
	}
	return false
}

// exceedsBatchShare reports whether t is a flooding tenant's batch that must be refused. Its bucket is selected by the sum of its
// estimates, but its transactions are charged one by one, as small requests. An urgent batch passes if it only
// revokes, or if its account is below MinBusyShare.
func (q *FairQueue) exceedsBatchShare(t *Ticket, now instant) bool {
	isExempt := t.isUrgent && (t.request.IsRevocation || t.owner.usage < minBusyUsage)
	return t.request.isBatch && t.bucket.kind >= bucketFloodingSmall && !isExempt && q.batchShare.getDelay(now) > batchOverdraft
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

// recordLoad makes a tenant flood that was already heavy, if the share of all buckets together is used up. Requests without a
// ticket, and those of other replicas, count too.
func (q *FairQueue) recordLoad(key AccountKey, owner *pacedAccount, cost time.Duration, isFlooding bool, now instant) {
	if key.Origin == OriginTenant && !isFlooding {
		if max(q.totalShare.getDelay(now), cost*totalSlowdown/2) > totalOverdraft && owner.isHeavy(now) {
			q.markFlooding(key.Tenant, floodingPeriod, now)
		}
		q.totalShare.addDelay(cost*totalSlowdown, 0, 2*totalOverdraft, now)
	}
	owner.load.addDelay(cost*lightSlowdown, 0, 2*rateWindow, now)
}

// recordStall reports whether the tenant has exceeded its allowance. It then floods for 1,000 times the stall, which other
// tenants' 99th percentile does not show.
func (q *FairQueue) recordStall(tenant string, owner *pacedAccount, cost time.Duration, now instant) (isExcessive bool) {
	duration := min(cost*maxLargeWriteSlowdown, maxStallPause)
	if owner.activeUrgentCount > 0 {
		owner.urgentStartTime = now + duration
	}
	if isExcessive = owner.stalls.getDelay(now) > stallWindow; isExcessive {
		q.markFlooding(tenant, duration, now)
	}
	owner.stalls.addDelay(min(cost, stallAllowance)*(stallWindow/stallAllowance), 0, 2*stallWindow, now)
	return isExcessive
}
