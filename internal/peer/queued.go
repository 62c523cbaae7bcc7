package peer

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A queuedConnection is a TCP connection whose Write never blocks. What the socket does not take
// at once is queued, and a goroutine that exists only for that time writes it.
type queuedConnection struct {
	net.Conn
	raw syscall.RawConn

	mutex      sync.Mutex
	queued     []byte
	isDraining bool
}

func newQueuedConnection(tcp *net.TCPConn) (*queuedConnection, error) {
	raw, err := tcp.SyscallConn()
	return &queuedConnection{Conn: tcp, raw: raw}, err
}

func (c *queuedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writtenCount := 0
	if !c.isDraining {
		var err error
		if writtenCount, err = c.tryWrite(data); err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		c.isDraining = true
		go c.drainQueue()
	}
	c.queued = append(c.queued, data[writtenCount:]...)
	return len(data), nil
}

func (c *queuedConnection) tryWrite(data []byte) (writtenCount int, err error) {
	controlErr := c.raw.Control(func(descriptor uintptr) { writtenCount, err = unix.Write(int(descriptor), data) })
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	return max(writtenCount, 0), errors.Join(controlErr, os.NewSyscallError("write", err))
}

// drainQueue closes the connection if the peer does not read the queued bytes in time.
func (c *queuedConnection) drainQueue() {
	for {
		c.mutex.Lock()
		data := c.queued
		c.queued, c.isDraining = nil, len(data) > 0
		c.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		err := c.SetWriteDeadline(time.Now().Add(callIdleTimeout))
		if err == nil {
			_, err = c.Conn.Write(data)
		}
		if err != nil {
			c.Close()
		}
	}
}
