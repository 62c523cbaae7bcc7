package scheduler

import "time"

const (
	// BurstTime is how much of its rate an idle Shaper lets pass at once.
	BurstTime = 50 * time.Millisecond
	// MaxDelay is the longest time for which a frame waits for a Shaper, unless it continues a fragmented datagram.
	MaxDelay = 50 * time.Millisecond
)

// A Shaper spaces frames so that they do not exceed a rate, in any unit.
//
// A frame delays only the frames after it. So unlike in a token bucket, the burst need not fit the largest frame.
type Shaper struct {
	ratePerSecond uint64
	dueTime       time.Duration
	// remainder is the part of a nanosecond that dueTime lacks, in units of 1/ratePerSecond.
	remainder uint64
}

// NewShaper returns a Shaper whose whole burst is available. A rate of 0 is no limit.
func NewShaper(ratePerSecond uint64) Shaper {
	return Shaper{ratePerSecond: ratePerSecond, dueTime: -BurstTime}
}

// GetDueTime returns the earliest time of the next frame.
func (s *Shaper) GetDueTime() time.Duration { return s.dueTime }

// GetDuration returns the time that amount < 2^32 takes at the rate, or 0 without a limit.
func (s *Shaper) GetDuration(amount int) time.Duration {
	if s.ratePerSecond == 0 {
		return 0
	}
	return time.Duration(uint64(amount) * uint64(time.Second) / s.ratePerSecond)
}

// Consume accounts for a frame of amount < 2^32.
func (s *Shaper) Consume(amount int, now time.Duration) {
	if s.ratePerSecond == 0 {
		return
	}
	scaledAmount := uint64(amount)*uint64(time.Second) + s.remainder
	s.dueTime = max(s.dueTime, now-BurstTime) + time.Duration(scaledAmount/s.ratePerSecond)
	s.remainder = scaledAmount % s.ratePerSecond
}
