package checker

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/platform"
)

// noHost is the propagation.lastHost of a commit that affects no reachable switch.
const noHost = -1

// A propagation is the progress of one commit to its affected switches.
type propagation struct {
	// These are the times at which the first, half, 90% and all of the reachable switches had applied it; without any, the commit's end.
	first, half, most, last time.Duration
	lastHost                int
	// lastWithRejoins includes switches that were catching up after an outage.
	lastWithRejoins time.Duration
	// lastWithHealthyDisk omits the switches whose disk was slow.
	lastWithHealthyDisk time.Duration
	// affectedCount is the number of affected switches, and reachableCount the number of those that first and last cover.
	affectedCount, reachableCount int
}

// checkPropagation checks that each reachable switch of affectedHosts applies commit, and returns when they did.
// A switch that is late is a violation only if the workload sets a bound, because promise 4 allows it to
// be shown as pending instead, which checkEnforcementStatus verifies.
func (c *checker) checkPropagation(commit *commit, affectedHosts []int) propagation {
	result, criteria := c.results[CheckPropagation], &c.Workload.Criteria
	p := propagation{last: -never, lastHost: noHost, lastWithRejoins: -never, lastWithHealthyDisk: -never, affectedCount: len(affectedHosts)}
	deadline := max(c.getDeadline(commit.End, revocationBound), c.Manifest.End-1)
	if criteria.MaxPropagation > 0 && commit.transaction.EventIndex != history.NoEvent && c.isBounded(commit.Start) {
		deadline = c.getDeadline(commit.End, criteria.MaxPropagation.Duration())
	}
	times, checkedCount := make([]time.Duration, 0, len(affectedHosts)), 0
	for _, host := range affectedHosts {
		h := &c.hosts[host]
		applied, unreachable := min(h.findAppliedTime(commit.Version), c.Manifest.End), h.getUnreachableTime(commit.Start)
		hostDeadline := deadline
		isRejoining := false
		for _, rejoin := range h.rejoins {
			if rejoin.Start <= commit.Start && commit.Start <= rejoin.End {
				isRejoining, hostDeadline = true, max(deadline, c.getDeadline(rejoin.Start, catchUpBound))
			}
		}
		// A switch with a slow disk may be late, and checkEnforcementStatus verifies that it is shown as pending.
		hasSlowDisk := h.hasSlowDisk(history.Interval{Start: commit.Start, End: applied})
		if min(applied, unreachable) > hostDeadline && !hasSlowDisk {
			result.addViolation("version %d was saved at %v, and reachable %s had not applied it by %v", commit.Version, commit.End, c.getHostName(host), hostDeadline)
		}
		if unreachable < applied {
			continue
		}
		checkedCount++
		p.lastWithRejoins = max(p.lastWithRejoins, applied)
		if isRejoining {
			continue
		}
		times = append(times, applied)
		if applied > p.last {
			p.last, p.lastHost = applied, host
		}
		if !hasSlowDisk {
			p.lastWithHealthyDisk = max(p.lastWithHealthyDisk, applied)
		}
	}
	result.addChecked(checkedCount)
	if p.reachableCount = len(times); p.reachableCount == 0 {
		times = append(times, commit.End)
	}
	slices.Sort(times)
	p.first, p.half, p.most, p.last = times[0], platform.GetPercentile(times, 0.5), platform.GetPercentile(times, 0.9), times[len(times)-1]
	if p.lastWithHealthyDisk == -never {
		p.lastWithHealthyDisk = commit.End
	}
	p.lastWithRejoins = max(p.lastWithRejoins, p.last)
	return p
}

// isBounded reports whether the workload's time bounds apply to an action that begins at start.
func (c *checker) isBounded(start time.Duration) bool {
	boundsStart := c.Workload.Criteria.BoundsStart
	return boundsStart == 0 || start >= boundsStart.Duration()
}
