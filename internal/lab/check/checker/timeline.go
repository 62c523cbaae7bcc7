package checker

import (
	"time"

	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// measureTimeline sets report.Timeline. It requires the propagation of each commit.
func (c *checker) measureTimeline() {
	seconds := make([]report.Second, (c.Workload.Traffic.Duration.Duration()+time.Second-1)/time.Second)
	for index := range seconds {
		seconds[index].Cores = map[string]float64{}
	}
	outside := report.Second{Cores: map[string]float64{}}
	getSecond := func(at time.Duration) *report.Second {
		if index := int(at / time.Second); at >= 0 && index < len(seconds) {
			return &seconds[index]
		}
		return &outside
	}
	for _, commit := range c.log.commits {
		getSecond(commit.End).CommitCount++
		if event := c.getEvent(commit.transaction.EventIndex); event != nil && event.IsChange() {
			scheduled := event.At.Duration()
			second := getSecond(scheduled)
			second.MaxCommitLatency = max(second.MaxCommitLatency, workload.ToMilliseconds(commit.End-scheduled))
			second.MaxLatency = max(second.MaxLatency, workload.ToMilliseconds(commit.propagation.last-scheduled))
		}
	}
	for _, applied := range c.Applied {
		getSecond(applied.At).DeltaCount++
	}
	for _, handshake := range c.Handshakes {
		getSecond(handshake.End).HandshakeCount++
	}
	for _, resync := range c.Resyncs {
		second := getSecond(resync.End)
		second.ResyncCount++
		second.ResyncByteCount += resync.ByteCount
	}
	for _, sample := range c.CPUSamples {
		getSecond((sample.Start + sample.End) / 2).Cores[sample.Role] += float64(sample.CPUTime) / float64(sample.End-sample.Start)
	}
	c.report.Timeline = seconds
}
