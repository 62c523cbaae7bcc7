package client

import (
	"context"
	"strconv"
	"time"
)

// maxWaitPerRequest divides a longer wait into several requests, so that no proxy's timeout ends it and a
// replica that stalls or loses its quorum is replaced in time.
const maxWaitPerRequest = time.Second

// maxWaitOverrun is how long after its deadline a wait retries its last request. It outlasts an election.
const maxWaitOverrun = 2 * time.Second

// Enforcement is the state of one version, or of all changes of a tenant, on the switches that they affect.
type Enforcement struct {
	Enforced bool          `json:"enforced"`
	Pending  []PendingHost `json:"pending"`
	Cursor   string        `json:"cursor,omitzero" doc:"For a tenant with pending changes: continues the wait for the same changes."`
	Local    bool          `json:"local,omitzero" doc:"The replica has no quorum, so its list may lack pending switches and have others."`
}

// clearLocalVerdict keeps a caller from taking a local answer for "enforced": the replica may lack a verdict of the majority.
// An item without a host stands for the switches that it cannot know, so Pending is empty only if Enforced is true.
func (e *Enforcement) clearLocalVerdict() {
	if e.Enforced && e.Local {
		e.Enforced, e.Pending = false, []PendingHost{{Reason: ReasonNoQuorum}}
	}
}

// needsRequest reports whether another request can improve the answer within remainingWait.
func (e *Enforcement) needsRequest(remainingWait time.Duration) bool {
	return e.Local || !e.Enforced && remainingWait > 0
}

// ReasonNoQuorum is the Reason of the only PendingHost of a local answer that names no switch.
const ReasonNoQuorum = "no_quorum"

// A PendingHost is a switch that is not known to have applied a version that affects it.
type PendingHost struct {
	Host           string  `json:"host" doc:"Empty for tenant tokens."`
	AppliedVersion *uint64 `json:"applied_version" doc:"Null if unknown, and for tenant tokens."`
	Reason         string  `json:"reason"`
}

// EnforcementOptions modifies GetEnforcement and GetTenantEnforcement.
type EnforcementOptions struct {
	// Wait delays the result until nothing is pending, for at most this duration.
	Wait time.Duration
	// Host restricts the result to one switch.
	Host string
}

// GetEnforcement returns the switches on which version is pending.
func (c *Client) GetEnforcement(ctx context.Context, version uint64, options EnforcementOptions) (Enforcement, error) {
	return c.pollEnforcement(ctx, buildPath("versions", strconv.FormatUint(version, 10), "enforcement"), options)
}

// GetTenantEnforcement returns the switches on which any change that tenant had before the call is pending.
func (c *Client) GetTenantEnforcement(ctx context.Context, tenant string, options EnforcementOptions) (Enforcement, error) {
	return c.pollEnforcement(ctx, buildPath("tenants", tenant, "enforcement"), options)
}

// pollEnforcement returns a Local result beside the error if no replica answers at the end of the wait.
func (c *Client) pollEnforcement(ctx context.Context, path string, options EnforcementOptions) (Enforcement, error) {
	deadline := time.Now().Add(options.Wait)
	r := request{path: path}
	if options.Wait > 0 {
		r.waitDeadline = deadline
	}
	r.setParameter("host", options.Host)
	lastPending := []PendingHost{{Reason: ReasonNoQuorum}}
	for remaining := options.Wait; ; {
		r.setWait(min(remaining, maxWaitPerRequest))
		requestEnd := time.Now().Add(r.wait)
		enforcement, err := callPreferringQuorum(ctx, c, r, func(enforcement Enforcement) bool { return enforcement.Local })
		enforcement.clearLocalVerdict()
		isTransient := err == nil || isReplicaFailure(err) && !c.config.DisableRetry
		if enforcement.Enforced || !isTransient {
			return enforcement, err
		}
		select {
		case <-time.After(time.Until(requestEnd)): // Bounds the request rate if answers arrive early.
		case <-ctx.Done():
			return enforcement, context.Cause(ctx)
		}
		if err != nil {
			enforcement = Enforcement{Pending: lastPending, Local: true}
		}
		lastPending, remaining = enforcement.Pending, time.Until(deadline)
		if remaining <= 0 {
			return enforcement, err
		}
		if enforcement.Cursor != "" { // Later changes must not prolong the wait.
			r.setParameter("cursor", enforcement.Cursor)
		}
	}
}
