package checker

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// A hostHistory is everything known about one switch.
type hostHistory struct {
	outages  []outage
	reports  []history.Applied // By time.
	applied  progress          // From reports.
	answered progress          // From the API's answers.
	// isEmulated means that the host has no data path. Only such a host has resyncs, which are ordered by their end.
	isEmulated bool
	resyncs    []history.Resync
	// searchHint is an index in applied near the latest result of findAppliedTime.
	searchHint atomic.Int64
	// forwardingOutages are the intervals in which the switch may have been unable to forward.
	forwardingOutages []history.Interval
	// rejoins run from the end of an outage to the first report that shows the switch in sync again.
	rejoins []history.Interval
}

func (c *checker) indexHosts() {
	c.hosts = make([]hostHistory, len(c.Workload.Topology.Hosts))
	c.indexReports()
	for _, host := range c.Manifest.EmulatedHosts {
		c.hosts[host].isEmulated = true
	}
	for _, resync := range slices.SortedFunc(slices.Values(c.Resyncs), func(a, b history.Resync) int { return cmp.Compare(a.End, b.End) }) {
		c.hosts[resync.Host].resyncs = append(c.hosts[resync.Host].resyncs, resync)
	}
	outagesByHost := c.listOutages(false, len(c.hosts))
	parallel.Run(len(c.hosts), func(host int) {
		h, outages := &c.hosts[host], outagesByHost[host]
		slices.SortStableFunc(h.reports, func(a, b history.Applied) int { return cmp.Compare(a.At, b.At) })
		observations := make([]observation, len(h.reports))
		for index, applied := range h.reports {
			observations[index] = observation{applied.At, applied.Version}
		}
		h.applied = newProgress(observations)
		for _, o := range outages {
			if o.Condition == history.ConditionDown {
				h.forwardingOutages = append(h.forwardingOutages, history.Interval{Start: o.possible.Start, End: h.getFirstTableTime(&o)})
			} else if o.Condition == history.ConditionPaused || o.Condition == history.ConditionLosingPackets || o.Scope == workload.ScopeAll {
				h.forwardingOutages = append(h.forwardingOutages, o.possible)
			}
		}
		h.outages = deletePacketLosses(outages)
	})
}

// indexReports is a counting sort by host, in which each processor takes one part of the reports.
func (c *checker) indexReports() {
	parts := slices.Collect(slices.Chunk(c.Applied, len(c.Applied)/runtime.GOMAXPROCS(0)+1))
	offsets := make([][]int, len(parts)) // By part and host.
	parallel.Run(len(parts), func(part int) {
		offsets[part] = make([]int, len(c.hosts))
		for _, applied := range parts[part] {
			offsets[part][applied.Host]++
		}
	})
	sorted, end := make([]history.Applied, len(c.Applied)), 0
	for host := range c.hosts {
		start := end
		for part := range parts {
			offsets[part][host], end = end, end+offsets[part][host]
		}
		c.hosts[host].reports = sorted[start:end]
	}
	parallel.Run(len(parts), func(part int) {
		for _, applied := range parts[part] {
			sorted[offsets[part][applied.Host]] = applied
			offsets[part][applied.Host]++
		}
	})
	c.Applied = sorted
}

// findAppliedTime is h.applied.getTime. It is faster if the callers, together, proceed in about the order of versions.
func (h *hostHistory) findAppliedTime(version uint64) time.Duration {
	const radius = 8
	hint := int(h.searchHint.Load())
	if start, end := max(hint-radius, 0), hint+radius; end < len(h.applied) && h.applied[start].version < version && version <= h.applied[end].version {
		return h.applied[start : end+1].getTime(version)
	}
	index := h.applied.findIndex(version)
	h.searchHint.Store(int64(index + radius/2))
	return h.applied[index:min(index+1, len(h.applied))].getTime(version)
}

// getConfirmedVersion returns the highest version that the switch or the API had reported at the given time.
func (h *hostHistory) getConfirmedVersion(at time.Duration) uint64 {
	return max(h.applied.getVersion(at), h.answered.getVersion(at))
}

func (h *hostHistory) hasSlowDisk(interval history.Interval) bool {
	isSlow := func(o outage) bool { return o.Condition == history.ConditionDiskSlow && o.possible.Overlaps(interval) }
	return slices.ContainsFunc(h.outages, isSlow)
}

