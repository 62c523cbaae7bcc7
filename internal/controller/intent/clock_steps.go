package intent

import (
	"math"
	"time"
)

// The periods over which a proposer measures ClockSteps. Each is the retention that its step would shorten.
const (
	SessionRetention = sessionIdleTimeout
	KeyRetention     = keyRetentionSeconds * time.Second
	MinKeyRetention  = minKeyRetentionSeconds * time.Second
)

// ClockSteps are the seconds by which a command's time has moved against its proposer's monotonic clock. They do not count
// toward the age of a session or an idempotency key.
type ClockSteps struct {
	// Forward, within SessionRetention, KeyRetention and MinKeyRetention.
	SessionSeconds, KeySeconds, MinKeySeconds uint64
	// Within KeyRetention.
	BackwardSeconds uint64
}

// GetExpiryTimeRange returns the bounds of the times of all sessions and idempotency keys, in Unix milliseconds.
// Without any, earliest exceeds latest.
func (s *State) GetExpiryTimeRange() (earliest, latest int64) {
	earliest, latest = math.MaxInt64, math.MinInt64
	for _, stored := range s.sessions.byID {
		earliest, latest = min(earliest, stored.lastUseMilliseconds), max(latest, stored.lastUseMilliseconds)
	}
	for _, queue := range s.keyedResults.queues.Values() {
		for _, record := range queue.Items {
			earliest, latest = min(earliest, record.unixMilliseconds), max(latest, record.unixMilliseconds)
		}
	}
	return earliest, latest
}
