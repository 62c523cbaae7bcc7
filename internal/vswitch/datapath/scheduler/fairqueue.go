package scheduler

import (
	"container/heap"
	"time"
)

// A share is the state of one member of a fairQueue.
type share struct {
	// startTime is the virtual time at which the member's next service starts.
	startTime time.Duration
	isReady   bool
	// heapIndex is valid if isReady.
	heapIndex int
}

func (s *share) getShare() *share { return s }

// A fairQueue is a heap of its ready members, ordered by their start times.
type fairQueue[T interface{ getShare() *share }] struct {
	members []T
	// virtualTime is the start time of the last selected member. While no member is ready it is maxStartTime,
	// so time that no other member was waiting for leaves no debt.
	virtualTime, maxStartTime time.Duration
}

func (q *fairQueue[T]) selectMember() T {
	q.virtualTime = q.members[0].getShare().startTime
	return q.members[0]
}

// getLead returns how much more time member has had than the last selected one.
func (q *fairQueue[T]) getLead(member T) time.Duration {
	return member.getShare().startTime - q.virtualTime
}

func (q *fairQueue[T]) charge(member T, elapsed time.Duration) {
	state := member.getShare()
	state.startTime = max(state.startTime, q.virtualTime) + elapsed
	q.maxStartTime = max(q.maxStartTime, state.startTime)
	if state.isReady {
		heap.Fix(q, state.heapIndex)
	}
	q.advanceIfEmpty()
}

func (q *fairQueue[T]) setReady(member T, isReady bool) {
	state := member.getShare()
	if state.isReady == isReady {
		return
	}
	state.isReady = isReady
	if isReady {
		state.startTime = max(state.startTime, q.virtualTime)
		heap.Push(q, member)
	} else {
		heap.Remove(q, state.heapIndex)
		q.advanceIfEmpty()
	}
}

func (q *fairQueue[T]) advanceIfEmpty() {
	if len(q.members) == 0 {
		q.virtualTime = q.maxStartTime
	}
}

func (q *fairQueue[T]) Len() int { return len(q.members) }

func (q *fairQueue[T]) Less(i, j int) bool {
	return q.members[i].getShare().startTime < q.members[j].getShare().startTime
}

func (q *fairQueue[T]) Swap(i, j int) {
	q.members[i], q.members[j] = q.members[j], q.members[i]
	q.members[i].getShare().heapIndex = i
	q.members[j].getShare().heapIndex = j
}

func (q *fairQueue[T]) Push(value any) {
	member := value.(T)
	member.getShare().heapIndex = len(q.members)
	q.members = append(q.members, member)
}

func (q *fairQueue[T]) Pop() any {
	lastIndex := len(q.members) - 1
	member := q.members[lastIndex]
	q.members = q.members[:lastIndex]
	return member
}
