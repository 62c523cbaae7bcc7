// Package replica assembles one controller replica: committed commands flow from the consensus
// log through the intent state and the compiler to the reconciler.
// The packages status, diagnostics and restore read a Replica for the API.
//
// Lock order: Replica.mutex, then the reconciler's lock, then the tracker's.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/historystore"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica/agreement"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/pki"
)

// handoverTimeout bounds how long a stopping replica waits for its switches to move.
const handoverTimeout = 2 * time.Second

// Config configures a Replica.
type Config struct {
	// Consensus needs only Directory, Seeds and tuning fields. Open sets the others.
	Consensus consensus.Config
	// HistoryDirectory holds the history from feature level 4. The default is beside Consensus.Directory.
	HistoryDirectory string
	Credentials      *pki.Credentials
	Authority        *pki.Authority
	// CertificateLifetime is that of renewed host certificates; 0 means pki.DefaultLifetime.
	CertificateLifetime time.Duration
	// Network dials the peers. The default is tcp.System.
	Network tcp.Network
	// GetDescriptorLimit replaces the process's limit of open files, unless it is nil.
	GetDescriptorLimit func() int
	// The listeners accept plain TCP connections. Run closes them.
	PeerListener, SwitchListener net.Listener
	Registerer                   prometheus.Registerer
	Logger                       *slog.Logger
}

// A Replica is safe for concurrent use.
type Replica struct {
	config       Config
	transport    *transport.Transport
	node         *consensus.Node
	tracker      *enforcement.Tracker
	reconciler   *reconciler.Reconciler
	commitProofs *commitProofCodec
	agreement    *agreement.Monitor
	machines     *machineMonitor
	preparer     *preparer
	history      *historystore.Store

	// maxFeatureLevel is the level that the replica reports to the others.
	maxFeatureLevel       int
	hasFormerSwitchDialed atomic.Bool
	// lastEvictedScopeVersion repeats that of the state, for readers without the lock.
	lastEvictedScopeVersion atomic.Uint64
	// earlyMachines maps a host id to the intent.Machine that dialed before the state was loaded.
	earlyMachines sync.Map
	// quorumReportTime is when HasCompleteReports first had the reports of the leader or of a majority.
	quorumReportTime   time.Time
	firstConfirmedTime atomic.Pointer[time.Time]

	reads readQueues

	mutex           sync.RWMutex
	state           *intent.State
	stateGeneration uint64 // It increases when state is replaced.
	compiler        *compiler.Compiler
	costs           costMeter
	publisher       publisher
	commitProof     []byte        // Of the state's version.
	versionChanged  chan struct{} // Closed and replaced when the version rises.
	summary         atomic.Pointer[StateSummary]
}