// findReportTime returns the time of the first report from start on that satisfies predicate, or never.
func (h *hostHistory) findReportTime(start time.Duration, predicate func(history.Applied) bool) time.Duration {
	index, _ := slices.BinarySearchFunc(h.reports, start, func(a history.Applied, at time.Duration) int { return cmp.Compare(a.At, at) })
	for _, applied := range h.reports[index:] {
		if predicate(applied) {
			return applied.At
		}
	}
	return never
}

// getFirstTableTime returns the time at which the switch had a table again after it was down.
func (h *hostHistory) getFirstTableTime(down *outage) time.Duration {
	return h.findReportTime(down.certain.End, func(applied history.Applied) bool { return applied.Kind != history.AppliedDelta })
}

// getHighestVersion returns the highest version that host may have had at the given time.
func (c *checker) getHighestVersion(host int, at time.Duration) uint64 {
	for index := range c.hosts[host].outages {
		o := &c.hosts[host].outages[index]
		if !o.blocksDeltas() || at < o.certain.Start || at > o.certain.End {
			continue
		}
		highest := c.log.proposed.getVersion(o.certain.Start)
		if o.Condition == history.ConditionPartitioned && slices.ContainsFunc(c.replicas.leaks, history.Interval{Start: o.certain.Start, End: at}.Overlaps) {
			// The switch's reports show whether it received anything during the leak.
			reported := c.hosts[host].applied.getVersion(min(at+c.scaleBound(transitBound), o.certain.End))
			highest = max(highest, min(reported, c.log.proposed.getVersion(at)))
		}
		return highest
	}
	return c.log.proposed.getVersion(at)
}

// getPossibleVersions returns the versions that host may have forwarded by during interval.
func (c *checker) getPossibleVersions(host int, interval history.Interval) versionRange {
	return versionRange{c.hosts[host].getConfirmedVersion(interval.Start), c.getHighestVersion(host, interval.End)}
}

// checkCatchUp checks that after each outage the switch applies, within the bound, all versions that
// affect it and were saved by then. It sets the hosts' rejoins.
func (c *checker) checkCatchUp() {
	result := c.results[CheckCatchUp]
	var mutex sync.Mutex // Guards durations and the report.
	var durations []time.Duration
	parallel.Run(len(c.hosts), func(host int) {
		h := &c.hosts[host]
		for _, o := range h.outages {
			end := o.possible.End
			if !o.blocksControl() || end == never {
				continue
			}
			required := c.log.findAffectingVersion(host, c.log.saved.getVersion(end))
			caughtUp := max(o.certain.End, h.applied.getTime(required))
			if o.Condition == history.ConditionDown {
				caughtUp = h.findReportTime(h.getFirstTableTime(&o), func(applied history.Applied) bool { return applied.Version >= required })
			}
			deadline := max(c.getDeadline(end, catchUpBound), c.Workload.Criteria.BoundsStart.Duration())
			inSync := h.findReportTime(caughtUp, func(applied history.Applied) bool { return applied.Kind != history.AppliedRestored })
			h.rejoins = append(h.rejoins, history.Interval{Start: end, End: min(inSync, deadline)})

			limit := min(h.getUnreachableTime(end+1), c.Manifest.End)
			mutex.Lock()
			c.report.MaxFaultRemoval = max(c.report.MaxFaultRemoval, workload.ToMilliseconds(end-o.certain.End))
			if caughtUp <= limit {
				result.addChecked(1)
				// The figure is an upper bound: it includes the time that the lab took to end the fault.
				durations = append(durations, caughtUp-o.certain.End)
			}
			mutex.Unlock()
			if min(caughtUp, limit) > deadline {
				result.addViolation("%s was %s until %v, and had not applied version %d by %v", c.getHostName(host), o.Condition, end, required, deadline)
			}
		}
	})
	c.report.CatchUp = report.NewDistribution(durations)
	c.report.MaxCatchUp = c.report.CatchUp.Max
}

// getUnreachableTime returns the first time from start on at which the switch may be unreachable, or never.
func (h *hostHistory) getUnreachableTime(start time.Duration) time.Duration {
	for index := range h.outages {
		if o := &h.outages[index]; o.possible.End >= start && o.blocksControl() {
			return max(start, o.possible.Start)
		}
	}
	return never
}
