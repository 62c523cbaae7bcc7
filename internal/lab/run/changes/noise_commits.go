package changes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// This file has the noise that commits changes. Those that alter no packet's verdict are only counted, and are undone at the end.

const (
	widePeeringCount = 90
	applyInterval    = time.Second
	// undoDelay keeps the undoing transactions from delaying the last measured changes.
	undoDelay = 500 * time.Millisecond
)

// preparePeeringToggle makes the hosts of the second network install and remove the rules of the first.
func (t *noisyTenant) preparePeeringToggle(replica int) noiseRequest {
	return t.prepareToggle(replica, []client.Operation{t.buildPeering(false)}, []client.Operation{t.buildPeering(true)}, true)
}

func (t *noisyTenant) prepareRuleReplacement(replica int) noiseRequest {
	change, undo := t.buildRuleReplacement()
	return t.prepareToggle(replica, change, undo, false)
}

// prepareWidePeerings makes each host of the second network install and remove many empty networks.
func (t *noisyTenant) prepareWidePeerings(replica int) noiseRequest {
	var change, undo []client.Operation
	for index := range widePeeringCount {
		network := &client.Network{Name: fmt.Sprint("spoke-", index), CIDR: fmt.Sprintf("198.18.%d.0/24", index)}
		creation, deletion := t.buildPeering(false), t.buildPeering(true)
		creation.A, deletion.A = t.Name+"/"+network.Name, t.Name+"/"+network.Name
		change = append(change, client.Operation{Type: client.OperationNetworkCreate, Tenant: t.Name, Network: network}, creation)
		undo = append(undo, deletion, client.Operation{Type: client.OperationNetworkDelete, Tenant: t.Name, Name: network.Name})
	}
	return t.prepareToggle(replica, change, undo, false)
}

func (t *noisyTenant) prepareWideRuleChanges(replica int) noiseRequest {
	put := t.buildRulePut("wide", client.ActionAllow, 1)
	put.Rule.Network, put.Rule.RemoteCIDR = t.Networks[1].Name, "198.18.0.0/24"
	deletion := client.Operation{Type: client.OperationRuleDelete, Tenant: t.Name, Name: put.Rule.Name}
	return t.prepareToggle(replica, []client.Operation{put}, []client.Operation{deletion}, false)
}

// buildRuleReplacement returns a transaction that replaces each rule of the first network with one of another name, and its inverse.
func (t *noisyTenant) buildRuleReplacement() (change, undo []client.Operation) {
	buildReplacement := func(previous, next *client.Rule) []client.Operation {
		return []client.Operation{
			{Type: client.OperationRuleDelete, Tenant: t.Name, Name: previous.Name},
			{Type: client.OperationRulePut, Tenant: t.Name, Rule: next},
		}
	}
	for _, rule := range t.Rules {
		if rule.Network == t.Networks[0].Name {
			renamed := rule
			renamed.Name += "-renamed"
			change, undo = append(change, buildReplacement(&rule, &renamed)...), append(undo, buildReplacement(&renamed, &rule)...)
		}
	}
	return change, undo
}

// prepareToggle returns a request that commits change and undo alternately.
func (t *noisyTenant) prepareToggle(replica int, change, undo []client.Operation, isRecorded bool) noiseRequest {
	if !isRecorded {
		t.undoOperations = undo
	}
	// A request that is refused must not cost the lab an encoding.
	bodies := map[bool][]byte{
		false: encodeNoiseBody(client.Transaction{Operations: change}), true: encodeNoiseBody(client.Transaction{Operations: undo}),
	}
	return func(noiseContext context.Context) error {
		t.toggleMutex.Lock()
		defer t.toggleMutex.Unlock()
		if err := noiseContext.Err(); err != nil {
			return err
		}
		tx := t.newToggleTransaction(change, undo)
		// The checker needs the outcome even if the noise has ended.
		ctx, cancel := t.driver.withTimeout(context.WithoutCancel(noiseContext), maxRequestTimeout)
		defer cancel()
		attempt := t.attemptEncoded(ctx, tx, replica, bodies[t.isToggled])
		if attempt.Outcome == history.OutcomeRefused {
			return errors.New(attempt.Error)
		}
		var err error
		if attempt.Outcome == history.OutcomeUnknown {
			attempt, err = t.driver.commitTransaction(ctx, tx, replica)
		}
		if isRecorded || err != nil {
			t.driver.config.Writer.AddRecord(history.Record{Transaction: &tx.Transaction})
		}
		if attempt.Outcome != history.OutcomeCommitted {
			return errors.Join(err, &client.Problem{Status: attempt.Status})
		}
		if !isRecorded {
			t.driver.countCommit(tx.Attempts[0].Start, attempt.Version, nil)
		}
		t.isToggled = !t.isToggled
		return nil
	}
}

