package main

import (
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// fullLoad is the load of an event loop that never waits.
const fullLoad = 1000

// An eventLoop serves many sockets from one goroutine, with one system call for each read and each write.
// Go's poller would add a failed read and a goroutine switch to each message.
type eventLoop struct {
	epollDescriptor int
	events          [256]unix.EpollEvent
	buffer          [64 * messageSize]byte
	sockets         []socket

	start    time.Time
	idleTime time.Duration
}

type socket struct {
	descriptor int
	partial    []byte // The received part of the next message.
}

func newEventLoop() (*eventLoop, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &eventLoop{epollDescriptor: descriptor}, err
}

// addConnection takes connection away from Go's poller, and returns its socket index. Its writes block.
func (l *eventLoop) addConnection(connection net.Conn) (socketIndex int, err error) {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var descriptor int
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	if err := unix.SetNonblock(descriptor, false); err != nil {
		return 0, err
	}
	return l.addDescriptor(descriptor)
}

func (l *eventLoop) addDescriptor(descriptor int) (socketIndex int, err error) {
	socketIndex, l.sockets = len(l.sockets), append(l.sockets, socket{descriptor: descriptor})
	return socketIndex, unix.EpollCtl(l.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(socketIndex)})
}

// pollSockets calls handle with the index of each readable socket. With mayWait, it first waits for one.
func (l *eventLoop) pollSockets(mayWait bool, handle func(socketIndex int) error) error {
	timeout, start := 0, time.Now()
	if mayWait {
		timeout = -1
	}
	count, err := unix.EpollWait(l.epollDescriptor, l.events[:], timeout)
	if errors.Is(err, unix.EINTR) {
		count = 0
	} else if err != nil {
		return err
	}
	if l.start.IsZero() {
		l.start = time.Now()
	} else if mayWait {
		l.idleTime += time.Since(start)
	}
	for _, event := range l.events[:count] {
		if err := handle(int(event.Fd)); err != nil {
			return err
		}
	}
	return nil
}

// getLoad returns the share of fullLoad that the loop has not spent waiting since its first event. The first second counts
// in full, so that a single event is no load.
func (l *eventLoop) getLoad() int {
	elapsed := time.Since(l.start)
	return int(fullLoad * (elapsed - l.idleTime) / max(elapsed, time.Second))
}

// readLatest reads once from a readable socket, and returns the last complete message.
func (l *eventLoop) readLatest(socketIndex int) (latest message, isComplete bool, err error) {
	s := &l.sockets[socketIndex]
	length := copy(l.buffer[:], s.partial)
	count, err := unix.Read(s.descriptor, l.buffer[length:])
	if err != nil {
		return message{}, false, err
	}
	if count == 0 {
		return message{}, false, io.EOF
	}
	length += count
	end := length / messageSize * messageSize
	s.partial = append(s.partial[:0], l.buffer[end:length]...)
	if end == 0 {
		return message{}, false, nil
	}
	return decodeMessage(l.buffer[end-messageSize:]), true, nil
}

func (l *eventLoop) writeMessage(socketIndex int, m message) error {
	count, err := unix.Write(l.sockets[socketIndex].descriptor, m.appendTo(l.buffer[:0]))
	if err == nil && count < messageSize {
		return io.ErrShortWrite
	}
	return err
}
