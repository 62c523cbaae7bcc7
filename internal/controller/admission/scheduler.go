package admission

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidwall/btree"
)

// ErrOverloaded means that a transaction was shed without being proposed.
var ErrOverloaded = errors.New("the replica is overloaded, and this tenant has one of the highest transaction rates")

const (
	// loadTimeConstant is the time in which a tenant's load decays to 1/e.
	loadTimeConstant = time.Second
	// loadLifetime is the least time for which an unused load is kept.
	loadLifetime = 15 * loadTimeConstant
)

// SchedulerConfig holds the limits of a Scheduler.
type SchedulerConfig struct {
	// Window is the number of proposals in progress, and CostWindow their total cost, at which new ones start to wait.
	Window, CostWindow int
	// LightWindow replaces both for a tenant whose load is at most LightLoad.
	LightWindow int
	// LightLoad is a cost per second.
	LightLoad float64
	// QueueLength is the most transactions that wait. Beyond it, the one with the highest load is shed.
	QueueLength int
	// QueueTimeout is the longest time that a transaction waits before it is shed.
	QueueTimeout time.Duration
}

// A Scheduler keeps a backlog out of the commit pipeline, which is first in, first out. The backlog waits
// here instead, in ascending order of each tenant's load: its exponentially decayed offered cost. Light tenants wait in the order of arrival.
type Scheduler struct {
	config    SchedulerConfig
	startTime time.Time

	mutex       sync.Mutex
	loads       recentTable[string, load]
	activeCount int
	activeCost  int
	sequence    uint64
	queue       *btree.BTreeG[*waiter]
}

type load struct {
	value      float64
	updateTime time.Duration // since Scheduler.startTime
}

type waiter struct {
	load     float64
	cost     int
	sequence uint64
	// decision receives one value, from whoever removes the waiter from the queue.
	decision chan error
}

// NewScheduler returns an idle Scheduler.
func NewScheduler(config SchedulerConfig) *Scheduler {
	isBefore := func(a, b *waiter) bool { return a.load < b.load || a.load == b.load && a.sequence < b.sequence }
	return &Scheduler{
		config:    config,
		startTime: time.Now(),
		queue:     btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true}),
	}
}

// Acquire blocks until a transaction of tenant may be proposed. If it returns nil, the caller must call
// Release with the same cost. Otherwise it returns ErrOverloaded or the error of ctx.
func (s *Scheduler) Acquire(ctx context.Context, tenant string, cost int) error {
	queued := s.admitOrEnqueue(tenant, cost)
	if queued == nil {
		return nil
	}
	select {
	case err := <-queued.decision:
		return err
	case <-ctx.Done():
		s.removeWaiter(queued, ctx.Err())
	case <-time.After(s.config.QueueTimeout):
		s.removeWaiter(queued, ErrOverloaded)
	}
	return <-queued.decision
}

// Release ends a transaction that Acquire admitted.
func (s *Scheduler) Release(cost int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
	s.activeCost -= cost
	for lightest, exists := s.queue.Min(); exists && s.isWindowOpen(lightest.load); lightest, exists = s.queue.Min() {
		s.queue.PopMin()
		s.activeCount++
		s.activeCost += lightest.cost
		lightest.decision <- nil
	}
}

func (s *Scheduler) isWindowOpen(load float64) bool {
	return s.activeCount < s.config.Window && s.activeCost < s.config.CostWindow ||
		load <= s.config.LightLoad && s.activeCount < s.config.LightWindow
}

// GetQueueLength returns the number of waiting transactions.
func (s *Scheduler) GetQueueLength() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.Len()
}

// admitOrEnqueue returns nil if the transaction is admitted at once.
func (s *Scheduler) admitOrEnqueue(tenant string, cost int) *waiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(s.startTime)
	slot := s.loads.getOrAdd(tenant, loadLifetime, s.startTime.Add(now))
	decay := getDecayFactor(now-slot.updateTime, loadTimeConstant)
	*slot = load{value: slot.value*decay + float64(cost), updateTime: now}

	if s.isWindowOpen(slot.value) {
		s.activeCount++
		s.activeCost += cost
		return nil
	}
	s.sequence++
	queued := &waiter{load: max(slot.value, s.config.LightLoad), cost: cost, sequence: s.sequence, decision: make(chan error, 1)}
	s.queue.Set(queued)
	if s.queue.Len() > s.config.QueueLength {
		heaviest, _ := s.queue.PopMax()
		heaviest.decision <- ErrOverloaded
	}
	return queued
}

func (s *Scheduler) removeWaiter(queued *waiter, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, ok := s.queue.Delete(queued); ok {
		queued.decision <- err
	}
}
