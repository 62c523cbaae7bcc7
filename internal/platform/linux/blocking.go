package linux

import (
	"syscall"
	"time"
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
	const noTimeout = ^uintptr(0)
	count, errno := callBlocking(unix.SYS_EPOLL_PWAIT,
		uintptr(epollFD), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), noTimeout)
	switch errno {
	case 0:
		return int(count), nil
	case unix.EINTR:
		return 0, nil
	default:
		return 0, errno
	}
}

// SleepOnThread is nanosleep(2), and releases the processor as WaitForEvents does. A signal
// ends it early. Unlike time.Sleep, it wakes no other thread.
func SleepOnThread(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _ = callBlocking(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// YieldThread is sched_yield(2), and releases the processor as WaitForEvents does.
func YieldThread() { _, _ = callBlocking(unix.SYS_SCHED_YIELD, 0, 0, 0, 0) }

// callBlocking may neither grow the stack nor call the race detector while it has no processor.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func callBlocking(number, first, second, third, fourth uintptr) (uintptr, syscall.Errno) {
	enterBlockingSystemCall()
	result, _, errno := syscall.RawSyscall6(number, first, second, third, fourth, 0, 0)
	exitSystemCall()
	return result, errno
}
