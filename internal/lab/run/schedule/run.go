// Package schedule runs seeded random schedules of changes, operators' actions and faults on the
// real programs, and the rolling upgrade, under one oracle. docs/development/schedules.md describes both.
//
// Invariants:
//   - Steps run one at a time on one goroutine, which owns all state except the prober and the ledger.
//   - A fact that can exempt a packet is recorded before the action that causes it.
//   - A request whose outcome is unknown never leads to an expectation.
package schedule

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
)

const (
	initialReplicaCount = 3
	initialHostCount    = 3
	initialTenantCount  = 3
	episodeCount        = 2

	pollInterval = 20 * time.Millisecond
	// requestTimeout bounds a request or command whose failure is no violation.
	requestTimeout = 3 * time.Second
)

// Config describes one run.
type Config struct {
	Seed uint64
	// Directory receives the daemons' logs.
	Directory string
	// ProgramDirectories holds one or more builds of the same source. Each start of a daemon selects one.
	ProgramDirectories []string
	// ReleaseDirectory, if set, selects the upgrade from those programs instead of a random schedule.
	ReleaseDirectory string
	// HasNoRelays is for programs that lack relays.
	HasNoRelays bool
	// Timeout bounds the wait for each condition that must become true.
	Timeout time.Duration
	// Log receives a line for each step.
	Log io.Writer
}

// hasLevel4 reports whether the programs that create the cluster have feature level 4.
func (config *Config) hasLevel4() bool { return !config.HasNoRelays && config.ReleaseDirectory == "" }

// errViolation ends a run at its first violation, because later ones are mostly its consequences.
var errViolation = errors.New("violation")

type run struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelCauseFunc
	tasks      sync.WaitGroup
	deployment *deployment.Deployment
	report     Report

	// stepIndex counts from 1, so that 0 can mean "never".
	stepIndex int
	// random is seeded for each step, so that a difference in timing does not shift all later choices.
	random *rand.Rand

	replicas, relays []*replica
	machines         []*machine
	losses           []deployment.Loss
	recovery         recoveryState

	policy       policy
	ledger       ledger
	prober       *prober
	observations observations
}

// Run runs one schedule. The process must be in a namespace that deployment.RunIsolated created.
// An error means that the schedule could not be run; a violation is in the report.
func Run(ctx context.Context, config Config) (Report, error) {
	r := &run{config: config, report: newReport(config.Seed), observations: newObservations()}
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	defer r.cancel(nil)
	runSteps := r.runEpisodes
	if config.ReleaseDirectory != "" {
		r.config.ProgramDirectories = []string{config.ReleaseDirectory}
		runSteps = func() { r.upgradeCluster(config.ProgramDirectories) }
	}
	var err error
	if r.deployment, err = deployment.New(config.Directory, r.config.ProgramDirectories[0]); err != nil {
		return r.report, err
	}
	r.prober = newProber(r.ctx, &r.tasks)
	r.runStep(r.installCluster)
	runSteps()

	if err = context.Cause(r.ctx); errors.Is(err, errViolation) {
		err = nil
	}
	r.cancel(nil)
	err = errors.Join(err, r.deployment.Close())
	r.tasks.Wait()
	r.report.DurationSeconds = clock.Now().Seconds()
	r.report.Counts["saved_changes"], r.report.Counts["injected_packets"] = r.ledger.savedCount, r.prober.sentCount
	return r.report, err
}

func (r *run) installCluster() {
	for _, server := range r.deployment.Replicas {
		n := &node{server: server.Server}
		n.beginDowntime()
		r.replicas = append(r.replicas, &replica{Replica: server, node: n})
	}
	first := r.replicas[0]
	if !r.requireSuccess(first.Initialize(r.ctx)) {
		return
	}
	first.isInstalled, first.isMember, first.isIntact = true, true, true
	r.startNode(first.node)
	r.repairReplicas()
	r.addRelayMachines(r.config.getRelayCount())
	r.repairRelays()
	for range initialHostCount {
		if m := r.addMachine(r.policy.allocateName("host")); m != nil {
			r.reinstallUntilEnrolled(m)
		}
	}
	r.installGateway()
	for range initialTenantCount {
		r.createTenant()
	}
	r.createCanaries()
}

// runStep runs action and then the checks that apply in the resulting state.
func (r *run) runStep(action func()) {
	r.stepIndex++
	r.random = rand.New(rand.NewPCG(r.config.Seed, uint64(r.stepIndex)))
	r.runUntilFailure(action, r.observeCommits, r.recordImpairments, r.checkExits, r.evaluateDeliveries, r.checkExemptionsEnd)
}

func (r *run) runUntilFailure(functions ...func()) {
	for _, function := range functions {
		if r.ctx.Err() == nil {
			function()
		}
	}
}

// requireSuccess ends the run if err, an error of the lab itself, is not nil.
func (r *run) requireSuccess(err error) bool {
	if err != nil {
		r.cancel(fmt.Errorf("step %d: %w", r.stepIndex, err))
	}
	return err == nil
}

// logAction logs and counts an action.
func (r *run) logAction(name, format string, arguments ...any) {
	r.report.Actions[name]++
	r.logDetail(name+": "+format, arguments...)
}

func (r *run) logDetail(format string, arguments ...any) {
	fmt.Fprintf(r.config.Log, "%s %3d %.600s\n", time.Now().Format("15:04:05.000"), r.stepIndex, fmt.Sprintf(format, arguments...))
}

func (r *run) reportViolation(check, format string, arguments ...any) {
	if r.ctx.Err() == nil {
		r.report.Violation = &Violation{Check: check, Step: r.stepIndex, Detail: fmt.Sprintf(format, arguments...)}
		r.logDetail("VIOLATION of %s: %s", check, r.report.Violation.Detail)
		r.cancel(errViolation)
	}
}

func (r *run) sleepFor(duration time.Duration) { _ = clock.Sleep(r.ctx, duration) }

// callWithTimeout calls function with a context that ends after timeout.
func (r *run) callWithTimeout(timeout time.Duration, function func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return function(ctx)
}

// pollUntil calls condition until it returns nil or timeout has passed, and returns its last result.
func (r *run) pollUntil(timeout time.Duration, condition func(context.Context) error) error {
	for deadline := clock.Now() + timeout; r.ctx.Err() == nil; r.sleepFor(pollInterval) {
		if err := r.callWithTimeout(requestTimeout, condition); err == nil || clock.Now() > deadline {
			return err
		}
	}
	return context.Cause(r.ctx)
}

// waitUntil reports a violation of check unless condition returns nil within the configured timeout.
func (r *run) waitUntil(check string, condition func(context.Context) error) bool {
	err := r.pollUntil(r.config.Timeout, condition)
	if err != nil {
		r.checkExits()
		r.reportViolation(check, "after %s: %v", r.config.Timeout, err)
	}
	return err == nil
}

func (r *run) drawChance(probability float64) bool { return r.random.Float64() < probability }

// pickItem returns a random item, or the zero value if there is none.
func pickItem[Item any](random *rand.Rand, items []Item) (item Item) {
	if len(items) > 0 {
		item = items[random.IntN(len(items))]
	}
	return item
}

// shuffleItems shuffles items in place and returns them.
func shuffleItems[Item any](random *rand.Rand, items []Item) []Item {
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func filterItems[Item any](items []Item, isSelected func(Item) bool) (selected []Item) {
	for _, item := range items {
		if isSelected(item) {
			selected = append(selected, item)
		}
	}
	return selected
}
