package status

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverlappingDisconnectionsAreTimedSeparately(t *testing.T) {
	var timer disconnectionTimer
	var longestSeconds []float64
	startTime := time.Now()
	for index, hostIDs := range [][]uint64{{1}, {1, 2}, {2, 3}, {3, 1}, {1}, {1}, nil, {1}} {
		longestSeconds = append(longestSeconds, timer.recordHosts(hostIDs, startTime.Add(time.Duration(index)*time.Second)).Seconds())
	}
	require.Equal(t, []float64{0, 1, 1, 1, 1, 2, 0, 0}, longestSeconds)
}
