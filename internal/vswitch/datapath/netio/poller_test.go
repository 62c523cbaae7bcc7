package netio

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// runBothModes runs a new Poller in each mode, until the Handler from prepare stops it.
func runBothModes(t *testing.T, prepare func(*Poller) Handler) {
	for _, run := range []func(*Poller, Handler) error{(*Poller).RunDedicated, (*Poller).RunShared} {
		poller, err := NewPoller()
		require.NoError(t, err)
		handle, result := prepare(poller), make(chan error)
		go func() { result <- run(poller, handle) }()
		require.NoError(t, testutil.Receive(t, result))
		poller.Close()
	}
}

func TestPollerReportsAllReadableDescriptorsInOneCall(t *testing.T) {
	runBothModes(t, func(poller *Poller) Handler {
		var expected []uint64
		for index := range uint64(100) {
			fd, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
			require.NoError(t, err)
			t.Cleanup(func() { unix.Close(fd) })
			expected = append(expected, 1<<63+index)
			require.NoError(t, poller.Add(fd, expected[index]))
		}
		return func(tokens []uint64) bool {
			if slices.Equal(expected, slices.Sorted(slices.Values(tokens))) {
				poller.Stop()
			}
			return false
		}
	})
}

func TestPollerCallsHandlerForRemainingWorkAndTimers(t *testing.T) {
	runBothModes(t, func(poller *Poller) Handler {
		poller.WakeAfter(time.Millisecond)
		callCount := 0
		return func([]uint64) (hasMore bool) {
			callCount++
			if callCount == 10 {
				poller.Stop()
			}
			hasMore = callCount%2 == 0
			if !hasMore {
				poller.WakeAfter(time.Millisecond)
			}
			return hasMore
		}
	})
}

func TestOnlySustainedTrafficCausesBusyPolling(t *testing.T) {
	const shortWait, longWait = maxShortWait, time.Second
	var score busyScore
	for range 100 {
		for _, duration := range []time.Duration{shortWait, shortWait, longWait} {
			require.Zero(t, score.recordWait(duration))
		}
	}
	for range 100 {
		score.recordWait(shortWait)
	}
	require.Equal(t, time.Millisecond, score.recordWait(shortWait))
	require.Positive(t, score.recordWait(longWait))
	score.recordWait(longWait)
	require.Zero(t, score.recordWait(longWait))
}
