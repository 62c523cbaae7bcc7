package agreement

import (
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const offsetBucketDuration = 20 * time.Second

// clockOffsets holds the recent differences between command times and the monotonic clock. A change of them is a step.
type clockOffsets struct {
	mutex   sync.Mutex
	buckets []offsetBucket
}

// An offsetBucket has the bounds of the offsets, in milliseconds, in the offsetBucketDuration before the monotonic endTime.
type offsetBucket struct {
	endTime              time.Duration
	minOffset, maxOffset int64
}

func (m *Monitor) getMonotonicTime() time.Duration { return time.Since(m.startTime) }

// recordTime records that a session or key can have got commandTime at monotonicTime or earlier. It ignores the zero time.
func (c *clockOffsets) recordTime(commandTime time.Time, monotonicTime time.Duration) {
	if commandTime.IsZero() {
		return
	}
	offset := commandTime.UnixMilli() - monotonicTime.Milliseconds()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.buckets) == 0 || c.buckets[len(c.buckets)-1].endTime <= monotonicTime {
		c.buckets = slices.DeleteFunc(c.buckets, func(b offsetBucket) bool { return monotonicTime-b.endTime > intent.KeyRetention })
		c.buckets = append(c.buckets, offsetBucket{monotonicTime + offsetBucketDuration, offset, offset})
	}
	last := &c.buckets[len(c.buckets)-1]
	last.minOffset, last.maxOffset = min(last.minOffset, offset), max(last.maxOffset, offset)
}

func (c *clockOffsets) measureSteps(commandTime time.Time, monotonicTime time.Duration) (steps intent.ClockSteps) {
	offset := commandTime.UnixMilli() - monotonicTime.Milliseconds()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, bucket := range c.buckets {
		raiseStep := func(seconds *uint64, retention time.Duration, milliseconds int64) {
			if milliseconds > 0 && monotonicTime-bucket.endTime <= retention {
				*seconds = max(*seconds, uint64(milliseconds/1000))
			}
		}
		raiseStep(&steps.SessionSeconds, intent.SessionRetention, offset-bucket.minOffset)
		raiseStep(&steps.KeySeconds, intent.KeyRetention, offset-bucket.minOffset)
		raiseStep(&steps.MinKeySeconds, intent.MinKeyRetention, offset-bucket.minOffset)
		raiseStep(&steps.BackwardSeconds, intent.KeyRetention, bucket.maxOffset-offset)
	}
	return steps
}

// recordMedianTime covers the commands of other proposers that this replica has not applied yet.
func (m *Monitor) recordMedianTime() {
	lower, _, _ := m.clocks.getMedianTimes(wallclock.Now(), m.node.GetMembership().ListVoters())
	m.RecordCommandTime(lower)
}

// RecordCommandTime records that a session or idempotency key can have got commandTime by now. It ignores the zero time.
func (m *Monitor) RecordCommandTime(commandTime time.Time) {
	m.clocks.offsets.recordTime(commandTime, m.getMonotonicTime())
}

// MeasureClockSteps returns the steps of the clocks that precede a command with commandTime.
func (m *Monitor) MeasureClockSteps(commandTime time.Time) intent.ClockSteps {
	return m.clocks.offsets.measureSteps(commandTime, m.getMonotonicTime())
}
