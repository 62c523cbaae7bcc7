package checker

import (
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

const bytesPerMebibyte = 1 << 20

// measureResources summarizes the usage and fault records by role.
func (c *checker) measureResources() {
	type node struct {
		role  string
		index int
	}
	type total struct {
		history.Usage         // The sum or maximum over the node's processes.
		seconds       float64 // During which it ran.
	}
	totals := map[node]total{}
	for _, usage := range c.Usages {
		t := totals[node{usage.Role, usage.Node}]
		t.seconds += (usage.End - usage.Start).Seconds()
		t.CPUTime, t.UserTime, t.SystemTime = t.CPUTime+usage.CPUTime, t.UserTime+usage.UserTime, t.SystemTime+usage.SystemTime
		t.RunDelay, t.DiskWriteBytes, t.NetworkBytes = t.RunDelay+usage.RunDelay, t.DiskWriteBytes+usage.DiskWriteBytes, t.NetworkBytes+usage.NetworkBytes
		t.PeakRSS, t.PSS, t.ThreadCount = max(t.PeakRSS, usage.PeakRSS), max(t.PSS, usage.PSS), max(t.ThreadCount, usage.ThreadCount)
		totals[node{usage.Role, usage.Node}] = t
	}
	c.report.Resources = map[string]report.Resources{}
	for n, t := range totals {
		r := c.report.Resources[n.role]
		r.NodeCount++
		if t.seconds > 0 {
			cores := t.CPUTime.Seconds() / t.seconds
			r.TotalCores, r.MaxCores = r.TotalCores+cores, max(r.MaxCores, cores)
			r.UserCores += t.UserTime.Seconds() / t.seconds
			r.SystemCores += t.SystemTime.Seconds() / t.seconds
			r.WaitingThreads += t.RunDelay.Seconds() / t.seconds
			r.DiskWriteRate += float64(t.DiskWriteBytes) / bytesPerMebibyte / t.seconds
			r.NetworkRate += float64(t.NetworkBytes) / bytesPerMebibyte / t.seconds
		}
		r.MaxPeakRSS = max(r.MaxPeakRSS, float64(t.PeakRSS)/bytesPerMebibyte)
		r.MeanPSS += (float64(t.PSS)/bytesPerMebibyte - r.MeanPSS) / float64(r.NodeCount)
		r.MaxThreadCount = max(r.MaxThreadCount, t.ThreadCount)
		c.report.Resources[n.role] = r
	}

	c.report.FaultCounts = map[string]int{}
	for _, fault := range c.Faults {
		role := history.RoleSwitch
		if fault.IsReplica {
			role = history.RoleReplica
		}
		if fault.Active {
			c.report.FaultCounts[role+"_"+string(fault.Condition)]++
		} else if fault.Disk != "" {
			c.report.FaultCounts[role+"_disk_"+fault.Disk]++
		}
	}
}

// measureMemory merges the shards' memory samples.
func (c *checker) measureMemory() {
	c.report.Memory = map[string][]report.MemorySample{}
	for _, role := range []string{history.RoleReplica, history.RoleRelay, history.RoleSwitch, history.RoleEmulator} {
		totals := map[time.Duration]history.Memory{}
		for _, sample := range c.Memory {
			if total := totals[sample.Elapsed]; sample.Role == role && sample.NodeCount > 0 {
				total.NodeCount += sample.NodeCount
				total.TotalRSS += sample.TotalRSS
				total.MaxRSS = max(total.MaxRSS, sample.MaxRSS)
				totals[sample.Elapsed] = total
			}
		}
		for _, elapsed := range slices.Sorted(maps.Keys(totals)) {
			total := totals[elapsed]
			c.report.Memory[role] = append(c.report.Memory[role], report.MemorySample{
				At:      workload.ToMilliseconds(elapsed),
				MeanRSS: float64(total.TotalRSS/total.NodeCount) / bytesPerMebibyte,
				MaxRSS:  float64(total.MaxRSS) / bytesPerMebibyte,
			})
		}
	}
}

// countElections ignores term 0, which a replica reports until it has read its log.
func (c *checker) countElections() {
	var terms []uint64
	for _, counters := range c.Counters {
		terms = append(terms, counters.StartTerm, counters.EndTerm)
	}
	terms = slices.DeleteFunc(terms, func(term uint64) bool { return term == 0 })
	if len(terms) > 0 {
		c.report.ElectionCount = slices.Max(terms) - slices.Min(terms)
	}
}
