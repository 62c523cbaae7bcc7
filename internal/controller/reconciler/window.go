package reconciler

import "time"

const (
	// slotWeight is the share of a window that a delta to a nearby switch takes.
	slotWeight = 64
	// A switch whose shortest round trip exceeds nearbyRoundTrip takes proportionally less, down to minSlotWeight. So a
	// window allows the same rate at any distance. Neither jitter nor queueing raises a minimum, so they change no weight.
	nearbyRoundTrip = 2 * time.Millisecond
	minSlotWeight   = slotWeight / 8
	// slotTimeout frees the slot of a switch that is silent or much slower than the others.
	slotTimeout = 25 * time.Millisecond
)

// A window bounds the deltas in flight.
type window struct {
	capacity, usedWeight int
	// extraCapacity grows with each timeout, which makes the delay that silent switches cause logarithmic in their number.
	extraCapacity  int
	oldest, newest *slot
}

// A slot is one session's share of a window.
type slot struct {
	window       *window // Of the delta in flight. Nil for a resync.
	older, newer *slot
	weight       int // 0 unless the slot is held.
	startTime    time.Time
	minRoundTrip time.Duration // 0 until the first acknowledgment.
}

func (w *window) hasFreeSlot(now time.Time) bool {
	for w.usedWeight >= w.capacity+w.extraCapacity {
		if now.Sub(w.oldest.startTime) < slotTimeout {
			return false
		}
		w.extraCapacity += w.oldest.weight
		w.oldest.release()
	}
	return true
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

func (s *slot) recordAcknowledgment(now time.Time) {
	if s.window == nil {
		return
	}
	if roundTrip := now.Sub(s.startTime); s.minRoundTrip == 0 || roundTrip < s.minRoundTrip {
		s.minRoundTrip = roundTrip
	}
	if hasTimedOut := s.weight == 0; hasTimedOut {
		s.window.extraCapacity = 0 // The switches are overloaded, not silent.
	} else {
		s.window.extraCapacity = max(0, s.window.extraCapacity-s.weight/4)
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
