package changes

import (
	"context"
	"slices"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// repeatRequest sends replica a duplicate of the request that committed tx. If that was a batch, a copy of the latest batch
// whose results the session has dropped follows, as if the network had delayed it.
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
	if tx.batch.staleBody != nil {
		_, interval, err := driver.resendBatch(ctx, tx.batch.staleBody, replica)
		driver.config.Writer.AddRecord(history.Record{StaleBatch: &history.StaleBatch{
			Interval: interval, Replica: replica, Session: tx.batch.Session, LaterSequence: tx.batch.Sequence,
			Outcome: describeResult(err).Outcome,
		}})
	}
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
