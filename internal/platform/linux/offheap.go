package linux

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// AllocateOffHeap returns count zeroed elements, which must not contain pointers. Their pages become resident
// on first use and do not raise the garbage collector's heap target.
// Like make, it panics if the process is out of memory.
func AllocateOffHeap[T any](count int) []T {
	elements, err := mapArray[T](-1, count, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		panic(err)
	}
	return elements
}

// MapFile returns count elements that are backed by file. The caller must extend
// the file before it accesses an element beyond the file's end.
func MapFile[T any](file *os.File, count int) ([]T, error) {
	return mapArray[T](int(file.Fd()), count, unix.MAP_SHARED)
}

// FreeOffHeap unmaps an array that AllocateOffHeap or MapFile returned.
func FreeOffHeap[T any](elements []T) {
	start := (*byte)(unsafe.Pointer(unsafe.SliceData(elements)))
	if err := unix.Munmap(unsafe.Slice(start, getSize[T](cap(elements)))); err != nil {
		panic(fmt.Errorf("unmap %d elements: %w", cap(elements), err))
	}
}

func mapArray[T any](fd, count, flags int) ([]T, error) {
	memory, err := unix.Mmap(fd, 0, getSize[T](count), unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes: %w", getSize[T](count), err)
	}
	// With transparent huge pages, the first access would make 2 MiB resident.
	// The call fails only on kernels that do not have them.
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE)
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(memory))), count), nil
}

func getSize[T any](count int) int {
	var element T
	return count * int(unsafe.Sizeof(element))
}
