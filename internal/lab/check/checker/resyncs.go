package checker

import (
	"slices"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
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
	counter := differenceCounter{commitLog: c.log, hashes: map[segmentKey]map[string]uint64{}, counts: map[[2]segmentKey]int{}}
	for host := range c.hosts {
		h := &c.hosts[host]
		previous := history.Applied{At: -never}
		for _, applied := range h.reports {
			if applied.Kind == history.AppliedSynchronized && applied.At > 0 {
				if h.hasLostTable(history.Interval{Start: previous.At, End: applied.At}) {
					previous.Version = 0
				}
				c.report.TrueDifferenceEntryCount += counter.countTableDifference(host, h.affectingVersions, versionRange{previous.Version, applied.Version})
			}
			previous = applied
		}
	}
}

func (h *hostHistory) hasLostTable(interval history.Interval) bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool { return o.certain.Overlaps(interval) && o.hasDamagedDisk() })
}

// A segmentKey identifies one state of a network. The zero value is an absent segment.
type segmentKey struct {
	network     *model.Network
	changeCount int
}

// A differenceCounter compares tables. It caches segments, which many hosts share.
type differenceCounter struct {
	*commitLog
	hashes map[segmentKey]map[string]uint64
	counts map[[2]segmentKey]int
}

// countTableDifference returns the number of entries in which host's tables at the two ends of versions
// differ. A segment that leaves the table does not count, because its removal needs no entries.
func (d *differenceCounter) countTableDifference(host int, affectingVersions []uint64, versions versionRange) (count int) {
	networks := map[*model.Network]bool{}
	for _, version := range affectingVersions {
		if versions.lowest < version && version <= versions.highest {
			for _, network := range d.findCommit(version).Networks {
				networks[network] = true
			}
		}
	}
	for network := range networks {
		if target := d.loadSegment(host, versions.highest, network); target != (segmentKey{}) {
			count += d.countSegmentDifference(d.loadSegment(host, versions.lowest, network), target)
		}
	}
	return count
}

// loadSegment adds host's segment of network at version to d.hashes, and returns its key.
func (d *differenceCounter) loadSegment(host int, version uint64, network *model.Network) segmentKey {
	if !slices.Contains(network.ListSpan(version), host) {
		return segmentKey{}
	}
	key := segmentKey{network, countUpTo(d.networkVersions[network], version)}
	if d.hashes[key] == nil {
		d.hashes[key] = d.BuildSegment(version, network).HashEntries()
	}
	return key
}

func (d *differenceCounter) countSegmentDifference(source, target segmentKey) int {
	count, isKnown := d.counts[[2]segmentKey{source, target}]
	if isKnown {
		return count
	}
	sourceHashes := d.hashes[source]
	count = len(sourceHashes)
	for key, hash := range d.hashes[target] {
		if sourceHash, exists := sourceHashes[key]; !exists {
			count++
		} else if sourceHash == hash {
			count--
		}
	}
	d.counts[[2]segmentKey{source, target}] = count
	return count
}
