package admission

import "time"

const (
	// queueSlowdown is the inverse of the share of time that one queue may use.
	queueSlowdown = 5
	// queueWindow bounds the predicted cost in progress in one queue, unless it is that of a single request.
	queueWindow = 2 * LargeCost
	// queueBurst is the unused time that a queue may use later.
	queueBurst = 500 * time.Millisecond
	// queueOverdraft is the future time that a queue may use for idle accounts.
	queueOverdraft = 500 * time.Millisecond
	// maxQueueDelay keeps one huge transaction of an administrator from closing a queue for long.
	maxQueueDelay = 5 * time.Second
	// maxStallDelay replaces maxQueueDelay for the large writes of flooding accounts. Their slowdown is at least their cost in units
	// of stallCostUnit, because both the number of changes that wait for one and their delay grow with its cost.
	maxStallDelay = 2 * time.Minute
	stallCostUnit = 250 * time.Microsecond
)

// maxFloodingSlowdowns is the inverse of the least share of a queue of flooding accounts, by class and size.
var maxFloodingSlowdowns = [classCount][sizeCount]int{
	ClassWrite:       {sizeSmall: 40, sizeLarge: maxStallSlowdown},
	ClassRead:        {sizeSmall: 40, sizeLarge: 100},
	ClassPreparation: {sizeSmall: 40, sizeLarge: 100},
}

// A requestSize says whether the cost of a request exceeds LargeCost.
type requestSize int

const (
	sizeSmall requestSize = iota
	sizeLarge
	sizeCount
)

// A queueKey identifies a queue. Small requests have their own, because a large one is followed by a long pause. Flooding accounts
// have their own, so that they leave the share of the others unused. So have trusted accounts, which no tenant's token may delay.
type queueKey struct {
	class      Class
	size       requestSize
	isFlooding bool
	isTrusted  bool
	isReadOnly bool
}

// getSlowdown returns the inverse of the queue's share while floodingCount tenants flood. One such tenant keeps the usual
// share, so that it recovers as soon as its demand fits that share.
func (k queueKey) getSlowdown(floodingCount int) int {
	if !k.isFlooding {
		return queueSlowdown
	}
	if k.size == sizeLarge {
		floodingCount *= floodingCount
	}
	return min(queueSlowdown*max(floodingCount, 1), maxFloodingSlowdowns[k.class][k.size])
}

// A queue paces requests with the generic cell rate algorithm.
type queue struct {
	queueKey
	activeCost time.Duration
	// openTime is the time at which the work so far is within the queue's share.
	openTime time.Time
}

func (q *queue) addCost(cost time.Duration, floodingCount int, now time.Time) {
	slowdown, maxDelay := time.Duration(q.getSlowdown(floodingCount)), maxQueueDelay
	if q.queueKey == (queueKey{class: ClassWrite, size: sizeLarge, isFlooding: true}) {
		slowdown, maxDelay = max(slowdown, min(cost/stallCostUnit, maxStallSlowdown)), maxStallDelay
	}
	q.openTime = now.Add(min(max(q.openTime.Sub(now), -queueBurst)+cost*slowdown, maxDelay))
}

// getDelay returns the time until the queue's share admits a request of owner. It is not positive if it does so now.
func (q *queue) getDelay(owner *account, now time.Time) time.Duration {
	if owner.load < idleLoad && !q.isFlooding {
		now = now.Add(queueOverdraft)
	}
	return q.openTime.Sub(now)
}

func (q *queue) canAdmit(ticket *Ticket, now time.Time) bool {
	return q.getDelay(ticket.owner, now) <= 0 && (q.activeCost == 0 || q.activeCost+ticket.cost <= queueWindow)
}
