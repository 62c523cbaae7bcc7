package checker

import (
	"slices"
	"sync"
	"sync/atomic"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// measureResyncs sets what the replicas sent in resyncs against the true difference of the tables.
func (c *checker) measureResyncs() {
	for _, counters := range c.Counters {
		if counters.End > 0 {
			c.report.ResyncCount += counters.ResyncCount
			c.report.ResyncEntryCount += counters.ResyncEntryCount
			c.report.ResyncByteCount += counters.ResyncByteCount
		}
	}
	counter := differenceCounter{commitLog: c.log, networksByHost: c.log.IndexNetworksByHost()}
	var total atomic.Int64
	parallel.Run(len(c.hosts), func(host int) {
		h := &c.hosts[host]
		previous := history.Applied{At: -never}
		for _, applied := range h.reports {
			if applied.Kind == history.AppliedSynchronized && applied.At > 0 {
				if h.hasLostTable(history.Interval{Start: previous.At, End: applied.At}) {
					previous.Version = 0
				}
				total.Add(int64(counter.countTableDifference(host, versionRange{previous.Version, applied.Version})))
			}
			previous = applied
		}
	})
	c.report.TrueDifferenceEntryCount = int(total.Load())
}

func (h *hostHistory) hasLostTable(interval history.Interval) bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool { return o.certain.Overlaps(interval) && o.hasDamagedDisk() })
}

// A segmentChange leads from one state of a network to a later one. Each state is a number of versions that have affected the
// network, and the source of a segment that was absent is 0.
type segmentChange struct {
	network                  *model.Network
	sourceCount, targetCount int
}

// A differenceCounter compares tables. It is safe for concurrent use.
type differenceCounter struct {
	*commitLog
	networksByHost [][]*model.Network
	counts         sync.Map // From segmentChange, which many hosts share, to int.
}

// countTableDifference returns the number of entries in which host's tables at the two ends of versions
// differ. A segment that leaves the table does not count, because its removal needs no entries.
func (d *differenceCounter) countTableDifference(host int, versions versionRange) (count int) {
	networks := map[*model.Network]bool{}
	for _, network := range d.networksByHost[host] {
		networks[network] = true
		for _, peer := range network.ListPeers(versions.highest) {
			networks[peer] = true
		}
	}
	for network := range networks {
		if !network.IsInSpan(versions.highest, host) {
			continue
		}
		change := segmentChange{network: network, targetCount: countUpTo(d.networkVersions[network], versions.highest)}
		if network.IsInSpan(versions.lowest, host) {
			change.sourceCount = countUpTo(d.networkVersions[network], versions.lowest)
		}
		if change.sourceCount < change.targetCount {
			getCount, _ := d.counts.LoadOrStore(change, sync.OnceValue(func() int { return d.countSegmentDifference(change) }))
			count += getCount.(func() int)()
		}
	}
	return count
}

// countSegmentDifference compares only the ports and rules that the versions in between wrote.
func (d *differenceCounter) countSegmentDifference(change segmentChange) int {
	versions := d.networkVersions[change.network]
	target := versions[change.targetCount-1]
	if change.sourceCount == 0 {
		return change.network.CountEntries(target)
	}
	source, keys := versions[change.sourceCount-1], map[model.Key]bool{}
	for _, version := range versions[change.sourceCount:change.targetCount] {
		commit := d.findCommit(version)
		if slices.ContainsFunc(commit.transaction.Operations, changesFence) {
			return d.BuildSegment(source, change.network).CountDifferences(d.BuildSegment(target, change.network))
		}
		for _, key := range commit.Keys {
			keys[key] = true
		}
	}
	return d.BuildPartialSegment(source, change.network, keys).CountDifferences(d.BuildPartialSegment(target, change.network, keys))
}

func changesFence(operation client.Operation) bool {
	return operation.Type == client.OperationHostFence || operation.Type == client.OperationHostUnfence
}
