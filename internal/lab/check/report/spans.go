package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// spanLimits are the upper ends of the span classes.
var spanLimits = []int{10, 30, 100, 300, 1000, 4000}

var spanClassNames = func() (names []string) {
	lowest := 0
	for _, highest := range spanLimits {
		names, lowest = append(names, fmt.Sprintf("%04d-%04d", lowest, highest)), highest+1
	}
	return append(names, fmt.Sprintf("%04d+", lowest))
}()

// GetSpanClass returns the name of the class of a change that affects hostCount hosts.
func GetSpanClass(hostCount int) string {
	index, _ := slices.BinarySearch(spanLimits, hostCount)
	return spanClassNames[index]
}

// A SpanClass holds the times from at_ms until each phase of its changes had ended. The switches are the affected reachable ones.
type SpanClass struct {
	RequestSent     Distribution `json:"request_sent_ms"`
	VersionReturned Distribution `json:"version_returned_ms"`
	HalfOfSwitches  Distribution `json:"half_of_switches_ms"`
	MostSwitches    Distribution `json:"ninety_percent_of_switches_ms"`
	AllSwitches     Distribution `json:"all_switches_ms"`
	Slowest         Slowest      `json:"slowest_percent"`
}

// Slowest divides the changes of a span class from its p99 on by their cause and by their last switch.
type Slowest struct {
	Causes        map[string]int `json:"causes"`
	LastHosts     []LastHost     `json:"last_hosts"`                // The most frequent.
	LastByReplica map[string]int `json:"last_by_replica,omitempty"` // Known only for emulated hosts.
	LastByShard   map[string]int `json:"last_by_shard"`
}

// A LastHost is a switch that was the last to apply ChangeCount of the slowest changes.
type LastHost struct {
	Name        string `json:"name"`
	IsEmulated  bool   `json:"emulated"`
	ChangeCount int    `json:"change_count"`
}

// Keys of Slowest.Causes.
const (
	CauseReplicaFault = "replica_fault" // A replica's fault began or ended during the change.
	// Otherwise the cause is the longest phase.
	CauseSubmission   = "submission"   // The lab was late, or waited for a change that this one depends on.
	CauseClientQueue  = "client_queue" // The wait for the queue's previous batch.
	CauseCommit       = "commit"       // From the first attempt to the version.
	CauseDistribution = "distribution" // From there to 90% of the switches.
	CauseTail         = "tail"         // From there to the last switch, if none of the following applies to that switch.
	CauseSlowDisk     = "last_switch_slow_disk"
	CauseResync       = "last_switch_resync"
	CauseSpanJoin     = "last_switch_joined_span" // It received the whole segment.
)

func writeSpans(table io.Writer, title string, classes map[string]SpanClass) {
	if len(classes) == 0 {
		return
	}
	fmt.Fprintf(table, "\n%s (P50 / P99 ms)\tCOUNT\tSENT\tVERSION\tHALF\t90%%\tALL\tSLOWEST 1%%\n", title)
	for _, name := range slices.Sorted(maps.Keys(classes)) {
		class := classes[name]
		fmt.Fprintf(table, "%s\t%d\t", name, class.AllSwitches.Count)
		for _, d := range []Distribution{class.RequestSent, class.VersionReturned, class.HalfOfSwitches, class.MostSwitches, class.AllSwitches} {
			fmt.Fprintf(table, "%.1f / %.1f\t", d.P50, d.P99)
		}
		for _, cause := range slices.Sorted(maps.Keys(class.Slowest.Causes)) {
			fmt.Fprintf(table, "%s=%d ", cause, class.Slowest.Causes[cause])
		}
		fmt.Fprintln(table)
	}
}
