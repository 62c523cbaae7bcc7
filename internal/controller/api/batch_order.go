package api

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/intent"
)

// predecessorTimeout bounds the wait of a batch for its predecessor. It outlasts a client's delay between two attempts.
const predecessorTimeout = 250 * time.Millisecond

// A batchOrder lets the concurrent requests of a session propose their batches in order. It only saves retries: Apply rejects a
// batch that is logged before its predecessor.
type batchOrder struct {
	mutex    sync.Mutex
	sessions map[sessionKey]*sessionProgress // Those with a request in progress.
}

// A sessionKey includes the owner, so that nobody else can delay or release a session's batches.
type sessionKey struct {
	ownerID   uint64
	sessionID string
}

type sessionProgress struct {
	key          sessionKey
	requestCount int // Guarded by batchOrder.mutex.

	mutex            sync.Mutex
	proposedSequence uint64
	// wakeWaiters are called at the next proposal.
	wakeWaiters []context.CancelFunc
}

// addRequest must be followed by removeRequest.
func (o *batchOrder) addRequest(r *request, sessionID string) *sessionProgress {
	key := sessionKey{r.getOwnerID(), sessionID}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.sessions == nil {
		o.sessions = map[sessionKey]*sessionProgress{}
	}
	progress := o.sessions[key]
	if progress == nil {
		progress = &sessionProgress{key: key}
		o.sessions[key] = progress
	}
	progress.requestCount++
	return progress
}

func (o *batchOrder) removeRequest(progress *sessionProgress) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if progress.requestCount--; progress.requestCount == 0 {
		delete(o.sessions, progress.key)
	}
}

func (p *sessionProgress) recordProposal(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.proposedSequence = max(p.proposedSequence, sequence)
	for _, wake := range p.wakeWaiters {
		wake()
	}
	p.wakeWaiters = nil
}

// watchProposals returns nil if sequence has been proposed, and otherwise a context that ends with ctx or at the next proposal.
func (p *sessionProgress) watchProposals(ctx context.Context, sequence uint64) context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.proposedSequence >= sequence {
		return nil
	}
	ctx, wake := context.WithCancel(ctx)
	p.wakeWaiters = append(p.wakeWaiters, wake)
	return ctx
}

// waitForPredecessor returns nil once this replica has proposed or applied the predecessor of a batch. A load balancer may have
// sent that to another replica.
func (s *server) waitForPredecessor(r *request, body *batchBody, progress *sessionProgress) error {
	if body.Predecessor == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), predecessorTimeout)
	defer cancel()
	for ctx.Err() == nil {
		proposalCtx := progress.watchProposals(ctx, body.Predecessor)
		if proposalCtx == nil || s.waitForAppliedBatch(proposalCtx, r, body) {
			return nil
		}
	}
	return newProblem(intent.CodeMissingPredecessor, "the batch with sequence=%d did not arrive within %s", body.Predecessor, predecessorTimeout)
}

// waitForAppliedBatch reports whether the predecessor is applied before ctx ends. Apply also decides on an unknown session.
func (s *server) waitForAppliedBatch(ctx context.Context, r *request, body *batchBody) (isApplied bool) {
	for {
		var version uint64
		s.Replica.ReadLocal(func(state *intent.State) {
			sequence, exists := state.GetSessionSequence(r.actor, body.Session)
			version, isApplied = state.Version(), !exists || sequence >= body.Predecessor
		})
		if isApplied || s.Replica.WaitForVersion(ctx, version+1) != nil {
			return isApplied
		}
	}
}
