package daemon

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// The runtime starts a collection so late that it ends at the goal, and goroutines that allocate must assist if it lags. So a large heap
// has a distant goal, and starts each collection itself. That halves the assists, and bounds the heap more tightly than a low GOGC would
// allow without them. See journal/record-storage.md.
const (
	largeHeapSize = 768 << 20
	// The runtime's own trigger is at no less than 70% of distantGCPercent, and so follows the early one.
	distantGCPercent = 150
	heapPollInterval = 50 * time.Millisecond
)

// earlyTrigger is the size of the heap at which the next collection starts, or 0.
var earlyTrigger atomic.Int64

// getEarlyTrigger returns 0 unless the heap is large.
func getEarlyTrigger(liveSize int64) int64 {
	if liveSize < largeHeapSize {
		return 0
	}
	return liveSize + max(largeHeapSize, liveSize*2/5)
}

// scheduleCollection follows each collection. It returns the GC percentage to set, which is gcPercent unless the heap is large.
func scheduleCollection(liveSize int64, gcPercent int) int {
	trigger := getEarlyTrigger(liveSize)
	if earlyTrigger.Store(trigger); trigger == 0 {
		return gcPercent
	}
	startHeapPolling()
	return distantGCPercent
}

var startHeapPolling = sync.OnceFunc(func() {
	go func() {
		for range time.Tick(heapPollInterval) {
			if trigger := earlyTrigger.Load(); trigger != 0 && isTriggerReached(trigger) && earlyTrigger.CompareAndSwap(trigger, 0) {
				runtime.GC()
			}
		}
	}()
})

func isTriggerReached(trigger int64) bool {
	return readByteCount("/memory/classes/heap/objects:bytes") >= trigger
}