// Open locks the data directory. The replica answers nothing before Run.
func Open(config Config) (*Replica, error) {
	r := &Replica{
		config:          config,
		commitProofs:    newCommitProofCodec(config.Authority),
		state:           intent.NewState(),
		stateGeneration: 1,
		maxFeatureLevel: intent.MaxFeatureLevel,
		versionChanged:  make(chan struct{}),
	}
	r.initializeReadQueues()
	r.compiler = compiler.New(r.state)
	r.transport = transport.New(transport.Config{
		Listener: config.PeerListener, Network: config.Network, Address: config.PeerListener.Addr().String(),
		Credentials: config.Credentials, Logger: config.Logger,
	})
	r.tracker = newTracker(r)
	var err error
	r.agreement, err = agreement.NewMonitor(agreement.Config{
		Directory: config.Consensus.Directory, Peers: r.transport, GetHashChain: r.GetHashChain, GetLastCommitTime: r.getLastCommitTime,
		Registerer: config.Registerer, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	r.machines = newMachineMonitor(r)
	r.preparer = newPreparer(r)
	r.history = r.newHistoryStore()
	r.reconciler = reconciler.New(reconciler.Config{
		Source: targetSource{r}, Tracker: r.tracker, Authority: config.Authority,
		TLS: config.Credentials.NewPublicServerConfig(tls.RequireAndVerifyClientCert), Credentials: config.Credentials,
		Registerer: config.Registerer, Logger: config.Logger,
		Process: acceptor.Process{
			GetDescriptorLimit: config.GetDescriptorLimit, IsStarting: r.isStarting, HasRelays: r.hasRunningRelay,
			GetStartupDone: func() <-chan struct{} { return r.node.StartupDone() },
		},
	})
	r.publisher = publisher{r}
	r.transport.HandleTransfer(transport.KindDiagnostics, r.handleForwardedQuery)
	r.transport.HandleCall(transport.KindFeatureLevel, r.handleFeatureLevelCall)

	nodeConfig := config.Consensus
	nodeConfig.Transport, nodeConfig.StateMachine = r.transport, stateMachine{r}
	nodeConfig.Registerer, nodeConfig.Logger = config.Registerer, config.Logger
	nodeConfig.OnSnapshotRequest = r.agreement.RecordSnapshotRequest
	nodeConfig.GetCommandSize = intent.GetUncompressedSize
	nodeConfig.OnSupersession = r.reconciler.ResetConnections
	if r.node, err = consensus.New(nodeConfig); err != nil {
		return nil, err
	}
	r.agreement.SetNode(r.node)
	return r, nil
}

// Run serves peers and switches until consensus fails or ctx ends. In that case it first hands over its switches, and
// then its leadership.
func (r *Replica) Run(ctx context.Context) error {
	serviceCtx, stopServices := context.WithCancel(context.WithoutCancel(ctx))
	defer stopServices()
	nodeCtx, stopNode := context.WithCancel(serviceCtx)
	defer stopNode()
	group, nodeCtx := errgroup.WithContext(nodeCtx)
	group.Go(func() error { return r.transport.Run(serviceCtx) })
	group.Go(func() error {
		defer stopServices()
		return r.node.Run(nodeCtx)
	})
	var services sync.WaitGroup
	defer services.Wait()
	services.Go(func() {
		defer stopNode()
		select {
		case <-ctx.Done():
			handoverCtx, cancel := context.WithTimeout(nodeCtx, handoverTimeout)
			defer cancel()
			r.reconciler.HandOverSwitches(handoverCtx)
		case <-nodeCtx.Done():
		}
	})
	services.Go(func() { r.tracker.Run(serviceCtx) })
	services.Go(func() { r.reconciler.Serve(serviceCtx, r.config.SwitchListener) })
	services.Go(func() { r.runMaintenance(serviceCtx) })
	services.Go(func() { r.raiseReplayOnlyState(serviceCtx) })
	services.Go(func() { r.agreement.Run(serviceCtx) })
	services.Go(func() { r.machines.run(serviceCtx) })
	services.Go(func() { r.runHistoryStore(serviceCtx) })
	return group.Wait()
}

// Consensus returns the Raft node, for membership and status.
func (r *Replica) Consensus() *consensus.Node { return r.node }

// FairQueue returns the accounts to which the applier charges its work.
func (r *Replica) FairQueue() *admission.FairQueue { return &r.costs.fairQueue }

// IsCongested reports whether a network changes faster than this replica can send the changes to its switches.
func (r *Replica) IsCongested(networkID uint64) bool { return r.reconciler.IsCongested(networkID) }

// HasCongestion reports whether IsCongested may hold for any network.
func (r *Replica) HasCongestion() bool { return r.reconciler.HasCongestion() }

// Transport returns the connection to the other replicas. Register handlers before Run.
func (r *Replica) Transport() *transport.Transport { return r.transport }

// Tracker returns the acknowledgments and streams that this replica knows.
func (r *Replica) Tracker() *enforcement.Tracker { return r.tracker }

// DetectStall returns the time at which the latest stall of this replica was noticed, or zero.
func (r *Replica) DetectStall() time.Time { return r.agreement.DetectStall(time.Now()) }

// CheckReady returns nil if the replica can serve a linearizable read.
func (r *Replica) CheckReady(ctx context.Context) error {
	return cmp.Or(r.node.WaitCurrent(ctx), r.agreement.CheckAgreement())
}

// CheckAgreement returns a consensus.ErrRefused while the replicas' states differ and no majority confirms this one's.
func (r *Replica) CheckAgreement() error { return r.agreement.CheckAgreement() }

// Read calls read with a state that includes every change committed before the call. Commits wait
// until read returns.
func (r *Replica) Read(ctx context.Context, read func(*intent.State) error) (err error) {
	if err = r.CheckReady(ctx); err == nil {
		r.ReadLocal(func(state *intent.State) { err = read(state) })
	}
	return err
}

// ReadSegments is ReadLocal for a function that also reads the state's compiled segments.
func (r *Replica) ReadSegments(read func(*intent.State, *compiler.Compiler)) {
	r.ReadLocal(func(state *intent.State) { read(state, r.compiler) })
}

// Version returns the last version that this replica has applied.
func (r *Replica) Version() (version uint64) {
	r.ReadLocal(func(state *intent.State) { version = state.Version() })
	return version
}

// GetHashChain returns the last version that this replica has applied, with the hashes up to it.
func (r *Replica) GetHashChain() (chain intent.HashChain) {
	r.ReadLocal(func(state *intent.State) { chain = state.HashChain() })
	return chain
}

// WaitForVersion returns nil once this replica has applied version.
func (r *Replica) WaitForVersion(ctx context.Context, version uint64) error {
	for {
		var current uint64
		var changed <-chan struct{}
		r.ReadLocal(func(state *intent.State) { current, changed = state.Version(), r.versionChanged })
		if current >= version {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Commit returns the version of command once a majority has stored it and this replica has applied it.
func (r *Replica) Commit(ctx context.Context, command intent.Command) (version uint64, err error) {
	return commitEntry[uint64](ctx, r, &command)
}

// DryRunAtVersion validates command against the latest version. It returns the hosts that command would affect, and that version.
func (r *Replica) DryRunAtVersion(ctx context.Context, command intent.Command) (affectedHosts []string, version uint64, err error) {
	if err := r.CheckReady(ctx); err != nil {
		return nil, 0, err
	}
	fork, affectedHosts, err := r.dryRunOnFork(&command)
	if fork != nil {
		return affectedHosts, fork.Version(), err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.costs.submitCharge(r.costs.measureCommand(r.state, &command, func() bool {
		affectedHosts, err = r.state.DryRun(&command)
		return false
	}))
	return affectedHosts, r.state.Version(), err
}

// CaptureSnapshot returns this replica's state at its last applied version.
func (r *Replica) CaptureSnapshot() *intent.Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.discardStoredHistory()
	return r.state.Snapshot()
}
