package admission

import "time"

// A change can wait for its sender's previous batch, for its own commit and for its deltas. If expensive writes ran in a row, as
// the burst of a lane allows, it could wait for another one at each of these stages. So tenants' large writes pause after each.

// maxStallPause is enough for the changes that waited for one write to reach their switches.
const maxStallPause = 250 * time.Millisecond

// A stallPause follows a write that costs over minStallCost.
type stallPause struct {
	endTime time.Time
	// isCharged is set once the pause has been deducted from the share of the lane.
	isCharged bool
}

func (l *lane) isPausedByStalls() bool {
	return l != nil && l.class == ClassWrite && l.size == sizeLarge && !l.isTrusted
}

// recordCost starts no pause for a flooding account, which closes its own lane and must not delay the other.
func (p *stallPause) recordCost(l *lane, cost time.Duration, now time.Time) {
	endTime := now.Add(min(cost*(laneSlowdown-1), maxStallPause))
	if l.isPausedByStalls() && !l.isFlooding && cost > minStallCost && endTime.After(p.endTime) {
		*p = stallPause{endTime: endTime}
	}
}

func (p *stallPause) blocksLane(l *lane, now time.Time) bool {
	return l.isPausedByStalls() && now.Before(p.endTime)
}

// chargeWait keeps l from regaining its share while a request waits for the pause. A sender that awaits each response would
// otherwise never exceed that share, and so never flood.
func (p *stallPause) chargeWait(l *lane, now time.Time) {
	if p.blocksLane(l, now) && !l.isFlooding && !p.isCharged && l.openTime.Before(now) {
		l.openTime, p.isCharged = l.openTime.Add(p.endTime.Sub(now)), true
	}
}
