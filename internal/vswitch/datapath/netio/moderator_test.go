package netio

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLastingStarvationCausesBoundedPauses(t *testing.T) {
	var delay time.Duration
	m, now := moderator{measureDelay: func() time.Duration { return delay }}, time.Unix(1, 0)
	reportCount := 0
	m.reportStarvation = func() { reportCount++ }
	for index, step := range []struct{ delay, expected time.Duration }{
		{maxUsualDelay, 0}, {maxUsualDelay, 0}, {time.Second, 0}, {0, 0},
		{starvationDelay, 0}, {starvationDelay, 0}, {time.Second, 0}, {time.Second, maxPause},
		{maxUsualDelay + time.Millisecond, maxPause}, {maxUsualDelay, maxPause - 5*time.Millisecond}, {0, maxPause - 10*time.Millisecond},
	} {
		delay, now = step.delay, now.Add(delaySampleInterval)
		require.Equal(t, step.expected, m.getPause(now), "step %d", index)
		require.Equal(t, step.expected, m.getPause(now.Add(delaySampleInterval/2)), "step %d", index)
	}
	require.Zero(t, m.getPause(now.Add(pauseDecayTime-3*delaySampleInterval)), "a pause below minPause ends")
	require.Equal(t, 2, reportCount)
}

func TestOnlyAStarvedThreadYieldsAfterItsRunTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay time.Duration
		p, pauses := Poller{runStartTime: time.Now()}, moderator{measureDelay: func() time.Duration { return delay }}
		for index, step := range []struct {
			runTime, delay time.Duration
			expectsYield   bool
		}{
			{delaySampleInterval, maxUsualDelay, false}, {delaySampleInterval, time.Second, false}, {delaySampleInterval, time.Second, true},
			{maxStarvedRunTime, time.Second, false}, {time.Nanosecond, time.Second, true}, {pauseDecayTime, maxUsualDelay, false},
		} {
			delay = step.delay
			time.Sleep(step.runTime)
			hasYielded := false
			p.yieldIfStarved(&pauses, func() { hasYielded = true })
			require.Equal(t, step.expectsYield, hasYielded, "step %d", index)
		}
	})
}
