package main

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func readCollectionPercent() uint64 {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestCollectionsArePostponedOnlyDuringStarvation(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(garbageCollectionPercent))
	synctest.Test(t, func(t *testing.T) {
		reportStarvation := newStarvationHandler()
		for range 2 {
			for range 3 {
				reportStarvation()
				time.Sleep(starvationHoldTime - time.Second)
				require.EqualValues(t, starvedCollectionPercent, readCollectionPercent())
			}
			time.Sleep(2 * starvationHoldTime)
			require.EqualValues(t, garbageCollectionPercent, readCollectionPercent())
		}
	})
}
