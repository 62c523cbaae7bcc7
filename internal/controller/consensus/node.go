package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/platform/durable"
)

const storageRetryInterval = time.Second

// A Node is one replica's participation in consensus. It is safe for concurrent use.
type Node struct {
	config    Config
	directory *durable.Directory
	metrics   *metrics

	engine        atomic.Pointer[engine] // nil while the stored state is unusable.
	idleStatus    atomic.Pointer[Status] // The role and detail while engine is nil.
	membership    atomic.Pointer[Membership]
	confirmedTime atomic.Pointer[time.Time]
	commitProofs  commitProofSet
	// lastEngine provides the log state while engine is nil. Before the first engine, it holds only the readable stored state.
	lastEngine      atomic.Pointer[engine]
	completionIndex atomic.Uint64
	hasLevel4       atomic.Bool
	// snapshotErr is why the last snapshot could not be written, or nil. The log can still have preallocated space.
	snapshotErr atomic.Pointer[error]
	// commitProofGate tells when a restarted replica must accept all switches. Until then their handshakes would only delay
	// its recovery. It opens when the replica is current, when a voter's log state is overdue, when the stored state is
	// unusable, or after Config.CommitProofTimeout. The wait for commit proofs starts then, so the gate does not shorten it.
	commitProofGate gate
	// engineGate opens when the first engine has started.
	engineGate gate
	// isServingRelay is set during the transfer of a snapshot to a relay.
	isServingRelay atomic.Bool
	// lastRepairTime is that of the last successful repair. Only Run uses it.
	lastRepairTime time.Time

	// applyMutex serializes calls of the state machine. It is taken before an engine's mutex.
	applyMutex channelMutex
	// The state machine outlives engines, so it can be ahead of one that replays the log.
	stateClusterID, stateIndex uint64
	stateEpoch                 atomic.Pointer[uint64]      // nil until the state machine has a state.
	lastCommit                 atomic.Pointer[commitPoint] // nil until the first engine starts.
}

// A channelMutex is a mutex for a holder that may block. A wait for a sync.Mutex would stop the clock of package synctest.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// errLogEndsEarly is corruption that no checksum shows, so that no repair applies to it.
var errLogEndsEarly = fmt.Errorf("%w: the log ends", raftstore.ErrCorrupt)

// A fatalError ends Run.
type fatalError struct{ error }

// New locks the data directory, which Run releases, and registers the transport's handlers.
func New(config Config) (*Node, error) {
	config.CommitProofTimeout = cmp.Or(config.CommitProofTimeout, 2*time.Second)
	config.SnapshotEntryCount = cmp.Or(config.SnapshotEntryCount, 50_000)
	config.incrementTransactionCount = cmp.Or(config.incrementTransactionCount, defaultIncrementTransactionCount)
	if config.DiskHook == nil {
		config.DiskHook = func(DiskOperation) error { return nil }
	}
	if config.isDiskFull == nil {
		config.isDiskFull = raftstore.IsDiskFull
	}
	directory, err := durable.LockDirectory(config.Directory)
	if err != nil {
		return nil, err
	}
	n := &Node{config: config, directory: directory, commitProofGate: newGate(), engineGate: newGate(), applyMutex: make(channelMutex, 1)}
	n.idleStatus.Store(&Status{Role: RoleVerifying, Detail: "reading the data directory"})
	n.membership.Store(&Membership{})
	n.confirmedTime.Store(&time.Time{})
	n.metrics = newMetrics(n)

	peers := config.Transport
	peers.HandleMessage(transport.KindRaft, n.newRaftReceiver((*engine).handleMessage))
	peers.HandleMessage(transport.KindRetransmission, n.newRaftReceiver((*engine).batchRetransmission))
	peers.HandleMessage(transport.KindResignation, func(from string, _ []byte) { n.handlePeerLoss(from) })
	peers.HandleMessage(transport.KindProbe, n.handleProbe)
	peers.HandleMessage(transport.KindProbeEcho, n.handleProbeEcho)
	peers.HandleMessage(transport.KindLinkReport, n.handleLinkReport)
	peers.OnDisconnect(n.handlePeerLoss)
	peers.OnUnexpectedName(n.compareEpochs)
	peers.HandleTransfer(transport.KindSnapshot, n.serveSnapshot)
	peers.HandleCall(transport.KindSupersession, n.serveSupersession)
	handleCall(n, transport.KindLogState, n.serveLogState)
	handleCall(n, transport.KindJoin, n.serveJoin)
	return n, nil
}

// EnableLevel4 allows stored formats and messages that release 0.3.0 cannot read.
func (n *Node) EnableLevel4() { n.hasLevel4.Store(true) }

