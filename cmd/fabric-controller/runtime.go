package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
)

// maxProcessorCount bounds the default of GOMAXPROCS. One goroutine applies all changes, and further processors only
// add wake-ups and lock contention. See journal/replica-runtime.md.
const maxProcessorCount = 8

func configureRuntime() {
	requestHugePages()
	if os.Getenv("GOGC") == "" {
		daemon.StabilizeHeapGoal()
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxProcessorCount {
		runtime.GOMAXPROCS(maxProcessorCount)
	}
}

// requestHugePages asks for transparent huge pages for the first 8 GiB of the heap, which Go leaves to the system's default.
// The chunks are never touched, and the advice stays with their addresses, which the allocator reuses first. They take at most half of the
// machine's memory, so that strict overcommit accounting accepts them.
func requestHugePages() {
	const maxChunkCount, chunkSize = 128, 64 << 20
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid address.
	gcPercent := debug.SetGCPercent(-1)
	for range min(maxChunkCount, system.Totalram*uint64(system.Unit)/2/chunkSize) {
		_ = unix.Madvise(make([]byte, chunkSize), unix.MADV_HUGEPAGE) // It fails only if the kernel has no such pages.
	}
	debug.SetGCPercent(gcPercent)
	debug.FreeOSMemory()
}
