package consensus

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/health"
	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
)

// Timeouts count ticks, which a stalled process skips, so that its own stall does not expire them.
const (
	tickInterval = health.TickInterval
	// A follower campaigns after electionTicks to 2*electionTicks-1 ticks without a leader, unless
	// package health was faster. An electionBackoff multiplies both timeouts.
	electionTicks = health.ElectionTicks
	// Requests and membership changes that Raft may have dropped are repeated every retryTicks.
	retryTicks = 2
	// maxQuorumTimeoutTicks bounds how long slow confirmations delay the detection of a lost quorum.
	maxQuorumTimeoutTicks = int(10 * time.Second / tickInterval)
)

// maxMessageSize limits the bytes of entries in an append message that has more than one.
const maxMessageSize = 256 << 10

var errStopped = errors.New("replica stopped participating in consensus")

// An engine is one Raft participant. It has no event loop: the goroutine that has an input steps
// Raft under the mutex and queues the output for the transport, the log writer and the applier.
type engine struct {
	node      *Node
	transport *transport.Transport
	logger    *slog.Logger
	store     *raftstore.Store
	log       memoryLog

	id, clusterID, epoch uint64
	// nonce distinguishes this engine's proposals and reads from those of its predecessors.
	nonce uint64

	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	intake    intake
	isLeader  atomic.Bool // Follows role.
	hasQuorum atomic.Bool // Status.HasQuorum after the last update.
	// Guarded by node.applyMutex.
	applier          applier
	snapshotPauseEnd time.Time
	initialLoad      snapshotLoad

	mutex sync.Mutex
	raft  *raft.RawNode
	// state, role and leaderID equal Raft's whenever the mutex is free.
	state    raftstore.State
	role     raft.StateType
	leaderID uint64
	applied  Position
	// members matches Raft's configuration. latestMembers can come from a peer.
	members, latestMembers Membership
	routes                 map[uint64]Member         // By Raft id.
	followers              map[uint64]*followerState // By Raft id.
	links                  map[string]*linkState     // By name.
	tickCount              uint64
	lastResponse           appendResponse
	health                 health.State
	backoff                electionBackoff
	// deferredPreVote is the last request that Raft ignored because this replica still had a leader.
	deferredPreVote *raftpb.Message
	// leaderTerm is the last term in which a leader was known.
	leaderTerm uint64
	// isTransferringLeadership is set when the engine has selected its successor. It stops after that transfer.
	isTransferringLeadership bool
	// previousSnapshotIndex is that of the last snapshot that this engine saved.
	previousSnapshotIndex uint64
	sendBuffer            [64 << 10]byte

	writeQueue
	applyQueue
	proposalQueue
	appendBatcher
	readQueue
	verification
	snapshotTransfer
	promotion
	relayQueue
}

func newEngine(n *Node, store *raftstore.Store, contents raftstore.Contents) (*engine, error) {
	e := &engine{
		node: n, transport: n.config.Transport, logger: n.config.Logger, store: store,
		log: memoryLog{raft.NewMemoryStorage()},
		id:  contents.ID, clusterID: contents.Snapshot.ClusterID, epoch: contents.Snapshot.Epoch,
		nonce: rand.Uint64(), state: contents.State, followers: map[uint64]*followerState{},
		writeQueue:    writeQueue{writerWake: make(chan struct{}, 1), storedCommit: contents.Commit},
		applyQueue:    applyQueue{applierWake: make(chan struct{}, 1), cachedIndex: getEndPosition(contents.Snapshot, contents.Increments).Index},
		proposalQueue: proposalQueue{proposals: map[uint64]*proposal{}},
		links:         map[string]*linkState{},
		relayQueue:    relayQueue{relayWake: make(chan struct{}, 1)},
		verification:  newVerification(contents),
	}
	e.ctx, e.stop = context.WithCancelCause(context.Background())
	hardState := &raftpb.HardState{Term: new(contents.Term), Vote: new(contents.Vote), Commit: new(contents.Commit)}
	if err := errors.Join(e.adoptSnapshot(contents.Snapshot), e.log.Append(contents.Entries), e.log.SetHardState(hardState)); err != nil {
		return nil, err
	}
	n.publishMembership(e.members)
	var err error
	e.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        e.id,
		Storage:                   e.log,
		Logger:                    newRaftLogger(e.logger),
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageSize,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          16 << 20,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 4 * maxCommandSize,
	})
	return e, err
}

