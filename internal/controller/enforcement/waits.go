package enforcement

import (
	"norvale.example/fabric/internal/controller/intent/span"
)

// A waiter is registered with the host of its first unsatisfied requirement only.
type waiter struct {
	requirements []span.Requirement
	index        int
	satisfied    chan<- int
}

// StartWaits sends the index of each list of requirements to satisfied, as soon as the whole list is satisfied. Nothing is sent
// after stopWaits returns, which the caller must call. The tracker does not modify the lists.
func (t *Tracker) StartWaits(requirementLists ...[]span.Requirement) (satisfied <-chan int, stopWaits func()) {
	indexes := make(chan int, len(requirementLists))
	waiters := make([]waiter, len(requirementLists))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, requirements := range requirementLists {
		waiters[index] = waiter{requirements: requirements, index: index, satisfied: indexes}
		t.advanceWaiter(&waiters[index])
	}
	return indexes, func() { t.removeWaiters(waiters) }
}

func (t *Tracker) removeWaiters(waiters []waiter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range waiters {
		if w := &waiters[index]; len(w.requirements) > 0 {
			delete(t.getOrAddHost(w.requirements[0].HostID).waiters, w)
		}
	}
}

func (t *Tracker) advanceWaiter(w *waiter) (isDone bool) {
	for ; len(w.requirements) > 0; w.requirements = w.requirements[1:] {
		if h := t.getOrAddHost(w.requirements[0].HostID); !h.satisfies(w.requirements[0]) {
			h.waiters[w] = struct{}{}
			return false
		}
	}
	w.satisfied <- w.index
	return true
}

func (t *Tracker) resumeWaiters(h *host) (isAnyDone bool) {
	for w := range h.waiters {
		if h.satisfies(w.requirements[0]) {
			delete(h.waiters, w)
			isAnyDone = t.advanceWaiter(w) || isAnyDone
		}
	}
	return isAnyDone
}
