package netio

import "time"

const (
	// delaySampleInterval is the shortest time over which the wait for a CPU is averaged.
	delaySampleInterval = 50 * time.Millisecond
	// maxUsualDelay exceeds a time slice, so a host whose CPUs are merely busy does not reach it.
	maxUsualDelay = 4 * time.Millisecond
	// Pauses start above starvationDelay, and last until the delay is usual again.
	starvationDelay = 3 * maxUsualDelay
	// maxPause is less than TCP's shortest timeout.
	minPause, maxPause = 10 * time.Millisecond, 100 * time.Millisecond
	// pauseDecayTime is how long a usual delay takes to end the longest pause.
	pauseDecayTime = time.Second
	// maxStarvedRunTime and one more batch fit a time slice.
	maxStarvedRunTime = 2 * time.Millisecond
)

// A moderator makes a thread that is starved of CPU time wake less often, as a network card moderates its interrupts. A wake-up
// costs as much as several packets, so one for each packet would leave too little time for applying changes.
type moderator struct {
	// measureDelay returns the thread's mean wait for a CPU since the previous call.
	measureDelay func() time.Duration
	// reportStarvation, if set, is called for each sample that starts or prolongs the pauses.
	reportStarvation func()
	sampleTime       time.Time
	lastDelay        time.Duration
	pause            time.Duration
}

// getPause raises the pause while each of the last two samples is unusual. A pause in proportion to the delay would need a
// long run queue to stay long.
func (m *moderator) getPause(now time.Time) time.Duration {
	elapsed := now.Sub(m.sampleTime)
	if elapsed < delaySampleInterval {
		return m.pause
	}
	delay := m.measureDelay()
	if lastingDelay := min(delay, m.lastDelay); lastingDelay > starvationDelay || lastingDelay > maxUsualDelay && m.pause > 0 {
		m.pause = maxPause
		if m.reportStarvation != nil {
			m.reportStarvation()
		}
	} else if m.pause -= maxPause * min(elapsed, pauseDecayTime) / pauseDecayTime; m.pause < minPause {
		m.pause = 0
	}
	m.sampleTime, m.lastDelay = now, delay
	return m.pause
}
