package agreement

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
)

func TestClockStepCountsOnlyDuringEachRetention(t *testing.T) {
	var offsets clockOffsets
	startTime := time.Unix(1_800_000_000, 0)
	offsets.recordTime(startTime, 0)
	measureSteps := func(elapsed, step time.Duration) intent.ClockSteps {
		return offsets.measureSteps(startTime.Add(elapsed+step), elapsed)
	}
	require.Zero(t, measureSteps(time.Minute, 0))
	require.Equal(t, intent.ClockSteps{SessionSeconds: 3600, KeySeconds: 3600, MinKeySeconds: 3600}, measureSteps(time.Minute, time.Hour))
	require.Equal(t, intent.ClockSteps{KeySeconds: 3600}, measureSteps(11*time.Minute, time.Hour))
	require.Equal(t, intent.ClockSteps{BackwardSeconds: 3600}, measureSteps(time.Minute, -time.Hour))
	require.Zero(t, measureSteps(16*time.Minute, time.Hour))
}

func TestPeersWithoutClockSamplesDelayOnlyTheFirstProposal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clocks peerClocks
		measureDelay := func() time.Duration {
			startTime := time.Now()
			require.NoError(t, clocks.waitForSamples(func() bool { return false }, func() error {
				time.Sleep(50 * time.Millisecond)
				return nil
			}))
			return time.Since(startTime)
		}
		require.InEpsilon(t, clockSampleTimeout, measureDelay(), 0.2)
		require.Zero(t, measureDelay())
	})
}
