// Package reconciler keeps the tables of the switches that are connected to one replica equal to
// their targets.
//
// Invariants:
//   - A session is attached under the same lock that serializes Publish, so its resync target
//     followed by its queue is the current target, without a gap or an overlap.
//   - A delta takes a session's whole queue, and a transaction is queued atomically. So a switch's
//     versions are never reordered and a transaction is never split.
//   - A session has at most one delta in flight and a bounded queue, and no write blocks. So a
//     slow switch holds bounded memory and delays no other.
//   - Only the acknowledgment of the delta in flight advances a host's applied version, and not while
//     the host has a machine fault or the stream is unverified.
package reconciler

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	senderCount = 4
	// A session whose queue exceeds either limit is closed, and its switch resyncs by difference. The size omits the
	// largest update, which a resync would have to send too.
	maxQueueLength = 16384
	maxQueueSize   = 32 << 20
)

var (
	errQueueOverflow  = errors.New("the switch fell behind by more than the queue limit")
	errResyncRequired = errors.New("a resync is required")
)

// A Target is what one host's switch must install.
type Target struct {
	Version     uint64
	CommitProof []byte
	Segments    []*flowtable.EntrySet
	// TunnelAddress is the registered address. It is invalid if the host is not registered.
	TunnelAddress netip.AddrPort
	// EnrolledVersion is that of the host's last enrollment, or of its creation. It is 0 only if the host is not registered.
	EnrolledVersion uint64
	// Installation has version 0 if none is recorded. HasEnrolledAgain is set if a repeated enrollment follows that version.
	Installation     intent.Installation
	HasEnrolledAgain bool
	// IsHeld forbids sending any delta, because a restore awaits the operator's release.
	IsHeld       bool
	FeatureLevel int
}

// Source is the replica whose committed state the reconciler distributes.
type Source interface {
	// ReadTarget calls read while no call to Publish can run.
	ReadTarget(hostID uint64, read func(Target) error) error
	// CheckSupersession returns an error once a restore has discarded this replica's history. ReadTarget then fails too.
	CheckSupersession() error
	// WaitCurrent returns nil once ReadTarget includes everything committed before the call.
	WaitCurrent(ctx context.Context) error
	// GetConfirmedTime returns an instant before which every committed version has been published.
	GetConfirmedTime() time.Time
	// GetQuorumContactTime returns when the replica last had messages from a majority of the voters.
	GetQuorumContactTime() time.Time
	// HasCompleteReports reports whether the replica is current, and the tracker has the unclosed streams of the reachable replicas.
	HasCompleteReports() bool
	// VerifyCommitProof returns an error that wraps ErrDiverged if the cluster lacks the proven version. It waits for a
	// quorum only if this replica has not applied that version.
	VerifyCommitProof(ctx context.Context, commitProof []byte) error
	// GetRegistration judges the machine that sent hello by this replica's state, which may be stale.
	GetRegistration(machine intent.Machine, hello *protocol.Hello) Registration
	// HasUnfencedHost reports whether this replica's state has an unfenced host at tunnelAddress.
	HasUnfencedHost(tunnelAddress netip.AddrPort) bool
	// ReportMachineFault and ReportTakeover commit their arguments in the background. fault.Version defaults to the latest.
	ReportMachineFault(fault intent.MachineFault)
	ReportTakeover(hostID, processID uint64)
	// CommitMachineFaults is ReportMachineFault, but returns nil only once the state has or refuses each machine fault.
	CommitMachineFaults(ctx context.Context, faults ...intent.MachineFault) error
	// CommitInstallation makes installationID the host's installation, with a version that no stored table has yet.
	CommitInstallation(ctx context.Context, host pki.Identity, installationID uint64) error
	// ForwardQuery is QuerySwitch on another replica.
	ForwardQuery(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
		*protocol.DiagnosticResponse, error)
	// ListSwitchAddresses returns the stream address of each replica, by the tracker's replica names.
	ListSwitchAddresses() map[string]string
	// RenewCertificate signs a request of a host that is still registered.
	RenewCertificate(ctx context.Context, host pki.Identity, requestPEM []byte) (certificatePEM []byte, err error)
}

