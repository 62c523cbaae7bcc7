// Package pending finds where versions are pending, from the hosts' applied versions and a copy of the span intervals.
//
// A change is appended to the log of each network that it affects, and leaves it once the network's span has applied it. One
// scan of a span finds that for all changes in the log (scan.go). So neither a change nor an acknowledgment costs time or
// memory for each host of a span, and no read needs the lock of the replicated state.
//
// Invariants:
//   - Every read first applies the changes that were passed to the index before it. The caller passes a change before it
//     reveals its version, so the index has every interval that a span.Scope refers to (test/models/pending_index.pml).
//   - A span has applied its scan.completedVersion, which is at most the index's version. A host that joins later does not alter that.
//   - A version above completeAfter that is not in the change log is enforced, except on hosts whose table is unknown.
package pending

import (
	"context"
	"sync"
	"time"

	"github.com/tidwall/btree"
	"golang.org/x/time/rate"
)

const (
	// Beyond maxUpdateRate per second, the changes and acknowledgments of several wake-ups share one.
	maxUpdateRate  = 4000
	maxUpdateBurst = 64
	// maxQueuedUpdateCount bounds the updates that Run has yet to apply. Their producer applies them beyond it.
	maxQueuedUpdateCount = 1 << 16
	defaultMaxLogSize    = 96 << 20
)

// Config holds the callbacks of an Index. They must not block, or call the Index.
type Config struct {
	// OnEnforced receives the time from the commit of each measured change until its enforcement.
	OnEnforced func(latency time.Duration)
	// OnLocalHostsDone is called when the hosts for which SetLocal is true have applied a change.
	OnLocalHostsDone func()
	// MaxLogSize is the size in bytes from which the logs are thinned. 0 selects the default.
	MaxLogSize int
}

// An Index is safe for concurrent use.
type Index struct {
	config    Config
	startTime time.Time
	hosts     hostTable
	signal    chan struct{}

	queueMutex sync.Mutex
	updates    []func()
	wokenHosts []*host

	mutex   sync.Mutex // Guards the rest, and is taken by lockCurrent only.
	version uint64
	spanTable
	changeLog
	baselineCount uint64               // Of calls of LoadBaseline.
	waiters       map[*waiter]struct{} // Those of StartWaits.
	readyScans    []*scan
	visitCount    int // Of intervals.
}

// A changeLog holds the changes that are not known to be enforced.
type changeLog struct {
	changes btree.Map[uint64, *change]
	// departures has the span.Scope.DepartureVersion of those changes that have one.
	departures btree.Map[uint64, uint64]
	logSize    int
	// Up to completeAfter, changes may lack a pending version.
	completeAfter uint64
	// isThinned means that a change may be missing from the logs of some of its networks.
	isThinned bool
}

// NewIndex returns the index of an empty state.
func NewIndex(config Config) *Index {
	if config.MaxLogSize == 0 {
		config.MaxLogSize = defaultMaxLogSize
	}
	return &Index{
		config: config, startTime: time.Now(), signal: make(chan struct{}, 1), spanTable: newSpanTable(), waiters: map[*waiter]struct{}{},
	}
}

// Run ends waits and trims the logs, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	for limiter := rate.NewLimiter(maxUpdateRate, maxUpdateBurst); limiter.Wait(ctx) == nil; {
		select {
		case <-ctx.Done():
		case <-x.signal:
			x.lockCurrent()()
		}
	}
}

func (x *Index) wakeRunner() {
	select {
	case x.signal <- struct{}{}:
	default:
	}
}

// enqueueUpdate does not wait for a read in progress, unless the queue is full.
func (x *Index) enqueueUpdate(update func()) {
	x.queueMutex.Lock()
	x.updates = append(x.updates, update)
	isFull := len(x.updates) >= maxQueuedUpdateCount
	x.queueMutex.Unlock()
	if isFull {
		x.lockCurrent()()
	}
	x.wakeRunner()
}

// lockCurrent takes the mutex, and applies everything that was queued before the call.
func (x *Index) lockCurrent() (unlock func()) {
	x.mutex.Lock()
	x.queueMutex.Lock()
	updates, wokenHosts := x.updates, x.wokenHosts
	x.updates, x.wokenHosts = nil, nil
	x.queueMutex.Unlock()
	for _, update := range updates {
		update()
	}
	for _, h := range wokenHosts {
		x.resumeScans(h)
	}
	x.runReadyScans()
	return x.mutex.Unlock
}

// A longRead holds the mutex for about maxVisitsPerLock intervals at a time, so that it delays no wait by much more than 0.5 ms.
type longRead struct {
	index    *Index
	endCount int // Of Index.visitCount.
}

const (
	maxVisitsPerLock = 16 << 10
	// The cache misses of reading one network take as long as visitsPerNetwork intervals.
	visitsPerNetwork = 16
)

func (x *Index) startLongRead() *longRead {
	x.lockCurrent()
	return &longRead{x, x.visitCount + maxVisitsPerLock}
}

// yield applies the queued updates, and lets other callers run, if the read has used up its turn.
func (r *longRead) yield() {
	if r.index.visitCount >= r.endCount {
		r.release()
		*r = *r.index.startLongRead()
	}
}

func (r *longRead) release() { r.index.mutex.Unlock() }

// CountVisits returns how many span intervals the index has read so far. It measures the index's work.
func (x *Index) CountVisits() int {
	defer x.lockCurrent()()
	return x.visitCount
}
