package checker

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// checkCompleteness checks that the lab ran the workload, so that the other checks are not vacuous.
func (c *checker) checkCompleteness() {
	result := c.results[CheckCompleteness]
	result.addChecked(len(c.Workload.Events))
	for _, failure := range c.Failures {
		result.addViolation("%s", failure.Message)
	}
	parallel.Run(len(c.Applied), func(index int) {
		applied := c.Applied[index]
		if !slices.ContainsFunc(c.hosts[applied.Host].outages, func(o outage) bool { return o.certain.Start <= applied.At && applied.At <= o.certain.End }) {
			return
		}
		if highest := c.getHighestVersion(int(applied.Host), applied.At); applied.Version > highest && applied.Version <= c.log.proposed.getVersion(applied.At) {
			result.addViolation("%s reported version %d at %v, although it could receive none above %d: a fault was ineffective",
				c.getHostName(int(applied.Host)), applied.Version, applied.At, highest)
		}
	})
	if len(c.Applied) == 0 {
		result.markIncomplete("no switch reported a version")
	}
	if traffic := &c.Workload.Traffic; traffic.PacketsPerSecond > 0 && traffic.ActiveFlowCount > 0 && len(c.PortIdentities) > 1 && len(c.Injections) == 0 {
		result.markIncomplete("no packet was injected")
	}
}

// checkCriteria checks the workload's own criteria, except MaxPropagation.
func (c *checker) checkCriteria(changes changeTimes) {
	c.measureWriteOutages()
	c.checkRecoveryBounds(changes)
	c.measureApplies()
	c.measureReplicaGrowth()
	criteria, r, result := c.Workload.Criteria, c.report, c.results[CheckCriteria]
	checkCriterion := func(isSet, isMet bool, name string, actual, limit any) {
		if isSet {
			result.addChecked(1)
			if !isMet {
				result.addViolation("%s is %v, and the workload's limit is %v", name, actual, limit)
			}
		}
	}
	checkDuration := func(name string, actual, limit workload.Milliseconds) {
		checkCriterion(limit > 0, actual.Duration() <= c.scaleBound(limit.Duration())+c.ClockError, name, actual.Duration(), c.scaleBound(limit.Duration()))
	}
	checkMinimum := func(name string, actual, limit float64) {
		checkCriterion(limit > 0, actual >= limit, name, actual, limit)
	}

	probeLossCount := 0
	for _, counts := range r.ProbePacketCounts {
		probeLossCount += countLosses(counts)
	}
	firstDeliveredCount := r.FirstPacketCounts[outcomeNames[outcomeDelivered]]
	c.measurePhases(changes)

	checkDuration("the write outage after a leader's death", r.MaxWriteOutage, criteria.MaxWriteOutage)
	checkDuration("the write outage after a leader's pause or partition", r.MaxSilentWriteOutage, criteria.MaxSilentWriteOutage)
	checkDuration("the write outage after a quorum's return", r.MaxQuorumRecovery, criteria.MaxQuorumRecovery)
	checkDuration("the increase of the p99 latency during phases", r.PhaseLatencyIncrease, criteria.MaxPhaseLatencyIncrease)
	checkDuration("the latency of the slowest change", r.Latency.Max, criteria.MaxLatency)
	checkDuration("the latency of the slowest apply", r.ApplyLatency.Max, criteria.MaxApplyLatency)
	checkCriterion(criteria.MaxReplicaGrowth > 0, r.ReplicaGrowth <= criteria.MaxReplicaGrowth,
		"the growth of a replica in MiB", r.ReplicaGrowth, criteria.MaxReplicaGrowth)
	// The workload's limit cannot foresee an external fault of the leader.
	hasLostLeader := slices.ContainsFunc(slices.Concat(c.replicas.outages...), func(o outage) bool { return o.IsExternal && o.WasLeader && o.blocksControl() })
	checkCriterion(criteria.NoElections && !hasLostLeader, r.ElectionCount == 0, "the number of elections", r.ElectionCount, 0)
	checkCriterion(criteria.NoFailedChanges, r.FailedChangeCount == 0, "the number of failed changes", r.FailedChangeCount, 0)
	checkCriterion(criteria.NoRefusedAttempts, r.RefusedAttemptCount == 0, "the number of refused attempts", r.RefusedAttemptCount, 0)
	checkCriterion(criteria.NoProbeLoss, probeLossCount == 0, "the number of lost probe packets", probeLossCount, 0)
	checkCriterion(criteria.MaxPhaseMessageRatio > 0, r.PhaseMessageRatio > 0 && r.PhaseMessageRatio <= criteria.MaxPhaseMessageRatio,
		"the ratio of the message rates during and outside phases", r.PhaseMessageRatio, criteria.MaxPhaseMessageRatio)
	checkMinimum("the number of established probe flows", float64(r.EstablishedFlowCount), float64(criteria.MinEstablishedFlowCount))
	checkMinimum("the number of packets delivered for a later owner of an address",
		float64(c.results[CheckAddressOwners].checkedCount.Load()), float64(criteria.MinLaterOwnerPacketCount))
	checkMinimum("the number of writes sent to a minority", float64(c.results[CheckMinorityRefusal].checkedCount.Load()), float64(criteria.MinMinorityAttemptCount))
	checkMinimum("the delivered share of allowed first packets",
		float64(firstDeliveredCount)/float64(max(firstDeliveredCount+countLosses(r.FirstPacketCounts), 1)), criteria.MinFirstPacketDeliveryShare)
}

// countLosses returns the number of allowed packets that were lost although both switches were forwarding.
func countLosses(counts map[string]int) int {
	return counts[outcomeNames[outcomeLost]] + counts[outcomeNames[outcomeLostToOverflow]] + counts[outcomeNames[outcomeLostToOverload]]
}

// measurePhases compares the replicas' message rate and the p99 latency during traffic phases with
// those of the rest of the run.
func (c *checker) measurePhases(changes changeTimes) {
	var phases []history.Interval
	for _, phase := range c.Workload.Traffic.Phases {
		phases = append(phases, history.Interval{Start: phase.Start.Duration(), End: phase.End.Duration()})
	}
	if len(phases) == 0 {
		return
	}
	latencies, messageCounts, seconds := map[bool][]time.Duration{}, map[bool]float64{}, map[bool]float64{}
	for _, change := range changes {
		inPhase := slices.ContainsFunc(phases, change.Overlaps)
		latencies[inPhase] = append(latencies[inPhase], change.End-change.Start)
	}
	for _, counters := range c.Counters {
		if counters.End > 0 && counters.End <= c.Workload.Traffic.Duration.Duration() {
			inPhase := slices.ContainsFunc(phases, counters.Overlaps)
			messageCounts[inPhase] += float64(counters.SwitchMessageCount)
			seconds[inPhase] += (counters.End - counters.Start).Seconds()
		}
	}
	if len(latencies) == 2 {
		c.report.PhaseLatencyIncrease = report.NewDistribution(latencies[true]).P99 - report.NewDistribution(latencies[false]).P99
	}
	if seconds[true] > 0 && messageCounts[false] > 0 {
		c.report.PhaseMessageRatio = messageCounts[true] / seconds[true] * seconds[false] / messageCounts[false]
	}
}