// Run participates in the cluster until ctx ends, and then transfers leadership. It returns
// ErrRemoved if the cluster no longer lists this replica.
func (n *Node) Run(ctx context.Context) error {
	defer n.directory.Close()
	defer n.idleStatus.Store(&Status{Role: RoleStopped, Detail: "shutting down"})
	defer time.AfterFunc(n.config.CommitProofTimeout, n.commitProofGate.open).Stop()
	if !n.hasPeerSeeds() {
		n.commitProofGate.open()
	}
	var err error
	hasJoined := false
	for ctx.Err() == nil {
		var fatal fatalError
		switch {
		case err == nil:
			err, hasJoined = n.runEngine(ctx, hasJoined), false
			n.commitProofGate.open()
		case errors.As(err, &fatal):
			return fatal.error
		case errors.Is(err, raftstore.ErrUnsupportedFormat):
			return err
		case isStateUnusable(err):
			n.setIdleStatus(RoleJoining, err)
			if replayErr := n.replaySupersededState(err); replayErr != nil {
				n.config.Logger.Warn("cannot read the superseded state for a backup", "error", replayErr)
			}
			hasJoined, err = n.joinCluster(ctx, err)
		default:
			n.setIdleStatus(RoleStorageFailed, err)
			_ = n.replayReadableState(err) // The status already reports the disk, and the next retry reads it again.
			err = n.waitForStorageRetry(ctx)
		}
	}
	return nil
}

func isStateUnusable(err error) bool {
	_, isSuspect := errors.AsType[*raftstore.SuspectError](err)
	return isSuspect || errors.Is(err, raftstore.ErrEmpty) || errors.Is(err, raftstore.ErrCorrupt) || errors.Is(err, raftstore.ErrCopied)
}

// runEngine runs one engine on the stored state. hasJoined means that this process just created it.
func (n *Node) runEngine(ctx context.Context, hasJoined bool) error {
	if err := n.prepareDirectory(); err != nil {
		return err
	}
	finishOpening := n.watchOpening()
	store, contents, load, err := n.openStore()
	finishOpening(err != nil)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := n.checkContents(contents); err != nil {
		return errors.Join(err, contents.Snapshot.Close())
	}
	e, err := newEngine(n, store, contents)
	if err != nil {
		return fatalError{err}
	}
	e.initialLoad = load
	e.isVerified, e.isFirstStart = hasJoined, contents.Term == bootstrapTerm && !n.hasPeerSeeds()
	e.recordCommit()
	err = e.run(ctx)
	e.recordCommit()
	if suspicion, isSuspect := errors.AsType[*raftstore.SuspectError](err); isSuspect {
		if markErr := raftstore.MarkSuspect(n.directory, *suspicion); markErr != nil {
			n.config.Logger.Error("cannot mark the stored state as suspect", "error", markErr)
		} else if suspicion.Retirement != nil {
			n.lastEngine.Store(nil)
			n.loadStoredLogState()
		}
	}
	if errors.Is(err, ErrDiverged) {
		// The state machine holds entries that the cluster lacks, and only a restart clears it.
		n.lastEngine.Store(nil)
		return fatalError{err}
	}
	if snapshotErr := n.snapshotErr.Load(); snapshotErr != nil && errors.Is(err, *snapshotErr) {
		return cmp.Or(n.waitForFreeSpace(ctx, err), err)
	}
	return err
}

// waitForFreeSpace keeps RoleStorageFailed, with cause, while the disk is full. An append to the preallocated log would
// not test that. The store must stay open meanwhile, because closing it frees a segment that opening it allocates again.
func (n *Node) waitForFreeSpace(ctx context.Context, cause error) (err error) {
	for err == nil && ctx.Err() == nil && n.config.isDiskFull(n.directory) {
		n.setIdleStatus(RoleStorageFailed, cause)
		err = n.waitForStorageRetry(ctx)
	}
	return err
}

// prepareDirectory recreates a deleted directory, unless the replica could not start from it again.
func (n *Node) prepareDirectory() error {
	for _, path := range n.config.RequiredPaths {
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the replica could not start again: %w", err)
		}
	}
	return n.directory.Recreate()
}

func (n *Node) hasPeerSeeds() bool { return len(n.config.Seeds) > 1 }

// checkContents compares the stored state with the configuration, which has another file as its source.
func (n *Node) checkContents(contents raftstore.Contents) error {
	name := n.config.Transport.Name()
	if owner, found := contents.Snapshot.Membership.FindByID(contents.ID); found && owner.Name != name {
		return fmt.Errorf("%w: it belongs to replica %q, expected %q", raftstore.ErrCopied, owner.Name, name)
	}
	if n.hasPeerSeeds() && contents.Snapshot.Term == bootstrapTerm && !slices.ContainsFunc(contents.Entries, isMembershipChange) {
		return fmt.Errorf("%w before the replicas at %v were added", errLogEndsEarly, n.config.Seeds)
	}
	return n.checkEpoch(contents.Snapshot.Epoch)
}

// ReadAppliedState calls read while the state machine is at index of the log of clusterID. Both are 0 until it has a state.
func (n *Node) ReadAppliedState(read func(clusterID, index uint64)) {
	n.applyMutex.Lock()
	defer n.applyMutex.Unlock()
	read(n.stateClusterID, n.stateIndex)
}

func (n *Node) setIdleStatus(role Role, cause error) {
	status := Status{Role: role, Detail: cause.Error()}
	if *n.idleStatus.Swap(&status) != status {
		n.config.Logger.Warn("replica does not participate in consensus", "role", role, "reason", cause)
	}
}

// getEngine returns the running engine, or an error that wraps ErrRefused.
func (n *Node) getEngine() (*engine, error) {
	if e := n.engine.Load(); e != nil {
		return e, nil
	}
	status := n.idleStatus.Load()
	return nil, fmt.Errorf("%w: replica %q is in state %s", ErrRefused, n.config.Transport.Name(), status.Role)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
