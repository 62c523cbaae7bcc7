package admission

import "time"

const (
	// floodingPeriod is the time for which a tenant floods after it has sent more than it could be served.
	floodingPeriod         = 10 * time.Second
	floodingReportInterval = time.Second
	// The tenants that do not flood may use 1/totalSlowdown of a core in all queues together, and totalOverdraft of future time.
	totalSlowdown  = 4
	totalOverdraft = time.Second
	// Above heavyRequestRate per second, each request of a tenant adds heavyRequestCost to that total, or less if its rate limit
	// would then exceed the share of one queue.
	heavyRequestRate = 100
	heavyRequestCost = 100 * time.Microsecond
	// The queues are contended while contendedAccountCount accounts wait that do not flood.
	contendedAccountCount = 3
	// A stall is a transaction that occupies the applier for over minStallCost. Beyond stallAllowance, a tenant's stalls get
	// 1/maxStallSlowdown of the time, which other tenants' 99th percentile does not show.
	minStallCost     = 20 * time.Millisecond
	stallAllowance   = 300 * time.Millisecond
	maxStallSlowdown = 1000
)

// RecordApplierCost must precede Charge for the same transaction. A tenant whose own tokens cause repeated stalls floods.
func (t *Throttle) RecordApplierCost(key AccountKey, cost time.Duration) {
	if cost <= minStallCost || key.IsTrusted {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	owner := t.getAccount(key, now)
	endTime := now.Add(min(cost*maxStallSlowdown, maxStallDelay))
	if owner.activeExemptCount > 0 {
		owner.exemptionStartTime = endTime
	}
	if owner.stallCost > stallAllowance {
		t.markFlooding(key.Tenant, endTime)
	}
	owner.stallCost += min(cost, stallAllowance)
}

// MarkFlooding records that any limit has refused a request sent with one of the tenant's own tokens.
func (t *Throttle) MarkFlooding(tenant string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.markFlooding(tenant, time.Now().Add(floodingPeriod))
}

// IsFlooding reports whether the tenant's own tokens have recently sent more than they could be served.
func (t *Throttle) IsFlooding(tenant string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.floodingEndTimes[tenant].After(time.Now())
}

// AdoptFlooding records a call of ReportFlooding on another replica.
func (t *Throttle) AdoptFlooding(tenant string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.extendFlooding(tenant, time.Now().Add(floodingPeriod))
}

func (t *Throttle) markFlooding(tenant string, endTime time.Time) {
	isExtended := t.extendFlooding(tenant, endTime)
	if isExtended && t.ReportFlooding != nil {
		go t.ReportFlooding(tenant)
	}
}

// extendFlooding returns false, and changes nothing, if endTime adds less than floodingReportInterval.
func (t *Throttle) extendFlooding(tenant string, endTime time.Time) bool {
	if endTime.Sub(t.floodingEndTimes[tenant]) < floodingReportInterval {
		return false
	}
	if t.floodingEndTimes == nil {
		t.floodingEndTimes = map[string]time.Time{}
	}
	t.floodingEndTimes[tenant] = endTime
	return true
}

// CountRequest records a request with one of the tenant's own tokens, and returns IsFlooding. Tenants that each stay within their
// rate limit could otherwise saturate a replica together.
func (t *Throttle) CountRequest(tenant string, rateLimit int) (isFlooding bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	owner := t.getAccount(AccountKey{Tenant: tenant, Class: ClassRead}, now)
	owner.requestCount++
	if owner.requestCount > heavyRequestRate*costTimeConstant.Seconds() {
		t.addTotalCost(owner, min(heavyRequestCost, time.Second/queueSlowdown/time.Duration(rateLimit)), true, now)
	}
	return owner.isFlooding
}

// addTotalCost makes a tenant flood that was already heavy, if the share of all queues together is used up.
func (t *Throttle) addTotalCost(owner *account, cost time.Duration, wasHeavy bool, now time.Time) {
	if owner.key.IsTrusted || owner.isFlooding {
		return
	}
	delay := max(t.totalOpenTime.Sub(now), 0)
	if delay > totalOverdraft && wasHeavy {
		t.markFlooding(owner.key.Tenant, now.Add(floodingPeriod))
	}
	t.totalOpenTime = now.Add(min(delay+cost*totalSlowdown, 2*totalOverdraft))
}

// addsToContention reports whether a tenant's own token asks for more expensive work while others wait for their first. When many
// tenants start at once, that shows the flooding ones before they have used up any share.
func (t *Throttle) addsToContention(ticket *Ticket) bool {
	owner := ticket.owner
	if owner.key.IsTrusted || ticket.cost <= LargeCost || len(owner.waitingTickets) == 0 && owner.load+owner.activeCost <= heavyLoad {
		return false
	}
	waitingCount := 0
	for _, other := range t.waitingAccounts {
		if other != owner && !other.isFlooding {
			waitingCount++
		}
	}
	return waitingCount >= contendedAccountCount
}

// exceedsShare reports whether the ticket waits because a tenant's own tokens have helped to use up the share of its queue.
// A sender that awaits each response is never refused, so only this shows that it floods. Ordinary requests do not
// count, so a tenant that returns below its rate limits recovers.
func (ticket *Ticket) exceedsShare(now time.Time) bool {
	owner := ticket.owner
	if owner.key.IsTrusted || ticket.queue == nil || ticket.cost <= freeCost {
		return false
	}
	// The work in progress is not yet charged, so a saturated queue can appear open by up to one window.
	return (owner.isFlooding || owner.load > heavyLoad) && ticket.queue.getDelay(owner, now) > -queueWindow*queueSlowdown
}
