// Package checker evaluates a recorded history against the promises, and computes its figures.
//
// It trusts only what the lab did and saw. Which switches a change affects comes from the reference
// model, and which are reachable from the recorded faults. The instant of an action is known only to
// lie in an interval, so a check reports a violation only if no instants in the intervals explain
// the history.
package checker

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// Time bounds. Each is multiplied by the history's time bound factor.
const (
	revocationBound = 2 * time.Second // Promise 4.
	catchUpBound    = 5 * time.Second // Promise 5.
	// restartBound is the longest that a returned quorum is assumed to need before it serves switches.
	restartBound = 3 * time.Second
	// listenBound is the longest that a new replica process is assumed to need until its sockets are filtered.
	listenBound = time.Second
	// transitBound is the longest that a packet or an applied report is assumed to be queued.
	transitBound = 2 * time.Second
)

// maxMessageCount limits the messages that one check keeps.
const maxMessageCount = 5

// Names of the checks. The part before the slash names the promise.
const (
	CheckLinearizability   = "durable_ordered_commits/linearizability"
	CheckVersionOrder      = "durable_ordered_commits/version_order"
	CheckTenantOrder       = "durable_ordered_commits/tenant_order"
	CheckSingleApplication = "durable_ordered_commits/single_application"
	CheckValidCommits      = "durable_ordered_commits/valid_commits"
	CheckMinorityRefusal   = "durable_ordered_commits/minority_refusal"
	CheckConflicts         = "no_ambiguous_rules/conflicts"
	CheckAppliedVersions   = "one_version_per_packet/applied_versions"
	CheckPacketVersions    = "one_version_per_packet/packet_versions"
	CheckPacketVerdicts    = "one_version_per_packet/packet_verdicts"
	CheckIsolation         = "isolation_and_revocation/isolation"
	CheckEnforcementStatus = "isolation_and_revocation/enforcement_status"
	CheckEnforcedVersions  = "isolation_and_revocation/enforced_versions"
	CheckPropagation       = "isolation_and_revocation/propagation"
	CheckAllowedTraffic    = "fail_static/allowed_traffic"
	CheckCatchUp           = "fail_static/catch_up"
	CheckStoredTables      = "fail_static/stored_tables"
	CheckFinalTables       = "fail_static/final_tables"
	CheckAddressOwners     = "one_owner_per_public_address/owners"
	CheckCompleteness      = "run/completeness"
	CheckProbeVerdicts     = "run/probe_verdicts"
	CheckCriteria          = "run/criteria"
)

var checkNames = []string{
	CheckLinearizability, CheckVersionOrder, CheckTenantOrder, CheckSingleApplication, CheckValidCommits, CheckMinorityRefusal,
	CheckConflicts,
	CheckAppliedVersions, CheckPacketVersions, CheckPacketVerdicts,
	CheckIsolation, CheckEnforcementStatus, CheckEnforcedVersions, CheckPropagation,
	CheckAllowedTraffic, CheckCatchUp, CheckStoredTables, CheckFinalTables,
	CheckAddressOwners,
	CheckCompleteness, CheckProbeVerdicts, CheckCriteria,
}

// modelFreeChecks need no knowledge of what a version contains.
var modelFreeChecks = []string{
	CheckVersionOrder, CheckTenantOrder, CheckSingleApplication, CheckMinorityRefusal, CheckCompleteness, CheckCriteria,
}

// A checker holds one history, the indexes derived from it and the report under construction.
type checker struct {
	*history.History
	log      *commitLog
	hosts    []hostHistory
	replicas replicaHistory
	results  map[string]*result
	report   *report.Report
	// hasUnknownOutcomes means that the log may lack versions, because a write never returned its outcome.
	hasUnknownOutcomes bool
}

