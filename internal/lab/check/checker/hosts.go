package checker

import (
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// A hostHistory is everything known about one switch.
type hostHistory struct {
	outages []outage
	reports []history.Applied // By time.
	applied progress          // From reports.
	// confirmed adds the API's answers to applied.
	confirmed progress
	// affectingVersions lists the versions that affect the host, in order.
	affectingVersions []uint64
	// forwardingOutages are the intervals in which the switch may have been unable to forward.
	forwardingOutages []history.Interval
	// rejoins run from the end of an outage to the first report that shows the switch in sync again.
	rejoins []history.Interval
}

func (c *checker) indexHosts() {
	c.hosts = make([]hostHistory, len(c.Workload.Topology.Hosts))
	for _, applied := range c.Applied {
		c.hosts[applied.Host].reports = append(c.hosts[applied.Host].reports, applied)
	}
	for _, commit := range c.log.commits {
		for _, host := range commit.affectedHosts {
			c.hosts[host].affectingVersions = append(c.hosts[host].affectingVersions, commit.Version)
		}
	}
	for host, outages := range c.listOutages(false, len(c.hosts)) {
		h := &c.hosts[host]
		slices.SortStableFunc(h.reports, func(a, b history.Applied) int { return cmp.Compare(a.At, b.At) })
		observations := make([]observation, len(h.reports))
		for index, applied := range h.reports {
			observations[index] = observation{applied.At, applied.Version}
		}
		h.outages, h.applied = outages, newProgress(observations)
		for _, o := range outages {
			if o.Condition == history.ConditionDown {
				h.forwardingOutages = append(h.forwardingOutages, history.Interval{Start: o.possible.Start, End: h.getFirstTableTime(&o)})
			} else if o.Condition == history.ConditionPaused || o.Scope == workload.ScopeAll {
				h.forwardingOutages = append(h.forwardingOutages, o.possible)
			}
		}
	}
}

func (h *hostHistory) hasSlowDisk(interval history.Interval) bool {
	isSlow := func(o outage) bool { return o.Condition == history.ConditionDiskSlow && o.possible.Overlaps(interval) }
	return slices.ContainsFunc(h.outages, isSlow)
}

// findReportTime returns the time of the first report from start on that satisfies predicate, or never.
func (h *hostHistory) findReportTime(start time.Duration, predicate func(history.Applied) bool) time.Duration {
	for _, applied := range h.reports {
		if applied.At >= start && predicate(applied) {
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
	return versionRange{c.hosts[host].confirmed.getVersion(interval.Start), c.getHighestVersion(host, interval.End)}
}

// checkCatchUp checks that after each outage the switch applies, within the bound, all versions that
// affect it and were saved by then. It sets the hosts' rejoins.
func (c *checker) checkCatchUp() {
	result := c.results[CheckCatchUp]
	var durations []time.Duration
	for host := range c.hosts {
		h := &c.hosts[host]
		for _, o := range h.outages {
			end := o.possible.End
			if !o.blocksControl() || end == never {
				continue
			}
			var required uint64
			if count := countUpTo(h.affectingVersions, c.log.saved.getVersion(end)); count > 0 {
				required = h.affectingVersions[count-1]
			}
			caughtUp := max(o.certain.End, h.applied.getTime(required))
			if o.Condition == history.ConditionDown {
				caughtUp = h.findReportTime(h.getFirstTableTime(&o), func(applied history.Applied) bool { return applied.Version >= required })
			}
			c.report.MaxFaultRemoval = max(c.report.MaxFaultRemoval, workload.ToMilliseconds(end-o.certain.End))
			deadline := c.getDeadline(end, catchUpBound)
			inSync := h.findReportTime(caughtUp, func(applied history.Applied) bool { return applied.Kind != history.AppliedRestored })
			h.rejoins = append(h.rejoins, history.Interval{Start: end, End: min(inSync, deadline)})

			limit := min(h.getUnreachableTime(end+1), c.Manifest.End)
			if caughtUp <= limit {
				result.addChecked(1)
				// The figure is an upper bound: it includes the time that the lab took to end the fault.
				durations = append(durations, caughtUp-o.certain.End)
			}
			if min(caughtUp, limit) > deadline {
				result.addViolation("%s was %s until %v, and had not applied version %d by %v", c.getHostName(host), o.Condition, end, required, deadline)
			}
		}
	}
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
