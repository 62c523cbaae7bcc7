package tcp

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A servedSocket implements ServedConn.
type servedSocket struct {
	descriptor descriptor
	socket
}

// newServedSocket takes the socket out of Go's poller, by closing accepted and keeping a duplicate.
func newServedSocket(accepted *net.TCPConn, loop *Loop) (net.Conn, error) {
	defer accepted.Close()
	s := new(servedSocket)
	d := &s.descriptor
	d.localAddress, d.remoteAddress = accepted.LocalAddr(), accepted.RemoteAddr()
	d.reader.signal, d.writer.signal = make(chan struct{}, 1), make(chan struct{}, 1)
	raw, err := accepted.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(number uintptr) { d.number, err = unix.FcntlInt(number, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err = errors.Join(d.moveToLoop(loop), s.initialize(d)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return s, nil
}

func (s *servedSocket) Read(buffer []byte) (int, error) {
	d := &s.descriptor
	if d.handle == nil {
		return s.socket.Read(buffer)
	}
	if !d.mayRead {
		return 0, ErrWouldBlock
	}
	d.mayRead = false
	count, err := s.socket.Read(buffer)
	d.mayHaveMoreBytes = count == len(buffer) // A shorter read has emptied the socket, so later bytes cause an event.
	return count, err
}

func (s *servedSocket) ServeReads(loop *Loop, handle ReadHandler) {
	d := &s.descriptor
	if d.moveToLoop(loop) != nil { // Blocking reads remain possible, or report the end.
		return
	}
	d.handlerMutex.Lock()
	d.handle = handle
	d.callHandler()
	d.handlerMutex.Unlock()
	loop.finishBatch()
	for d.keepHandler() {
		d.reader.waitForSignal()
	}
}

// A descriptor is a socket that a Loop watches. It implements linux.Socket and syscall.RawConn.
type descriptor struct {
	// handlerMutex guards the next four fields. The goroutine that reads the socket may read handle without it.
	handlerMutex                         sync.Mutex
	handle                               ReadHandler // Nil outside ServeReads.
	mayRead, mayHaveMoreBytes, hasHungUp bool
	isWriting                            atomic.Bool // A call of Write may wait.

	// closeMutex keeps number from being reused during a system call, and guards the next two fields.
	closeMutex sync.RWMutex
	isClosed   bool
	loop       *Loop
	number     int

	reader, writer              waiter
	localAddress, remoteAddress net.Addr
}

// A waiter blocks the one call that may be in progress for a direction.
type waiter struct {
	signal   chan struct{}
	deadline atomic.Pointer[time.Time] // Nil if there is none.
}

func (w *waiter) sendSignal() {
	select {
	case w.signal <- struct{}{}:
	default:
	}
}

func (w *waiter) setDeadline(deadline time.Time) {
	if deadline.IsZero() {
		w.deadline.Store(nil)
	} else {
		w.deadline.Store(&deadline)
	}
	w.sendSignal()
}

func (w *waiter) hasExpired() bool {
	deadline := w.deadline.Load()
	return deadline != nil && time.Until(*deadline) <= 0
}

// waitForSignal also returns at the deadline.
func (w *waiter) waitForSignal() {
	var timeout <-chan time.Time
	if deadline := w.deadline.Load(); deadline != nil {
		timeout = time.After(time.Until(*deadline))
	}
	select {
	case <-w.signal:
	case <-timeout:
	}
}

// moveToLoop leaves d in its former loop if it fails.
func (d *descriptor) moveToLoop(loop *Loop) error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed {
		return net.ErrClosed
	}
	if d.loop == loop {
		return nil
	}
	if err := loop.addDescriptor(d); err != nil {
		return err
	}
	if d.loop != nil {
		d.loop.removeDescriptor(d)
	}
	d.loop = loop
	return nil
}

// callHandler requires d.handlerMutex. It allows one read, so a peer that floods its socket delays no other.
func (d *descriptor) callHandler() {
	d.mayRead, d.mayHaveMoreBytes = true, false
	if d.hasHungUp || !d.handle() || d.mayHaveMoreBytes { // No further event follows the bytes that precede a hang-up.
		d.handle = nil
	}
}

// keepHandler reports whether ServeReads continues, and otherwise removes the handler.
func (d *descriptor) keepHandler() bool {
	d.handlerMutex.Lock()
	defer d.handlerMutex.Unlock()
	if d.reader.hasExpired() || d.Control(func(uintptr) {}) != nil {
		d.handle = nil
	}
	return d.handle != nil
}

func (d *descriptor) handleEvents(events uint32) {
	const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	if d.isWriting.Load() {
		d.writer.sendSignal()
	}
	if events&(unix.EPOLLIN|endEvents) == 0 {
		return
	}
	d.handlerMutex.Lock()
	defer d.handlerMutex.Unlock()
	d.hasHungUp = d.hasHungUp || events&endEvents != 0
	if d.handle != nil {
		d.callHandler()
	}
	if d.handle == nil {
		d.reader.sendSignal()
	}
}

func (d *descriptor) Control(call func(number uintptr)) error {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return net.ErrClosed
	}
	call(uintptr(d.number))
	return nil
}

// repeatAttempt calls attempt until that returns true. It waits between the calls only if mayWait is set.
func (d *descriptor) repeatAttempt(w *waiter, mayWait bool, attempt func(number uintptr) (isDone bool)) error {
	for ; !w.hasExpired(); w.waitForSignal() {
		isDone := false
		if err := d.Control(func(number uintptr) { isDone = attempt(number) }); err != nil || isDone {
			return err
		}
		if !mayWait {
			return ErrWouldBlock
		}
	}
	return os.ErrDeadlineExceeded
}

func (d *descriptor) Read(attempt func(number uintptr) (isDone bool)) error {
	return d.repeatAttempt(&d.reader, d.handle == nil, attempt)
}

func (d *descriptor) Write(attempt func(number uintptr) (isDone bool)) error {
	d.isWriting.Store(true)
	defer d.isWriting.Store(false)
	return d.repeatAttempt(&d.writer, true, attempt)
}

func (d *descriptor) Close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed {
		return net.ErrClosed
	}
	if d.isClosed = true; d.loop != nil {
		d.loop.removeDescriptor(d)
	}
	d.reader.sendSignal()
	d.writer.sendSignal()
	return os.NewSyscallError("close", unix.Close(d.number))
}

func (d *descriptor) SyscallConn() (syscall.RawConn, error) { return d, nil }
func (d *descriptor) LocalAddr() net.Addr                   { return d.localAddress }
func (d *descriptor) RemoteAddr() net.Addr                  { return d.remoteAddress }

func (d *descriptor) SetDeadline(deadline time.Time) error {
	return errors.Join(d.SetReadDeadline(deadline), d.SetWriteDeadline(deadline))
}

func (d *descriptor) SetReadDeadline(deadline time.Time) error {
	d.reader.setDeadline(deadline)
	return nil
}

func (d *descriptor) SetWriteDeadline(deadline time.Time) error {
	d.writer.setDeadline(deadline)
	return nil
}
