package changes

import (
	"context"
	"slices"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// repeatRequest sends replica a duplicate of the request that committed tx. If that was a batch, copies of its predecessor and of the
// latest batch whose results the session has dropped follow, as if the network had delayed them.
func (driver *Driver) repeatRequest(ctx context.Context, tx *transaction, replica int) {
	if tx.batch == nil {
		driver.attemptTransaction(ctx, tx, replica)
		return
	}
	// The duplicate is refused if the session has dropped its results, which states nothing about tx.
	if results, interval, err := driver.resendBatch(ctx, tx.batch.body, replica); err == nil {
		attempt := describeBatchResult(results[slices.Index(tx.batch.transactions, tx)])
		attempt.Interval, attempt.Replica = interval, replica
		driver.recordAttempt(tx, attempt)
	}
	recordStaleBatch := func(interval history.Interval, outcome history.Outcome) {
		driver.config.Writer.AddRecord(history.Record{StaleBatch: &history.StaleBatch{
			Interval: interval, Replica: replica, Session: tx.batch.Session, LaterSequence: tx.batch.Sequence, Outcome: outcome,
		}})
	}
	if reply := tx.batch.predecessorReply; reply != nil && reply.attempts.Load() != nil {
		results, interval, err := driver.resendBatch(ctx, reply.body, replica)
		outcome := describeResult(err).Outcome
		if err == nil && slices.EqualFunc(results, *reply.attempts.Load(), isSameResult) {
			outcome = history.OutcomeRejected // The session has returned its stored results, and applied nothing.
		}
		recordStaleBatch(interval, outcome)
	}
	if tx.batch.staleBody != nil {
		_, interval, err := driver.resendBatch(ctx, tx.batch.staleBody, replica)
		recordStaleBatch(interval, describeResult(err).Outcome)
	}
}

func isSameResult(actual client.BatchResult, expected history.Attempt) bool {
	described := describeBatchResult(actual)
	return described.Version == expected.Version && described.Error == expected.Error
}

func (driver *Driver) resendBatch(ctx context.Context, body []byte, replica int) ([]client.BatchResult, history.Interval, error) {
	var batch client.Batch
	if err := json.Unmarshal(body, &batch); err != nil {
		return nil, history.Interval{}, err
	}
	ctx, cancel := driver.withTimeout(ctx, baseAttemptTimeout)
	defer cancel()
	start := clock.Now()
	results, err := driver.replicas.clients[replica].CommitBatch(ctx, batch, 0)
	return results, getIntervalSince(start), err
}
