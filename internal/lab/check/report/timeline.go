package report

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
)

// A Second describes one second of the replay.
type Second struct {
	// Cores is the CPU time of all processes of each role.
	Cores       map[string]float64
	CommitCount int
	// These are the longest times until the version was returned, and until it was enforced, of the changes scheduled in the second.
	MaxCommitLatency, MaxLatency milliseconds
	// DeltaCount includes the resyncs. Only emulated hosts record the other three.
	DeltaCount, HandshakeCount, ResyncCount int
	ResyncByteCount                         uint64
}

func (r *Report) renderTimeline() []byte {
	roleSet := map[string]float64{}
	for _, second := range r.Timeline {
		maps.Copy(roleSet, second.Cores)
	}
	roles := slices.Sorted(maps.Keys(roleSet))
	var output bytes.Buffer
	table := tabwriter.NewWriter(&output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "second\tcommits\tcommit_ms\tenforced_ms\tdeltas\thandshakes\tresyncs\tresync_mib\t")
	for _, role := range roles {
		fmt.Fprintf(table, "%s_cores\t", role)
	}
	for index, second := range r.Timeline {
		fmt.Fprintf(table, "\n%d\t%d\t%.0f\t%.0f\t%d\t%d\t%d\t%d\t", index, second.CommitCount, float64(second.MaxCommitLatency), float64(second.MaxLatency),
			second.DeltaCount, second.HandshakeCount, second.ResyncCount, second.ResyncByteCount>>20)
		for _, role := range roles {
			fmt.Fprintf(table, "%.1f\t", second.Cores[role])
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // A bytes.Buffer returns no error.
	return output.Bytes()
}
