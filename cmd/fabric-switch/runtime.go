package main

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
)

const (
	// garbageCollectionPercent bounds the garbage of a switch with a large table.
	garbageCollectionPercent = 50
	// starvedCollectionPercent applies until one or two starvationHoldTime after a worker has lacked CPU time.
	starvedCollectionPercent = 150
	starvationHoldTime       = 30 * time.Second
	// minHeapGrowth is the least that a switch allocates between collections, each of which interrupts the workers.
	minHeapGrowth = 4 << 20
	// controlProcessorCount is for a delta, a compaction, the garbage collector and the rest. Further processors
	// would only add threads to each garbage collection.
	controlProcessorCount = 4
	// monitorTimerSlack saves a fifth of a lightly loaded switch's CPU time. See journal/switch-cpu.md.
	monitorTimerSlack = 50 * time.Millisecond
)

// configureScheduler changes nothing if the workers share their processors, because they then depend on prompt preemption.
func configureScheduler(ctx context.Context, workerCount int, logger *slog.Logger) {
	if runtime.GOMAXPROCS(0) <= workerCount {
		return
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), workerCount+controlProcessorCount))
	}
	if err := daemon.SetMonitorTimerSlack(ctx, monitorTimerSlack); err != nil {
		logger.Info("each wake-up will use more CPU time", "error", err)
	}
}

// configureGarbageCollector does nothing if GOGC is set. The caller keeps ballast alive, so that it
// counts as live heap. It is never written, so it is not resident.
func configureGarbageCollector() (ballast []byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(garbageCollectionPercent)
	// Switches that apply the same changes would otherwise all collect during the same one.
	growth := minHeapGrowth + rand.IntN(minHeapGrowth/2)
	return make([]byte, growth*100/garbageCollectionPercent)
}

// newStarvationHandler returns a function that postpones garbage collections, or nil if GOGC is set. Without CPU time a
// collection takes seconds, for parts of which it blocks the deltas.
func newStarvationHandler() func() {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	var isStarved atomic.Bool
	holdTime := starvationHoldTime + rand.N(starvationHoldTime)
	timer := time.AfterFunc(holdTime, func() {
		debug.SetGCPercent(garbageCollectionPercent)
		isStarved.Store(false)
	})
	timer.Stop()
	return func() {
		timer.Reset(holdTime)
		if !isStarved.Swap(true) { // Each call stops all goroutines.
			debug.SetGCPercent(starvedCollectionPercent)
		}
	}
}
