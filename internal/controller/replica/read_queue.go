package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/intent"
)

// A sync.RWMutex admits all waiting readers at once, and the next writer waits until each has been scheduled. With thousands of
// reconnecting switches or waiting requests, that stalled the applier for a third of the time. See journal/reconnection-storms.md.

const (
	maxQueueReaderCount = 2
	// A reader holds the lock for minReadTurn, or for its wait for the lock divided by readTurnDivisor if that is longer.
	minReadTurn     = 500 * time.Microsecond
	readTurnDivisor = 4

	// The applier has a backlog for backlogMemory after it has taken minBacklogCount transactions at once.
	minBacklogCount = 400
	backlogMemory   = 60 * time.Millisecond
	// Only the backlog of a restart counts, for restartPeriod after the first confirmation. Later, a stall of 80 ms looks like one.
	restartPeriod = 3 * time.Second
	// During a backlog, the readers of targets take a turn only after maxBacklogWait.
	maxBacklogWait      = 150 * time.Millisecond
	backlogPollInterval = 10 * time.Millisecond
)

// readQueues are the ways to take Replica.mutex for reading without delaying the applier.
type readQueues struct {
	// Requests and switches have separate queues, so that neither waits for a storm of the other.
	requestReads, switchReads readQueue
	// targetReads holds the lock with all versions published.
	targetReads readQueue
	// backlogTime is when the applier last had a backlog, or nil.
	backlogTime atomic.Pointer[time.Time]
}

func (r *Replica) initializeReadQueues() {
	q := &r.reads
	q.requestReads.lock, q.switchReads.lock, q.targetReads.lock = r.mutex.RLocker(), r.mutex.RLocker(), targetLock{r}
}

// ReadLocal is Read without a quorum, so the state may be stale. read may run on another goroutine.
func (r *Replica) ReadLocal(read func(*intent.State)) {
	if !r.mutex.TryRLock() {
		r.reads.requestReads.runRead(func() { read(r.state) })
		return
	}
	defer r.mutex.RUnlock()
	read(r.state)
}

// readForSwitch calls read with r.mutex held. read must take only microseconds.
func (r *Replica) readForSwitch(read func()) {
	if !r.mutex.TryRLock() {
		r.reads.switchReads.runRead(read)
		return
	}
	defer r.mutex.RUnlock()
	read()
}

// recordBatch follows each call of stateMachine.Apply.
func (q *readQueues) recordBatch(transactionCount int) {
	if transactionCount >= minBacklogCount {
		q.backlogTime.Store(new(time.Now()))
	}
}

// waitForBacklog lets the changes that were queued during an outage precede the resyncs. A switch that synchronized earlier would
// need them too, as further deltas.
func (q *readQueues) waitForBacklog() {
	for startTime := time.Now(); time.Since(startTime) < maxBacklogWait; time.Sleep(backlogPollInterval) {
		if backlogTime := q.backlogTime.Load(); backlogTime == nil || time.Since(*backlogTime) > backlogMemory {
			return
		}
	}
}

// A targetLock is the read lock of the state and its segments.
type targetLock struct{ replica *Replica }

func (l targetLock) Lock() {
	if firstTime := l.replica.firstConfirmedTime.Load(); firstTime == nil || time.Since(*firstTime) < restartPeriod {
		l.replica.reads.waitForBacklog()
	}
	l.replica.mutex.RLock()
	l.replica.publisher.waitUntilPublished()
}

func (l targetLock) Unlock() { l.replica.mutex.RUnlock() }

// A readQueue runs many reads for each acquisition of a lock.
type readQueue struct {
	lock sync.Locker

	mutex       sync.Mutex
	reads       []*queuedRead
	readerCount int
}

type queuedRead struct {
	read       func()
	panicValue any
	done       chan struct{}
}

func (r *queuedRead) run() {
	defer func() { r.panicValue = recover() }()
	r.read()
}

// runRead returns once another goroutine has called read with the lock held. A panic of read continues in the caller.
func (q *readQueue) runRead(read func()) {
	queued := &queuedRead{read: read, done: make(chan struct{})}
	q.mutex.Lock()
	q.reads = append(q.reads, queued)
	if q.readerCount < maxQueueReaderCount {
		q.readerCount++
		go q.runReader()
	}
	q.mutex.Unlock()
	if <-queued.done; queued.panicValue != nil {
		panic(queued.panicValue)
	}
}

func (q *readQueue) runReader() {
	for isRunning := true; isRunning; {
		var completed []*queuedRead
		requestTime := time.Now()
		q.lock.Lock()
		startTime := time.Now()
		for turn := max(minReadTurn, startTime.Sub(requestTime)/readTurnDivisor); isRunning && time.Since(startTime) < turn; {
			next := q.takeRead()
			if isRunning = next != nil; isRunning {
				next.run()
				completed = append(completed, next)
			}
		}
		q.lock.Unlock()
		for _, read := range completed {
			close(read.done)
		}
	}
}

// takeRead returns nil, and ends the calling reader, if no read is queued.
func (q *readQueue) takeRead() (next *queuedRead) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.reads) == 0 {
		q.readerCount--
		return nil
	}
	next, q.reads[0], q.reads = q.reads[0], nil, q.reads[1:]
	return next
}
