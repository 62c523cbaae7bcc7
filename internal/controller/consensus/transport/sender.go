package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A stream whose queue exceeds maxQueueSize bytes reconnects, which discards the queue.
	maxQueueSize          = maxFrameSize
	maxRetainedBufferSize = 1 << 20
	// maxDirectSize bounds the payload that the caller encrypts and writes itself, possibly under its own lock.
	maxDirectSize = 8 << 10
)

// A sender maintains one outgoing stream. On an idle stream the caller writes a small message itself, which saves a
// wake-up. The sender's goroutine writes the others, and those queued during a write share the next write.
type sender struct {
	key     streamKey
	address string
	stop    context.CancelFunc
	wake    chan struct{}
	// redial ends the wait before the next connection attempt.
	redial chan struct{}
	// maxSegmentSize applies to the next connection. 0 selects the default.
	maxSegmentSize atomic.Int32

	mutex      sync.Mutex
	connection *connection // nil while disconnected.
	queue      []byte
	// unsent is the encrypted rest of a direct write. It precedes queue.
	unsent []byte
	// isBusy is set until the goroutine has written unsent and queue.
	isBusy  bool
	backlog backlogSample
}

// startSender starts the sender for key unless it exists. The caller holds t.mutex.
func (t *Transport) startSender(key streamKey, address string) {
	if t.senders[key] != nil || t.runContext == nil || t.runContext.Err() != nil {
		return
	}
	ctx, stop := context.WithCancel(t.runContext)
	s := &sender{key: key, address: address, stop: stop, wake: make(chan struct{}, 1), redial: make(chan struct{}, 1)}
	t.senders[key] = s
	t.workers.Go(func() { t.runSender(ctx, s) })
}

func (t *Transport) runSender(ctx context.Context, s *sender) {
	retry := time.NewTicker(retryInterval)
	defer retry.Stop()
	wasReachable := true
	retryTimes := retry.C
	if s.key.stream == probeStream {
		retryTimes = nil // Only SendPadding starts an attempt.
		s.waitForRedial(ctx, retryTimes)
	}
	for ctx.Err() == nil {
		connection, err := t.dialPeer(ctx, s.key.name, s.address, s.key.stream)
		if err == nil {
			t.serveSender(s, connection)
		} else if wasReachable && s.key.stream == priorityStream && ctx.Err() == nil {
			t.config.Logger.Warn("replica is unreachable", "peer", s.key.name, "address", s.address, "error", err)
		}
		wasReachable = err == nil
		s.waitForRedial(ctx, retryTimes)
	}
}

func (s *sender) waitForRedial(ctx context.Context, retryTimes <-chan time.Time) {
	select {
	case <-retryTimes:
	case <-s.redial:
	case <-ctx.Done():
	}
}

// serveSender writes queued messages until connection fails.
func (t *Transport) serveSender(s *sender, connection *connection) {
	defer connection.abort()
	s.setConnection(connection)
	defer s.setConnection(nil)
	closed := make(chan struct{})
	t.workers.Go(func() {
		// The peer never writes on a stream, so the read returns when the connection ends.
		_, _, _ = connection.readFrame()
		close(closed)
	})
	if s.key.stream == priorityStream {
		for _, callback := range t.connectCallbacks {
			callback(s.key.name)
		}
	}
	var batch []byte
	for {
		select {
		case <-closed:
			return
		case <-s.wake:
		}
		s.mutex.Lock()
		unsent := s.unsent
		batch, s.queue, s.unsent = s.queue, batch[:0], nil
		s.isBusy = true
		s.mutex.Unlock()
		if len(unsent) > 0 {
			if _, err := connection.socket.Write(unsent); err != nil {
				return
			}
		}
		if _, err := connection.Write(batch); err != nil {
			return
		}
		if cap(batch) > maxRetainedBufferSize {
			batch = nil
		}
		s.mutex.Lock()
		s.isBusy = len(s.queue) > 0
		s.mutex.Unlock()
	}
}

func (s *sender) setConnection(connection *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connection, s.queue, s.unsent, s.isBusy = connection, nil, nil, false
	s.backlog = backlogSample{}
}

func (s *sender) enqueueMessage(kind Kind, payload []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil && len(s.queue) > maxQueueSize {
		s.abortConnection()
	}
	if s.connection == nil {
		return false
	}
	s.queue = appendFrame(s.queue, byte(kind), payload)
	if !s.isBusy && len(payload) <= maxDirectSize {
		s.writeDirectly()
	}
	if len(s.queue) > 0 || len(s.unsent) > 0 {
		s.isBusy = true
		sendSignal(s.wake)
	}
	return true
}

func (s *sender) writeDirectly() {
	var err error
	s.unsent, err = s.connection.writeWithoutBlocking(s.queue)
	s.queue = s.queue[:0]
	if err != nil {
		s.abortConnection()
	}
}

func (s *sender) abortConnection() {
	s.connection.abort()
	s.connection = nil
}

// sendSignal fills a channel of capacity 1 without blocking.
func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
