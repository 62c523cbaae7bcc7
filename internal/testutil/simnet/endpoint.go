package simnet

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/tcp"
)

const (
	// bufferSize is the capacity of a send buffer and of a receive buffer, in bytes.
	bufferSize = 2 << 20
	// windowSize is the part of a send buffer that TCP_INFO reports as sent.
	windowSize         = 64 << 10
	defaultSegmentSize = 64 << 10
)

// An endpoint is one end of a connection. It implements tcp.ServedConn.
type endpoint struct {
	network       *Network
	peer          *endpoint
	local, remote netip.AddrPort
	isAccepted    bool
	// changed is shared with peer. Its lock guards the following fields of both, and precedes network.mutex.
	changed *sync.Cond

	isClosed, isServed, hasReceivedFIN bool
	failure                            error // The reset or timeout that ended the connection.
	received                           bytes.Buffer
	readDeadline, writeDeadline        deadline
	segmentSize                        int
	userTimeout                        time.Duration
	sender
}

// A deadline wakes the waiting calls when it expires.
type deadline struct {
	time  time.Time
	timer *time.Timer
}

func (d *deadline) hasExpired() bool { return !d.time.IsZero() && !time.Now().Before(d.time) }

// newConnection returns the dialed endpoint.
func newConnection(network *Network, local, remote netip.AddrPort, options tcp.DialOptions) *endpoint {
	changed, segmentSize := sync.NewCond(new(sync.Mutex)), cmp.Or(options.MaxSegmentSize, defaultSegmentSize)
	dialed := &endpoint{network: network, local: local, remote: remote, changed: changed, segmentSize: segmentSize, userTimeout: options.UserTimeout}
	dialed.peer = &endpoint{network: network, peer: dialed, local: remote, remote: local, isAccepted: true, changed: changed, segmentSize: segmentSize}
	if options.KeepAlive.Enable {
		dialed.scheduleKeepalive(options.KeepAlive.Interval, time.Now())
	}
	return dialed
}

// update runs change under the lock, and wakes the waiting calls of both endpoints.
func (e *endpoint) update(change func()) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	change()
	e.changed.Broadcast()
}

func (e *endpoint) Read(buffer []byte) (int, error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for ; ; e.changed.Wait() {
		switch {
		case e.isClosed:
			return 0, newError("read", e.remote, net.ErrClosed)
		case e.readDeadline.hasExpired():
			return 0, newError("read", e.remote, os.ErrDeadlineExceeded)
		case e.received.Len() > 0 || len(buffer) == 0:
			return e.received.Read(buffer)
		case e.hasReceivedFIN:
			return 0, io.EOF
		case e.failure != nil:
			return 0, newError("read", e.remote, e.failure)
		case e.isServed:
			return 0, tcp.ErrWouldBlock
		}
	}
}

// ServeReads calls handle on the caller's goroutine.
func (e *endpoint) ServeReads(loop *tcp.Loop, handle tcp.ReadHandler) {
	e.update(func() { e.isServed = true })
	defer e.update(func() { e.isServed = false })
	for isContinued := true; isContinued; isContinued = isContinued && e.waitForBytes() {
		isContinued = handle()
		loop.FinishBatch()
	}
}

// waitForBytes returns false if the connection ends or the read deadline expires.
func (e *endpoint) waitForBytes() bool {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for ; !e.isClosed && !e.readDeadline.hasExpired() && !e.hasReceivedFIN && e.failure == nil; e.changed.Wait() {
		if e.received.Len() > 0 {
			return true
		}
	}
	return false
}

func (e *endpoint) Write(data []byte) (writtenCount int, _ error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	for ; !e.writeDeadline.hasExpired(); e.changed.Wait() {
		count, err := e.queueData(data[writtenCount:])
		if writtenCount += count; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
	return writtenCount, newError("write", e.remote, os.ErrDeadlineExceeded)
}

func (e *endpoint) TryWrite(data []byte) (int, error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	return e.queueData(data)
}

func (e *endpoint) queueData(data []byte) (int, error) {
	if e.isClosed {
		return 0, newError("write", e.remote, net.ErrClosed)
	}
	if e.failure != nil {
		return 0, newError("write", e.remote, e.failure)
	}
	data = bytes.Clone(data[:min(len(data), bufferSize-e.queuedSize)])
	for part := range slices.Chunk(data, e.segmentSize) {
		e.queueSegment(&segment{data: part})
	}
	return len(data), nil
}

func (e *endpoint) GetInfo() (*unix.TCPInfo, error) {
	e.changed.L.Lock()
	defer e.changed.L.Unlock()
	if e.isClosed {
		return nil, newError("getsockopt", e.remote, net.ErrClosed)
	}
	state := uint8(unix.BPF_TCP_ESTABLISHED)
	if e.failure != nil {
		state = unix.BPF_TCP_CLOSE
	} else if e.hasReceivedFIN {
		state = unix.BPF_TCP_CLOSE_WAIT
	}
	return &unix.TCPInfo{
		State:   state,
		Rtt:     uint32(3 * minDelay.Microseconds()),
		Unacked: uint32(len(e.queue)), Notsent_bytes: uint32(max(0, e.queuedSize-windowSize)),
		Bytes_acked: e.deliveredSize, Last_ack_recv: uint32(time.Since(e.deliveryTime).Milliseconds()),
		Bytes_received: e.peer.deliveredSize, Last_data_recv: uint32(time.Since(e.peer.deliveryTime).Milliseconds()),
	}, nil
}

func (e *endpoint) SetUserTimeout(timeout time.Duration) error {
	e.update(func() { e.userTimeout = timeout })
	return nil
}

func (e *endpoint) LimitSegments(size int) {
	e.update(func() { e.segmentSize = min(e.segmentSize, size) })
}

func (e *endpoint) Close() error { return e.closeEndpoint(false) }

func (e *endpoint) Reset() error { return e.closeEndpoint(true) }

func (e *endpoint) closeEndpoint(isReset bool) (err error) {
	e.update(func() {
		switch {
		case e.isClosed:
			err = newError("close", e.remote, net.ErrClosed)
		case isReset:
			e.abort(syscall.ECONNRESET)
		case e.failure == nil:
			e.queueSegment(&segment{isFIN: true})
		}
		e.isClosed = true
	})
	e.network.removeEndpoint(e)
	return err
}

func (e *endpoint) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(e.local) }

func (e *endpoint) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(e.remote) }

func (e *endpoint) SetDeadline(expiry time.Time) error {
	return cmp.Or(e.SetReadDeadline(expiry), e.SetWriteDeadline(expiry))
}

func (e *endpoint) SetReadDeadline(expiry time.Time) error {
	return e.setDeadline(&e.readDeadline, expiry)
}

func (e *endpoint) SetWriteDeadline(expiry time.Time) error {
	return e.setDeadline(&e.writeDeadline, expiry)
}

func (e *endpoint) setDeadline(d *deadline, expiry time.Time) error {
	e.update(func() {
		if d.time = expiry; d.timer != nil {
			d.timer.Stop()
		}
		if time.Until(expiry) > 0 {
			d.timer = time.AfterFunc(time.Until(expiry), func() { e.update(func() {}) })
		}
	})
	return nil
}
