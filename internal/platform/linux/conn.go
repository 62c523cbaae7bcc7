package linux

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A transfer reads or writes a non-blocking descriptor without allocating.
type transfer struct {
	name       string
	systemCall uintptr
	// wait is RawConn.Read or RawConn.Write, and attempt its bound argument.
	wait    func(func(fd uintptr) bool) error
	attempt func(fd uintptr) bool
	buffer  []byte
	count   uintptr
	errno   syscall.Errno
}

func newTransfer(name string, systemCall uintptr, wait func(func(uintptr) bool) error) *transfer {
	t := &transfer{name: name, systemCall: systemCall, wait: wait}
	t.attempt = func(fd uintptr) bool {
		t.count, _, t.errno = unix.RawSyscall(t.systemCall, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
		return t.errno != unix.EAGAIN
	}
	return t
}

func (t *transfer) transferBytes(buffer []byte) (int, error) {
	t.buffer = buffer
	err := t.wait(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(t.name, t.errno)
	case t.count == 0 && len(buffer) > 0:
		return 0, io.EOF
	default:
		return int(t.count), nil
	}
}

// A Socket is a *net.TCPConn or a connected *net.UDPConn.
type Socket interface {
	net.Conn
	syscall.Conn
}

type conn struct {
	net.Conn
	reader, writer *transfer
}

// WrapSocket returns socket with raw reads and writes. Deadlines and Close keep
// their meaning. At most one Read and one Write may be in progress at a time.
func WrapSocket(socket Socket) (net.Conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &conn{socket, newTransfer("read", unix.SYS_READ, raw.Read), newTransfer("write", unix.SYS_WRITE, raw.Write)}, nil
}

func (c *conn) Read(buffer []byte) (int, error) { return c.reader.transferBytes(buffer) }

func (c *conn) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		count, err = c.writer.transferBytes(buffer[total:])
		total += count
	}
	return total, err
}
