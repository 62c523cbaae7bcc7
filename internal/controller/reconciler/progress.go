package reconciler

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	progressPollInterval = 250 * time.Millisecond
	// maxRetransmissionCount bounds the consecutive retransmission timeouts towards a peer whose packets still arrive.
	// Such a path loses large packets. After its repair, TCP's exponential backoff would delay the switch's catch-up.
	maxRetransmissionCount = 3
)

// A transferProgress tells when bytes last moved on a connection, below TLS and in either direction.
type transferProgress struct {
	// Of the bytes written, the first awaitedCount precede an answer. Only their acknowledgment is progress, because the
	// kernel of a paused switch acknowledges heartbeats too.
	writtenCount, awaitedCount, acknowledgedCount atomic.Uint64
	// Since processStart.
	readOffset, acknowledgmentOffset atomic.Int64

	// Of the previous call of recordStatistics.
	receivedSegmentCount uint32
	isBackingOff         bool
}

// awaitWrittenBytes makes the acknowledgment of all bytes so far count as progress.
func (p *transferProgress) awaitWrittenBytes() { p.awaitedCount.Store(p.writtenCount.Load()) }

func (p *transferProgress) getIdleDuration(now time.Time) time.Duration {
	return now.Sub(processStart) - time.Duration(max(p.readOffset.Load(), p.acknowledgmentOffset.Load()))
}

// recordStatistics reports whether the peer is reachable although repeated retransmissions to it are lost.
func (p *transferProgress) recordStatistics(info *unix.TCPInfo, now time.Time) (isBlackHole bool) {
	previousCount := p.acknowledgedCount.Swap(info.Bytes_acked)
	if previousCount < min(info.Bytes_acked, p.awaitedCount.Load()) {
		p.acknowledgmentOffset.Store(int64(now.Sub(processStart) - time.Duration(info.Last_ack_recv)*time.Millisecond))
	}
	isBlackHole = p.isBackingOff && previousCount == info.Bytes_acked && p.receivedSegmentCount != info.Segs_in
	p.receivedSegmentCount, p.isBackingOff = info.Segs_in, info.Retransmits >= maxRetransmissionCount
	return isBlackHole
}

// runProgressPolls reads the statistics of the connections that have unacknowledged bytes, from their handshake on.
func (r *Reconciler) runProgressPolls(ctx context.Context) {
	for ticks := time.Tick(progressPollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		for connection := range r.connections.Range {
			connection.(*queuedConnection).pollProgress()
		}
	}
}

func (c *queuedConnection) pollProgress() {
	if c.acknowledgedCount.Load() >= c.writtenCount.Load() {
		return
	}
	if info, err := linux.GetTCPInfo(c.raw); err == nil && c.recordStatistics(info, time.Now()) {
		_ = c.tcp.SetLinger(0) // A FIN would wait behind the lost bytes. The call fails only if the socket is closed.
		c.Close()
	}
}
