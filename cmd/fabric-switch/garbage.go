package main

import (
	"math/rand/v2"
	"os"
	"runtime/debug"
)

const (
	// garbageCollectionPercent bounds the garbage of a switch with a large table.
	garbageCollectionPercent = 50
	// minHeapGrowth is the least that a switch allocates between collections, each of which interrupts the workers.
	minHeapGrowth = 4 << 20
)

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
