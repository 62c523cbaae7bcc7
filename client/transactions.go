package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

// CommitOptions modifies CommitWithOptions.
type CommitOptions struct {
	// IdempotencyKey identifies the transaction across calls. If it is empty, the call generates one.
	IdempotencyKey string
	// Fingerprint needs IdempotencyKey. From feature level 3, a call with the same key and fingerprint returns the first result
	// whatever its operations are. So does a dry run if that result is a version: TransactionResult.DryRun is then false.
	Fingerprint string
	// DryRun validates the transaction without committing it.
	DryRun bool
	// Wait delays the response until the version is enforced, for at most this duration.
	Wait time.Duration
}

// Commit applies operations as one transaction and returns its version.
func (c *Client) Commit(ctx context.Context, operations ...Operation) (uint64, error) {
	result, err := c.CommitWithOptions(ctx, operations, CommitOptions{})
	return result.Version, err
}

// CommitWithOptions applies operations as one transaction. However many attempts it takes, the transaction
// is applied at most once. If the wait fails after the commit, the result has the version beside the error.
func (c *Client) CommitWithOptions(ctx context.Context, operations []Operation, options CommitOptions) (TransactionResult, error) {
	r := transport.NewWriteRequest(transport.BuildPath("transactions"), Transaction{Operations: operations}, options.IdempotencyKey)
	firstWait := min(options.Wait, maxWaitPerRequest)
	r.SetWait(firstWait)
	r.IsWaitSeparable = true
	r.Wait += getReleaseTimeout(operations)
	if options.DryRun {
		r.SetParameter("dry_run", "true")
		r.IdempotencyKey = ""
	}
	if options.Fingerprint != "" {
		r.Header = http.Header{FingerprintHeader: {options.Fingerprint}, "Idempotency-Key": {options.IdempotencyKey}}
	}
	result, err := transport.Call[TransactionResult](ctx, c.sender, r)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.CommittedVersion != 0 {
		return TransactionResult{Version: problem.CommittedVersion}, waitError{problem}
	}
	if err == nil && result.Enforcement == nil && options.Wait > 0 && !options.DryRun { // A retry has omitted the wait.
		result.Enforcement, firstWait = &Enforcement{Pending: []PendingHost{{Reason: ReasonNoQuorum}}, Local: true}, 0
	}
	if err != nil || result.Enforcement == nil || !needsRequest(result.Enforcement, options.Wait-firstWait) {
		return result, err
	}
	markLocalAnswerPending(result.Enforcement)
	enforcement, err := c.GetEnforcement(ctx, result.Version, EnforcementOptions{Wait: options.Wait - firstWait})
	switch {
	case err == nil:
		result.Enforcement = &enforcement
	case !transport.IsReplicaFailure(err) || ctx.Err() != nil:
		return result, newWaitError(result.Version, err)
	}
	return result, nil // If no replica answered at the end of the wait, the version is still pending.
}

// A waitError ended the wait of a committed transaction. IsOutcomeUnknown is true for it, so that no caller takes
// it for a rejection.
type waitError struct{ error }

func (e waitError) Unwrap() []error { return []error{e.error, transport.ErrOutcomeUnknown} }

func newWaitError(version uint64, cause error) error {
	return waitError{fmt.Errorf("version %d is committed, but its wait ended: %w", version, cause)}
}
