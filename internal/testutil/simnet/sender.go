package simnet

import (
	"syscall"
	"time"
)

// A segment has data, or is a FIN or a RST.
type segment struct {
	data         []byte
	isFIN, isRST bool
	arrivalTime  time.Time
}

// A sender is the outgoing direction of an endpoint.
type sender struct {
	queue      []*segment // The undelivered segments.
	queuedSize int
	// isDelivering means that deliverSegments runs or is scheduled.
	isDelivering  bool
	deliveredSize uint64
	deliveryTime  time.Time // Of the last data.
}

func (e *endpoint) newPacket(size int) Packet {
	return Packet{Source: e.local, Destination: e.remote, Size: size, IsResponse: e.isAccepted}
}

func (e *endpoint) queueSegment(s *segment) {
	s.arrivalTime = e.network.drawArrivalTime(e.newPacket(len(s.data)))
	e.queue, e.queuedSize = append(e.queue, s), e.queuedSize+len(s.data)
	if !e.isDelivering {
		e.isDelivering = true
		time.AfterFunc(time.Until(s.arrivalTime), e.deliverSegments)
	}
}

// fail ends the connection at this endpoint only.
func (e *endpoint) fail(cause error) {
	if e.failure == nil {
		e.failure = cause
	}
	e.queue, e.queuedSize = nil, 0
}

// abort is fail with a RST. The kernel would send it only in reply to a later packet, such as a keepalive probe.
func (e *endpoint) abort(cause error) {
	if e.failure == nil {
		e.fail(cause)
		e.queueSegment(&segment{isRST: true})
	}
}

// deliverSegments delivers the segments that have arrived, and schedules itself for the others.
func (e *endpoint) deliverSegments() {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	defer e.changed.Broadcast()
	for len(e.queue) > 0 {
		first := e.queue[0]
		if delay := time.Until(first.arrivalTime); delay > 0 {
			time.AfterFunc(delay, e.deliverSegments)
			return
		}
		e.changed.L.Unlock()
		isDropped := e.network.isDropped(e.newPacket(len(first.data)))
		e.changed.L.Lock()
		switch {
		case len(e.queue) == 0 || e.queue[0] != first: // The connection failed while the filter ran.
		case !isDropped && (e.peer.isClosed || e.peer.received.Len() < bufferSize):
			e.queue, e.queuedSize = e.queue[1:], e.queuedSize-len(first.data)
			e.deliverSegment(first)
		case !first.isRST && e.hasTimedOut(first.arrivalTime):
			e.abort(syscall.ETIMEDOUT)
		default:
			time.AfterFunc(retransmissionInterval, e.deliverSegments)
			return
		}
	}
	e.isDelivering = false
}

// hasTimedOut reports whether the user timeout has expired since both startTime and the last delivery.
func (e *endpoint) hasTimedOut(startTime time.Time) bool {
	return e.userTimeout > 0 && min(time.Since(startTime), time.Since(e.deliveryTime)) >= e.userTimeout
}

func (e *endpoint) deliverSegment(s *segment) {
	switch peer := e.peer; {
	case s.isRST:
		peer.fail(syscall.ECONNRESET)
	case peer.failure != nil:
	case s.isFIN:
		peer.hasReceivedFIN = true
	case peer.isClosed:
		// The segments that the peer has sent before its Close precede the RST.
		peer.failure = syscall.ECONNRESET
		peer.queueSegment(&segment{isRST: true})
	default:
		peer.received.Write(s.data)
		e.deliveredSize, e.deliveryTime = e.deliveredSize+uint64(len(s.data)), time.Now()
	}
}

// scheduleKeepalive sends a probe after interval. The last one was answered at answerTime.
func (e *endpoint) scheduleKeepalive(interval time.Duration, answerTime time.Time) {
	time.AfterFunc(interval, func() {
		if !e.network.isDropped(e.newPacket(0)) {
			answerTime = time.Now()
		}
		e.update(func() {
			if e.hasTimedOut(answerTime) && time.Since(e.peer.deliveryTime) >= e.userTimeout {
				e.abort(syscall.ETIMEDOUT)
			}
			if !e.isClosed && e.failure == nil {
				e.scheduleKeepalive(interval, answerTime)
			}
		})
	})
}
