package checker

import (
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
)

func (c *checker) measureApplies() {
	var latencies []time.Duration
	for _, record := range c.UnrecordedCommits {
		if len(record.ApplyHosts) == 0 {
			continue
		}
		apply := commit{Interval: record.Interval, transaction: &history.Transaction{EventIndex: history.NoEvent}}
		apply.Version = record.HighestVersion
		latencies = append(latencies, max(c.checkPropagation(&apply, record.ApplyHosts).last, record.End)-record.Start)
	}
	c.report.ApplyLatency = report.NewDistribution(latencies)
}

func (c *checker) measureReplicaGrowth() {
	if samples := c.report.Memory[history.RoleReplica]; len(samples) > 0 {
		c.report.ReplicaGrowth = max(c.report.Resources[history.RoleReplica].MaxPeakRSS-samples[0].MaxRSS, 0)
	}
}
