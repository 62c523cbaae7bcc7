package client

import (
	"context"
	"strconv"
	"time"

	"norvale.example/fabric/client/internal/transport"
)

// maxWaitPerRequest divides a longer wait into several requests, so that no proxy's timeout ends it and a
// replica that stalls or loses its quorum is replaced in time.
const maxWaitPerRequest = time.Second

// markLocalAnswerPending keeps a caller from taking a local answer for "enforced": the replica may lack a verdict of the majority.
// An item without a host stands for the switches that it cannot know, so Pending is empty only if Enforced is true.
func markLocalAnswerPending(e *Enforcement) {
	if e.Enforced && e.Local {
		e.Enforced, e.Pending = false, []PendingHost{{Reason: ReasonNoQuorum}}
	}
}

// needsRequest reports whether another request can improve the answer within remainingWait.
func needsRequest(e *Enforcement, remainingWait time.Duration) bool {
	return e.Local || !e.Enforced && remainingWait > 0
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
	return c.pollEnforcement(ctx, transport.BuildPath("versions", strconv.FormatUint(version, 10), "enforcement"), options)
}

// GetTenantEnforcement returns the switches on which any change that tenant had before the call is pending.
func (c *Client) GetTenantEnforcement(ctx context.Context, tenant string, options EnforcementOptions) (Enforcement, error) {
	return c.pollEnforcement(ctx, transport.BuildPath("tenants", tenant, "enforcement"), options)
}

// pollEnforcement returns a Local result beside the error if no replica answers at the end of the wait.
func (c *Client) pollEnforcement(ctx context.Context, path string, options EnforcementOptions) (Enforcement, error) {
	deadline := time.Now().Add(options.Wait)
	r := transport.Request{Path: path}
	if options.Wait > 0 {
		r.WaitDeadline = deadline
	}
	r.SetParameter("host", options.Host)
	lastPending := []PendingHost{{Reason: ReasonNoQuorum}}
	for remaining := options.Wait; ; {
		r.SetWait(min(remaining, maxWaitPerRequest))
		requestEnd := time.Now().Add(r.Wait)
		enforcement, err := transport.CallPreferringQuorum(ctx, c.sender, r, func(enforcement Enforcement) bool { return enforcement.Local })
		markLocalAnswerPending(&enforcement)
		isTransient := err == nil || transport.IsReplicaFailure(err) && !c.sender.Config.DisableRetry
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
			r.SetParameter("cursor", enforcement.Cursor)
		}
	}
}
