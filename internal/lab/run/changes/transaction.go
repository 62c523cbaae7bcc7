package changes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// The timeout of a transaction's first attempt. It doubles whenever it expires.
const (
	baseAttemptTimeout  = 750 * time.Millisecond
	timeoutPerOperation = 5 * time.Millisecond
)

type transaction struct {
	history.Transaction
	idempotencyKey string
	timeoutCount   int
	// clients, if set, replaces the administrator's.
	clients []*client.Client
	// batch is that of the latest attempt. It is nil unless the transaction is sent through a queue.
	batch           *sentBatch
	submissionTime  time.Duration
	hasFinalOutcome atomic.Bool
}

func newTransaction(eventIndex int, operations []client.Operation) *transaction {
	return &transaction{Transaction: history.Transaction{EventIndex: eventIndex, Operations: operations}, idempotencyKey: rand.Text()}
}

// commitRequired commits and records operations without which the run cannot continue.
func (driver *Driver) commitRequired(ctx context.Context, eventIndex int, operations []client.Operation) (version uint64, err error) {
	tx := newTransaction(eventIndex, operations)
	result, err := driver.commitTransaction(ctx, tx, driver.replicas.selectReplica(noReplica))
	driver.config.Writer.AddRecord(history.Record{Transaction: &tx.Transaction})
	if err == nil && result.Outcome == history.OutcomeRejected {
		err = errors.New(result.Error)
	}
	return result.Version, err
}

// commitTransaction attempts tx, first on replica, until it is committed or rejected or ctx ends.
func (driver *Driver) commitTransaction(ctx context.Context, tx *transaction, replica int) (history.Attempt, error) {
	delays := backoff.ExponentialBackOff{
		InitialInterval: 2 * time.Millisecond, MaxInterval: 100 * time.Millisecond,
		Multiplier: 2, RandomizationFactor: backoff.DefaultRandomizationFactor,
	}
	for {
		attempt := driver.attemptTransaction(ctx, tx, replica)
		if attempt.Outcome.IsFinal() {
			return attempt, nil
		}
		if err := clock.Sleep(ctx, delays.NextBackOff()); err != nil {
			return attempt, fmt.Errorf("%w; last attempt: %s", err, attempt.Error)
		}
		replica = driver.replicas.selectReplica(replica)
	}
}

// attemptTransaction sends one request and appends its result to tx.Attempts.
func (driver *Driver) attemptTransaction(ctx context.Context, tx *transaction, replica int) history.Attempt {
	timeout := (baseAttemptTimeout + time.Duration(len(tx.Operations))*timeoutPerOperation) << tx.timeoutCount
	ctx, cancel := driver.withTimeout(ctx, timeout)
	defer cancel()

	if tx.clients == nil {
		tx.clients = driver.replicas.clients
	}
	start := clock.Now()
	result, err := tx.clients[replica].CommitWithOptions(ctx, tx.Operations, client.CommitOptions{IdempotencyKey: tx.idempotencyKey})
	attempt := describeResult(err)
	attempt.Interval, attempt.Replica, attempt.Version = getIntervalSince(start), replica, result.Version
	if attempt.Status == http.StatusConflict && strings.Contains(attempt.Error, "is quarantined") {
		// Retrying takes the address as early as the controller allows. The old key would return this rejection.
		attempt.Outcome, tx.idempotencyKey = history.OutcomeRefused, rand.Text()
	}
	driver.recordAttempt(tx, attempt)
	if ctx.Err() != nil {
		tx.timeoutCount++
	}
	return attempt
}

// recordAttempt appends attempt to tx.Attempts, and updates its replica's health and the last version.
func (driver *Driver) recordAttempt(tx *transaction, attempt history.Attempt) {
	tx.Attempts = append(tx.Attempts, attempt)
	if attempt.Outcome.IsFinal() {
		tx.hasFinalOutcome.Store(true)
	}
	if attempt.Status == 0 || attempt.Status >= http.StatusInternalServerError {
		driver.replicas.markUnhealthy(attempt.Replica)
	}
	driver.observeVersion(attempt.Version)
}

func (driver *Driver) observeVersion(version uint64) {
	driver.versionMutex.Lock()
	defer driver.versionMutex.Unlock()
	driver.lastVersion = max(driver.lastVersion, version)
}

func describeResult(err error) history.Attempt {
	if err == nil {
		return history.Attempt{Outcome: history.OutcomeCommitted, Status: http.StatusOK}
	}
	attempt := history.Attempt{Outcome: history.OutcomeRefused, Error: err.Error()}
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		attempt.Status, attempt.ConflictsWith = problem.Status, problem.ConflictsWith
		if problem.Status < http.StatusInternalServerError && problem.Status != http.StatusTooManyRequests {
			attempt.Outcome = history.OutcomeRejected
		}
	}
	if client.IsOutcomeUnknown(err) {
		attempt.Outcome = history.OutcomeUnknown
	}
	return attempt
}

func getIntervalSince(start time.Duration) history.Interval {
	return history.Interval{Start: start, End: clock.Now()}
}

func (driver *Driver) withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, time.Duration(float64(timeout)*driver.config.TimeBoundFactor))
}
