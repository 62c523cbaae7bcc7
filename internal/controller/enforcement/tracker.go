// Package enforcement tracks which version each switch has applied. Acknowledgments do not go
// through Raft: every replica has a Tracker, and the trackers exchange what they observe.
//
// Invariants:
//   - A host's applied version is a lower bound of what its switch has durably applied, and never
//     decreases. 0 means unknown. So "enforced" is correct from any one tracker, however stale.
//   - Only ConfirmVersions returns applied versions that are fit for an API reply.
package enforcement

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/intent"
)

// A Tracker holds the applied version and the stream state of every host. It is safe for
// concurrent use.
type Tracker struct {
	transport   Transport
	flushSignal chan struct{}
	flushTimer  *time.Timer

	mutex       sync.Mutex
	hosts       map[uint64]*host
	streams     map[string]*streamTable // By replica name, or LocalReplica.
	unsent      Report                  // What the next broadcast carries.
	isTimerSet  bool
	latency     *latencyRecorder
	floor       *Floor // Nil until ObserveView.
	queries     map[uint64]chan reply
	lastQueryID uint64
}

type host struct {
	appliedVersion uint64
	isRemoved      bool // Decommissioned: it satisfies every requirement.
	isReachable    bool // Some replica reports StreamState_APPLYING.
	isLocal        bool // This replica does.
	backlog        []backlogEntry
	waiters        map[*waiter]struct{}
}

// A waiter is registered with the host of its first unsatisfied requirement only.
type waiter struct {
	requirements []intent.Requirement
	done         chan struct{}
}

// NewTracker returns a tracker that knows no applied version.
func NewTracker(transport Transport, registerer prometheus.Registerer) *Tracker {
	t := &Tracker{
		transport:   transport,
		flushSignal: make(chan struct{}, 1),
		flushTimer:  time.NewTimer(maxReportDelay),
		hosts:       map[uint64]*host{},
		streams:     map[string]*streamTable{LocalReplica: newStreamTable()},
		latency:     newLatencyRecorder(registerer),
		queries:     map[uint64]chan reply{},
		lastQueryID: rand.Uint64N(1 << 62), // A late reply to an earlier process must match no query.
	}
	t.registerBacklogMetrics(registerer)
	return t
}

func (t *Tracker) getHost(hostID uint64) *host {
	h := t.hosts[hostID]
	if h == nil {
		h = &host{waiters: map[*waiter]struct{}{}}
		t.hosts[hostID] = h
	}
	return h
}

// RecordAcknowledgment records that a switch connected to this replica has durably applied version.
func (t *Tracker) RecordAcknowledgment(hostID, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.getHost(hostID)
	if version <= h.appliedVersion {
		return
	}
	t.unsent.addVersion(hostID, version)
	wasPending := len(h.backlog) > 0
	if t.advanceHost(h, version) {
		t.flushNow()
	} else if wasPending {
		t.flushAfterDelay()
	}
}

// advanceHost raises h's applied version. It reports whether that completed a wait, or this
// replica's share of a change.
func (t *Tracker) advanceHost(h *host, version uint64) (isComplete bool) {
	h.appliedVersion = version
	isComplete = t.trimBacklog(h)
	return t.resumeWaiters(h) || isComplete
}

// RemoveHost takes a decommissioned host off every pending list.
func (t *Tracker) RemoveHost(hostID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h := t.getHost(hostID)
	h.isRemoved = true
	t.stopAwaiting(h)
	h.backlog = nil
	t.resumeWaiters(h)
}

// GetAppliedVersion returns the highest version that this tracker knows a host to have applied.
func (t *Tracker) GetAppliedVersion(hostID uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getHost(hostID).appliedVersion
}

// ListUnsatisfied returns the requirements that are not known to be satisfied.
func (t *Tracker) ListUnsatisfied(requirements []intent.Requirement) (unsatisfied []intent.Requirement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, requirement := range requirements {
		if !t.getHost(requirement.HostID).satisfies(requirement) {
			unsatisfied = append(unsatisfied, requirement)
		}
	}
	return unsatisfied
}

func (h *host) satisfies(requirement intent.Requirement) bool {
	return h.appliedVersion >= requirement.Version || h.isRemoved
}

// WaitUntilSatisfied reports whether all requirements were satisfied before ctx ended.
func (t *Tracker) WaitUntilSatisfied(ctx context.Context, requirements []intent.Requirement) bool {
	w := &waiter{requirements: requirements, done: make(chan struct{})}
	t.mutex.Lock()
	isDone := t.advanceWaiter(w)
	t.mutex.Unlock()
	if isDone {
		return true
	}
	select {
	case <-w.done:
		return true
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(w.requirements) == 0 {
		return true
	}
	delete(t.getHost(w.requirements[0].HostID).waiters, w)
	return false
}

func (t *Tracker) advanceWaiter(w *waiter) (isDone bool) {
	for ; len(w.requirements) > 0; w.requirements = w.requirements[1:] {
		if h := t.getHost(w.requirements[0].HostID); !h.satisfies(w.requirements[0]) {
			h.waiters[w] = struct{}{}
			return false
		}
	}
	close(w.done)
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
