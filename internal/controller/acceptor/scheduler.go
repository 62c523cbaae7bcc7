package acceptor

import (
	"container/list"
	"context"
	"sync"
)

// A Priority orders the waiters of a scheduler. A lower value goes first.
type Priority int

const (
	// PriorityStarted is for the remaining steps of a handshake, and for the resync of a switch that has a table.
	PriorityStarted Priority = iota
	// PriorityOutdated is for a switch that forwards by a table that lacks a change.
	PriorityOutdated
	// PriorityEmpty is for a switch that has no table, or does not describe it.
	PriorityEmpty
	// PriorityCurrent is for a switch whose table equals its target.
	PriorityCurrent
	// PriorityQueuedElsewhere is for a switch that waits for another replica too, and has no stream.
	PriorityQueuedElsewhere
	// PriorityStandby is for a connection that no switch needs yet.
	PriorityStandby
	priorityCount
)

// A standby gets a permit only while fewer than standbyHolderLimit are held. Its handshake would otherwise take the CPU time or the
// link that a failover needs, long before all permits are held.
const standbyHolderLimit = 24

// A scheduler is a semaphore with priorities.
type scheduler struct {
	mutex sync.Mutex
	// canGrant is false for each priority whose queue has an element.
	freeCount, heldCount int
	queues               [priorityCount]list.List
}

// A Permit is one connection's share of a scheduler. Only Release may be called concurrently with other methods.
type Permit struct {
	scheduler *scheduler
	isHeld    bool
	// element is in queue, and granted is open, until the scheduler grants the permit. They are nil unless a request is pending.
	element *list.Element
	queue   *list.List
	granted chan struct{}
}

func (s *scheduler) canGrant(priority Priority) bool {
	return s.freeCount > 0 && (priority != PriorityStandby || s.heldCount < standbyHolderLimit)
}

// tryAcquire reports whether the permit is held. It is not for a standby.
func (p *Permit) tryAcquire() bool {
	p.scheduler.mutex.Lock()
	defer p.scheduler.mutex.Unlock()
	return p.takeFree(PriorityStarted)
}

func (p *Permit) takeFree(priority Priority) bool {
	if s := p.scheduler; !p.isHeld && s.canGrant(priority) {
		s.freeCount, s.heldCount, p.isHeld = s.freeCount-1, s.heldCount+1, true
	}
	return p.isHeld
}

// request returns a channel that is closed once the permit is granted, or nil if it is held. Release ends the request.
func (p *Permit) request(priority Priority) <-chan struct{} {
	p.scheduler.mutex.Lock()
	defer p.scheduler.mutex.Unlock()
	if p.takeFree(priority) {
		return nil
	}
	p.queue, p.granted = &p.scheduler.queues[priority], make(chan struct{})
	p.element = p.queue.PushBack(p)
	return p.granted
}

// Acquire waits for the permit, unless it is held.
func (p *Permit) Acquire(ctx context.Context, priority Priority) error {
	granted := p.request(priority)
	if granted == nil {
		return nil
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		p.Release()
		return context.Cause(ctx)
	}
}

// Release passes a held permit to the first waiter of the highest priority. Otherwise it only ends a pending request.
func (p *Permit) Release() {
	s := p.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.leaveQueue()
	if !p.isHeld {
		return
	}
	s.freeCount, s.heldCount, p.isHeld = s.freeCount+1, s.heldCount-1, false
	for priority := range priorityCount {
		if first := s.queues[priority].Front(); first != nil {
			if next := first.Value.(*Permit); next.takeFree(priority) {
				close(next.granted)
				next.leaveQueue()
			}
			return
		}
	}
}

func (p *Permit) leaveQueue() {
	if p.element != nil {
		p.queue.Remove(p.element)
		p.element, p.queue, p.granted = nil, nil, nil
	}
}

func (s *scheduler) countWaiters() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for priority := range s.queues {
		count += s.queues[priority].Len()
	}
	return count
}
