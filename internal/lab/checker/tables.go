package checker

import (
	"slices"

	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/model"
	"norvale.example/fabric/internal/lab/workload"
)

// checkFinalTables checks that the table of each reachable switch equals a compilation of the final
// state from scratch.
func (c *checker) checkFinalTables() {
	expected := make([][]history.SegmentSummary, len(c.hosts))
	for _, network := range c.log.ListNetworks(model.Latest) {
		summary := c.log.BuildSegment(model.Latest, network).Summarize()
		for _, host := range network.ListSpan(model.Latest) {
			expected[host] = append(expected[host], summary)
		}
	}
	tables := make([]*history.Table, len(c.hosts))
	for index := range c.Tables {
		tables[c.Tables[index].Host] = &c.Tables[index]
	}

	result := c.results[CheckFinalTables]
	for host, table := range tables {
		switch {
		case c.hosts[host].getUnreachableTime(c.Manifest.End) != never:
		case table == nil:
			result.markIncomplete("the table of %s was not recorded", c.getHostName(host))
		case table.Error != "":
			result.markIncomplete("the table of %s could not be read: %s", c.getHostName(host), table.Error)
		default:
			result.addChecked(1)
			for _, segment := range table.Segments {
				c.report.InstalledEntryCount += segment.EntryCount
			}
			missing, leftover := subtractSegments(expected[host], table.Segments), subtractSegments(table.Segments, expected[host])
			if len(missing)+len(leftover) > 0 {
				result.addViolation("%s at version %d lacks the segments %+v and holds the unexpected segments %+v", c.getHostName(host), table.Version, missing, leftover)
			}
		}
	}
}

// subtractSegments returns the multiset difference of a and b.
func subtractSegments(a, b []history.SegmentSummary) []history.SegmentSummary {
	counts := map[history.SegmentSummary]int{}
	for _, segment := range b {
		counts[segment]++
	}
	return slices.DeleteFunc(slices.Clone(a), func(segment history.SegmentSummary) bool {
		counts[segment]--
		return counts[segment] >= 0
	})
}

// measureResyncs sets what the replicas sent in resyncs against the true difference of the tables.
func (c *checker) measureResyncs() {
	for _, counters := range c.Counters {
		if counters.End > 0 {
			c.report.ResyncEntryCount += counters.ResyncEntryCount
			c.report.ResyncByteCount += counters.ResyncByteCount
		}
	}
	for host := range c.hosts {
		h := &c.hosts[host]
		previous := history.Applied{At: -never}
		for _, applied := range h.reports {
			if applied.Kind == history.AppliedSynchronized && applied.At > 0 {
				if h.hasLostTable(history.Interval{Start: previous.At, End: applied.At}) {
					previous.Version = 0
				}
				c.report.TrueDifferenceEntryCount += c.countDifference(host, versionRange{previous.Version, applied.Version})
			}
			previous = applied
		}
	}
}

func (h *hostHistory) hasLostTable(interval history.Interval) bool {
	return slices.ContainsFunc(h.outages, func(o outage) bool {
		return o.certain.Overlaps(interval) && (o.disk == workload.DiskErased || o.disk == workload.DiskRestored || o.disk == workload.DiskBitFlipped)
	})
}

// countDifference returns the number of entries in which host's tables at the two ends of versions differ.
// A segment that leaves the table does not count, because its removal needs no entries.
func (c *checker) countDifference(host int, versions versionRange) int {
	networks := map[*model.Network]bool{}
	for _, version := range c.hosts[host].affectingVersions {
		if versions.lowest < version && version <= versions.highest {
			for _, network := range c.log.findCommit(version).Networks {
				networks[network] = true
			}
		}
	}
	hashEntries := func(version uint64, network *model.Network) map[string]uint64 {
		if !slices.Contains(network.ListSpan(version), host) {
			return nil
		}
		return c.log.BuildSegment(version, network).HashEntries()
	}
	count := 0
	for network := range networks {
		target := hashEntries(versions.highest, network)
		if target == nil {
			continue
		}
		removed := hashEntries(versions.lowest, network)
		for key, hash := range target {
			if removed[key] != hash {
				count++
			}
			delete(removed, key)
		}
		count += len(removed)
	}
	return count
}
