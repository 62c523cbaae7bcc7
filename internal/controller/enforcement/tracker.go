// Package enforcement tracks which version each switch has applied. Acknowledgments do not go
// through Raft: every replica has a Tracker, and the trackers exchange what they observe.
//
// Invariants:
//   - A host's applied version is a lower bound of what its switch has durably applied, and never
//     decreases within one history. 0 means unknown. So "enforced" is correct from any one tracker,
//     however stale.
//   - Every applied version is one that this replica has applied, with the same hash.
//   - Only ConfirmVersions returns applied versions that are fit for an API reply.
package enforcement

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A Tracker holds the applied version and the stream state of every host. It is safe for
// concurrent use.
type Tracker struct {
	transport   Transport
	replicaName string
	flushSignal chan struct{}
	flushTimer  *time.Timer

	mutex       sync.Mutex
	history     hashchain.Chain
	hosts       map[uint64]*host
	streams     map[streamSource]*streamTable
	deferred    []peerReport // Their anchors are ahead of history.
	unsent      Report       // What the next broadcast carries.
	answers     []peerReport // To queries; sent when the mutex is released.
	isTimerSet  bool
	isRelaying  bool
	latency     *latencyRecorder
	floor       *Floor // Nil until ObserveView.
	queries     map[uint64]chan peerReport
	lastQueryID uint64
}

type host struct {
	appliedVersion   uint64
	isRemoved        bool // Decommissioned: it satisfies every requirement.
	isLocal          bool // Its stream to this replica has StreamState_APPLYING.
	backlog          []backlogEntry
	waiters          map[*waiter]struct{}
	unclosedStream   *Stream
	hasStreamHistory bool // unclosedStream has been set.
}

// NewTracker returns a tracker that knows no applied version.
func NewTracker(transport Transport, registerer prometheus.Registerer) *Tracker {
	t := &Tracker{
		transport:   transport,
		flushSignal: make(chan struct{}, 1),
		flushTimer:  time.NewTimer(maxReportDelay),
		hosts:       map[uint64]*host{},
		streams:     map[streamSource]*streamTable{localSource: newStreamTable()},
		latency:     newLatencyRecorder(registerer),
		queries:     map[uint64]chan peerReport{},
		lastQueryID: rand.Uint64N(1 << 62), // A late reply to an earlier process must match no query.
	}
	return t
}

// SetReplicaName gives the name by which the other replicas know this one. It precedes HandleReport.
func (t *Tracker) SetReplicaName(name string) { t.replicaName = name }

func (t *Tracker) getOrAddHost(hostID uint64) *host {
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
	h := t.getOrAddHost(hostID)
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
	h := t.getOrAddHost(hostID)
	h.isRemoved = true
	for _, table := range t.streams {
		delete(table.byHostID, hostID)
	}
	t.clearBacklog(h)
	t.resumeWaiters(h)
}

// RegisterHost reverses RemoveHost, because a restore can register an id again.
func (t *Tracker) RegisterHost(hostID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getOrAddHost(hostID).isRemoved = false
}

// RetainHosts frees the memory of the hosts for which isRegistered returns false, unless a wait refers to them.
func (t *Tracker) RetainHosts(isRegistered func(hostID uint64) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unused := map[uint64]*host{}
	for hostID, h := range t.hosts {
		if !isRegistered(hostID) {
			unused[hostID] = h
		}
	}
	if len(unused) == 0 {
		return
	}
	for _, h := range t.hosts {
		for w := range h.waiters {
			for _, requirement := range w.requirements {
				delete(unused, requirement.HostID)
			}
		}
	}
	for hostID, h := range unused {
		t.clearBacklog(h)
		delete(t.hosts, hostID)
	}
}

// GetAppliedVersion returns the highest version that this tracker knows a host to have applied.
func (t *Tracker) GetAppliedVersion(hostID uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getAppliedVersion(hostID)
}

func (t *Tracker) getAppliedVersion(hostID uint64) uint64 {
	if h := t.hosts[hostID]; h != nil {
		return h.appliedVersion
	}
	return 0
}

// ListUnsatisfied returns the requirements that are not known to be satisfied.
func (t *Tracker) ListUnsatisfied(requirements []span.Requirement) (unsatisfied []span.Requirement) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, requirement := range requirements {
		if !t.getOrAddHost(requirement.HostID).satisfies(requirement) {
			unsatisfied = append(unsatisfied, requirement)
		}
	}
	return unsatisfied
}

// ListFirstUnsatisfied returns at most the first element of ListUnsatisfied, as a part of requirements.
func (t *Tracker) ListFirstUnsatisfied(requirements []span.Requirement) []span.Requirement {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, requirement := range requirements {
		if !t.getOrAddHost(requirement.HostID).satisfies(requirement) {
			return requirements[index : index+1]
		}
	}
	return nil
}

func (h *host) satisfies(requirement span.Requirement) bool {
	return h.appliedVersion >= requirement.Version || h.isRemoved
}
