package reconciler

import "time"

const (
	tickInterval = 20 * time.Millisecond
	// wheelSize ticks exceed heartbeatInterval, the longest time between two checks of a session.
	wheelSize = 32
)

// A timerWheel holds each session under the tick of its next check. A tick then visits only the sessions that are due, and
// a message resets no timer.
type timerWheel struct {
	tick  int64 // The last one that takeDueSessions has passed.
	slots [wheelSize][]*session
}

// addSession makes takeDueSessions return s at the first tick from offset on, unless it is scheduled earlier.
// An offset beyond the wheel is shortened.
func (w *timerWheel) addSession(s *session, offset time.Duration) {
	tick := min(max(int64((offset+tickInterval-1)/tickInterval), w.tick+1), w.tick+wheelSize)
	if s.checkTick == 0 || tick < s.checkTick {
		s.checkTick = tick
		w.slots[tick%wheelSize] = append(w.slots[tick%wheelSize], s)
	}
}

// takeDueSessions appends the sessions that are scheduled up to offset to due.
func (w *timerWheel) takeDueSessions(due []*session, offset time.Duration) []*session {
	lastTick := int64(offset / tickInterval)
	for tick := w.tick + 1; tick <= min(lastTick, w.tick+wheelSize); tick++ {
		slot := w.slots[tick%wheelSize]
		for _, s := range slot {
			if s.checkTick == tick {
				s.checkTick, due = 0, append(due, s)
			}
		}
		clear(slot)
		w.slots[tick%wheelSize] = slot[:0]
	}
	w.tick = lastTick
	return due
}
