package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestStarvedWorkerCountsEveryDrop(t *testing.T) {
	const offeredCount, arrivalsPerDequeue = 160_000, 4
	s := New()
	port := s.AddPort(nil)
	frame := Frame{Data: make([]byte, 100)}
	var forwardedCount, dropCount int
	for index := 0; index < offeredCount || port.HasFrames(); index++ {
		if index < offeredCount {
			frame.ArrivalTime += 75 * time.Microsecond
			isQueued, evictedCount := s.Enqueue(port, &frame)
			dropCount += evictedCount
			if !isQueued {
				dropCount++
			}
		}
		if index%arrivalsPerDequeue == 0 {
			s.Dequeue(port)
			s.Charge(port, time.Microsecond)
			forwardedCount++
		}
	}
	require.Equal(t, offeredCount, forwardedCount+dropCount)
	testutil.ExpectKnownBug(t, "starved-switches", dropCount == 0)
}
