package provider

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"norvale.example/fabric/client"
)

const (
	// refreshWait keeps a change that is in progress from causing a warning.
	refreshWait = 2 * time.Second
	// maxListedHostCount bounds the hosts in a message.
	maxListedHostCount = 20
)

// A tenant is the configured provider. It is safe for concurrent use.
type tenant struct {
	api           *client.Client
	name          string
	timeout       time.Duration
	allowsPending bool

	references   references
	pendingCheck sync.Once
}

// commit applies operations, and waits for their enforcement. pending is nil, or says why the committed change may not be in force.
// Without operations it waits for the tenant's earlier changes, one of which has done what the caller intends.
func (t *tenant) commit(ctx context.Context, operations []client.Operation) (pending, err error) {
	if len(operations) == 0 {
		return t.waitForEarlierChanges(ctx, t.timeout), nil
	}
	for index := range operations {
		operations[index].Tenant = t.name
	}
	result, err := t.api.CommitWithOptions(ctx, operations, client.CommitOptions{Wait: t.timeout})
	switch problem, _ := errors.AsType[*client.Problem](err); {
	case result.Version != 0 && err != nil:
		return err, nil
	case problem != nil && problem.OperationIndex != nil && operations[*problem.OperationIndex].Rule != nil:
		return nil, fmt.Errorf("rule %q: %w", operations[*problem.OperationIndex].Rule.Name, err)
	case err != nil || result.Enforcement.Enforced:
		return nil, err
	default:
		return fmt.Errorf("version %d is committed, but after %s it is still pending%s\nTo wait for it: fabricctl enforcement %[1]d --wait",
			result.Version, t.timeout, formatPendingHosts(result.Enforcement.Pending)), nil
	}
}

func (t *tenant) waitForEarlierChanges(ctx context.Context, wait time.Duration) (pending error) {
	enforcement, err := t.api.GetTenantEnforcement(ctx, t.name, client.EnforcementOptions{Wait: wait})
	if err != nil || enforcement.Enforced {
		return err
	}
	return fmt.Errorf("an earlier change of tenant %q is still pending%s", t.name, formatPendingHosts(enforcement.Pending))
}

// checkEarlierChanges reports only in its first call. Without it, the plan after a pending apply would look like success.
func (t *tenant) checkEarlierChanges(ctx context.Context) (pending error) {
	t.pendingCheck.Do(func() { pending = t.waitForEarlierChanges(ctx, min(refreshWait, t.timeout)) })
	return pending
}

func formatPendingHosts(hosts []client.PendingHost) string {
	if len(hosts) == 1 && hosts[0].Reason == client.ReasonNoQuorum {
		return ": no replica with a quorum could confirm its enforcement."
	}
	if len(hosts) == 1 && hosts[0].Host == "" {
		return " on a host of the tenant's networks, which may forward by the former policy. Only an operator's token shows which."
	}
	var text strings.Builder
	text.WriteString(" on these hosts, which may forward by the former policy:")
	for _, host := range hosts[:min(len(hosts), maxListedHostCount)] {
		fmt.Fprintf(&text, "\n  %s (%s)", host.Host, host.Reason)
	}
	if len(hosts) > maxListedHostCount {
		fmt.Fprintf(&text, "\n  and %d more", len(hosts)-maxListedHostCount)
	}
	return text.String()
}

func hasCode(err error, code string) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && problem.Code == code
}
