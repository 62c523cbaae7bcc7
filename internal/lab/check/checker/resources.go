package checker

import (
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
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
		t.CPUTime += usage.CPUTime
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
