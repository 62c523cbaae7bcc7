package idempotency

import (
	"math"
	"time"
)

// The periods over which a proposer measures ClockSteps. Each is the retention that its step would shorten.
const (
	SessionRetention = SessionIdleTimeout
	KeyRetention     = KeyRetentionSeconds * time.Second
	MinKeyRetention  = MinKeyRetentionSeconds * time.Second
)

// ClockSteps are the seconds by which a command's time has moved against its proposer's monotonic clock. They do not count
// toward the age of a session or an idempotency key.
type ClockSteps struct {
	// Forward, within SessionRetention, KeyRetention and MinKeyRetention.
	SessionSeconds, KeySeconds, MinKeySeconds uint64
	// Within KeyRetention.
	BackwardSeconds uint64
}

// GetTimeRange returns the bounds of the times of all keys and sessions, in Unix milliseconds. Without any, earliest exceeds latest.
func GetTimeRange(keys *Store, sessions *SessionStore) (earliest, latest int64) {
	earliest, latest = math.MaxInt64, math.MinInt64
	for _, stored := range sessions.byID {
		earliest, latest = min(earliest, stored.LastUseMilliseconds), max(latest, stored.LastUseMilliseconds)
	}
	for _, queue := range keys.queues.Values() {
		for _, item := range queue.Items {
			earliest, latest = min(earliest, item.UnixMilliseconds), max(latest, item.UnixMilliseconds)
		}
	}
	return earliest, latest
}
