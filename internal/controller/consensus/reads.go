package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// A read is one ReadIndex request, shared by all callers that arrived before it was sent.
type read struct {
	id       []byte
	sentTime time.Time
	index    uint64
	done     chan struct{}
	err      error
}

type readQueue struct {
	activeRead     *read   // Awaits the leader's commit index.
	confirmedReads []*read // Await the local apply of that index.
	// isActiveReadSent is cleared to send activeRead again.
	isActiveReadSent bool
	ticksSinceQuorum int
	// confirmationTicks has the values of ticksSinceQuorum at its last two resets.
	confirmationTicks [2]int
	// confirmedCommit is the local commit index at the last confirmation.
	confirmedCommit uint64
}

// WaitCurrent returns when the state machine has applied every entry that was committed before the
// call. An error wraps ErrRefused.
func (n *Node) WaitCurrent(ctx context.Context) error {
	e, err := n.waitForEngine(ctx)
	if err != nil {
		return err
	}
	var r *read
	e.enqueueRequest(func() { r = e.getNextRead() })
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", ErrRefused, ctx.Err())
	}
}

// WaitReady repeats WaitCurrent and CheckCompletion until both succeed or ctx ends.
func (n *Node) WaitReady(ctx context.Context) error {
	for {
		retryInterval, err := pollInterval, n.WaitCurrent(ctx)
		if err == nil {
			retryInterval, err = joinRetryInterval, n.CheckCompletion(ctx)
		}
		if err == nil || sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}

// GetConfirmedTime returns the latest time such that the state machine is known to have applied every entry
// committed before it. It is zero until the first confirmation, and while CheckCompletion fails.
func (n *Node) GetConfirmedTime() time.Time {
	if !n.isComplete() {
		return time.Time{}
	}
	return *n.confirmedTime.Load()
}

// getNextRead returns the read that is not sent yet. The caller holds the intake's mutex.
func (e *engine) getNextRead() *read {
	if e.intake.read == nil {
		id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.nonce), e.lastSequence.Add(1))
		e.intake.read = &read{id: id, done: make(chan struct{})}
	}
	return e.intake.read
}

func (e *engine) takeNextRead() (r *read) {
	e.intake.mutex.Lock()
	defer e.intake.mutex.Unlock()
	r, e.intake.read = e.intake.read, nil
	return r
}

// refreshRead repeats a request that may have been lost, and keeps the confirmed time recent.
func (e *engine) refreshRead() {
	e.isActiveReadSent = false
	e.intake.mutex.Lock()
	defer e.intake.mutex.Unlock()
	e.getNextRead()
}

func (e *engine) submitRead() {
	if e.isActiveReadSent || e.leaderID == raft.None || !e.canServeReadIndex() {
		return
	}
	if e.activeRead == nil {
		if e.activeRead = e.takeNextRead(); e.activeRead == nil {
			return
		}
		e.activeRead.sentTime = time.Now()
	}
	e.isActiveReadSent = true
	e.raft.ReadIndex(e.activeRead.id)
}

// canServeReadIndex closes a gap in Raft: a sole voter answers ReadIndex without first committing
// an entry in its term, although the commit index that it stored before a restart can be behind.
func (e *engine) canServeReadIndex() bool {
	return e.role != raft.StateLeader || e.applied.Term == e.state.Term || !e.isSoleVoter()
}

func (e *engine) confirmRead(state raft.ReadState) {
	if e.activeRead == nil || !bytes.Equal(state.RequestCtx, e.activeRead.id) {
		return
	}
	e.activeRead.index = state.Index
	e.confirmedReads = append(e.confirmedReads, e.activeRead)
	e.activeRead, e.isActiveReadSent = nil, false
	// A replica that gets the leader's heartbeats but not its entries can answer no request.
	if e.state.Commit >= state.Index || e.state.Commit > e.confirmedCommit {
		e.confirmationTicks = [2]int{e.ticksSinceQuorum, e.confirmationTicks[0]}
		e.ticksSinceQuorum = 0
	}
	e.confirmedCommit = e.state.Commit
	e.completeReads()
}

func (e *engine) completeReads() {
	for len(e.confirmedReads) > 0 && e.confirmedReads[0].index <= e.applied.Index {
		if e.node.confirmedTime.Swap(&e.confirmedReads[0].sentTime).IsZero() {
			e.logger.Info("replica is current", "index", e.applied.Index)
		}
		e.node.commitProofGate.open()
		close(e.confirmedReads[0].done)
		e.confirmedReads = slices.Delete(e.confirmedReads, 0, 1)
	}
}

func (e *engine) failReads(cause error) {
	for _, r := range append(e.confirmedReads, e.activeRead, e.takeNextRead()) {
		if r != nil {
			r.err = fmt.Errorf("%w: %w", ErrRefused, cause)
			close(r.done)
		}
	}
	e.confirmedReads = nil
	if r := e.activeRead; r != nil {
		// The request stays active, without callers, because its answer shows that the quorum is back.
		e.activeRead = &read{id: r.id, sentTime: r.sentTime, done: make(chan struct{})}
	}
}
