package replica

import (
	"sync"
	"time"
)

const (
	maxQueueReaderCount = 2
	// A reader holds the lock for minReadTurn, or for its wait for the lock divided by readTurnDivisor if that is longer. So an
	// applier that is never idle keeps four fifths of the time.
	minReadTurn     = 500 * time.Microsecond
	readTurnDivisor = 4
)

// A readQueue runs the reads that switches cause, many for each acquisition of the state's read lock.
//
// A sync.RWMutex admits all waiting readers at once, and the next writer waits until each has been scheduled. With thousands of
// reconnecting switches, that stalled the applier for a third of the time. See journal/reconnection-storms.md.
type readQueue struct {
	lock sync.Locker

	mutex       sync.Mutex
	reads       []queuedRead
	readerCount int
}

type queuedRead struct {
	read func()
	done chan struct{}
}

// runRead returns once another goroutine has called read with the lock held. read must not call runRead.
func (q *readQueue) runRead(read func()) {
	done := make(chan struct{})
	q.mutex.Lock()
	q.reads = append(q.reads, queuedRead{read, done})
	if q.readerCount < maxQueueReaderCount {
		q.readerCount++
		go q.runReader()
	}
	q.mutex.Unlock()
	<-done
}

func (q *readQueue) runReader() {
	for isRunning := true; isRunning; {
		var completed []chan struct{}
		requestTime := time.Now()
		q.lock.Lock()
		startTime := time.Now()
		for turn := max(minReadTurn, startTime.Sub(requestTime)/readTurnDivisor); isRunning && time.Since(startTime) < turn; {
			var next queuedRead
			if next, isRunning = q.takeRead(); isRunning {
				next.read()
				completed = append(completed, next.done)
			}
		}
		q.lock.Unlock()
		for _, done := range completed {
			close(done)
		}
	}
}

// takeRead ends the calling reader if no read is queued.
func (q *readQueue) takeRead() (next queuedRead, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reads) == 0 {
		q.readerCount--
		return next, false
	}
	next, q.reads[0], q.reads = q.reads[0], queuedRead{}, q.reads[1:]
	return next, true
}
