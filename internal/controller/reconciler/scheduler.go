package reconciler

import (
	"time"

	"github.com/tidwall/btree"
)

const (
	// A delta that is overdue by maxOverdueDelay is sent even if the window is full. So the scheduler
	// delays no delta by more than maxDeferral plus maxOverdueDelay.
	maxOverdueDelay = 250 * time.Millisecond
	// A delta that is due within lightDeferral may use reservedSlotCount slots beyond the window. So may
	// any delta of a short backlog, which is too brief to delay another change by much.
	lightDeferral      = 64 * time.Millisecond
	reservedSlotCount  = 24
	shortBacklogLength = 128
	// sessionsPerSender is the backlog that is worth waking another sender for.
	sessionsPerSender = 8
)

// A scheduler decides which session gets a delta next: the one with the earliest due time, while the
// window has a free slot. A backlog then forms here, where a narrow change can overtake a wide one and
// updates coalesce, and not in the sockets, run queues or disks that switches share.
type scheduler struct {
	ready  *btree.BTreeG[*session] // Due, with no delta in flight.
	window window
	signal chan struct{}
}

// schedulerState is the scheduler's part of a session.
type schedulerState struct {
	// dueTime is the earliest of the queued changes, or zero if the session needs no further delta.
	dueTime    time.Time
	isInFlight bool // Also true from attachment until the resync is acknowledged.
	slot       slot
}

func newScheduler() scheduler {
	isEarlier := func(a, b *session) bool {
		order := a.dueTime.Compare(b.dueTime)
		return order < 0 || order == 0 && a.host.ID < b.host.ID
	}
	return scheduler{
		ready: btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}), window: newWindow(), signal: make(chan struct{}, 1),
	}
}

func (c *scheduler) requestDelta(s *session, dueTime time.Time) {
	if !s.dueTime.IsZero() && !dueTime.Before(s.dueTime) {
		return
	}
	c.removeReady(s)
	s.dueTime = dueTime
	if !s.isInFlight {
		c.ready.Set(s)
	}
}

func (c *scheduler) removeReady(s *session) {
	if !s.dueTime.IsZero() && !s.isInFlight {
		c.ready.Delete(s)
	}
	s.dueTime = time.Time{}
}

func (c *scheduler) findNext(now time.Time) *session {
	s, exists := c.ready.Min()
	if !exists {
		return nil
	}
	deferral, extraSlotCount := s.dueTime.Sub(now), 0
	if deferral <= lightDeferral || c.ready.Len() <= shortBacklogLength {
		extraSlotCount = reservedSlotCount
	}
	if c.window.hasFreeSlot(now, extraSlotCount) || deferral < -maxOverdueDelay {
		return s
	}
	return nil
}

// takeNext returns the session whose delta the caller must send, or nil.
func (c *scheduler) takeNext(now time.Time) *session {
	s := c.findNext(now)
	if s == nil {
		return nil
	}
	c.removeReady(s)
	s.isInFlight = true
	c.window.acquireSlot(&s.slot, now, c.ready.Len() > 0)
	if c.ready.Len() >= sessionsPerSender {
		c.wakeSender(now)
	}
	return s
}

func (c *scheduler) completeDelta(s *session, now time.Time) {
	c.window.completeSlot(&s.slot, now, c.ready.Len() > 0)
	s.isInFlight = false
	if !s.dueTime.IsZero() {
		c.ready.Set(s)
	}
}

func (c *scheduler) removeSession(s *session) {
	c.removeReady(s)
	c.window.releaseSlot(&s.slot)
}

// wakeSender signals a sender if a delta can be sent now.
func (c *scheduler) wakeSender(now time.Time) {
	if c.findNext(now) != nil {
		select {
		case c.signal <- struct{}{}:
		default:
		}
	}
}
