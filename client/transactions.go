package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// FingerprintHeader carries CommitOptions.Fingerprint.
const FingerprintHeader = "Fabric-Fingerprint"

// A Transaction is the body of POST /v1/transactions. All of its operations are applied, or none.
type Transaction struct {
	Operations []Operation `json:"operations"`
}

// A TransactionResult describes a committed transaction or a dry run.
type TransactionResult struct {
	Version           uint64       `json:"version" doc:"The transaction's version. For a dry run, the version that it was checked against."`
	Enforcement       *Enforcement `json:"enforcement,omitzero" doc:"Present if the request had the wait parameter."`
	DryRun            bool         `json:"dry_run,omitzero"`
	Replayed          bool         `json:"replayed,omitzero" doc:"With a fingerprint: the version is that of an earlier request."`
	AffectedHosts     []string     `json:"affected_hosts,omitzero" doc:"Dry run by an administrator: the switches that it would affect."`
	AffectedHostCount int          `json:"affected_host_count,omitzero" doc:"Dry run: the number of switches that it would affect."`
}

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
	r := newWriteRequest(buildPath("transactions"), Transaction{Operations: operations}, options.IdempotencyKey)
	firstWait := min(options.Wait, maxWaitPerRequest)
	r.setWait(firstWait)
	r.isWaitSeparable = true
	r.wait += getReleaseTimeout(operations)
	if options.DryRun {
		r.setParameter("dry_run", "true")
		r.idempotencyKey = ""
	}
	if options.Fingerprint != "" {
		r.header = http.Header{FingerprintHeader: {options.Fingerprint}, "Idempotency-Key": {options.IdempotencyKey}}
	}
	result, err := call[TransactionResult](ctx, c, r)
	if problem, isProblem := errors.AsType[*Problem](err); isProblem && problem.CommittedVersion != 0 {
		return TransactionResult{Version: problem.CommittedVersion}, waitError{problem}
	}
	if err == nil && result.Enforcement == nil && options.Wait > 0 && !options.DryRun { // A retry has omitted the wait.
		result.Enforcement, firstWait = &Enforcement{Pending: []PendingHost{{Reason: ReasonNoQuorum}}, Local: true}, 0
	}
	if err != nil || result.Enforcement == nil || !result.Enforcement.needsRequest(options.Wait-firstWait) {
		return result, err
	}
	result.Enforcement.clearLocalVerdict()
	enforcement, err := c.GetEnforcement(ctx, result.Version, EnforcementOptions{Wait: options.Wait - firstWait})
	switch {
	case err == nil:
		result.Enforcement = &enforcement
	case !isReplicaFailure(err) || ctx.Err() != nil:
		return result, newWaitError(result.Version, err)
	}
	return result, nil // If no replica answered at the end of the wait, the version is still pending.
}

// A waitError ended the wait of a committed transaction. IsOutcomeUnknown is true for it, so that no caller takes
// it for a rejection.
type waitError struct{ error }

func (e waitError) Unwrap() []error { return []error{e.error, errOutcomeUnknown} }

func newWaitError(version uint64, cause error) error {
	return waitError{fmt.Errorf("version %d is committed, but its wait ended: %w", version, cause)}
}
