package linux

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// NewTryWrite returns a function that writes as much of buffer as socket takes without waiting, which may be nothing.
// It does not allocate, and is not safe for concurrent use.
func NewTryWrite(socket syscall.RawConn) func(buffer []byte) (int, error) {
	var writer *transfer
	attemptOnce := func(fd uintptr) { writer.attempt(fd) }
	writer = newTransfer("write", unix.SYS_WRITE, func(func(uintptr) bool) error { return socket.Control(attemptOnce) })
	return func(buffer []byte) (int, error) {
		count, err := writer.transferBytes(buffer)
		if errors.Is(err, unix.EAGAIN) {
			return 0, nil
		}
		return count, err
	}
}
