package client

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

const (
	// A replica applies a batch without interruption, so these limits on all batches in flight bound the delay of other senders.
	// The length grows with a round trip that is long anyway.
	maxQueueBatchLength = 256
	maxQueueBatchSize   = 512 << 10
	// refusalRetryDelay is the time between attempts of the transactions that a tenant's limit refused.
	refusalRetryDelay = 100 * time.Millisecond
	// maxProbeCount transactions of congested tenants are sent in each refusalRetryDelay. A replica admits 100 a second.
	maxProbeCount = 8
)

// A batchSender is the state of the goroutine that divides a queue's submissions into batches, and handles their results in order.
type batchSender struct {
	queue   *Queue
	session queueSession
	window  batchWindow

	// A submission and an earlier one that blocks it are in submission order in the concatenation of delayed and ready.
	delayed, ready []*Submission
	blockedKeys    map[string]bool  // By delayed.
	retryTimer     <-chan time.Time // nil if no submission is delayed.
	retryRound     uint64           // The number of times that the delayed submissions were resumed.
	// retryDeadlines has each unfinished submission that was refused since the last commit of one of its tenants.
	retryDeadlines map[*Submission]time.Time
	// congestedKeys has the keys whose last result was Congested. probeCount of their submissions were sent since the last retry.
	congestedKeys map[string]bool
	probeCount    int
}

func newBatchSender(queue *Queue) *batchSender {
	return &batchSender{
		queue: queue, session: queueSession{client: queue.client}, retryDeadlines: map[*Submission]time.Time{}, congestedKeys: map[string]bool{},
	}
}

func (b *batchSender) failSubmissions(err error, submissions ...*Submission) {
	for _, s := range submissions {
		delete(b.retryDeadlines, s)
	}
	b.queue.failSubmissions(err, submissions...)
}

func (b *batchSender) sendBatches(ctx context.Context) {
	for ctx.Err() == nil {
		b.ready = append(b.ready, b.queue.takeUnsent()...)
		select {
		case <-b.retryTimer:
			b.resumeDelayed()
		default:
		}
		mayStart, pacingTimer := b.window.checkCapacity(b.ready, b.session.windowSize)
		if mayStart {
			if batch := b.takeBatch(); len(batch) > 0 {
				b.startBatch(ctx, batch)
				continue
			}
		}
		select {
		case <-b.window.getHeadCompletion():
			b.finishHead(ctx)
		case <-b.retryTimer:
			b.resumeDelayed()
		case <-pacingTimer:
		case <-b.queue.submitted:
		case <-ctx.Done():
		}
	}
	for len(b.window.batches) > 0 {
		b.finishHead(ctx)
	}
	b.queue.failSubmissions(ErrQueueClosed, slices.Concat(b.delayed, b.ready, b.queue.takeUnsent())...)
}

func (b *batchSender) startBatch(ctx context.Context, batch []*Submission) {
	if len(b.window.batches) == 0 {
		startTime := time.Now()
		if err := b.session.prepareBatch(ctx); err != nil {
			b.failSubmissions(err, batch...)
			return
		}
		// The creation or the check of a session is a commit, so it paces the first batches.
		b.window.roundTripTime = max(b.window.roundTripTime, time.Since(startTime))
	}
	isRetry := slices.ContainsFunc(batch, func(s *Submission) bool { return !b.retryDeadlines[s].IsZero() })
	b.window.startCall(ctx, b.queue.client, b.session.newBatch(batch), isRetry)
}

// finishHead waits for the oldest batch in flight, and handles its result. test/models/batches.pml checks these cases.
func (b *batchSender) finishHead(ctx context.Context) {
	head := b.window.takeHead()
	isRejected := HasStatus(head.err, http.StatusConflict) || HasStatus(head.err, http.StatusBadRequest)
	if head.predecessor != 0 && isRejected && !needsNewSession(head.err) {
		if !IsOutcomeUnknown(head.err) {
			b.requeueSubmissions(slices.Concat(head.submissions, b.window.cancelCalls()))
			return
		}
		// Another attempt may be applied, so the batch keeps its sequence number. Its predecessor is no longer in flight.
		head.predecessor = 0
		if head.sendRequest(ctx, b.queue.client); head.err != nil && !IsOutcomeUnknown(head.err) {
			head.err = transport.MarkOutcomeUnknown(head.err)
		}
	}
	b.session.recordResult(head)
	var successors []*Submission
	if head.excludesSuccessors() {
		successors = b.window.cancelCalls()
	}
	if needsNewSession(head.err) {
		head = b.session.commitInNewSession(ctx, head)
	}
	var refused []*Submission
	if head.err != nil {
		b.failSubmissions(head.err, head.submissions...)
	} else {
		refused = b.recordResults(ctx, head.submissions, head.response.Results)
	}
	b.requeueSubmissions(slices.Concat(refused, successors))
}

