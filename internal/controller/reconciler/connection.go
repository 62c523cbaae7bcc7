package reconciler

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"norvale.example/fabric/internal/platform/tcp"
)

// A queuedConnection is a TCP connection whose Write never blocks. What the socket does not take
// at once is queued, and a goroutine that exists only for that time writes it.
type queuedConnection struct {
	tcp.Conn
	transferProgress

	mutex   sync.Mutex
	queued  []byte
	drained chan struct{} // Nil unless the goroutine runs, which closes it.
	// batch collects the writes while batchCount is positive.
	batch      *[]byte
	batchCount int
	isPolled   bool        // A call of pollProgress is scheduled or running.
	isReset    atomic.Bool // A write has failed with ECONNRESET.
}

func newQueuedConnection(socket tcp.Conn) *queuedConnection {
	return &queuedConnection{Conn: socket, transferProgress: transferProgress{startTime: time.Now()}}
}

// Read returns io.EOF only if the peer has closed the connection. Linux reports a reset to one system call, so after a
// write has received it, the socket's reads return 0.
func (c *queuedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.readOffset.Store(int64(time.Since(c.startTime)))
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	if drained := c.getDrained(); drained != nil {
		c.Close()
		<-drained
	}
	if c.isReset.Load() {
		return count, syscall.ECONNRESET
	}
	return count, err
}

// ResetConnections closes every switch's connection, and discards the bytes that it has not delivered.
func (r *Reconciler) ResetConnections() {
	for connection := range r.connections.Range {
		connection.(*queuedConnection).resetSocket()
	}
}

// resetSocket is Close, but the kernel retransmits nothing afterwards.
func (c *queuedConnection) resetSocket() {
	_ = c.Reset() // This fails only on a closed connection.
}

func (c *queuedConnection) recordWriteError(err error) {
	if errors.Is(err, syscall.ECONNRESET) {
		c.isReset.Store(true)
	}
}

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// beginBatch makes the writes until endBatch one system call. crypto/tls writes each record by itself, and a record has
// at most 16 KiB, or about 1 KiB on a connection that has sent little. Batches can overlap.
func (c *queuedConnection) beginBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.batchCount++; c.batch == nil {
		c.batch = batchBuffers.Get().(*[]byte)
	}
}

// endBatch sends all collected bytes, so an overlapping batch delays none of them.
func (c *queuedConnection) endBatch() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, err := c.sendOrQueue(*c.batch)
	*c.batch = (*c.batch)[:0]
	if c.batchCount--; c.batchCount == 0 {
		batchBuffers.Put(c.batch)
		c.batch = nil
	}
	return err
}

func (c *queuedConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writtenCount.Add(uint64(len(data)))
	if c.batch != nil {
		*c.batch = append(*c.batch, data...)
		return len(data), nil
	}
	return c.sendOrQueue(data)
}

// sendOrQueue requires c.mutex.
func (c *queuedConnection) sendOrQueue(data []byte) (int, error) {
	if len(data) > maxUnpolledSize {
		c.startPolling()
	}
	writtenCount := 0
	if c.drained == nil {
		var err error
		writtenCount, err = c.TryWrite(data)
		c.recordWriteError(err)
		if err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
		c.drained = make(chan struct{})
		c.startPolling()
		go c.drainQueue()
	}
	c.queued = append(c.queued, data[writtenCount:]...)
	return len(data), nil
}

// getDrained returns c.drained, after any concurrent Write has ended.
func (c *queuedConnection) getDrained() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.drained
}

// waitUntilDrained returns once the socket has taken the queued bytes or has failed, or ctx ends.
func (c *queuedConnection) waitUntilDrained(ctx context.Context) {
	if drained := c.getDrained(); drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

func (c *queuedConnection) drainQueue() {
	for data := c.takeQueued(); len(data) > 0; data = c.takeQueued() {
		if err := c.writeAll(data); err != nil {
			c.recordWriteError(err)
			c.Close()
		}
	}
}

// writeAll fails if the peer acknowledges no byte within responseTimeout.
func (c *queuedConnection) writeAll(data []byte) error {
	for len(data) > 0 {
		acknowledgedCount := c.acknowledgedCount.Load()
		if err := c.SetWriteDeadline(time.Now().Add(responseTimeout)); err != nil {
			return err
		}
		count, err := c.Conn.Write(data)
		if err != nil && (!errors.Is(err, os.ErrDeadlineExceeded) || c.acknowledgedCount.Load() == acknowledgedCount) {
			return err
		}
		data = data[count:]
	}
	return c.SetWriteDeadline(time.Time{}) // An expired deadline would fail a later Write.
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
