package admission

import "time"

const (
	// laneSlowdown is the inverse of the share of time that one lane may use.
	laneSlowdown = 5
	// laneWindow bounds the predicted cost in progress in one lane, unless it is that of a single request.
	laneWindow = 2 * largeCost
	// laneBurst is the unused time that a lane may use later.
	laneBurst = 500 * time.Millisecond
	// laneOverdraft is the future time that a lane may use for idle accounts.
	laneOverdraft = 500 * time.Millisecond
	// maxLaneDelay keeps one huge transaction of an administrator from closing a lane for long.
	maxLaneDelay = 5 * time.Second
)

// A lane paces requests of one class and size with the generic cell rate algorithm. Small requests have their
// own lane, because a large one is followed by a long pause.
type lane struct {
	activeCost time.Duration
	// openTime is the time at which the work so far is within the lane's share.
	openTime time.Time
	// backoffEndTime delays only the requests of flooding accounts.
	backoffEndTime time.Time
}

func (l *lane) addCost(cost time.Duration, now time.Time) {
	l.openTime = now.Add(min(max(l.openTime.Sub(now), -laneBurst)+cost*laneSlowdown, maxLaneDelay))
}

// startBackoff follows a request of a flooding account. The more accounts flood, the less they get together, so that
// the others rarely wait behind one. The measured duration keeps this true on a machine that is slower than nominal.
func (l *lane) startBackoff(duration time.Duration, floodingCount int, now time.Time) {
	l.backoffEndTime = now.Add(min(duration*time.Duration(laneSlowdown*floodingCount-1), maxLaneDelay))
}

func (l *lane) canAdmit(ticket *Ticket, now time.Time) bool {
	if ticket.isFlooding() && l.backoffEndTime.After(now) {
		return false
	}
	if ticket.owner.load < idleLoad {
		now = now.Add(laneOverdraft)
	}
	return !l.openTime.After(now) && (l.activeCost == 0 || l.activeCost+ticket.cost <= laneWindow)
}
