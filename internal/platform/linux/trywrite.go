package linux

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// TryWrite writes as much of buffer as the socket takes without waiting, which may be nothing.
func TryWrite(socket syscall.RawConn, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := socket.Control(func(fd uintptr) {
		count, _, errno = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	})
	switch {
	case err != nil || errno == unix.EAGAIN:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("write", errno)
	default:
		return int(count), nil
	}
}
