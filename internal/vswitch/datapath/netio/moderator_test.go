package netio

import (
	"testing"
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
		{maxUsualDelay + time.Millisecond, maxPause}, {0, maxPause - 5*time.Millisecond},
	} {
		delay, now = step.delay, now.Add(delaySampleInterval)
		require.Equal(t, step.expected, m.getPause(now), "step %d", index)
		require.Equal(t, step.expected, m.getPause(now.Add(delaySampleInterval/2)), "step %d", index)
	}
	require.Zero(t, m.getPause(now.Add(pauseDecayTime)))
	require.Equal(t, 2, reportCount)
}
