// Package platform and its subpackages hold the code that is not specific to the fabric.
package platform

import "math"

// GetPercentile returns the nearest-rank percentile of sortedSamples: the first sample that is not exceeded by the
// given fraction of them. It requires at least one sample and 0 < fraction <= 1.
func GetPercentile[Sample any](sortedSamples []Sample, fraction float64) Sample {
	return sortedSamples[int(math.Ceil(fraction*float64(len(sortedSamples))))-1]
}
