package admission

import "time"

// The mean cost of a flooding account hardly decays, and includes the hosts that its changes reach. It can therefore send a
// revocation to a queue that any flooding tenant can close for minutes. So an account that sends few small requests passes the queues.

const (
	// Above maxExemptRate attempts a second, refused ones included, an account gets exemptions only for revocations,
	// and at most that many.
	maxExemptRate         = 4
	maxExemptAttemptCount = float64(maxExemptRate * costTimeConstant / time.Second)
	// maxExemptEstimate keeps the exempt work of an account below heavyLoad.
	maxExemptEstimate = heavyLoad / time.Duration(maxExemptAttemptCount)
)

func (ticket *Ticket) isExemptible() bool {
	request := ticket.request
	return ticket.owner.isFlooding && request.IsEstimateReliable && !request.IsBulk && request.Estimate <= maxExemptEstimate
}

// countExemptAttempt bounds the count, so that an account qualifies within two seconds after the end of a flood.
func (ticket *Ticket) countExemptAttempt() {
	if owner := ticket.owner; ticket.isExemptible() {
		owner.exemptAttemptCount = min(owner.exemptAttemptCount+1, 2*maxExemptAttemptCount)
	}
}

// tryAdmitExempt admits a ticket that tryAdmit has refused. Exempt requests have priority within the share of the small
// flooding queue: exemptQueue bounds them by that share, and their cost is deducted from it.
//
// A revocation that is retried above maxExemptRate uses revocationQueue instead. That counts all exempt requests, so it admits only
// what those of exemptQueue leave of the share.
func (t *Throttle) tryAdmitExempt(ticket *Ticket, now time.Time) bool {
	owner := ticket.owner
	count, queues := owner.exemptAttemptCount, []*queue{&t.exemptQueue, &t.revocationQueue}
	if count > maxExemptAttemptCount && ticket.request.IsRevocation {
		count, queues = owner.exemptionCount+1, queues[1:]
	}
	if !ticket.isExemptible() || count > maxExemptAttemptCount ||
		owner.activeCount >= maxActiveCount || now.Before(owner.exemptionStartTime) || queues[0].openTime.After(now) {
		return false
	}
	owner.activeExemptCount++
	owner.exemptionCount++
	smallQueue := t.selectQueue(owner, 0, heavyLoad)
	for _, charged := range append(queues, smallQueue) {
		charged.queueKey = smallQueue.queueKey
		charged.addCost(min(ticket.cost, minStallCost), len(t.floodingEndTimes), now)
	}
	ticket.queue, ticket.isExempt = nil, true
	ticket.markActive()
	return true
}
