package checker

import (
	"slices"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// checkStoredTables checks that a switch with a working disk stores each version before it forwards by it.
func (c *checker) checkStoredTables() {
	result := c.results[CheckStoredTables]
	result.addChecked(len(c.Applied))
	for _, applied := range c.Applied {
		if !applied.IsVolatile {
			continue
		}
		// A store is retried only periodically after the disk has recovered.
		recent := history.Interval{Start: applied.At - c.scaleBound(catchUpBound), End: applied.At}
		isExempt := func(o outage) bool { return o.Condition == history.ConditionDiskFull && o.possible.Overlaps(recent) }
		if !slices.ContainsFunc(c.hosts[applied.Host].outages, isExempt) {
			result.addViolation("%s applied version %d at %v without storing it", c.getHostName(int(applied.Host)), applied.Version, applied.At)
		}
	}
}

// checkFinalTables checks that the table of each reachable switch equals a compilation of the final
// state from scratch.
func (c *checker) checkFinalTables() {
	expected := make([][]history.SegmentSummary, len(c.hosts))
	networks := append(c.log.ListNetworks(model.Latest), c.log.GatewayList, c.log.GatewayTable)
	summaries := make([]history.SegmentSummary, len(networks))
	parallel.Run(len(networks), func(index int) { summaries[index] = c.log.BuildSegment(model.Latest, networks[index]).Summarize() })
	for index, network := range networks {
		for _, host := range network.ListSpan(model.Latest) {
			expected[host] = append(expected[host], summaries[index])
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
		case table.IsSkipped:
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
