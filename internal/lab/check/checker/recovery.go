package checker

import (
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

// resyncAllowance is the size of a resync that needs no difference to justify it.
const resyncAllowance = 64 << 10

// checkRecoveryBounds checks the criteria that hold for each change, read or host, and sets their figures.
func (c *checker) checkRecoveryBounds(changes changeTimes) {
	c.checkLatencyWithQuorum(changes)
	c.measureReplicaFaults(changes)
	c.checkStatusReads()
	c.checkResyncSizes()
	c.checkHandshakeCounts()
	c.checkFaultResyncs()
}

// checkLatencyWithQuorum gives a change that overlaps a loss of the quorum the catch-up bound after its return.
func (c *checker) checkLatencyWithQuorum(changes changeTimes) {
	bound, result := c.Workload.Criteria.MaxLatencyWithQuorum, c.results[CheckCriteria]
	for index, change := range changes {
		if !c.isBounded(change.Start) {
			continue
		}
		if !slices.ContainsFunc(c.replicas.possibleLosses, change.Overlaps) {
			c.report.MaxLatencyWithQuorum = max(c.report.MaxLatencyWithQuorum, workload.ToMilliseconds(change.End-change.Start))
		}
		if bound > 0 {
			result.addChecked(1)
			if deadline := c.getDeadline(change.Start, bound.Duration()); change.End > deadline {
				result.addViolation("event %d (%s) was scheduled at %v and enforced at %v, expected by %v",
					index, c.Workload.Events[index].Label, change.Start, change.End, deadline)
			}
		}
	}
}

// measureReplicaFaults assigns each change to the last fault of a replica that began before the change was enforced.
func (c *checker) measureReplicaFaults(changes changeTimes) {
	var startTimes []time.Duration
	for _, o := range slices.Concat(c.replicas.outages...) {
		if o.blocksControl() {
			startTimes = append(startTimes, o.possible.Start)
		}
	}
	slices.Sort(startTimes)
	latencies := make([]workload.Milliseconds, len(startTimes))
	for _, change := range changes {
		if count, _ := slices.BinarySearch(startTimes, change.End); count > 0 {
			latencies[count-1] = max(latencies[count-1], workload.ToMilliseconds(change.End-change.Start))
		}
	}
	c.report.MaxLatencyByReplicaFault = latencies
}

func (c *checker) checkStatusReads() {
	bound, result := c.Workload.Criteria.MaxStatusRead, c.results[CheckCriteria]
	byPath := samples{}
	for _, read := range c.StatusReads {
		if !c.isBounded(read.Start) || c.mayBeUnavailable(read.Replica, read.Interval) {
			continue
		}
		duration := read.End - read.Start
		byPath.addSample(read.Path, duration)
		if bound > 0 {
			result.addChecked(1)
			if limit := c.scaleBound(bound.Duration()); read.Error != "" || duration > limit {
				result.addViolation("GET %s from replica %d at %v took %v with error=%q, expected a reply within %v",
					read.Path, read.Replica, read.Start, duration, read.Error, limit)
			}
		}
	}
	c.report.StatusReadsByPath = byPath.summarize()
	if bound > 0 && len(c.StatusReads) == 0 {
		result.markIncomplete("max_status_read_ms is set, but no status was read")
	}
}

// mayBeUnavailable reports whether, during interval, replica may have had a fault, been catching up after one, or lacked a leader.
func (c *checker) mayBeUnavailable(replica int, interval history.Interval) bool {
	recent := history.Interval{Start: interval.Start - c.getRestartBound(), End: interval.End}
	election := history.Interval{Start: interval.Start - c.scaleBound(revocationBound), End: interval.End}
	for node, outages := range c.replicas.outages {
		for index := range outages {
			if o := &outages[index]; node == replica && o.possible.Overlaps(recent) || o.WasLeader && o.Overlaps(election) {
				return true
			}
		}
	}
	return slices.ContainsFunc(c.replicas.possibleLosses, election.Overlaps)
}

func (c *checker) checkResyncSizes() {
	ratio, result := c.Workload.Criteria.MaxResyncRatio, c.results[CheckCriteria]
	for _, resync := range c.Resyncs {
		if resync.End <= 0 {
			continue
		}
		excess := float64(resync.ByteCount) - resyncAllowance
		c.report.MaxResyncRatio = max(c.report.MaxResyncRatio, excess/float64(max(resync.DifferenceSize, 1)))
		if ratio > 0 {
			result.addChecked(1)
			if excess > ratio*float64(resync.DifferenceSize) {
				result.addViolation("%s transferred %d bytes at %v for a difference of %d bytes, expected at most %v times that plus %d",
					c.getHostName(resync.Host), resync.ByteCount, resync.End, resync.DifferenceSize, ratio, resyncAllowance)
			}
		}
	}
	c.requireRecords(ratio > 0, "max_resync_ratio", len(c.Resyncs))
}

// requireRecords fails a criterion that would pass for lack of the records that every emulated host writes.
func (c *checker) requireRecords(isSet bool, criterion string, recordCount int) {
	if isSet && len(c.Manifest.EmulatedHosts) > 0 && recordCount == 0 {
		c.results[CheckCriteria].markIncomplete("%s is set, but the emulated hosts recorded no connection", criterion)
	}
}

func (c *checker) checkHandshakeCounts() {
	type period struct{ host, faultCount int }
	counts := map[period]int{}
	for _, handshake := range c.Handshakes {
		if handshake.End <= 0 {
			continue
		}
		p := period{host: handshake.Host}
		for _, o := range c.hosts[p.host].outages {
			if o.possible.Start <= handshake.End {
				p.faultCount++
			}
		}
		counts[p]++
		c.report.HandshakeCount++
	}
	limit, result := c.Workload.Criteria.MaxHandshakeCount, c.results[CheckCriteria]
	for p, count := range counts {
		c.report.MaxHostHandshakeCount = max(c.report.MaxHostHandshakeCount, count)
		if limit > 0 {
			result.addChecked(1)
			if count > limit {
				result.addViolation("%s completed %d TLS handshakes after %d faults of its own, expected at most %d",
					c.getHostName(p.host), count, p.faultCount, limit)
			}
		}
	}
	c.requireRecords(limit > 0, "max_handshake_count", len(c.Handshakes))
}

// checkFaultResyncs attributes to a replica's fault all resyncs until the next one begins. It omits hosts with a fault of
// their own in or just before that period.
func (c *checker) checkFaultResyncs() {
	limit, result := c.Workload.Criteria.MaxFaultResyncCount, c.results[CheckCriteria]
	faults := slices.Concat(c.replicas.outages...)
	slices.SortFunc(faults, func(a, b outage) int { return cmp.Compare(a.possible.Start, b.possible.Start) })
	for index, fault := range faults {
		period := history.Interval{Start: fault.possible.Start, End: never}
		if index+1 < len(faults) {
			period.End = faults[index+1].possible.Start
		}
		recent := history.Interval{Start: period.Start - c.scaleBound(catchUpBound), End: period.End}
		for _, host := range c.Manifest.EmulatedHosts {
			h := &c.hosts[host]
			if slices.ContainsFunc(h.outages, func(o outage) bool { return o.possible.Overlaps(recent) }) {
				continue
			}
			count, allowedCount := h.countResyncs(period.End)-h.countResyncs(period.Start), 0
			if h.findReplica(period.Start) == fault.Node {
				allowedCount, c.report.MaxFaultResyncCount = limit, max(c.report.MaxFaultResyncCount, count)
			} else {
				c.report.UnrelatedResyncCount += count
			}
			if limit > 0 {
				result.addChecked(1)
				if count > allowedCount {
					result.addViolation("%s, a switch of replica %d, had %d resyncs after replica %d was %s at %v, expected at most %d",
						c.getHostName(host), h.findReplica(period.Start), count, fault.Node, fault.Condition, fault.Start, allowedCount)
				}
			}
		}
	}
	c.requireRecords(limit > 0, "max_fault_resync_count", len(c.Resyncs))
}

// countResyncs returns the number of resyncs that had ended at the given time.
func (h *hostHistory) countResyncs(at time.Duration) int {
	count, _ := slices.BinarySearchFunc(h.resyncs, at+1, func(resync history.Resync, at time.Duration) int { return cmp.Compare(resync.End, at) })
	return count
}

// findReplica returns the replica of the host's latest stream at the given time. It is unknownReplica for a real host.
func (h *hostHistory) findReplica(at time.Duration) int {
	if count := h.countResyncs(at); count > 0 {
		return h.resyncs[count-1].Replica
	}
	return unknownReplica
}

// getWriteOutage returns an upper bound of the time without a commit that the leader's outage o caused.
func (c *checker) getWriteOutage(o *outage) (duration time.Duration) {
	if !o.IsExternal {
		return o.End - o.Start + c.getCommitDelay(o.End)
	}
	// An external action can take seconds, so every instant of it is tried as the start of the fault.
	const step = 20 * time.Millisecond
	for at := o.Start; at < o.End+step; at += step {
		duration = max(duration, step+c.getCommitDelay(at))
	}
	return duration
}

func (c *checker) measureWriteOutages() {
	for _, o := range slices.Concat(c.replicas.outages...) {
		if !o.WasLeader || !o.blocksControl() || slices.ContainsFunc(c.replicas.certainLosses, o.possible.Overlaps) {
			continue
		}
		figure := &c.report.MaxSilentWriteOutage
		if o.Condition == history.ConditionDown {
			figure = &c.report.MaxWriteOutage
		}
		*figure = max(*figure, workload.ToMilliseconds(c.getWriteOutage(&o)))
	}
	for _, loss := range c.replicas.certainLosses {
		// Nothing commits without a quorum, so the first version saved after it returns is a new one.
		if saved := c.log.saved.getTime(c.log.saved.getVersion(loss.End) + 1); saved != never {
			delay := min(saved-loss.End, c.getCommitDelay(loss.End))
			c.report.MaxQuorumRecovery = max(c.report.MaxQuorumRecovery, workload.ToMilliseconds(delay))
		}
	}
}
