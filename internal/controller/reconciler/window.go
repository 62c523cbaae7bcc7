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
)

// A window bounds the deltas in flight.
type window struct {
	capacity, usedWeight int
	// extraCapacity grows with each timeout, which makes the delay that silent switches cause logarithmic in their number.
	extraCapacity  int
	meanRoundTrip  time.Duration
	oldest, newest *slot
}

// A slot is one session's share of a window.
type slot struct {
	window       *window // Of the delta in flight. Nil for a resync.
	older, newer *slot
	weight       int // 0 unless the slot is held.
	startTime    time.Time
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

func (s *slot) acquire(w *window, now time.Time) {
	s.window, s.startTime = w, now
	s.weight = max(minSlotWeight, int(slotWeight*nearbyRoundTrip/max(s.minRoundTrip, nearbyRoundTrip)))
	w.usedWeight += s.weight
	s.older = w.newest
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

func (s *slot) recordAcknowledgment(now time.Time) {
	if s.window == nil {
		return
	}
	roundTrip := now.Sub(s.startTime)
	s.window.recordRoundTrip(roundTrip)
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
