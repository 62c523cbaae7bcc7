package checker

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	// maxLastHostCount limits the hosts that the report names as the last.
	maxLastHostCount = 5
)

// A measuredChange is the commit of one of the workload's changes.
type measuredChange struct {
	*commit
	scheduled time.Duration
}

func (m measuredChange) getSendTime() time.Duration { return m.transaction.Attempts[0].Start }

func (m measuredChange) getLatency() time.Duration { return m.propagation.last - m.scheduled }

// measureSpans sets the figures of each span class, for the whole run and for the workload's peak.
func (c *checker) measureSpans(changes []measuredChange) {
	c.report.Spans = c.summarizeSpans(changes)
	c.report.LatencyBySpan = map[string]report.Distribution{}
	for name, class := range c.report.Spans {
		c.report.LatencyBySpan[name] = class.AllSwitches
	}
	peak := c.Workload.Traffic.Peak
	c.report.PeakSpans = c.summarizeSpans(slices.DeleteFunc(changes, func(change measuredChange) bool {
		return change.scheduled < peak.Start.Duration() || change.scheduled >= peak.End.Duration()
	}))
}

func (c *checker) summarizeSpans(changes []measuredChange) map[string]report.SpanClass {
	changesByClass := map[string][]measuredChange{}
	for _, change := range changes {
		name := report.GetSpanClass(change.propagation.affectedCount)
		changesByClass[name] = append(changesByClass[name], change)
	}
	classes := map[string]report.SpanClass{}
	for name, classChanges := range changesByClass {
		classes[name] = c.summarizeSpan(classChanges)
	}
	return classes
}

func (c *checker) summarizeSpan(changes []measuredChange) report.SpanClass {
	summarizePhase := func(getTime func(measuredChange) time.Duration) report.Distribution {
		durations := make([]time.Duration, len(changes))
		for index, change := range changes {
			durations[index] = getTime(change) - change.scheduled
		}
		return report.NewDistribution(durations)
	}
	class := report.SpanClass{
		RequestSent:     summarizePhase(measuredChange.getSendTime),
		VersionReturned: summarizePhase(func(m measuredChange) time.Duration { return m.End }),
		HalfOfSwitches:  summarizePhase(func(m measuredChange) time.Duration { return m.propagation.half }),
		MostSwitches:    summarizePhase(func(m measuredChange) time.Duration { return m.propagation.most }),
		AllSwitches:     summarizePhase(func(m measuredChange) time.Duration { return m.propagation.last }),
	}
	class.Slowest = c.explainSlowest(slices.DeleteFunc(changes, func(change measuredChange) bool {
		return workload.ToMilliseconds(change.getLatency()) < class.AllSwitches.P99
	}))
	return class
}

func (c *checker) explainSlowest(changes []measuredChange) report.Slowest {
	slowest := report.Slowest{Causes: map[string]int{}, LastByReplica: map[string]int{}, LastByShard: map[string]int{}}
	hostCounts := map[int]int{}
	for _, change := range changes {
		slowest.Causes[c.findCause(change)]++
		host := change.propagation.lastHost
		if host == noHost {
			continue
		}
		hostCounts[host]++
		slowest.LastByShard[strconv.Itoa(c.getShardIndex(host))]++
		if replica := c.hosts[host].findReplica(change.propagation.last); replica != unknownReplica {
			slowest.LastByReplica[strconv.Itoa(replica)]++
		}
	}
	hosts := slices.SortedFunc(maps.Keys(hostCounts), func(a, b int) int { return cmp.Or(hostCounts[b]-hostCounts[a], a-b) })
	for _, host := range hosts[:min(len(hosts), maxLastHostCount)] {
		slowest.LastHosts = append(slowest.LastHosts, report.LastHost{
			Name: c.getHostName(host), IsEmulated: c.hosts[host].isEmulated, ChangeCount: hostCounts[host],
		})
	}
	return slowest
}

func (c *checker) getShardIndex(host int) int {
	return c.Manifest.DedicatedShardCount + host%max(c.Manifest.ShardCount-c.Manifest.DedicatedShardCount, 1)
}

// findCause returns a replica's fault that began or ended during change, and otherwise its longest phase.
func (c *checker) findCause(change measuredChange) string {
	p := &change.propagation
	interval := history.Interval{Start: change.scheduled, End: p.last}
	if slices.ContainsFunc(c.replicas.transitions, interval.Overlaps) {
		return report.CauseReplicaFault
	}
	type phase struct {
		cause    string
		duration time.Duration
	}
	sent := change.getSendTime()
	committed := min(change.End, p.first) // A switch can apply a version before the client has it.
	longest := slices.MaxFunc([]phase{
		{report.CauseSubmission, sent - change.transaction.QueueDelay - change.scheduled},
		{report.CauseClientQueue, change.transaction.QueueDelay},
		{report.CauseCommit, committed - sent},
		{report.CauseDistribution, p.most - committed},
		{report.CauseTail, p.last - p.most},
	}, func(a, b phase) int { return cmp.Compare(a.duration, b.duration) })
	// With fewer than ten switches, the last one is part of the 90%.
	if longest.cause == report.CauseTail || longest.cause == report.CauseDistribution && p.most == p.last && p.lastHost != noHost {
		return cmp.Or(c.findHostCause(change, interval), longest.cause)
	}
	return longest.cause
}

// findHostCause returns what distinguished the last switch of change, or "" if the history shows nothing.
func (c *checker) findHostCause(change measuredChange, interval history.Interval) string {
	host := change.propagation.lastHost
	h := &c.hosts[host]
	hasJoined := func(n *model.Network) bool {
		return n.IsInSpan(change.Version, host) && !n.IsInSpan(change.Version-1, host)
	}
	switch {
	case h.hasSlowDisk(interval):
		return report.CauseSlowDisk
	case h.findReportTime(interval.Start, func(a history.Applied) bool { return a.At > interval.End || a.Kind == history.AppliedSynchronized }) <= interval.End:
		return report.CauseResync
	case slices.ContainsFunc(change.Networks, hasJoined):
		return report.CauseSpanJoin
	}
	return ""
}
