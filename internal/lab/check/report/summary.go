package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
)

// WriteSummary prints the main figures and the verdict of each check.
func (r *Report) WriteSummary(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()

	fmt.Fprintln(table, "CHECK\tSTATUS\tCHECKED\tVIOLATIONS")
	for _, check := range r.Checks {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\n", check.Name, check.Status, check.CheckedCount, check.ViolationCount)
	}

	fmt.Fprintln(table, "\nLATENCY (ms)\tCOUNT\tP50\tP99\tMAX")
	writeDistributions(table, "", map[string]Distribution{"enforcement": r.Latency})
	if r.HealthyDiskLatency != r.Latency {
		writeDistributions(table, "  ", map[string]Distribution{"on healthy disks": r.HealthyDiskLatency})
	}
	writeDistributions(table, "  label ", r.LatencyByLabel)
	if r.ApplyLatency.Count > 0 {
		writeDistributions(table, "  label ", map[string]Distribution{"apply": r.ApplyLatency})
	}
	writeDistributions(table, "  span ", r.LatencyBySpan)
	writeDistributions(table, "  during ", r.LatencyByBackgroundWork)
	writeDistributions(table, "  stage ", r.LatencyByStage)
	writeDistributions(table, "", map[string]Distribution{"answer": r.AnswerLatency})
	writeDistributions(table, "  answer ", r.AnswerLatencyByLabel)
	writeDistributions(table, "", map[string]Distribution{"enforcement with rejoining switches": r.LatencyWithRejoins, "catch-up": r.CatchUp})

	writeDistributions(table, "GET ", r.StatusReadsByPath)
	writeSpans(table, "SPAN", r.Spans)
	writeSpans(table, "SPAN AT PEAK", r.PeakSpans)

	fmt.Fprintln(table, "\nROLE\tNODES\tTOTAL CORES\tMAX RSS (MiB)\tMEAN PSS (MiB)\tUSER\tKERNEL\tWAITING\tDISK (MiB/s)\tNETWORK (MiB/s)")
	for _, role := range slices.Sorted(maps.Keys(r.Resources)) {
		resources := r.Resources[role]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\n",
			role, resources.NodeCount, resources.TotalCores, resources.MaxPeakRSS, resources.MeanPSS,
			resources.UserCores, resources.SystemCores, resources.WaitingThreads, resources.DiskWriteRate, resources.NetworkRate)
	}

	writeMachines(table, r.Machines, r.Spans)
	for _, role := range slices.Sorted(maps.Keys(r.Memory)) {
		fmt.Fprintf(table, "mean RSS of a %s over time (MiB):", role)
		for _, sample := range r.Memory[role] {
			fmt.Fprintf(table, " %.1f", sample.MeanRSS)
		}
		fmt.Fprintln(table)
	}

	fmt.Fprintf(table, "replica growth (MiB): %.0f\n", r.ReplicaGrowth)

	if len(r.NoisyRequestCounts) > 0 {
		fmt.Fprintln(table, "\nNOISY REQUESTS\tCOUNT")
	}
	for _, name := range slices.Sorted(maps.Keys(r.NoisyRequestCounts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.NoisyRequestCounts[name])
	}

	fmt.Fprintln(table, "\nSETTING\tVALUE")
	for _, name := range slices.Sorted(maps.Keys(r.Settings)) {
		fmt.Fprintf(table, "%s\t%s\n", name, r.Settings[name])
	}

	fmt.Fprintf(table, "\nhosts: %d, with %d installed entries; CPU steal: %.1f%%\n", r.HostCount, r.InstalledEntryCount, 100*r.CPUStealShare)
	if r.EmulatedHostCount > 0 {
		fmt.Fprintf(table, "emulated hosts: %d, with %d handshakes (at most %d of one)\n", r.EmulatedHostCount, r.HandshakeCount, r.MaxHostHandshakeCount)
	}
	if r.ShardCount > 1 {
		fmt.Fprintf(table, "clock error (ms): %.2f\n", r.ClockError)
	}
	fmt.Fprintf(table, "elections: %d\nresyncs: %d\n", r.ElectionCount, r.ResyncCount)
	fmt.Fprintf(table, "write outage (ms): %.0f\nquorum recovery (ms): %.0f\n", r.MaxWriteOutage, r.MaxQuorumRecovery)
	if len(r.MaxLatencyByReplicaFault) > 0 {
		fmt.Fprintf(table, "slowest change after each replica fault (ms): %.0f\n", r.MaxLatencyByReplicaFault)
	}
	fmt.Fprintf(table, "refused attempts: %d\nstatus 429: %d\n", r.RefusedAttemptCount, r.ThrottledCount)
	if r.UnrecordedChangeCount > 0 {
		fmt.Fprintf(table, "unrecorded changes: %d\n", r.UnrecordedChangeCount)
	}
	fmt.Fprintf(table, "changes: %d (%d failed, %d missed), %.0f/s of %.0f/s offered\n",
		r.ChangeCount, r.FailedChangeCount, r.MissedChangeCount, r.AchievedChangeRate, r.OfferedChangeRate)
	fmt.Fprintf(table, "packets: %d, background %.0f/s of %.0f/s offered", r.CheckedPacketCount, r.AchievedPacketRate, r.OfferedPacketRate)
	for _, outcome := range slices.Sorted(maps.Keys(r.PacketCounts)) {
		fmt.Fprintf(table, ", %d %s", r.PacketCounts[outcome], outcome)
	}
	fmt.Fprintf(table, "\nviolations: %d\n", r.ViolationCount)
	for _, check := range r.Checks {
		for _, message := range check.Messages {
			fmt.Fprintf(table, "%s: %s\n", check.Name, message)
		}
	}
}

func writeDistributions(table io.Writer, prefix string, distributions map[string]Distribution) {
	for _, name := range slices.Sorted(maps.Keys(distributions)) {
		d := distributions[name]
		fmt.Fprintf(table, "%s%s\t%d\t%.2f\t%.2f\t%.2f\n", prefix, name, d.Count, d.P50, d.P99, d.Max)
	}
}
