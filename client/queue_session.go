package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

const (
	// A session that was idle for sessionCheckDelay is checked before its next batch, because a restore or the limit on stored
	// results can end it at any time. After maxSessionIdleTime, which is half of a replica's limit, it is replaced.
	sessionCheckDelay  = 2 * refusalRetryDelay
	maxSessionIdleTime = 5 * time.Minute
	// maxSessionRenewalCount bounds the queues of a client that replace their session at a time. A tenant has 64 sessions.
	maxSessionRenewalCount = 16
)

// A queueSession is the session of a queue, which is replaced when it ends.
type queueSession struct {
	client      *Client
	id          string // Empty if there is none.
	sequence    uint64
	lastUseTime time.Time
	// windowSize is the window of the last response, or 0 after an error.
	windowSize int
}

// prepareBatch provides a session for the next batch. No batch may be in flight.
func (s *queueSession) prepareBatch(ctx context.Context) (err error) {
	if err = s.checkIfIdle(ctx); err == nil && s.id == "" {
		var session Session
		session, err = s.client.createSession(ctx)
		s.id, s.lastUseTime, s.windowSize = session.ID, time.Now(), session.Window
	}
	return err
}

// newBatch uses a new sequence number, so no attempt of an earlier batch is applied after this one.
func (s *queueSession) newBatch(submissions []*Submission) *batchCall {
	s.sequence++
	return &batchCall{sessionID: s.id, sequence: s.sequence, submissions: submissions}
}

func (s *queueSession) recordResult(call *batchCall) {
	s.lastUseTime, s.windowSize = time.Now(), call.response.Window
	if isUnknownSession(call.err) {
		s.id = ""
	}
}

// commitInNewSession repeats the submissions of call for as long as every attempt was refused, so that none was applied
// before the session ended. Other queues of the owner can evict a new session before its first batch.
func (s *queueSession) commitInNewSession(ctx context.Context, call *batchCall) *batchCall {
	config, renewals := &s.client.sender.Config, s.client.sessionRenewals
	if renewals.Acquire(ctx, 1) != nil {
		call.err = context.Cause(ctx)
		return call
	}
	defer renewals.Release(1)
	// Each attempt evicts another session, so the delays must spread the queues of all clients.
	waitForRetry := transport.NewSpreadBackoff(config.RetryTimeout, 250*time.Millisecond, 2*time.Second)
	for {
		if call.err = s.prepareBatch(ctx); call.err != nil {
			return call
		}
		call = s.newBatch(call.submissions)
		call.sendRequest(ctx, s.client)
		if s.recordResult(call); !needsNewSession(call.err) {
			return call
		}
		if config.DisableRetry || !waitForRetry(ctx) {
			call.err = cmp.Or(context.Cause(ctx), call.err)
			return call
		}
	}
}

// checkIfIdle forgets a session that has ended since the last batch. A batch that learned this after an attempt without
// a response would have an unknown outcome. The check repeats the last sequence number without operations, so it has no effect.
func (s *queueSession) checkIfIdle(ctx context.Context) error {
	idleTime := time.Since(s.lastUseTime)
	if s.id == "" || idleTime < sessionCheckDelay {
		return nil
	}
	r := newBatchRequest(Batch{Session: s.id, Sequence: s.sequence, Transactions: make([]Transaction, 1)})
	r.IsBatch, r.IsSessionRequest = false, true
	err := s.client.sender.Send(ctx, r, transport.DiscardBody)
	// The response also shows that no delayed attempt of the last batch can be applied any more.
	if isUnknownSession(err) || err == nil && idleTime > maxSessionIdleTime {
		s.id, err = "", nil
	}
	return err
}

func needsNewSession(err error) bool { return isUnknownSession(err) && !IsOutcomeUnknown(err) }

func isUnknownSession(err error) bool {
	problem, isProblem := errors.AsType[*Problem](err)
	return isProblem && problem.Code == CodeUnknownSession
}
