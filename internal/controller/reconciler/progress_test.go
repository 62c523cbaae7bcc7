package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyLostRetransmissionsToAReachablePeerAreABlackHole(t *testing.T) {
	for name, test := range map[string]struct {
		previous, current unix.TCPInfo
		expected          bool
	}{
		"black hole":       {unix.TCPInfo{Retransmits: 3}, unix.TCPInfo{Retransmits: 3, Segs_in: 1}, true},
		"partition":        {unix.TCPInfo{Retransmits: 3}, unix.TCPInfo{Retransmits: 4}, false},
		"healed partition": {unix.TCPInfo{Retransmits: 3}, unix.TCPInfo{Segs_in: 1, Bytes_acked: 1}, false},
		"single loss":      {unix.TCPInfo{Retransmits: 1}, unix.TCPInfo{Retransmits: 1, Segs_in: 1}, false},
	} {
		progress := transferProgress{startTime: time.Now()}
		require.False(t, progress.recordStatistics(&test.previous, progress.startTime), name)
		require.Equal(t, test.expected, progress.recordStatistics(&test.current, progress.startTime), name)
	}
}

func TestAcknowledgedHeartbeatsAreNoProgress(t *testing.T) {
	progress := transferProgress{startTime: time.Now()}
	progress.writtenCount.Store(100)
	progress.awaitWrittenBytes()
	for second, expected := range []time.Duration{0, 0, time.Second} {
		now := progress.startTime.Add(time.Duration(second) * time.Second)
		progress.recordStatistics(&unix.TCPInfo{Bytes_acked: uint64(50 + 50*second)}, now)
		require.Equal(t, expected, progress.getIdleDuration(now))
	}
}
