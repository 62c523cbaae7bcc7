package admission

import "time"

const (
	// laneSlowdown is the inverse of the share of time that one lane may use.
	laneSlowdown = 5
	// laneWindow bounds the predicted cost in progress in one lane, unless it is that of a single request.
	laneWindow = 2 * LargeCost
	// laneBurst is the unused time that a lane may use later.
	laneBurst = 500 * time.Millisecond
	// laneOverdraft is the future time that a lane may use for idle accounts.
	laneOverdraft = 500 * time.Millisecond
	// maxLaneDelay keeps one huge transaction of an administrator from closing a lane for long.
	maxLaneDelay = 5 * time.Second
	// maxStallDelay replaces maxLaneDelay for the large writes of flooding accounts. Their slowdown is at least their cost in units
	// of stallCostUnit, because both the number of changes that wait for one and their delay grow with its cost.
	maxStallDelay = 2 * time.Minute
	stallCostUnit = 250 * time.Microsecond
)

// maxFloodingSlowdowns is the inverse of the least share of a lane of flooding accounts, by class and size.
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

// A laneKey identifies a lane. Small requests have their own, because a large one is followed by a long pause. Flooding accounts
// have their own, so that they leave the share of the others unused. So have trusted accounts, which no tenant's token may delay.
type laneKey struct {
	class      Class
	size       requestSize
	isFlooding bool
	isTrusted  bool
	isReadOnly bool
}

// getSlowdown returns the inverse of the lane's share while floodingCount tenants flood. One such tenant keeps the usual
// share, so that it recovers as soon as its demand fits that share.
func (k laneKey) getSlowdown(floodingCount int) int {
	if !k.isFlooding {
		return laneSlowdown
	}
	if k.size == sizeLarge {
		floodingCount *= floodingCount
	}
	return min(laneSlowdown*max(floodingCount, 1), maxFloodingSlowdowns[k.class][k.size])
}

// A lane paces requests with the generic cell rate algorithm.
type lane struct {
	laneKey
	activeCost time.Duration
	// openTime is the time at which the work so far is within the lane's share.
	openTime time.Time
}

func (l *lane) addCost(cost time.Duration, floodingCount int, now time.Time) {
	slowdown, maxDelay := time.Duration(l.getSlowdown(floodingCount)), maxLaneDelay
	if l.laneKey == (laneKey{class: ClassWrite, size: sizeLarge, isFlooding: true}) {
		slowdown, maxDelay = max(slowdown, min(cost/stallCostUnit, maxStallSlowdown)), maxStallDelay
	}
	l.openTime = now.Add(min(max(l.openTime.Sub(now), -laneBurst)+cost*slowdown, maxDelay))
}

// getDelay returns the time until the lane's share admits a request of owner. It is not positive if it does so now.
func (l *lane) getDelay(owner *account, now time.Time) time.Duration {
	if owner.load < idleLoad && !l.isFlooding {
		now = now.Add(laneOverdraft)
	}
	return l.openTime.Sub(now)
}

func (l *lane) canAdmit(ticket *Ticket, now time.Time) bool {
	return l.getDelay(ticket.owner, now) <= 0 && (l.activeCost == 0 || l.activeCost+ticket.cost <= laneWindow)
}
