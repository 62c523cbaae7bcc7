// Package percentile defines the percentiles of the API, the lab's reports and the benchmarks.
package percentile

import "math"

// Get returns the nearest-rank percentile of sortedSamples: the first sample that is not exceeded by the
// given fraction of them. It requires at least one sample and 0 < fraction <= 1.
func Get[Sample any](sortedSamples []Sample, fraction float64) Sample {
	return sortedSamples[int(math.Ceil(fraction*float64(len(sortedSamples))))-1]
}