// run makes the engine serve its node, and returns the reason for which it stopped.
func (e *engine) run(ctx context.Context) error {
	e.node.engine.Store(e)
	e.node.lastEngine.Store(e)
	e.node.engineGate.open()
	e.node.idleStatus.Store(&Status{Role: RoleStopped, Detail: "waiting for the disk"})
	e.workers.Go(e.runWriter)
	e.workers.Go(e.runApplier)
	e.workers.Go(e.runTicker)
	e.workers.Go(e.runRelaySender)
	select {
	case <-ctx.Done():
		e.transferLeadership()
		e.stop(errStopped)
	case <-e.ctx.Done():
	}
	// The wait for the workers below lasts as long as the disk hangs.
	if cause := context.Cause(e.ctx); errors.Is(cause, errDiskTimeout) {
		e.node.setIdleStatus(RoleStorageFailed, cause)
	}
	e.node.engine.Store(nil)
	// No update starts a worker after this critical section.
	e.mutex.Lock()
	if e.role == raft.StateLeader {
		e.transport.Broadcast(transport.KindResignation, nil)
	}
	e.failRequests(errStopped)
	e.mutex.Unlock()
	e.workers.Wait()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.fetchedSnapshot != nil {
		e.fetchedSnapshot.Close() // The next raftstore.Open deletes it.
	}
	for _, task := range e.applyTasks {
		if task.snapshot != nil {
			task.snapshot.Close()
		}
	}
	return context.Cause(e.ctx)
}

// update runs change under the mutex and dispatches Raft's resulting output. It returns false,
// without running change, if the engine has stopped.
func (e *engine) update(change func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.ctx.Err() != nil {
		return false
	}
	change()
	e.dispatchOutput()
	e.submitProposals()
	e.appendBatch()
	e.submitRead()
	e.dispatchOutput()
	e.hasQuorum.Store(e.computeHasQuorum())
	return true
}

func (e *engine) dispatchOutput() {
	for e.raft.HasReady() {
		ready := e.raft.Ready()
		if ready.HardState != nil {
			e.setHardState(ready.HardState)
		}
		if ready.SoftState != nil {
			e.setLeader(ready.SoftState)
		}
		// A follower that missed the reelection of its leader sees only the term change.
		if e.leaderID != raft.None && e.state.Term > e.leaderTerm {
			e.recordElection()
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				e.queueWrite(message)
			case raftpb.MsgStorageApply:
				e.queueCommittedEntries(message)
			case raftpb.MsgVote:
				// Raft would send it before the term is durable, so that a candidate that crashes
				// could be elected twice in one term.
				e.sendWhenDurable(message)
			default:
				e.sendMessage(message)
			}
		}
		for _, readState := range ready.ReadStates {
			e.confirmRead(readState)
		}
	}
}

// stepRaft ignores errors: they report a dropped message, from which Raft or a retry recovers.
func (e *engine) stepRaft(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgProp {
		e.batchProposal(message)
		return
	}
	_ = e.raft.Step(message)
}

func (e *engine) runTicker() {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for e.update(e.handleTick) {
		select {
		case <-ticker.C:
		case <-e.ctx.Done():
		}
	}
}

func (e *engine) handleTick() {
	e.advanceVerification()
	e.tickWriter()
	e.tickForwarding()
	isAwaitingReplay, isAwaitingFirstPeer := e.isVerified && !e.hasCampaigned, e.isFirstStart && e.tickCount < firstStartTicks
	if !isAwaitingReplay && !isAwaitingFirstPeer {
		e.ticksSinceQuorum++
	}
	if e.isQuorumLost() {
		e.failRequests(errNoQuorum)
	}
	if e.tickCount%retryTicks == 0 {
		e.requestLogState()
		e.repeatMembershipChanges()
	}
	e.refreshRead()
	e.retransmitProposals()
	e.promoteLearners()
	e.tickSnapshotTransfer()
	e.tickHealth()
	e.tickRaft()
	e.tickCount++
}

// isQuorumLost reports whether clients should try another replica. Requests outlast an election.
func (e *engine) isQuorumLost() bool {
	limit := int(time.Second / tickInterval)
	if e.leaderID != raft.None {
		// A follower's confirmation takes two round trips. A single slow one may have spanned an outage.
		limit = min(2*max(limit, min(e.confirmationTicks[0], e.confirmationTicks[1])), maxQuorumTimeoutTicks)
	}
	return e.ticksSinceQuorum > limit
}

func (e *engine) failRequests(cause error) {
	e.failProposals(cause)
	e.failReads(cause)
}

// wakeWorker signals a channel of capacity 1 without blocking.
func wakeWorker(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// waitForWork returns false when the engine has stopped.
func (e *engine) waitForWork(wake <-chan struct{}) bool {
	select {
	case <-wake:
	case <-e.ctx.Done():
	}
	return e.ctx.Err() == nil
}