// attemptEncoded is Driver.attemptTransaction for a transaction that is already encoded.
func (t *noisyTenant) attemptEncoded(ctx context.Context, tx *transaction, replica int, body []byte) history.Attempt {
	var result client.TransactionResult
	start := clock.Now()
	attempt := describeResult(t.fetchResult(ctx, replica, "/v1/transactions", tx.idempotencyKey, body, &result))
	if attempt.Outcome == history.OutcomeRefused && attempt.Status != http.StatusTooManyRequests {
		attempt.Outcome = history.OutcomeUnknown
	}
	attempt.Interval, attempt.Replica, attempt.Version = getIntervalSince(start), replica, result.Version
	t.driver.recordAttempt(tx, attempt)
	return attempt
}

func (t *noisyTenant) newToggleTransaction(change, undo []client.Operation) *transaction {
	if t.isToggled {
		change = undo
	}
	tx := newTransaction(history.NoEvent, change)
	tx.clients = t.clients
	return tx
}

// sendApplies makes the calls of `fabricctl apply --prune`: it reads the policy and replaces the rules. The first half of the run
// uses the tenant's token, and the second the administrator's.
func (t *noisyTenant) sendApplies(ctx context.Context, origin, end time.Duration) error {
	change, undo := t.buildRuleReplacement()
	t.undoOperations = undo
	var hosts []int
	for _, port := range t.Ports {
		if host, isBound := t.driver.hostIndexes[port.Host]; isBound && port.Network == t.Networks[0].Name && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	for start := origin; start < end; start += applyInterval {
		if err := clock.SleepUntil(ctx, start); err != nil {
			return err
		}
		if err := t.prepareRequest(t.driver.replicas.selectReplica(noReplica), t.getPath("/policy"), nil)(ctx); err != nil {
			return fmt.Errorf("read the policy of tenant %q: %w", t.Name, err)
		}
		tx := t.newToggleTransaction(change, undo)
		if start-origin >= end-start {
			tx.clients = nil
		}
		if err := t.driver.commitUnrecorded(ctx, tx, start, hosts); err != nil {
			return fmt.Errorf("replace the rules of tenant %q: %w", t.Name, err)
		}
		t.isToggled = !t.isToggled
	}
	return nil
}

func (driver *Driver) undoUnrecordedNoise(ctx context.Context, end time.Duration) error {
	for _, t := range driver.noisyTenants {
		if !t.isToggled || t.undoOperations == nil {
			continue
		}
		if err := clock.SleepUntil(ctx, end+undoDelay); err != nil {
			return err
		}
		if err := driver.commitUnrecorded(ctx, newTransaction(history.NoEvent, t.undoOperations), clock.Now(), nil); err != nil {
			return fmt.Errorf("undo the changes of tenant %q: %w", t.Name, err)
		}
	}
	return nil
}

func (driver *Driver) commitUnrecorded(ctx context.Context, tx *transaction, start time.Duration, applyHosts []int) error {
	attempt, err := driver.commitTransaction(ctx, tx, driver.replicas.selectReplica(noReplica))
	if err != nil {
		return err
	}
	if attempt.Outcome != history.OutcomeCommitted {
		return errors.New(attempt.Error)
	}
	driver.countCommit(start, attempt.Version, applyHosts)
	return nil
}

func (driver *Driver) countCommit(start time.Duration, version uint64, applyHosts []int) {
	record := history.UnrecordedCommits{Interval: getIntervalSince(start), Count: 1, HighestVersion: version, ApplyHosts: applyHosts}
	driver.config.Writer.AddRecord(history.Record{UnrecordedCommits: &record})
}
