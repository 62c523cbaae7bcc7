package reconciler

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	progressPollInterval = 250 * time.Millisecond
	// A write of at most maxUnpolledSize bytes is one packet that every path carries, so its progress needs no polling.
	maxUnpolledSize = 512
	// maxRetransmissionCount bounds the consecutive retransmission timeouts towards a peer whose packets still arrive.
	// Such a path loses large packets. After its repair, TCP's exponential backoff would delay the switch's catch-up.
	maxRetransmissionCount = 3
)

// A transferProgress tells when bytes last moved on a connection, below TLS and in either direction.
type transferProgress struct {
	// Of the bytes written, the first awaitedCount precede an answer. Only their acknowledgment is progress, because the
	// kernel of a paused switch acknowledges heartbeats too.
	writtenCount, awaitedCount, acknowledgedCount atomic.Uint64
	startTime                                     time.Time
	readOffset, acknowledgmentOffset              atomic.Int64 // Since startTime.

	// Of the previous call of recordStatistics.
	receivedSegmentCount uint32
	isBackingOff         bool
}

// awaitWrittenBytes makes the acknowledgment of all bytes so far count as progress.
func (p *transferProgress) awaitWrittenBytes() { p.awaitedCount.Store(p.writtenCount.Load()) }

func (p *transferProgress) getIdleDuration(now time.Time) time.Duration {
	return now.Sub(p.startTime) - time.Duration(max(p.readOffset.Load(), p.acknowledgmentOffset.Load()))
}

// recordStatistics reports whether the peer is reachable although repeated retransmissions to it are lost.
func (p *transferProgress) recordStatistics(info *unix.TCPInfo, now time.Time) (isBlackHole bool) {
	previousCount := p.acknowledgedCount.Swap(info.Bytes_acked)
	if previousCount < min(info.Bytes_acked, p.awaitedCount.Load()) {
		p.acknowledgmentOffset.Store(int64(now.Sub(p.startTime) - time.Duration(info.Last_ack_recv)*time.Millisecond))
	}
	isBlackHole = p.isBackingOff && previousCount == info.Bytes_acked && p.receivedSegmentCount != info.Segs_in
	p.receivedSegmentCount, p.isBackingOff = info.Segs_in, info.Retransmits >= maxRetransmissionCount
	return isBlackHole
}

// startPolling reads the connection's statistics until the peer has acknowledged all bytes. The caller holds c.mutex.
func (c *queuedConnection) startPolling() {
	if !c.isPolled {
		c.isPolled = true
		time.AfterFunc(progressPollInterval, c.pollProgress)
	}
}

func (c *queuedConnection) pollProgress() {
	info, err := c.GetInfo()
	if err != nil { // The connection is closed.
		return
	}
	if c.recordStatistics(info, time.Now()) {
		c.resetSocket() // A FIN would wait behind the lost bytes.
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPolled = false
	if info.Bytes_acked < c.writtenCount.Load() {
		c.startPolling()
	}
}
