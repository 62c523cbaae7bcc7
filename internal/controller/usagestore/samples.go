package usagestore

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A Resolution is one series of a tenant's usage over time. The store keeps its last Count intervals.
type Resolution struct {
	Name     string
	Interval time.Duration
	Count    uint64
}

// Resolutions may only be appended to, because keys hold their indexes.
var Resolutions = []Resolution{{"minute", time.Minute, 60}, {"hour", time.Hour, 48}, {"day", 24 * time.Hour, 62}}

func (r *Resolution) getIntervalNumber(unixTime uint64) uint64 {
	return unixTime / uint64(r.Interval/time.Second)
}

// writeSamples stores the sum with which each interval begins, at the first change in it. The keys form a ring, so none is deleted.
func writeSamples(batch *pebble.Batch, tenantID uint64, previous *tenantSummary, changeTime uint64) {
	for index := range Resolutions {
		resolution, sum := &Resolutions[index], previous.getSum()
		if number := resolution.getIntervalNumber(changeTime); number != resolution.getIntervalNumber(previous[changeTimeIndex]) {
			setNumbers(batch, newKey(prefixSample, tenantID, uint64(index), number%resolution.Count), number, sum[0], sum[1], sum[2])
		}
	}
}

// A Sample has the bytes that the store received in one interval.
type Sample struct {
	StartTime time.Time
	Bytes
}

// listSamples returns every interval up to the current one, the oldest first.
func (c *cursor) listSamples(tenantID uint64, resolutionIndex int, now time.Time) []Sample {
	resolution, startSums := &Resolutions[resolutionIndex], map[uint64]Bytes{}
	c.scan(newKey(prefixSample, tenantID, uint64(resolutionIndex)), newKey(prefixSample, tenantID, uint64(resolutionIndex)+1), func([]byte) bool {
		var stored [4]uint64
		c.decodeValue(stored[:])
		startSums[stored[0]] = Bytes(stored[1:])
		return true
	})
	var summary tenantSummary
	c.readValue(newKey(prefixTenant, tenantID), summary[:])
	samples, endSum := make([]Sample, resolution.Count), summary.getSum()
	number := resolution.getIntervalNumber(max(summary[changeTimeIndex], uint64(now.Unix())))
	for index := len(samples) - 1; index >= 0; index, number = index-1, number-1 {
		samples[index].StartTime = time.Unix(int64(number)*int64(resolution.Interval/time.Second), 0).UTC()
		if startSum, hasChange := startSums[number]; hasChange {
			samples[index].Bytes, endSum = endSum.subtract(startSum), startSum
		}
	}
	return samples
}
