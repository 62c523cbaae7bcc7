package checker

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// A versionAnswer is an API reply that gives one host's applied version.
type versionAnswer struct {
	history.Interval
	replica int
	version uint64
}

// checkAppliedVersions checks that a switch's version never decreases, in its own reports or in the
// API's answers, and that the API never reports a version that the switch lacks. It sets the hosts'
// answered progress.
func (c *checker) checkAppliedVersions() {
	answers := make([][]versionAnswer, len(c.hosts))
	addAnswers := func(interval history.Interval, replica int, versions []history.HostVersion) {
		for _, v := range versions {
			if v.Version != nil {
				answers[v.Host] = append(answers[v.Host], versionAnswer{interval, replica, *v.Version})
			}
		}
	}
	for _, list := range c.HostLists {
		addAnswers(list.Interval, list.Replica, list.Hosts)
	}
	for _, enforcement := range c.Enforcements {
		addAnswers(enforcement.Interval, enforcement.Replica, enforcement.Pending)
	}

	result := c.results[CheckAppliedVersions]
	parallel.Run(len(c.hosts), func(host int) {
		c.checkReportOrder(host)
		observations := make([]observation, len(answers[host]))
		for index, answer := range answers[host] {
			observations[index] = observation{answer.End, answer.version}
		}
		answered := newProgress(observations)
		result.addChecked(len(answers[host]))
		for _, answer := range answers[host] {
			if earlier := answered.getVersion(answer.Start - 1); answer.version < earlier {
				result.addViolation("replica %d reported version %d for %s at %v, after version %d had been reported", answer.replica, answer.version, c.getHostName(host), answer.End, earlier)
			} else if c.log.findCommit(answer.version) != nil && !c.mayHaveApplied(hostVersion{host, answer.version}, answer.End) {
				result.addViolation("replica %d reported version %d for %s at %v, before the switch had it", answer.replica, answer.version, c.getHostName(host), answer.End)
			}
		}
		c.hosts[host].answered = answered
	})
}

// checkReportOrder compares each report of host with those that were certainly sent before it.
// Reports are datagrams, so those of one process may be reordered within the transit bound.
func (c *checker) checkReportOrder(host int) {
	h, result := &c.hosts[host], c.results[CheckAppliedVersions]
	result.addChecked(len(h.reports))
	var highest uint64
	for _, applied := range h.reports {
		if highest = max(highest, applied.Version); applied.Version == highest {
			continue
		}
		before := applied.At - c.scaleBound(transitBound)
		for index := range h.outages {
			if o := &h.outages[index]; o.Condition == history.ConditionDown && o.certain.End < applied.At {
				before = max(before, o.certain.End)
			}
		}
		if earlier := h.applied.getVersion(before); applied.Version < earlier {
			result.addViolation("%s reported version %d at %v, after version %d", c.getHostName(host), applied.Version, applied.At, earlier)
		}
	}
}

// mayHaveApplied reports whether the history allows that a host had applied a version at the given time.
// A switch sends its report before its acknowledgment.
func (c *checker) mayHaveApplied(v hostVersion, at time.Duration) bool {
	if c.getHighestVersion(v.host, at) < v.version {
		return false
	}
	arrival := at + c.scaleBound(transitBound)
	return c.Manifest.LostReportCount > 0 || arrival > c.Manifest.End || c.hosts[v.host].applied.getVersion(arrival) >= v.version
}

// checkEnforcementStatus checks that each enforcement answer lists every switch that still forwards by an
// older state of the version's networks. Those include switches that left a span and do not know it yet.
func (c *checker) checkEnforcementStatus() {
	result := c.results[CheckEnforcementStatus]
	parallel.Run(len(c.Enforcements), func(index int) {
		answer := &c.Enforcements[index]
		commit := c.log.findCommit(answer.Version)
		if commit == nil {
			return // A version from before the first recorded transaction.
		}
		result.addChecked(1)
		if answer.Enforced != (len(answer.Pending) == 0) {
			result.addViolation("replica %d answered enforced=%t with %d pending hosts for version %d", answer.Replica, answer.Enforced, len(answer.Pending), answer.Version)
		}
		isListed := make(map[int]bool, len(answer.Pending))
		for _, pending := range answer.Pending {
			isListed[pending.Host] = true
		}
		for _, v := range c.listRequiredVersions(commit) {
			if isListed[v.host] || (answer.Host != nil && *answer.Host != v.host) || (c.mayHaveApplied(v, answer.End) && c.mayHaveStored(v, answer.End)) {
				continue
			}
			if !c.log.GetHostState(c.log.proposed.getVersion(answer.End), v.host).Decommissioned {
				result.addViolation("replica %d did not list %s as pending for version %d at %v, although it lacked version %d",
					answer.Replica, c.getHostName(v.host), answer.Version, answer.End, v.version)
			}
		}
	})
}

// mayHaveStored is false if the host's disk was full from before the version was proposed until the given time.
func (c *checker) mayHaveStored(v hostVersion, at time.Duration) bool {
	return !slices.ContainsFunc(c.hosts[v.host].outages, func(o outage) bool {
		return o.Condition == history.ConditionDiskFull && at <= o.certain.End && c.log.proposed.getVersion(o.certain.Start) < v.version
	})
}

// listRequiredVersions returns what the switches must have applied for commit to be enforced.
func (c *checker) listRequiredVersions(commit *commit) []hostVersion {
	var required []hostVersion
	for _, host := range commit.ListAffectedHosts() {
		required = append(required, hostVersion{host, commit.Version})
	}
	for _, network := range commit.Networks {
		for _, departure := range c.log.departures[network] {
			if departure.version < commit.Version {
				required = append(required, departure)
			}
		}
	}
	return required
}
