package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"norvale.example/fabric/client/internal/transport"
)

const (
	// A replica applies a batch without interruption, so these limits bound the delay of other senders.
	maxQueueBatchLength = 256
	maxQueueBatchSize   = 512 << 10
	// refusalRetryDelay is the time between attempts of the transactions that a tenant's limit refused.
	refusalRetryDelay = 100 * time.Millisecond
	// maxProbeCount transactions of congested tenants are sent in each refusalRetryDelay. A replica admits 100 a second.
	maxProbeCount = 8
	// A session that was idle for sessionCheckDelay is checked before its next batch. After maxSessionIdleTime, which is
	// half of a replica's limit, it is replaced.
	sessionCheckDelay  = 2 * refusalRetryDelay
	maxSessionIdleTime = 5 * time.Minute
	// maxSessionRenewalCount bounds the queues of a client that replace their session at a time. A tenant has 64 sessions.
	maxSessionRenewalCount = 16
)

// A batchSender is the state of the goroutine that sends a queue's batches, one at a time.
type batchSender struct {
	queue       *Queue
	sessionID   string
	sequence    uint64
	lastUseTime time.Time // Of the session.

	// A submission and an earlier one that blocks it are in submission order in the concatenation of delayed and ready.
	delayed, ready []*Submission
	blockedKeys    map[string]bool  // By delayed.
	retryTimer     <-chan time.Time // nil if delayed is empty.
	// retryDeadlines has each unfinished submission that was refused since the last commit of one of its tenants.
	retryDeadlines map[*Submission]time.Time
	// congestedKeys has the keys whose last result was Congested. probeCount of their submissions were sent since the last retry.
	congestedKeys map[string]bool
	probeCount    int
}

func newBatchSender(queue *Queue) *batchSender {
	return &batchSender{queue: queue, retryDeadlines: map[*Submission]time.Time{}, congestedKeys: map[string]bool{}}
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
		if batch := b.takeBatch(); len(batch) > 0 {
			b.processBatch(ctx, batch)
			continue
		}
		select {
		case <-b.retryTimer:
			b.resumeDelayed()
		case <-b.queue.submitted:
		case <-ctx.Done():
		}
	}
	b.queue.failSubmissions(ErrQueueClosed, slices.Concat(b.delayed, b.ready, b.queue.takeUnsent())...)
}

func (b *batchSender) takeBatch() (batch []*Submission) {
	size := 0
	for len(b.ready) > 0 && len(batch) < maxQueueBatchLength {
		next := b.ready[0]
		isProbe := next.awaitsKeyIn(b.congestedKeys)
		switch {
		case next.awaitsKeyIn(b.blockedKeys), isProbe && b.probeCount == maxProbeCount:
			b.blockKeys(next)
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

func (b *batchSender) blockKeys(s *Submission) {
	if b.retryTimer == nil {
		b.retryTimer = time.After(refusalRetryDelay)
		b.blockedKeys = map[string]bool{}
	}
	s.addBlockedKeysTo(b.blockedKeys)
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
}

func (b *batchSender) processBatch(ctx context.Context, batch []*Submission) {
	results, err := b.commitInValidSession(ctx, batch)
	if err != nil {
		b.failSubmissions(err, batch...)
		return
	}
	b.updateCongestion(batch, results)
	var accepted, refused []*Submission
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
			b.blockKeys(s)
			refused = append(refused, s)
		default:
			b.failSubmissions(problem, s)
		}
	}
	// A delayed submission that blocks one in the batch was submitted after it.
	b.delayed = slices.Insert(b.delayed, 0, refused...)
	b.queue.finishWhenEnforced(ctx, accepted)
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

// commitInValidSession repeats batch in a new session for as long as every attempt was refused, so that none was applied
// before the session ended. Other queues of the owner can evict a new session before its first batch.
func (b *batchSender) commitInValidSession(ctx context.Context, batch []*Submission) ([]BatchResult, error) {
	if err := b.checkIdleSession(ctx); err != nil {
		return nil, err
	}
	results, err := b.commitBatch(ctx, batch)
	if !needsNewSession(err) {
		return results, err
	}
	c := b.queue.client
	if c.sessionRenewals.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.sessionRenewals.Release(1)
	// Each attempt evicts another session, so the delays must spread the queues of all clients.
	waitForRetry := transport.NewSpreadBackoff(c.sender.Config.RetryTimeout, 250*time.Millisecond, 2*time.Second)
	for {
		results, err = b.commitBatch(ctx, batch)
		if !needsNewSession(err) {
			return results, err
		}
		if c.sender.Config.DisableRetry || !waitForRetry(ctx) {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
}

func needsNewSession(err error) bool { return isUnknownSession(err) && !IsOutcomeUnknown(err) }

// checkIdleSession forgets a session that has ended since the last batch. A batch that learned this after an attempt without
// a response would have an unknown outcome. The check repeats the last sequence number without operations, so it has no effect.
func (b *batchSender) checkIdleSession(ctx context.Context) error {
	idleTime := time.Since(b.lastUseTime)
	if b.sessionID == "" || idleTime < sessionCheckDelay {
		return nil
	}
	r := newBatchRequest(Batch{Session: b.sessionID, Sequence: b.sequence, Transactions: make([]Transaction, 1)})
	r.IsBatch, r.IsSessionRequest = false, true
	err := b.queue.client.sender.Send(ctx, r, transport.DiscardBody)
	// The response also shows that no delayed attempt of the last batch can be applied any more.
	if isUnknownSession(err) || err == nil && idleTime > maxSessionIdleTime {
		b.sessionID, err = "", nil
	}
	return err
}

// commitBatch uses a new sequence number, so no attempt of an earlier batch is applied after this one.
func (b *batchSender) commitBatch(ctx context.Context, batch []*Submission) (results []BatchResult, err error) {
	if b.sessionID == "" {
		b.sessionID, err = b.queue.client.CreateSession(ctx)
		if err != nil {
			return nil, err
		}
	}
	b.sequence++
	r := newBatchRequest(b.encodeBatch(batch))
	for _, s := range batch {
		r.Wait += s.releaseTimeout
	}
	results, err = b.queue.client.sendBatch(ctx, r, len(batch))
	b.lastUseTime = time.Now()
	if isUnknownSession(err) {
		b.sessionID = ""
	}
	return results, err
}

// encodeBatch returns a Batch without parsing the encoded transactions again.
func (b *batchSender) encodeBatch(batch []*Submission) transport.EncodedJSON {
	sessionID, _ := jsontext.AppendQuote(nil, b.sessionID) // It was decoded from JSON, so it is valid UTF-8.
	body := fmt.Appendf(nil, `{"session":%s,"sequence":%d,"transactions":[`, sessionID, b.sequence)
	for index, s := range batch {
		if index > 0 {
			body = append(body, ',')
		}
		body = append(body, s.encoded...)
	}
	return append(body, "]}"...)
}

func isUnknownSession(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == CodeUnknownSession
}