// requeueSubmissions takes submissions that were in flight. A delayed submission that blocks one of them was submitted after it.
func (b *batchSender) requeueSubmissions(submissions []*Submission) {
	if len(submissions) > 0 {
		b.ready, b.delayed = slices.Concat(submissions, b.delayed, b.ready), nil
		clear(b.blockedKeys)
	}
}

func (b *batchSender) takeBatch() (batch []*Submission) {
	size, lengthLimit := 0, b.window.getLengthLimit()
	for len(b.ready) > 0 && len(batch) < lengthLimit {
		next := b.ready[0]
		isProbe := next.awaitsKeyIn(b.congestedKeys)
		switch {
		case next.delayedUntilRound > b.retryRound, next.awaitsKeyIn(b.blockedKeys), isProbe && b.probeCount == maxProbeCount:
			b.delayUntilRetry(next)
			next.addBlockedKeysTo(b.blockedKeys)
			b.delayed = append(b.delayed, next)
		case len(batch) > 0 && size+len(next.encoded) > maxQueueBatchSize:
			return batch
		default:
			size += len(next.encoded)
			batch = append(batch, next)
			if isProbe {
				b.probeCount++
			}
		}
		b.ready[0] = nil
		b.ready = b.ready[1:]
	}
	return batch
}

func (b *batchSender) delayUntilRetry(s *Submission) {
	if b.retryTimer == nil {
		b.retryTimer = time.After(refusalRetryDelay)
		b.blockedKeys = map[string]bool{}
	}
	s.delayedUntilRound = b.retryRound + 1
}

func (s *Submission) addBlockedKeysTo(set map[string]bool) {
	for _, key := range s.keys.Blocked {
		set[key] = true
	}
}

func (s *Submission) awaitsKeyIn(set map[string]bool) bool {
	return slices.ContainsFunc(s.keys.Awaited, func(key string) bool { return set[key] })
}

func (b *batchSender) resumeDelayed() {
	b.ready = slices.Concat(b.delayed, b.ready)
	b.delayed, b.blockedKeys, b.retryTimer, b.probeCount = nil, nil, nil, 0
	b.retryRound++
}

// recordResults finishes the submissions of batch, except those that it returns for a retry.
func (b *batchSender) recordResults(ctx context.Context, batch []*Submission, results []BatchResult) (refused []*Submission) {
	b.updateCongestion(batch, results)
	var accepted []*Submission
	admittedKeys, deadlinesByKey := map[string]bool{}, map[string]time.Time{}
	for index, s := range batch {
		if results[index].Error == nil {
			s.addBlockedKeysTo(admittedKeys)
			delete(b.retryDeadlines, s)
		}
	}
	delete(admittedKeys, BarrierKey) // Every submission has it, so it shows no progress.
	// The timeout must not fail a long backlog that is making progress.
	maps.DeleteFunc(b.retryDeadlines, func(s *Submission, _ time.Time) bool { return s.awaitsKeyIn(admittedKeys) })
	for index, s := range batch {
		switch problem := results[index].Error; {
		case problem == nil:
			s.setCommitResult(results[index].Version, nil)
			accepted = append(accepted, s)
		case problem.Status == http.StatusTooManyRequests && b.recordRefusal(s, deadlinesByKey):
			b.delayUntilRetry(s)
			refused = append(refused, s)
		default:
			b.failSubmissions(problem, s)
		}
	}
	b.queue.finishWhenEnforced(ctx, accepted)
	return refused
}

// updateCongestion slows the tenants with a Congested result before a replica has to refuse them, and resumes the others at once.
func (b *batchSender) updateCongestion(batch []*Submission, results []BatchResult) {
	previousCount := len(b.congestedKeys)
	for _, s := range batch {
		for _, key := range s.keys.Blocked {
			delete(b.congestedKeys, key)
		}
	}
	for index, s := range batch {
		if results[index].Congested {
			s.addBlockedKeysTo(b.congestedKeys)
		}
	}
	delete(b.congestedKeys, BarrierKey)
	if len(b.congestedKeys) < previousCount {
		b.resumeDelayed()
	}
}

// recordRefusal reports whether s may be sent again. It does not expire before the refused submissions that precede and block it,
// whose deadlines are in deadlinesByKey.
func (b *batchSender) recordRefusal(s *Submission, deadlinesByKey map[string]time.Time) bool {
	config := &b.queue.client.sender.Config
	deadline, exists := b.retryDeadlines[s]
	if !exists {
		deadline = time.Now().Add(config.RetryTimeout)
	}
	for _, key := range s.keys.Awaited {
		if deadlinesByKey[key].After(deadline) {
			deadline = deadlinesByKey[key]
		}
	}
	for _, key := range s.keys.Blocked {
		if deadline.After(deadlinesByKey[key]) {
			deadlinesByKey[key] = deadline
		}
	}
	b.retryDeadlines[s] = deadline
	return !config.DisableRetry && time.Now().Before(deadline)
}
