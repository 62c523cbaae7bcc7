package transport

import (
	"fmt"
	"sync/atomic"
	"time"
)

// maxRepetitionDelay is 20 s below the shortest time for which a replica keeps the result of an idempotency key.
const maxRepetitionDelay = 100 * time.Second

var errRepetitionUnsafe = fmt.Errorf("a write is not repeated more than %s after an attempt with an unknown outcome", maxRepetitionDelay)

// A repetitionWindow is the time in which a retry of a write is certain to get the result of an earlier attempt.
// It starts when an attempt may have taken effect. A nil window never expires.
type repetitionWindow struct{ startTime atomic.Pointer[time.Time] }

// recordStart has no effect on a window that has started.
func (w *repetitionWindow) recordStart(startTime time.Time) {
	if w != nil {
		w.startTime.CompareAndSwap(nil, &startTime)
	}
}

// clearStart records that no attempt so far had an effect.
func (w *repetitionWindow) clearStart() {
	if w != nil {
		w.startTime.Store(nil)
	}
}

// isExpired also reads the wall clock, because the monotonic clock stops while the machine is suspended.
func (w *repetitionWindow) isExpired() bool {
	if w == nil {
		return false
	}
	startTime := w.startTime.Load()
	return startTime != nil && max(time.Since(*startTime), time.Since(startTime.Round(0))) > maxRepetitionDelay
}
