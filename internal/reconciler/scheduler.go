package reconciler

import "container/list"

// A scheduler decides which session gets its next delta first: the one that has waited longest.
type scheduler struct {
	ready  list.List // Of *session: due, with no delta in flight.
	signal chan struct{}
}

// schedulerState is the scheduler's part of a session.
type schedulerState struct {
	isDue      bool // The session needs a delta beyond the one in flight.
	isInFlight bool // Also true from attachment until the resync is acknowledged.
	element    *list.Element
}

func newScheduler() scheduler {
	return scheduler{signal: make(chan struct{}, 1)}
}

func (c *scheduler) requestDelta(s *session) {
	s.isDue = true
	if !s.isInFlight && s.element == nil {
		s.element = c.ready.PushBack(s)
		c.wakeSender()
	}
}

// takeNext returns the session whose delta the caller must send, or nil.
func (c *scheduler) takeNext() *session {
	if c.ready.Len() == 0 {
		return nil
	}
	s := c.ready.Front().Value.(*session)
	c.removeSession(s)
	s.isDue, s.isInFlight = false, true
	return s
}

func (c *scheduler) completeDelta(s *session) {
	s.isInFlight = false
	if s.isDue {
		c.requestDelta(s)
	}
}

func (c *scheduler) removeSession(s *session) {
	if s.element != nil {
		c.ready.Remove(s.element)
		s.element = nil
	}
}

func (c *scheduler) wakeSender() {
	select {
	case c.signal <- struct{}{}:
	default:
	}
}
