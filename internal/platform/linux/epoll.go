package linux

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two functions linkable, with unchanged signatures (go.dev/issue/67401).

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// WaitForEvents is epoll_wait(2) without a timeout. It returns 0 after a signal.
//
// It releases the goroutine's processor at once. unix.EpollWait keeps it for
// up to 10 ms, during which the runtime's monitor thread wakes about 60 times.
func WaitForEvents(epollFD int, events []unix.EpollEvent) (int, error) {
	count, errno := callEpollWait(uintptr(epollFD), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)))
	switch errno {
	case 0:
		return int(count), nil
	case unix.EINTR:
		return 0, nil
	default:
		return 0, errno
	}
}

// callEpollWait may neither grow the stack nor call the race detector while it has no processor.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func callEpollWait(epollFD, events, eventCount uintptr) (uintptr, syscall.Errno) {
	const noTimeout = ^uintptr(0)
	enterBlockingSystemCall()
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollFD, events, eventCount, noTimeout, 0, 0)
	exitSystemCall()
	return count, errno
}
