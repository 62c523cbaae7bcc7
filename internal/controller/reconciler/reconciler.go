// Package reconciler keeps the tables of the switches that are connected to one replica equal to
// their targets.
//
// Invariants:
//   - A session is attached under the same lock that serializes Publish, so its resync target followed by
//     what its cursors pass is the current target, without a gap or an overlap.
//   - A shard takes whole transactions, and a delta moves all cursors of a session to the shard's version. So a
//     switch's versions are never reordered and a transaction is never split.
//   - A session has at most one delta in flight and no queue, and no write blocks. So a slow switch holds
//     bounded memory, causes no additional work and delays no other.
//   - Only the acknowledgment of the delta in flight advances a host's applied version, and not while
//     the host has a machine fault or the stream is unverified.
//
// Lock order: the source's lock, that of the logs, a shard's, the tracker's.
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

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/resync"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

var errResyncRequired = errors.New("a resync is required")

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
	// ReadHost is ReadTarget without Target.Segments, which a restarted replica may have yet to compile. Publish can run meanwhile.
	ReadHost(hostID uint64, read func(Target) error) error
	// CheckSupersession returns an error once a restore has discarded this replica's history. ReadTarget then fails too.
	CheckSupersession() error
	// WaitCurrent returns nil once ReadTarget includes everything committed before the call.
	WaitCurrent(ctx context.Context) error
	// GetConfirmedTime returns an instant before which every committed version has been published.
	GetConfirmedTime() time.Time
	// GetQuorumContactTime returns when the replica last had messages from a majority of the voters.
	GetQuorumContactTime() time.Time
	// HasLeader reports whether the replica knows a leader.
	HasLeader() bool
	// HasCompleteReports reports whether the replica is current, and the tracker has the unclosed streams of the reachable replicas.
	HasCompleteReports() bool
	// VerifyCommitProof returns an error that wraps ErrDiverged if the cluster lacks the proven version. It waits for a
	// quorum only if this replica has not applied that version.
	VerifyCommitProof(ctx context.Context, commitProof []byte) error
	// ObserveCommitProof is that method of acceptor.Replica.
	ObserveCommitProof(commitProof []byte) (isHandled bool)
	// IsRetired reports whether GetRegistration would return Retired for a Hello with these fields. It has no other effect.
	IsRetired(machine intent.Machine, version uint64, commitProof []byte) bool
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
	Source  Source
	Tracker *enforcement.Tracker
	TLS     *tls.Config
	// Credentials are those of TLS.
	Credentials *pki.Credentials
	Authority   *pki.Authority
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
	Process     acceptor.Process
}

// A Reconciler serves switch streams.
type Reconciler struct {
	config           Config
	metrics          *metrics
	startTime        time.Time // The origin of the times that are kept as offsets.
	acceptor         *acceptor.Acceptor
	planner          *resync.Planner
	resyncTransfers  resync.Budget
	chunkPermits     chan *chunkPermit
	isIsolated       atomic.Bool
	isClusterLagging atomic.Bool
	// peerOverdueDuration is the latest result of Tracker.GetOverdueDuration.
	peerOverdueDuration atomic.Int64
	isStopping          atomic.Bool
	connections         sync.Map // The keys are the open *queuedConnection values.

	store             logStore
	congestedNetworks atomic.Pointer[map[uint64]bool]
	relayCongestion   atomic.Pointer[map[uint64]bool]
	shards            [shardCount]*shard
	// hasCompleteReports is set once Source.HasCompleteReports has returned true.
	hasCompleteReports atomic.Bool

	balance      balanceState
	remoteProbes remoteProbeLimiters
	// leaderLossTime is zero unless the replica lags without a leader. Only updateLag uses it.
	leaderLossTime time.Time

	// Only updateLag uses startup.
	startup startupObserver
	storm   stormDetector
	// isInStorm belongs to the maintenance goroutine.
	isInStorm bool

	mutex    sync.Mutex          // Guards standbys.
	standbys map[uint64]*session // By host id: the connection that awaits a Hello.

	// heartbeatResumeOffset is a time since startTime.
	heartbeatResumeOffset atomic.Int64
}

// New returns a reconciler without sessions.
func New(config Config) *Reconciler {
	r := &Reconciler{
		config:          config,
		metrics:         newMetrics(config.Registerer),
		startTime:       time.Now(),
		planner:         resync.NewPlanner(),
		resyncTransfers: resync.NewBudget(),
		remoteProbes:    newRemoteProbeLimiters(),
		chunkPermits:    newChunkPermits(),
		store:           logStore{logs: updatelog.Store{}, loads: loadTable{}, backlog: backlog{sizes: map[uint64]int{}}},
		standbys:        map[uint64]*session{},
	}
	r.acceptor = newAcceptor(r)
	for index := range r.shards {
		r.shards[index] = newShard(r)
	}
	return r
}

// Serve accepts switch streams from a TCP listener until ctx ends.
func (r *Reconciler) Serve(ctx context.Context, listener net.Listener) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, d := range r.shards {
		defer d.loop.Close()
		group.Go(func() { d.runSender(ctx) })
		group.Go(func() { d.runTimers(ctx) })
	}
	group.Go(func() { r.runMaintenance(ctx) })
	group.Go(func() { r.runProcessChecks(ctx) })
	admissionLoop := tcp.NewLoop(func() {})
	defer admissionLoop.Close()
	listener = admissionLoop.WrapListener(listener)
	r.acceptConnections(ctx, listener)
}

// CheckRegistration closes a host's stream unless it was opened for tunnelAddress.
func (r *Reconciler) CheckRegistration(hostID uint64, tunnelAddress netip.AddrPort) {
	d := r.getShard(hostID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if history := d.processes[hostID]; history != nil && history.tunnelAddress != tunnelAddress {
		delete(d.processes, hostID)
	}
	if s := d.attached[hostID]; s != nil {
		if err := s.checkRegistration(tunnelAddress); err != nil {
			d.closeSession(s, err)
		}
	}
}

// CheckFeatureLevel rejects the attached switches that do not support the cluster's new level.
func (r *Reconciler) CheckFeatureLevel(level int) {
	for d := range r.lockEachShard() {
		for _, s := range d.attached {
			if err := checkFeatureLevel(s.featureLevel, level); err != nil && !s.isHeld {
				d.closeSession(s, fmt.Errorf("%w: %w", errIncompatible, err))
			}
		}
	}
}
