package checker

import (
	"time"

	"norvale.example/fabric/internal/lab/check/history"
)

// noBackgroundWork is the key of the changes that were scheduled while no replica collected or wrote a snapshot.
const noBackgroundWork = "neither"

// compareBackgroundWork divides the latencies by what any replica was doing at the change's scheduled time.
func (c *checker) compareBackgroundWork(changes changeTimes) {
	const resolution = time.Millisecond
	isRunning := map[string]map[time.Duration]bool{history.WorkCollection: {}, history.WorkSnapshot: {}}
	for _, work := range c.BackgroundWork {
		end := min(work.End, c.Workload.Traffic.Duration.Duration())
		for tick := max(work.Start, 0) / resolution; tick < end/resolution && isRunning[work.Kind] != nil; tick++ {
			isRunning[work.Kind][tick] = true
		}
	}
	byKind := samples{}
	for _, interval := range changes {
		latency, isUndisturbed := interval.End-interval.Start, true
		for kind, ticks := range isRunning {
			if ticks[interval.Start/resolution] {
				byKind.addSample(kind, latency)
				isUndisturbed = false
			}
		}
		if isUndisturbed {
			byKind.addSample(noBackgroundWork, latency)
		}
	}
	c.report.LatencyByBackgroundWork = byKind.summarize()
}
