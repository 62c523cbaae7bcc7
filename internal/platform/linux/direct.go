package linux

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SectorSize is the alignment of the buffers, offsets and lengths of writes to a file from OpenForSectorWrites.
const SectorSize = 512

// OpenForSectorWrites opens an existing file with O_DIRECT if its disk has sectors of SectorSize.
// A sync then writes those sectors instead of whole pages, with less CPU time.
func OpenForSectorWrites(path string) (*os.File, error) {
	var attributes unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &attributes)
	if err != nil || attributes.Dio_offset_align != SectorSize || attributes.Dio_mem_align > SectorSize {
		return os.OpenFile(path, os.O_WRONLY, 0)
	}
	return os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
}

// AllocateAligned returns size bytes whose address is a multiple of SectorSize.
// Inlining could put them on the caller's stack, which moves.
//
//go:noinline
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+SectorSize)
	padding := -uintptr(unsafe.Pointer(&buffer[0])) % SectorSize
	return buffer[padding:][:size:size]
}
