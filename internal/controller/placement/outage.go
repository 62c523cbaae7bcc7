package placement

import "time"

const (
	// A silence of minOutageDuration makes a replica stale enough to report a lag. An overloaded one is silent only briefly.
	minOutageDuration = 800 * time.Millisecond
	// catchUpPeriod is how long after an outage a replica's lag is attributed to it.
	catchUpPeriod = 2 * time.Second
)

// An outageDetector distinguishes the lag that follows a replica's pause, partition or restart from an overload.
type outageDetector struct {
	runningTime, outageStartTime, outageEndTime time.Time
}

// getChangeTime returns when an outage last began or ended, or zero.
func (d *outageDetector) getChangeTime() time.Time {
	if d.outageEndTime.After(d.outageStartTime) {
		return d.outageEndTime
	}
	return d.outageStartTime
}

// detectRecovery reports whether the replica is not running, or has had an outage within catchUpPeriod. It must be called at each Interval.
func (d *outageDetector) detectRecovery(now time.Time, isRunning bool) bool {
	if !isRunning {
		if now.Sub(d.runningTime) >= minOutageDuration {
			d.outageStartTime = d.runningTime
		}
		return true
	}
	if !d.runningTime.IsZero() && now.Sub(d.runningTime) >= minOutageDuration {
		d.outageEndTime = now
	}
	d.runningTime = now
	return now.Sub(d.outageEndTime) < catchUpPeriod
}