// Config holds the dependencies of a Reconciler.
type Config struct {
	Source     Source
	Tracker    *enforcement.Tracker
	TLS        *tls.Config
	Authority  *pki.Authority
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// A Reconciler serves switch streams.
type Reconciler struct {
	config       Config
	metrics      *metrics
	handshakes   handshakeLimiter
	chunkPermits chan struct{}
	isIsolated   atomic.Bool
	isStopping   atomic.Bool
	connections  sync.Map // The keys are the open *queuedConnection values.

	mutex       sync.Mutex // Also guards the mutable fields of every session.
	version     uint64     // Of the last published change, or of a later target.
	commitProof []byte
	sessions    map[*session]struct{}            // Every stream that has sent its Hello.
	attached    map[uint64]*session              // By host id: the stream that may acknowledge for the host.
	standbys    map[uint64]*session              // By host id: the connection that awaits a Hello.
	forgotten   map[intent.Machine]*session      // The streams of unregistered machines that keep their tables.
	processes   map[uint64]*processHistory       // By host id.
	faults      map[uint64][]intent.MachineFault // Of registered hosts, by id.
	scheduler   *scheduler
	loads       loadTable
	// hasCompleteReports is set once Source.HasCompleteReports has returned true.
	hasCompleteReports bool
	// rejectionTimes holds, by host id, when each rejection that the tracker shows was last repeated.
	rejectionTimes map[uint64]time.Time
}

// New returns a reconciler without sessions.
func New(config Config) *Reconciler {
	config.TLS = pki.WithoutExpiryCheck(config.TLS)
	return &Reconciler{
		config:       config,
		metrics:      newMetrics(config.Registerer),
		handshakes:   newHandshakeLimiter(),
		chunkPermits: newChunkPermits(),
		sessions:     map[*session]struct{}{},
		attached:     map[uint64]*session{},
		standbys:     map[uint64]*session{},
		forgotten:    map[intent.Machine]*session{},
		processes:    map[uint64]*processHistory{},
		scheduler:    newScheduler(),
		loads:        loadTable{},

		rejectionTimes: map[uint64]time.Time{},
	}
}

// Serve accepts switch streams from a TCP listener until ctx ends.
func (r *Reconciler) Serve(ctx context.Context, listener net.Listener) {
	var group sync.WaitGroup
	defer group.Wait()
	for range senderCount {
		group.Go(func() { r.runSender(ctx) })
	}
	group.Go(func() { r.runMaintenance(ctx) })
	group.Go(func() { r.runProcessChecks(ctx) })
	group.Go(func() { r.runProgressPolls(ctx) })
	r.acceptConnections(ctx, listener)
}

// Publish queues consecutive changes for the switches that they affect. commitProof is that of the last.
func (r *Reconciler) Publish(changes []Change, commitProof []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for i := range changes {
		r.version, r.commitProof = changes[i].Version, commitProof
		r.enqueueChange(&changes[i], now)
	}
	r.scheduler.wakeSender(now)
}

func (r *Reconciler) enqueueChange(change *Change, now time.Time) {
	r.config.Tracker.TrackChange(change.Version, change.hostIDs)
	class := r.loads.addChange(change.networkID, len(change.hostIDs), change.byteCount, now)
	if class == classWide && change.IsPaced {
		class = classPaced
	}
	hostIDs := change.hostIDs
	for i := range change.deliveries {
		delivery := &change.deliveries[i]
		for _, hostID := range hostIDs[:delivery.hostCount] {
			if s := r.attached[hostID]; s != nil && !s.isHeld && !s.hasOverflowed {
				r.scheduler.requestDelta(s, class, now)
				r.enqueueUpdate(s, &delivery.update)
			}
		}
		hostIDs = hostIDs[delivery.hostCount:]
	}
}

func (r *Reconciler) enqueueUpdate(s *session, update *flowtable.Update) {
	s.queue = append(s.queue, update.Encoded)
	s.queueSize += len(update.Encoded)
	s.targetDigest = s.targetDigest.Add(update.DigestChange)
	s.maxUpdateSize = max(s.maxUpdateSize, len(update.Encoded))
	if len(s.queue) <= maxQueueLength && s.queueSize-s.maxUpdateSize <= maxQueueSize {
		return
	}
	r.metrics.queueOverflows.Inc()
	s.queue, s.hasOverflowed = nil, true
	// A transfer is completed first. Otherwise a switch on a slow link would restart it indefinitely.
	if !s.isTransferring {
		r.closeSession(s, errQueueOverflow)
	}
}

// RequestDeltas advances every switch to the published version. It is for a version that awaits hosts whose tables
// it does not change. Other changes overtake these deltas.
func (r *Reconciler) RequestDeltas() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, s := range r.attached {
		if !s.isHeld && s.sentVersion < r.version {
			r.scheduler.requestDelta(s, classWide, now)
		}
	}
	r.scheduler.wakeSender(now)
}

// CheckRegistration closes a host's stream unless it was opened for tunnelAddress.
func (r *Reconciler) CheckRegistration(hostID uint64, tunnelAddress netip.AddrPort) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if history := r.processes[hostID]; history != nil && history.tunnelAddress != tunnelAddress {
		delete(r.processes, hostID)
	}
	if s := r.attached[hostID]; s != nil {
		if err := s.checkRegistration(tunnelAddress); err != nil {
			r.closeSession(s, err)
		}
	}
}

// CheckFeatureLevel rejects the attached switches that do not support the cluster's new level.
func (r *Reconciler) CheckFeatureLevel(level int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.attached {
		if err := checkFeatureLevel(s.featureLevel, level); err != nil && !s.isHeld {
			r.closeSession(s, fmt.Errorf("%w: %w", errIncompatible, err))
		}
	}
}

// ResyncAll closes every attached stream. It is for targets that changed other than by Publish.
func (r *Reconciler) ResyncAll(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.attached {
		r.closeSession(s, fmt.Errorf("%w: %w", errResyncRequired, cause))
	}
}

// closeSession ends s's right to acknowledge at once. Its goroutine then closes the connection.
func (r *Reconciler) closeSession(s *session, cause error) {
	status := streamStatus{detail: cause.Error()}
	if isRejection(cause) {
		status.state = enforcement.StreamState_REJECTED
	}
	switch attached := r.attached[s.host.ID]; {
	case attached == s:
		status.isClosed = r.recordStreamEnd(s, cause)
		r.setStatus(s, status)
		delete(r.attached, s.host.ID)
		r.metrics.switches.Set(float64(len(r.attached)))
	case attached == nil && errors.Is(cause, errCertificateExpired):
		r.reportStatus(s, status)
	}
	if r.forgotten[s.getMachine()] == s {
		delete(r.forgotten, s.getMachine())
	}
	delete(r.sessions, s)
	r.scheduler.removeSession(s)
	s.queue = nil
	s.cancel(cause)
}