// Check runs all checks on h.
func Check(h *history.History) *report.Report {
	c := &checker{History: h, results: map[string]*result{}, report: &report.Report{
		FormatVersion:      report.FormatVersion,
		HostCount:          len(h.Workload.Topology.Hosts),
		EmulatedHostCount:  len(h.Manifest.EmulatedHosts),
		ReplicaCount:       h.Manifest.ReplicaCount,
		RelayCount:         h.Manifest.RelayCount,
		ShardCount:         h.Manifest.ShardCount,
		Duration:           h.Workload.Traffic.Duration,
		TimeBoundFactor:    max(h.Manifest.TimeBoundFactor, 1),
		Settings:           h.Manifest.Settings,
		NoisyRequestCounts: h.Manifest.NoisyRequestCounts,
		Machines:           h.Machines,
		ClockError:         workload.ToMilliseconds(h.ClockError / 2),
	}}
	for _, machine := range h.Machines {
		c.report.CPUStealShare = max(c.report.CPUStealShare, machine.GetStealShare())
	}
	for _, name := range checkNames {
		c.results[name] = &result{check: report.Check{Name: name, Status: report.StatusPassed}}
	}
	runConcurrently(c.replayCommits, c.indexHosts)
	c.inferPortIDs()
	c.indexReplicas()

	c.checkAppliedVersions()
	c.checkCatchUp()
	var changes changeTimes
	runConcurrently(
		c.checkCommits, c.checkStoredTables, c.checkLinearizability, c.checkConflicts, c.checkEnforcementStatus, c.checkFinalTables,
		c.checkProbeVerdicts, c.measureResyncs, c.measureResources, c.measureMemory, c.countElections,
		func() {
			changes = c.measureChanges()
			c.checkPackets(changes)
		},
	)
	c.checkCompleteness()
	c.checkCriteria(changes)
	c.measureTimeline()

	for _, name := range checkNames {
		r := c.results[name]
		r.check.CheckedCount = int(r.checkedCount.Load())
		if c.hasUnknownOutcomes && r.check.Status == report.StatusViolated && !slices.Contains(modelFreeChecks, name) {
			r.check.Status, r.check.ViolationCount = report.StatusCouldNotRun, 0
		}
		c.report.Checks = append(c.report.Checks, r.check)
		c.report.ViolationCount += r.check.ViolationCount
	}
	c.report.Passed = c.report.Err() == nil
	return c.report
}

func runConcurrently(tasks ...func()) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(task)
	}
	group.Wait()
}

// getRestartBound returns restartBound, or the workload's own bound if that is longer.
func (c *checker) getRestartBound() time.Duration {
	return c.scaleBound(max(restartBound, c.Workload.Criteria.MaxQuorumRecovery.Duration()))
}

func (c *checker) scaleBound(bound time.Duration) time.Duration {
	return time.Duration(float64(bound) * c.report.TimeBoundFactor)
}

func (c *checker) getHostName(host int) string {
	return c.Workload.Topology.Hosts[host].Name
}

// getEvent returns the event at index, or nil if there is none.
func (c *checker) getEvent(index int) *workload.Event {
	if index < 0 || index >= len(c.Workload.Events) {
		return nil
	}
	return &c.Workload.Events[index]
}

// A result accumulates the verdict of one check. It is safe for concurrent use.
type result struct {
	checkedCount atomic.Int64
	mutex        sync.Mutex
	check        report.Check
}

func (r *result) addChecked(count int) {
	r.checkedCount.Add(int64(count))
}

func (r *result) addViolation(format string, values ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.check.ViolationCount++
	r.check.Status = report.StatusViolated
	r.addMessage(format, values...)
}

// markIncomplete records that the history lacks something that the check needs.
func (r *result) markIncomplete(format string, values ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.check.Status == report.StatusPassed {
		r.check.Status = report.StatusCouldNotRun
	}
	r.addMessage(format, values...)
}

func (r *result) addMessage(format string, values ...any) {
	if len(r.check.Messages) < maxMessageCount {
		r.check.Messages = append(r.check.Messages, fmt.Sprintf(format, values...))
	}
}
