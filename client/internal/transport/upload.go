package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// uploadChunkSize is the most that the transport takes from a request's body at once. A larger body is monitored.
	uploadChunkSize     = 16 << 10
	uploadCheckInterval = 200 * time.Millisecond
)

// An uploadMonitor follows the part of a body that the transport has taken, but the server has not acknowledged.
type uploadMonitor struct {
	mutex  sync.Mutex
	socket syscall.Conn // nil if the transport has none.
	// endOffset is the end of that part in the TCP stream. Later bytes belong to other requests.
	endOffset, acknowledgedOffset uint64
}

func (m *uploadMonitor) setConnection(connection net.Conn) {
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.socket, _ = connection.(syscall.Conn)
	m.endOffset, m.acknowledgedOffset = 0, 0
}

// recordWrite records that the transport has written all that it has taken.
func (m *uploadMonitor) recordWrite() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, m.endOffset = readSendOffsets(m.socket)
}

// checkProgress reports whether the server has acknowledged a part of the body since the last call.
func (m *uploadMonitor) checkProgress() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previousOffset := m.acknowledgedOffset
	m.acknowledgedOffset, _ = readSendOffsets(m.socket)
	return previousOffset < min(m.acknowledgedOffset, m.endOffset)
}

func (m *uploadMonitor) watchProgress(ctx context.Context, reportProgress func()) {
	for SleepFor(ctx, uploadCheckInterval) {
		if m.checkProgress() {
			reportProgress()
		}
	}
}

// waitWhileUploading returns when the socket has nothing unacknowledged, or has made no progress for longer than it had made
// progress before.
func (m *uploadMonitor) waitWhileUploading(ctx context.Context) {
	startTime := time.Now()
	progressTime, previousOffset := startTime, uint64(0)
	for {
		m.mutex.Lock()
		acknowledgedOffset, writtenOffset := readSendOffsets(m.socket)
		m.mutex.Unlock()
		if acknowledgedOffset != previousOffset {
			progressTime, previousOffset = time.Now(), acknowledgedOffset
		}
		isStalled := time.Since(progressTime) > uploadCheckInterval+progressTime.Sub(startTime)
		if acknowledgedOffset == writtenOffset || isStalled || !SleepFor(ctx, probeDelay) {
			return
		}
	}
}
