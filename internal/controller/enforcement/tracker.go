// Package enforcement tracks which version each switch has applied. Acknowledgments do not go
// through Raft: every replica has a Tracker, and the trackers exchange what they observe.
//
// Invariants:
//   - A host's applied version is a lower bound of what its switch has durably applied, and never
//     decreases within one history. 0 means unknown. So "enforced" is correct from any one tracker,
//     however stale.
//   - Every applied version is one that this replica has applied, with the same hash.
//   - Only ConfirmVersions returns applied versions that are fit for an API reply.
//   - An acknowledgment takes only locks of its host's shard, and the applier takes none that a read holds.
package enforcement

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent/hashchain"
)

// A Tracker holds the applied version and the stream state of every host. It is safe for
// concurrent use.
type Tracker struct {
	transport   Transport
	replicaName string
	index       *pending.Index
	latency     *latencyRecorder
	history     atomic.Pointer[hashchain.Chain]
	floor       atomic.Pointer[Floor] // Nil until ObserveView. Writers hold mutex.

	unsentVersions versionBuffer
	flushSignal    chan struct{}
	flushTimer     *time.Timer
	isTimerSet     atomic.Bool
	// historySignal makes Run merge the deferred reports, if hasDeferred is set.
	historySignal chan struct{}
	hasDeferred   atomic.Bool
	pageReports   chan peerReport

	mutex           sync.Mutex
	streams         map[streamSource]*streamTable
	unclosedStreams map[uint64]streamHistory // By host id.
	deferred        []peerReport             // Their anchors are ahead of history.
	unsent          Report                   // What the next broadcast carries, beside unsentVersions.
	answers         []peerReport             // To queries; sent when the mutex is released.
	isForwarding    bool
	queries         map[uint64]chan peerReport
	lastQueryID     uint64
	// stallEndTime is that of the last keepalive that was overdue.
	keepaliveTime, stallEndTime time.Time
	relayExchange
	resendQueue
}

// NewTracker returns a tracker that knows no applied version.
func NewTracker(transport Transport, registerer prometheus.Registerer) *Tracker {
	t := &Tracker{
		transport:       transport,
		latency:         newLatencyRecorder(registerer),
		flushSignal:     make(chan struct{}, 1),
		flushTimer:      time.NewTimer(maxReportDelay),
		historySignal:   make(chan struct{}, 1),
		pageReports:     make(chan peerReport, replyQueueLength),
		streams:         map[streamSource]*streamTable{localSource: newStreamTable()},
		unclosedStreams: map[uint64]streamHistory{},
		relayExchange:   relayExchange{relayVersions: map[uint64]uint64{}},
		resendQueue:     newResendQueue(),
		queries:         map[uint64]chan peerReport{},
		lastQueryID:     rand.Uint64N(1 << 62), // A late reply to an earlier process must match no query.
	}
	t.index = pending.NewIndex(pending.Config{OnEnforced: t.latency.record, OnLocalHostsDone: t.flushAcknowledgments})
	t.history.Store(new(hashchain.Chain))
	return t
}

// SetReplicaName gives the name by which the other replicas know this one. It precedes HandleReport.
func (t *Tracker) SetReplicaName(name string) { t.replicaName = name }

// Index returns the index of pending versions, which has this tracker's applied versions.
func (t *Tracker) Index() *pending.Index { return t.index }

// Run exchanges reports with the other replicas, ends waits and samples the latency, until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { t.index.Run(ctx) })
	tasks.Go(func() { t.latency.run(ctx) })
	tasks.Go(func() { t.exchangePages(ctx) })
	t.sendReports(ctx)
}

// RecordAcknowledgment records that a switch connected to this replica has durably applied version.
func (t *Tracker) RecordAcknowledgment(hostID, version uint64) {
	// The report must have the version before the index asks for it to be sent.
	if version > t.index.GetAppliedVersion(hostID) {
		t.unsentVersions.addVersion(hostID, version)
		t.flushAfterDelay()
		t.index.RaiseAppliedVersion(hostID, version)
	}
}

// GetAppliedVersion returns the highest version that this tracker knows a host to have applied.
func (t *Tracker) GetAppliedVersion(hostID uint64) uint64 { return t.index.GetAppliedVersion(hostID) }

// DeleteUnregisteredHosts frees the memory of the hosts that the state lacks.
func (t *Tracker) DeleteUnregisteredHosts(isRegistered func(hostID uint64) bool) {
	t.index.DeleteUnregisteredHosts()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.unclosedStreams, func(hostID uint64, _ streamHistory) bool { return !isRegistered(hostID) })
}
