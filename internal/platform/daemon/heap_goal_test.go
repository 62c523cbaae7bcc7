package daemon

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstOfRequestsDoesNotRaiseTheHeapGoal(t *testing.T) {
	var history heapHistory
	getGoalMiB := func(liveMiB int) int { return liveMiB * (100 + history.recordCollection(int64(liveMiB)<<20)) / 100 }
	require.Equal(t, 480, getGoalMiB(240))
	for _, liveMiB := range []int{300, 320, 240} {
		require.Equal(t, 480, getGoalMiB(liveMiB))
	}
	for range recentCollectionCount - 1 {
		require.Equal(t, 1500, getGoalMiB(1000))
	}
	require.Equal(t, 2000, getGoalMiB(1000), "a lasting growth must restore the default")
	for _, liveMiB := range []int{0, 10, 100} {
		require.Equal(t, 2*liveMiB, getGoalMiB(liveMiB), "a small heap must keep the default")
	}
}

func TestLargeHeapHasAFixedHeadroom(t *testing.T) {
	var history heapHistory
	for _, liveMiB := range []int{1100, 1600, 2000, 1400} {
		require.InEpsilon(t, liveMiB+1024, liveMiB*(100+history.recordCollection(int64(liveMiB)<<20))/100, 0.01)
	}
	require.Equal(t, minGCPercent, history.recordCollection(8<<30), "the collections' share of the CPU time must stay bounded")
}

func TestTaskRunsAfterRepeatedCollections(t *testing.T) {
	var callCount atomic.Int32
	runAfterCollections(func() { callCount.Add(1) })
	require.Eventually(t, func() bool {
		runtime.GC()
		return callCount.Load() >= 3
	}, time.Minute, time.Millisecond)
}

func TestGoalAfterAnExtensionIsAboveTheHeap(t *testing.T) {
	const liveSize, currentSize = 4 << 20, 3 << 30
	require.InEpsilon(t, currentSize*5/4, liveSize*(100+getResumptionPercent(liveSize, currentSize))/100, 0.01)
	require.Equal(t, defaultGCPercent, getResumptionPercent(currentSize, currentSize), "a small load must keep the default")
}

func TestPostponementLastsForOneCollection(t *testing.T) {
	StabilizeHeapGoal()
	isPostponed := func() bool { return readByteCount("/gc/gogc:percent") == postponedGCPercent }
	for range 2 {
		require.Eventually(t, func() bool {
			PostponeCollection()
			return isPostponed()
		}, time.Minute, time.Millisecond)
		require.Eventually(t, func() bool {
			runtime.GC()
			return !isPostponed()
		}, time.Minute, time.Millisecond)
	}
}
