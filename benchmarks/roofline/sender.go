package main

import (
	"encoding/binary"
	"math/bits"
	"net"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// writesPerRound is the most that a change of a small span waits for.
	writesPerRound = 16
	wakeupSocket   = 0
	// firstWindowedQueue holds the spans from 128 hosts on.
	firstWindowedQueue = 8
)

// A sender is an event loop of a member. It serves the smallest spans first, and one delta covers all that a host lacks.
type sender struct {
	*eventLoop
	member     *member
	changes    []senderChange // Parallel to schedule.Changes.
	responders []responder    // By socket index.
	// queues holds the sockets that need a delta, by the bit length of the span that they need it for.
	queues [bits.UintSize][]queuedDelta

	queuedCount     int // Changes.
	acknowledgments []byte

	deltaCount int
	// window is the number of unanswered responders at which only changes of small spans are sent.
	window, unansweredCount int

	publishedCount atomic.Int64
	// loadRequests makes the loop send its kindLoad message.
	loadRequests chan chan<- message
}

type senderChange struct {
	socketIndexes []int32
	queueIndex    int
	missingCount  int
}

type responder struct {
	unacknowledged []int // Changes, in order.
	sentIndex      int
	isUnanswered   bool
	load           int // Of its event loop, at its latest answer.
}

type queuedDelta struct{ socketIndex, changeIndex int }

func newSender(owner *member, changes []scheduledChange, window int) (*sender, error) {
	loop, err := newEventLoop()
	if err != nil {
		return nil, err
	}
	s := &sender{eventLoop: loop, window: window, member: owner, changes: make([]senderChange, len(changes)), responders: make([]responder, 1)}
	s.loadRequests = make(chan chan<- message, 1)
	for index, change := range changes {
		s.changes[index].queueIndex = bits.Len(uint(len(change.Hosts)))
	}
	wakeup, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	_, err = loop.addDescriptor(wakeup)
	return s, err
}

func (s *sender) addResponder(connection net.Conn) (socketIndex int, err error) {
	s.responders = append(s.responders, responder{sentIndex: -1})
	return s.addConnection(connection)
}

// publishChanges may be called from any goroutine.
func (s *sender) publishChanges(firstIndex, lastIndex int) {
	s.publishedCount.Store(int64(lastIndex + 1))
	for index := firstIndex; index <= lastIndex; index++ {
		if len(s.changes[index].socketIndexes) > 0 {
			s.wakeLoop()
			return
		}
	}
}

func (s *sender) wakeLoop() {
	_, _ = unix.Write(s.sockets[wakeupSocket].descriptor, binary.NativeEndian.AppendUint64(nil, 1)) // Its counter cannot overflow.
}

// readLoad returns a kindLoad message that covers the sender and its responders. It may be called from any goroutine.
func (s *sender) readLoad() message {
	result := make(chan message)
	s.loadRequests <- result
	s.wakeLoop()
	return <-result
}

func (s *sender) handleWakeup() error {
	_, err := unix.Read(s.sockets[wakeupSocket].descriptor, s.buffer[:])
	select {
	case result := <-s.loadRequests:
		busiest := slices.MaxFunc(s.responders, func(a, b responder) int { return a.load - b.load })
		result <- message{kindLoad, s.deltaCount, max(s.getLoad(), busiest.load)}
	default:
	}
	return err
}

// listOpenQueues returns the queues that the window does not hold back.
func (s *sender) listOpenQueues() [][]queuedDelta {
	if s.unansweredCount >= s.window {
		return s.queues[:firstWindowedQueue]
	}
	return s.queues[:]
}

func (s *sender) run() error {
	for {
		isIdle := !slices.ContainsFunc(s.listOpenQueues(), func(queue []queuedDelta) bool { return len(queue) > 0 })
		if err := s.pollSockets(isIdle, s.handleEvent); err != nil {
			return err
		}
		s.member.sendToClient(s.acknowledgments)
		s.acknowledgments = s.acknowledgments[:0]
		s.queueChanges()
		if err := s.sendDeltas(); err != nil {
			return err
		}
	}
}

func (s *sender) queueChanges() {
	for count := int(s.publishedCount.Load()); s.queuedCount < count; s.queuedCount++ {
		change := &s.changes[s.queuedCount]
		change.missingCount = len(change.socketIndexes)
		for _, socketIndex := range change.socketIndexes {
			r := &s.responders[socketIndex]
			r.unacknowledged = append(r.unacknowledged, s.queuedCount)
			s.queues[change.queueIndex] = append(s.queues[change.queueIndex], queuedDelta{int(socketIndex), s.queuedCount})
		}
	}
}

func (s *sender) sendDeltas() error {
	writeCount := 0
	for queueIndex := range s.listOpenQueues() {
		queue := &s.queues[queueIndex]
		for ; len(*queue) > 0 && writeCount < writesPerRound; *queue = (*queue)[1:] {
			delta := (*queue)[0]
			if r := &s.responders[delta.socketIndex]; r.sentIndex < delta.changeIndex {
				r.sentIndex = s.queuedCount - 1
				if !r.isUnanswered {
					r.isUnanswered, s.unansweredCount = true, s.unansweredCount+1
				}
				if err := s.writeMessage(delta.socketIndex, message{kind: kindDelta, index: r.sentIndex}); err != nil {
					return err
				}
				writeCount++
			}
		}
	}
	s.deltaCount += writeCount
	return nil
}

func (s *sender) handleEvent(socketIndex int) error {
	if socketIndex == wakeupSocket {
		return s.handleWakeup()
	}
	m, isComplete, err := s.readLatest(socketIndex)
	if !isComplete {
		return err
	}
	r := &s.responders[socketIndex]
	r.load = m.value
	if m.index == r.sentIndex {
		r.isUnanswered, s.unansweredCount = false, s.unansweredCount-1
	}
	count := 0
	for ; count < len(r.unacknowledged) && r.unacknowledged[count] <= m.index; count++ {
		index := r.unacknowledged[count]
		change := &s.changes[index]
		if change.missingCount--; change.missingCount == 0 && s.member.missingCounts[index].Add(-1) == 0 {
			s.acknowledgments = message{kind: kindAcknowledged, index: index}.appendTo(s.acknowledgments)
		}
	}
	r.unacknowledged = slices.Delete(r.unacknowledged, 0, count)
	return nil
}
