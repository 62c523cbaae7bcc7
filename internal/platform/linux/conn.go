package linux

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A transfer reads or writes a non-blocking descriptor without allocating. It must not be copied after initialize.
type transfer struct {
	name       string
	systemCall uintptr
	// attempt is the argument of RawConn.Read or RawConn.Write.
	attempt func(fd uintptr) bool
	buffer  []byte
	count   uintptr
	errno   syscall.Errno
}

func (t *transfer) initialize(name string, systemCall uintptr) {
	t.name, t.systemCall, t.attempt = name, systemCall, t.callKernel
}

func (t *transfer) callKernel(fd uintptr) (isDone bool) {
	t.count, _, t.errno = unix.RawSyscall(t.systemCall, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
	return t.errno != unix.EAGAIN
}

func (t *transfer) readBytes(raw syscall.RawConn, buffer []byte) (int, error) {
	t.buffer = buffer
	return t.takeResult(raw.Read(t.attempt))
}

// takeResult takes the error of the RawConn's method.
func (t *transfer) takeResult(err error) (int, error) {
	size := len(t.buffer)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, os.NewSyscallError(t.name, t.errno)
	case t.count == 0 && size > 0:
		return 0, io.EOF
	default:
		return int(t.count), nil
	}
}

// A Socket is a connected net.Conn without its Read and Write, such as a *net.TCPConn or a *net.UDPConn.
type Socket interface {
	syscall.Conn
	io.Closer
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// A Conn is a Socket with raw reads and writes. Deadlines and Close keep their meaning. At most one read and one write may be in
// progress at a time. It is one object, because the state of one connection among thousands is in no CPU cache.
type Conn struct {
	Socket
	raw            syscall.RawConn
	attemptOnce    func(fd uintptr)
	reader, writer transfer
}

// WrapSocket returns a new Conn.
func WrapSocket(socket Socket) (net.Conn, error) {
	c := new(Conn)
	return c, c.Initialize(socket)
}

// Initialize is WrapSocket for an embedded Conn, which must not be copied afterwards.
func (c *Conn) Initialize(socket Socket) (err error) {
	c.Socket = socket
	c.reader.initialize("read", unix.SYS_READ)
	c.writer.initialize("write", unix.SYS_WRITE)
	c.attemptOnce = func(fd uintptr) { c.writer.callKernel(fd) }
	c.raw, err = socket.SyscallConn()
	return err
}

func (c *Conn) Read(buffer []byte) (int, error) { return c.reader.readBytes(c.raw, buffer) }

func (c *Conn) Write(buffer []byte) (total int, err error) {
	for total < len(buffer) && err == nil {
		var count int
		c.writer.buffer = buffer[total:]
		count, err = c.writer.takeResult(c.raw.Write(c.writer.attempt))
		total += count
	}
	return total, err
}

// TryWrite writes as much of buffer as the socket takes without waiting, which may be nothing.
func (c *Conn) TryWrite(buffer []byte) (int, error) {
	c.writer.buffer = buffer
	count, err := c.writer.takeResult(c.raw.Control(c.attemptOnce))
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return count, err
}
