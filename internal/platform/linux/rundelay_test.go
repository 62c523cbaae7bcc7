package linux

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRunDelayMeterReadsTheThreadsStatistics(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	proc, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	thread, err := proc.Thread(os.Getpid(), unix.Gettid())
	require.NoError(t, err)
	var meter RunDelayMeter
	defer meter.Close()
	require.Zero(t, meter.MeasureDelay())
	initial := meter

	SleepOnThread(time.Millisecond)
	before, err := thread.Schedstat()
	require.NoError(t, err)
	actual := meter.MeasureDelay()
	after, err := thread.Schedstat()
	require.NoError(t, err)
	require.IsNonDecreasing(t, []uint64{before.WaitingNanoseconds, uint64(meter.totalDelay), after.WaitingNanoseconds})
	require.IsNonDecreasing(t, []uint64{before.RunTimeslices, uint64(meter.runCount), after.RunTimeslices})
	require.IsNonDecreasing(t, []int64{0, int64(actual), meter.totalDelay - initial.totalDelay})
}
