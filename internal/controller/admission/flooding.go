package admission

import "time"

// floodingPeriod is the time for which a tenant floods after it has sent more than it could be served.
const floodingPeriod = 10 * time.Second

// MarkFlooding records that any limit has refused a request sent with one of the tenant's own tokens.
func (t *Throttle) MarkFlooding(tenant string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.markFlooding(tenant, time.Now())
}

// IsFlooding reports whether the tenant's own tokens have recently sent more than they could be served.
func (t *Throttle) IsFlooding(tenant string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.floodingEndTimes[tenant].After(time.Now())
}

func (t *Throttle) markFlooding(tenant string, now time.Time) {
	if t.floodingEndTimes == nil {
		t.floodingEndTimes = map[string]time.Time{}
	}
	t.floodingEndTimes[tenant] = now.Add(floodingPeriod)
}

// exceedsShare reports whether the ticket waits because a tenant's own tokens have helped to use up the share of its lane.
// A sender that awaits each response is never refused, so only this shows that it floods.
func (ticket *Ticket) exceedsShare(now time.Time) bool {
	owner := ticket.owner
	return !owner.key.IsTrusted && (owner.isFlooding || owner.load > heavyLoad) && ticket.lane != nil && ticket.lane.getDelay(owner, now) > 0
}
