package admission

import "time"

// A change can wait for its sender's previous batch, for its own commit and for its deltas. If expensive writes ran in a row, as
// the burst of a queue allows, it could wait for another one at each of these stages. So tenants' large writes pause after each.

// maxStallPause is enough for the changes that waited for one write to reach their switches.
const maxStallPause = 250 * time.Millisecond

// A stallPause follows a write that costs over minStallCost.
type stallPause struct {
	endTime time.Time
	// isCharged is set once the pause has been deducted from the share of the queue.
	isCharged bool
}

func (q *queue) isPausedByStalls() bool {
	return q != nil && q.class == ClassWrite && q.size == sizeLarge && !q.isTrusted
}

// recordCost starts no pause for a flooding account, which closes its own queue and must not delay the other.
func (p *stallPause) recordCost(q *queue, cost time.Duration, now time.Time) {
	endTime := now.Add(min(cost*(queueSlowdown-1), maxStallPause))
	if q.isPausedByStalls() && !q.isFlooding && cost > minStallCost && endTime.After(p.endTime) {
		*p = stallPause{endTime: endTime}
	}
}

func (p *stallPause) blocksQueue(q *queue, now time.Time) bool {
	return q.isPausedByStalls() && now.Before(p.endTime)
}

// chargeWait keeps l from regaining its share while a request waits for the pause. A sender that awaits each response would
// otherwise never exceed that share, and so never flood.
func (p *stallPause) chargeWait(q *queue, now time.Time) {
	if p.blocksQueue(q, now) && !q.isFlooding && !p.isCharged && q.openTime.Before(now) {
		q.openTime, p.isCharged = q.openTime.Add(p.endTime.Sub(now)), true
	}
}
