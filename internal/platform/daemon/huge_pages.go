package daemon

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// RequestHugePages asks for transparent huge pages for the first 8 GiB of the heap, which Go leaves to the system's default.
// The chunks are never touched, and the advice stays with their addresses, which the allocator reuses first. They take at most half of the
// machine's memory, so that strict overcommit accounting accepts them.
func RequestHugePages() {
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
