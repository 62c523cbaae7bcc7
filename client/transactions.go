package client

import (
	"context"
	"strconv"
	"time"
)

// A Transaction is the body of POST /v1/transactions. All of its operations are applied, or none.
type Transaction struct {
	Operations []Operation `json:"operations"`
}

// A TransactionResult describes a committed transaction or a dry run.
type TransactionResult struct {
	Version           uint64       `json:"version" doc:"The transaction's version. For a dry run, the version that it was checked against."`
	Enforcement       *Enforcement `json:"enforcement,omitzero" doc:"Present if the request had the wait parameter."`
	DryRun            bool         `json:"dry_run,omitzero"`
	AffectedHosts     []string     `json:"affected_hosts,omitzero" doc:"Dry run by an administrator: the switches that the transaction would affect."`
	AffectedHostCount int          `json:"affected_host_count,omitzero" doc:"Dry run: the number of switches that the transaction would affect."`
}

// Enforcement is the state of one version on the switches that it affects.
type Enforcement struct {
	Enforced bool          `json:"enforced"`
	Pending  []PendingHost `json:"pending"`
}

// A PendingHost is a switch that is not known to have applied a version that affects it.
type PendingHost struct {
	Host           string  `json:"host" doc:"Empty for tenant tokens."`
	AppliedVersion *uint64 `json:"applied_version" doc:"Null if unknown, and for tenant tokens."`
	Reason         string  `json:"reason"`
}

// CommitOptions modifies CommitWithOptions.
type CommitOptions struct {
	// IdempotencyKey identifies the transaction across calls. If it is empty, the call generates one.
	IdempotencyKey string
	// DryRun validates the transaction without committing it.
	DryRun bool
	// Wait delays the response until the version is enforced, for at most this duration.
	Wait time.Duration
}

// EnforcementOptions modifies GetEnforcement.
type EnforcementOptions struct {
	// Wait delays the response until the version is enforced, for at most this duration.
	Wait time.Duration
	// Host restricts the result to one switch.
	Host string
}

// Commit applies operations as one transaction and returns its version.
func (c *Client) Commit(ctx context.Context, operations ...Operation) (uint64, error) {
	result, err := c.CommitWithOptions(ctx, operations, CommitOptions{})
	return result.Version, err
}

// CommitWithOptions applies operations as one transaction. However many attempts it takes, the transaction
// is applied at most once.
func (c *Client) CommitWithOptions(ctx context.Context, operations []Operation, options CommitOptions) (TransactionResult, error) {
	r := newWriteRequest(buildPath("transactions"), Transaction{Operations: operations}, options.IdempotencyKey)
	r.setWait(options.Wait)
	if options.DryRun {
		r.setParameter("dry_run", "true")
		r.idempotencyKey = ""
	}
	return call[TransactionResult](ctx, c, r)
}

// GetEnforcement returns the switches on which version is pending.
func (c *Client) GetEnforcement(ctx context.Context, version uint64, options EnforcementOptions) (Enforcement, error) {
	r := request{path: buildPath("versions", strconv.FormatUint(version, 10), "enforcement")}
	r.setWait(options.Wait)
	r.setParameter("host", options.Host)
	return call[Enforcement](ctx, c, r)
}
