package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// A burst of requests is live during fewer than recentCollectionCount collections.
	recentCollectionCount = 6
	// The heap may always grow by minGCPercent, and by minHeapHeadroom bytes unless that exceeds defaultGCPercent.
	defaultGCPercent   = 100
	minGCPercent       = 50
	minHeapHeadroom    = 128 << 20
	postponedGCPercent = 125
	// A heap that is lastingly above largeHeapSize, or is being loaded, may grow by largeHeapHeadroom. See journal/garbage-collection.md.
	largeHeapSize, largeHeapHeadroom = 768 << 20, 1 << 30
)

// A heapHistory holds the live bytes of the latest collections.
type heapHistory struct{ liveSizes []int64 }

// recordCollection returns the GC percentage at which the next collection ends at twice the smallest recent live heap, unless that is large.
func (h *heapHistory) recordCollection(liveSize int64) (gcPercent int) {
	h.liveSizes = append(h.liveSizes[max(len(h.liveSizes)+1-recentCollectionCount, 0):], liveSize)
	headroom := max(2*slices.Min(h.liveSizes)-liveSize, minHeapHeadroom)
	if slices.Min(h.liveSizes) >= largeHeapSize {
		headroom = largeHeapHeadroom
	}
	return int(min(max(100*headroom/max(liveSize, 1), minGCPercent), defaultGCPercent))
}

// heapGoal is the state of StabilizeHeapGoal and ExtendHeapGoal.
var heapGoal struct {
	sync.Mutex
	isStabilized   bool
	extensionCount int
	history        heapHistory
	// isPostponed is set from PostponeCollection until the next collection has ended.
	isPostponed atomic.Bool
}

func readByteCount(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
}

// StabilizeHeapGoal replaces GOGC for the life of the process. By default the heap grows to twice what one collection found live,
// so the requests that were then in progress count twice, and only after they have ended.
func StabilizeHeapGoal() {
	heapGoal.Lock()
	defer heapGoal.Unlock()
	heapGoal.isStabilized = true
	runAfterCollections(func() {
		heapGoal.Lock()
		defer heapGoal.Unlock()
		if liveSize := readByteCount("/gc/heap/live:bytes"); heapGoal.extensionCount == 0 {
			debug.SetGCPercent(heapGoal.history.recordCollection(liveSize))
		} else {
			debug.SetGCPercent(getExtendedPercent(liveSize))
		}
		heapGoal.isPostponed.Store(false)
	})
}

// PostponeCollection lets the heap grow by postponedGCPercent until the next collection. It does not block, and does nothing without
// StabilizeHeapGoal.
func PostponeCollection() {
	if heapGoal.isPostponed.Swap(true) {
		return
	}
	go func() { // SetGCPercent waits for a collection in progress.
		heapGoal.Lock()
		defer heapGoal.Unlock()
		if heapGoal.isStabilized && readByteCount("/gc/gogc:percent") < postponedGCPercent {
			debug.SetGCPercent(postponedGCPercent)
		}
	}()
}

// getExtendedPercent returns the GC percentage that lets the heap grow by largeHeapHeadroom. The runtime scales its minimum heap
// by that percentage too.
func getExtendedPercent(liveSize int64) int {
	const runtimeMinHeapSize = 4 << 20
	return int(max(100*largeHeapHeadroom/max(liveSize, runtimeMinHeapSize), minGCPercent))
}

// ExtendHeapGoal lets the heap grow by largeHeapHeadroom between collections, until resume is called. It does nothing without
// StabilizeHeapGoal.
func ExtendHeapGoal() (resume func()) {
	heapGoal.Lock()
	defer heapGoal.Unlock()
	if !heapGoal.isStabilized {
		return func() {}
	}
	heapGoal.extensionCount++
	debug.SetGCPercent(getExtendedPercent(readByteCount("/gc/heap/live:bytes")))
	return func() {
		heapGoal.Lock()
		defer heapGoal.Unlock()
		if heapGoal.extensionCount--; heapGoal.extensionCount == 0 {
			heapGoal.history = heapHistory{}
			debug.SetGCPercent(getResumptionPercent(readByteCount("/gc/heap/live:bytes"), readByteCount("/memory/classes/heap/objects:bytes")))
		}
	}
}

// getResumptionPercent returns the GC percentage at which the next collection starts at about currentSize. With the usual one, the heap
// would already exceed its goal, and every allocation would wait for that collection.
func getResumptionPercent(liveSize, currentSize int64) int {
	const minLiveSize = 1 << 20
	return int(max(100*(currentSize*5/4-liveSize)/max(liveSize, minLiveSize), defaultGCPercent))
}

// runAfterCollections calls task after each garbage collection that starts while no call is in progress.
func runAfterCollections(task func()) {
	// An object with a pointer shares its allocation with no other.
	runtime.AddCleanup(new(*byte), func(task func()) {
		task()
		runAfterCollections(task)
	}, task)
}
