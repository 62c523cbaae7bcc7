package reconciler

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/wire/protocol"
)

// A queuedConnection is a TCP connection whose Write never blocks. What the socket does not take
// at once is queued, and a goroutine that exists only for that time writes it.
type queuedConnection struct {
	net.Conn
	raw syscall.RawConn

	mutex   sync.Mutex
	queued  []byte
	drained chan struct{} // Nil unless the goroutine runs, which closes it.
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
	if c.drained == nil {
		var err error
		if writtenCount, err = linux.TryWrite(c.raw, data); err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		c.drained = make(chan struct{})
		go c.drainQueue()
	}
	c.queued = append(c.queued, data[writtenCount:]...)
	return len(data), nil
}

// waitUntilDrained returns once the socket has taken the queued bytes or has failed, or ctx ends.
func (c *queuedConnection) waitUntilDrained(ctx context.Context) {
	c.mutex.Lock()
	drained := c.drained
	c.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

// drainQueue closes the connection if the socket takes no chunk within responseTimeout.
func (c *queuedConnection) drainQueue() {
	for data := c.takeQueued(); len(data) > 0; data = c.takeQueued() {
		for chunk := range slices.Chunk(data, protocol.ChunkSize) {
			err := c.SetWriteDeadline(time.Now().Add(responseTimeout))
			if err == nil {
				_, err = c.Conn.Write(chunk)
			}
			if err == nil {
				err = c.SetWriteDeadline(time.Time{}) // An expired deadline would fail a later Write.
			}
			if err != nil {
				c.Close()
			}
		}
	}
}

// takeQueued ends the draining if no bytes are queued.
func (c *queuedConnection) takeQueued() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := c.queued
	c.queued = nil
	if len(data) == 0 {
		close(c.drained)
		c.drained = nil
	}
	return data
}
