package reconciler

import (
	"container/list"
	"time"
)

const (
	minWindowSize = 8
	// windowStep is how much one acknowledgment changes the size.
	windowStep = 0.5
	// targetQueueDelay is how much slower than an isolated delta the median delta may be.
	targetQueueDelay = time.Millisecond
	// targetQueueLength allows a further delay that is inversely proportional to the size, so that the
	// windows of replicas whose switches share a bottleneck converge to equal sizes.
	targetQueueLength = 8
	// slotTimeout frees the slot of a switch that is silent or much slower than the others.
	slotTimeout = 25 * time.Millisecond
	// The base latency moves toward each sample by one part in baseLatencyDivisor, so it tracks the median.
	baseLatencyDivisor = 128
)

// A window bounds the deltas in flight. Like delay-based congestion control, it grows while more
// concurrency leaves the acknowledgment latency unchanged. It cannot distinguish network jitter from
// queueing, so jitter keeps it near minWindowSize (journal/many-machines.md).
type window struct {
	size  float64
	slots list.List // Of *slot, oldest first.
	// baseLatency is the median latency of the deltas sent with few in flight and none waiting.
	baseLatency time.Duration
}

type slot struct {
	element    *list.Element // Nil unless the slot is held.
	startTime  time.Time
	isIsolated bool
}

func newWindow() window { return window{size: minWindowSize, baseLatency: time.Millisecond} }

func (w *window) hasFreeSlot(now time.Time, extraSlotCount int) bool {
	for w.slots.Len() >= int(w.size)+extraSlotCount {
		oldest := w.slots.Front().Value.(*slot)
		if now.Sub(oldest.startTime) < slotTimeout+2*w.baseLatency {
			return false
		}
		// Growing makes the delay that many silent switches cause logarithmic in their number.
		w.releaseSlot(oldest)
		w.size++
	}
	return true
}

func (w *window) acquireSlot(s *slot, now time.Time, isLimiting bool) {
	s.isIsolated = !isLimiting && w.slots.Len() < minWindowSize
	s.element, s.startTime = w.slots.PushBack(s), now
}

// completeSlot adapts the size to an acknowledgment. isLimiting tells whether deltas are waiting.
func (w *window) completeSlot(s *slot, now time.Time, isLimiting bool) {
	if s.startTime.IsZero() {
		return // A resync takes no slot.
	}
	w.releaseSlot(s)
	latency := now.Sub(s.startTime)
	if latency > w.baseLatency+targetQueueDelay+time.Duration(float64(w.baseLatency)*targetQueueLength/w.size) {
		w.size = max(minWindowSize, w.size-windowStep)
	} else if isLimiting {
		w.size += windowStep
	}
	if s.isIsolated && latency > w.baseLatency {
		w.baseLatency += w.baseLatency/baseLatencyDivisor + 1
	} else if s.isIsolated {
		w.baseLatency -= w.baseLatency / baseLatencyDivisor
	}
}

func (w *window) releaseSlot(s *slot) {
	if s.element != nil {
		w.slots.Remove(s.element)
		s.element = nil
	}
}
