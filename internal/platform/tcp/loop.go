package tcp

import (
	"errors"
	"net"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxEventCount bounds the connections of one batch.
const maxEventCount = 128

// ErrWouldBlock is the error of a Read within a ReadHandler that would have to wait. crypto/tls keeps its connection usable after it.
var ErrWouldBlock error = unix.EAGAIN

// A ReadHandler reads a connection until that fails with ErrWouldBlock, and then returns true. It returns false to end ServeReads.
// It must not block, because all connections of its loop wait for it.
type ReadHandler func() (isContinued bool)

// A ServedConn is a connection whose reads a Loop can take over.
type ServedConn interface {
	Conn
	// ServeReads calls handle once, and again whenever bytes arrive. It returns when handle returns false, the connection ends, the read
	// deadline expires, or more bytes have arrived than one read takes. The caller then continues with Read, which reports any error.
	ServeReads(loop *Loop, handle ReadHandler)
}

// A Loop runs the read handlers of many connections on one goroutine. Unlike a goroutine for each connection, it needs no goroutine
// switch and no second read for a message, and one garbage collection assist serves all. See journal/stream-loops.md.
//
// Its sockets are not in Go's poller, which would wake an idle thread for each message. That poller watches the gate: an epoll instance
// that watches the one with the sockets, but only while the loop has nothing to do.
type Loop struct {
	finishBatch func()

	mutex sync.Mutex
	// The epoll instances and the goroutine exist from the first socket until Close. A loop of simulated connections has none.
	gate        *os.File
	epollNumber int
	stopped     chan struct{}
	isClosed    bool
	descriptors []*descriptor // By number.
}

// NewLoop returns a loop without connections. finishBatch follows the read handlers of each batch, and must be safe for concurrent use.
func NewLoop(finishBatch func()) *Loop { return &Loop{finishBatch: finishBatch} }

// FinishBatch is for an implementation of ServeReads that has called a handler.
func (l *Loop) FinishBatch() { l.finishBatch() }

// Close must follow the end of the loop's connections.
func (l *Loop) Close() {
	l.mutex.Lock()
	gate, wasClosed := l.gate, l.isClosed
	l.isClosed = true
	l.mutex.Unlock()
	if gate != nil && !wasClosed {
		gate.Close()
		<-l.stopped
		unix.Close(l.epollNumber)
	}
}

// WrapListener returns a listener whose connections implement ServedConn. l wakes their blocking calls until ServeReads names another loop.
func (l *Loop) WrapListener(listener net.Listener) net.Listener { return loopListener{listener, l} }

type loopListener struct {
	net.Listener
	loop *Loop
}

func (l loopListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if accepted, isSocket := connection.(*net.TCPConn); isSocket {
		return newServedSocket(accepted, l.loop)
	}
	return connection, err
}

func controlEpoll(epollNumber, operation, number int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epollNumber, operation, number, &unix.EpollEvent{Events: events, Fd: int32(number)}))
}

// pollEvents does not wait, so it needs no handoff of the goroutine's processor.
func pollEvents(epollNumber uintptr, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epollNumber, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // Only EINTR is possible, and the gate then opens at once.
		return nil
	}
	return events[:count]
}

// start requires l.mutex.
func (l *Loop) start() error {
	epollNumber, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gateNumber, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = os.NewSyscallError("epoll_create1", errors.Join(err, gateErr)); err == nil {
		// os.NewFile adds only a non-blocking descriptor to Go's poller.
		err = errors.Join(unix.SetNonblock(gateNumber, true), controlEpoll(gateNumber, unix.EPOLL_CTL_ADD, epollNumber, unix.EPOLLONESHOT))
	}
	if err != nil {
		unix.Close(epollNumber)
		unix.Close(gateNumber)
		return err
	}
	l.epollNumber, l.gate, l.stopped = epollNumber, os.NewFile(uintptr(gateNumber), "epoll"), make(chan struct{})
	go l.run()
	return nil
}

func (l *Loop) addDescriptor(d *descriptor) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	if l.gate == nil {
		if err := l.start(); err != nil {
			return err
		}
	}
	if missingCount := d.number + 1 - len(l.descriptors); missingCount > 0 {
		l.descriptors = append(l.descriptors, make([]*descriptor, missingCount)...)
	}
	err := controlEpoll(l.epollNumber, unix.EPOLL_CTL_ADD, d.number, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
	if err == nil {
		l.descriptors[d.number] = d
	}
	return err
}

// removeDescriptor can be followed by one more event for the number, which is harmless to a later socket with that number.
func (l *Loop) removeDescriptor(d *descriptor) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.descriptors[d.number] = nil
	if !l.isClosed {
		_ = controlEpoll(l.epollNumber, unix.EPOLL_CTL_DEL, d.number, 0) // It fails only for a socket that is not registered.
	}
}

func (l *Loop) run() {
	defer close(l.stopped)
	gate, _ := l.gate.SyscallConn() // It fails only for a nil file.
	var (
		buffer      [maxEventCount]unix.EpollEvent
		descriptors [maxEventCount]*descriptor
		events      []unix.EpollEvent
		isGateArmed bool
	)
	pollOrArmGate := func(gateNumber uintptr) (hasEvents bool) {
		if isGateArmed && len(pollEvents(gateNumber, buffer[:1])) > 0 { // Taking its event disarms it.
			isGateArmed = false
		}
		if events = pollEvents(uintptr(l.epollNumber), buffer[:]); len(events) == 0 && !isGateArmed {
			isGateArmed = controlEpoll(int(gateNumber), unix.EPOLL_CTL_MOD, l.epollNumber, unix.EPOLLIN|unix.EPOLLONESHOT) == nil
		}
		return len(events) > 0
	}
	for gate.Read(pollOrArmGate) == nil {
		l.mutex.Lock()
		for index, event := range events {
			descriptors[index] = l.descriptors[event.Fd]
		}
		l.mutex.Unlock()
		for index, event := range events {
			if d := descriptors[index]; d != nil {
				d.handleEvents(event.Events)
			}
		}
		clear(descriptors[:len(events)])
		l.finishBatch()
	}
}
