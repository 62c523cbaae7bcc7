package netio

import "time"

const (
	// delaySampleInterval is the shortest time over which the wait for a CPU is averaged.
	delaySampleInterval = 250 * time.Millisecond
	// maxUsualDelay exceeds a time slice, so a host whose CPUs are merely busy does not reach it.
	maxUsualDelay = 4 * time.Millisecond
	// A pause is pauseFactor times the further delay, and at most maxPause, which is less than TCP's shortest timeout.
	pauseFactor = 16
	maxPause    = 100 * time.Millisecond
)

// A moderator makes a thread that is starved of CPU time wake less often, as a network card moderates its interrupts. A wake-up
// costs as much as several packets, so one for each packet would leave too little time for applying changes.
type moderator struct {
	// measureDelay returns the thread's mean wait for a CPU since the previous call.
	measureDelay func() time.Duration
	sampleTime   time.Time
	lastDelay    time.Duration
	pause        time.Duration
}

// getPause returns 0 unless the delay was unusual in each of the last two samples.
func (m *moderator) getPause(now time.Time) time.Duration {
	if now.Sub(m.sampleTime) >= delaySampleInterval {
		delay := m.measureDelay()
		excess := max(min(delay, m.lastDelay)-maxUsualDelay, 0)
		m.sampleTime, m.lastDelay, m.pause = now, delay, min(pauseFactor*excess, maxPause)
	}
	return m.pause
}
