package reconciler

import "time"

const (
	// slotWeight is the share of a window that a delta to a nearby switch takes.
	slotWeight = 64
	// A switch whose shortest round trip exceeds nearbyRoundTrip takes proportionally less, down to minSlotWeight. So a
	// window allows the same rate at any distance. Neither jitter nor queueing raises a minimum, so they change no weight.
	nearbyRoundTrip = time.Millisecond
	minSlotWeight   = slotWeight / 16
	// A switch that is silent or much slower than the others loses its slot after slotTimeoutFactor mean round trips.
	// A fixed timeout would open the window on switches that are all slow because they share a saturated resource.
	slotTimeoutFactor    = 4
	minSlotTimeout       = 15 * time.Millisecond
	roundTripSampleCount = 32 / shardCount
	// A full window grows by a slot for every growthDivisor timely acknowledgments, and shrinks by one for every shrinkDivisor late
	// ones. So it settles where a third of them are late.
	growthDivisor, shrinkDivisor = 4, 2
	// applyDurationPerByte is about half of what a switch takes.
	applyDurationPerByte = 20 * time.Nanosecond
)

// A window bounds the deltas in flight. Its capacity follows their queueing delay: the time by which a round trip exceeds the
// shortest of its switch. Independent switches then get deltas as fast as the replica can send them, while a backlog for
// switches that share a saturated resource stays in the scheduler.
type window struct {
	minCapacity, capacity, usedWeight int
	// An acknowledgment is late if its queueing delay exceeds the switch's shortest round trip, plus the time that the delta waited in
	// the scheduler divided by waitDivisor. So jitter, which no capacity removes, cannot cause an unbounded wait. With 0 the capacity is fixed.
	waitDivisor time.Duration
	// extraCapacity grows with each timeout, which makes the delay that silent switches cause logarithmic in their number.
	extraCapacity  int
	meanRoundTrip  time.Duration
	oldest, newest *slot
}

func newWindow(minSlotCount int, waitDivisor time.Duration) window {
	return window{minCapacity: minSlotCount * slotWeight, capacity: minSlotCount * slotWeight, waitDivisor: waitDivisor}
}

func (w *window) setMinSlotCount(count int) {
	w.minCapacity = count * slotWeight
	w.capacity = max(w.capacity, w.minCapacity)
}

// A slot is one session's share of a window.
type slot struct {
	window       *window // Of the delta in flight. Nil for a resync.
	older, newer *slot
	weight       int // 0 unless the slot is held.
	startTime    time.Time
	waitDuration time.Duration // In the scheduler.
	deltaSize    int
	filledWindow bool          // The delta left no free slot.
	isProbe      bool          // The delta advances no version, so its round trip lacks the write to the switch's disk.
	minRoundTrip time.Duration // 0 until the first acknowledgment.
}

func (w *window) hasFreeSlot() bool { return w.usedWeight < w.capacity+w.extraCapacity }

func (w *window) expireSlots(now time.Time) {
	timeout := max(minSlotTimeout, slotTimeoutFactor*w.meanRoundTrip)
	for w.oldest != nil && now.Sub(w.oldest.startTime) >= timeout {
		w.extraCapacity += w.oldest.weight
		w.oldest.release()
	}
}

func (s *slot) getWeight() int {
	return max(minSlotWeight, int(slotWeight*nearbyRoundTrip/max(s.minRoundTrip, nearbyRoundTrip)))
}

func (s *slot) acquire(w *window, requestTime, now time.Time) {
	s.window, s.startTime, s.waitDuration, s.weight = w, now, now.Sub(requestTime), s.getWeight()
	w.usedWeight += s.weight
	s.filledWindow, s.older = w.usedWeight >= w.capacity, w.newest
	if w.newest != nil {
		w.newest.newer = s
	} else {
		w.oldest = s
	}
	w.newest = s
}

// recordRoundTrip clips each sample, so that a few slow switches hardly change the mean.
func (w *window) recordRoundTrip(roundTrip time.Duration) {
	sample := min(roundTrip, slotTimeoutFactor*w.meanRoundTrip+nearbyRoundTrip)
	w.meanRoundTrip += (sample - w.meanRoundTrip) / roundTripSampleCount
}

// adjustCapacity takes the round trip of the delta of s.
func (w *window) adjustCapacity(s *slot, roundTrip time.Duration) {
	switch {
	case w.waitDivisor == 0 || s.minRoundTrip == 0:
	case roundTrip > 2*s.minRoundTrip+s.waitDuration/w.waitDivisor+time.Duration(s.deltaSize)*applyDurationPerByte:
		w.capacity = max(w.minCapacity, w.capacity-s.getWeight()/shrinkDivisor)
	case s.filledWindow:
		w.capacity += s.getWeight() / growthDivisor
	}
}

func (s *slot) recordAcknowledgment(now time.Time) {
	if s.window == nil {
		return
	}
	roundTrip := now.Sub(s.startTime)
	s.window.recordRoundTrip(roundTrip)
	s.window.adjustCapacity(s, roundTrip)
	if !s.isProbe && (s.minRoundTrip == 0 || roundTrip < s.minRoundTrip) {
		s.minRoundTrip = roundTrip
	}
	if hasTimedOut := s.weight == 0; hasTimedOut {
		s.window.extraCapacity = 0 // The switches are overloaded, not silent.
	} else {
		s.window.extraCapacity = max(0, s.window.extraCapacity-s.weight/4)
	}
	s.release()
}

// discardSample is recordAcknowledgment for a round trip that must not affect the other switches.
func (s *slot) discardSample() {
	if s.window != nil {
		s.window.extraCapacity = 0
	}
	s.release()
}

func (s *slot) release() {
	if s.weight == 0 {
		return
	}
	w := s.window
	if s.older != nil {
		s.older.newer = s.newer
	} else {
		w.oldest = s.newer
	}
	if s.newer != nil {
		s.newer.older = s.older
	} else {
		w.newest = s.older
	}
	w.usedWeight -= s.weight
	s.older, s.newer, s.weight = nil, nil, 0
}
