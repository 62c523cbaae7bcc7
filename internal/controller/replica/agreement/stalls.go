package agreement

import (
	"sync"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
)

// minStallDuration and a client's longest retry are together below the shortest retention of an idempotency key.
const minStallDuration = 15 * time.Second

// A stallDetector finds the periods in which this process did not run.
type stallDetector struct {
	mutex                             sync.Mutex
	lastUnixMilliseconds              int64
	lastObservationTime, stallEndTime time.Time
}

// DetectStall returns the time at which the latest stall of this replica was noticed, or zero. It must be called periodically.
// It also uses the peers' clocks, because those of a paused machine may stand still.
func (m *Monitor) DetectStall(now time.Time) (stallEndTime time.Time) {
	d := &m.stalls
	d.mutex.Lock()
	defer d.mutex.Unlock()
	median, _, _ := m.clocks.getMedianTimes(wallclock.Now(), m.node.GetMembership().ListVoters())
	wallGap := median.Sub(time.UnixMilli(d.lastUnixMilliseconds))
	if !d.lastObservationTime.IsZero() && max(wallGap, now.Sub(d.lastObservationTime)) > minStallDuration {
		d.stallEndTime = now
	}
	d.lastUnixMilliseconds, d.lastObservationTime = median.UnixMilli(), now
	return d.stallEndTime
}
