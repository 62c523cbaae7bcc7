package reconciler

import (
	"net"
	"sync"
	"syscall"
	"time"

	"norvale.example/fabric/internal/platform/linux"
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
	wrapped, err := linux.WrapSocket(tcp)
	if err != nil {
		return nil, err
	}
	raw, err := tcp.SyscallConn()
	return &queuedConnection{Conn: wrapped, raw: raw}, err
}

func (c *queuedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	writtenCount := 0
	if !c.isDraining {
		var err error
		if writtenCount, err = linux.TryWrite(c.raw, data); err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		c.isDraining = true
		go c.drainQueue()
	}
	c.queued = append(c.queued, data[writtenCount:]...)
	return len(data), nil
}

// drainQueue closes the connection if the switch does not read the queued bytes in time.
func (c *queuedConnection) drainQueue() {
	for {
		c.mutex.Lock()
		data := c.queued
		c.queued, c.isDraining = nil, len(data) > 0
		c.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		err := c.SetWriteDeadline(time.Now().Add(responseTimeout))
		if err == nil {
			_, err = c.Conn.Write(data)
		}
		if err != nil {
			c.Close()
		}
	}
}
