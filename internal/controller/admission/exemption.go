package admission

import "time"

// The mean cost of a flooding account hardly decays, and includes the hosts that its changes reach. It can therefore send a
// revocation to a lane that any flooding tenant can close for minutes. So an account that sends few small requests passes the lanes.

const (
	// Above maxExemptRate attempts a second, refused ones included, an account gets no exemption.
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
// flooding lane: exemptLane bounds them by that share, and their cost is deducted from it.
func (t *Throttle) tryAdmitExempt(ticket *Ticket, now time.Time) bool {
	owner := ticket.owner
	if !ticket.isExemptible() || owner.exemptAttemptCount > maxExemptAttemptCount ||
		owner.activeCount >= maxActiveCount || now.Before(owner.exemptionStartTime) || t.exemptLane.openTime.After(now) {
		return false
	}
	owner.activeExemptCount++
	smallLane := t.selectLane(owner, 0, heavyLoad)
	t.exemptLane.laneKey = smallLane.laneKey
	for _, charged := range []*lane{&t.exemptLane, smallLane} {
		charged.addCost(min(ticket.cost, minStallCost), len(t.floodingEndTimes), now)
	}
	ticket.lane, ticket.isExempt = nil, true
	ticket.markActive()
	return true
}
