package transport

import (
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minProgressSize is the number of bytes that count as progress. It exceeds what a handshake and small messages
// transfer over a link that loses large packets.
const minProgressSize = 8 << 10

// A progressReader records when it has last read minProgressSize further bytes.
type progressReader struct {
	source       io.Reader
	byteCount    int
	progressTime atomic.Pointer[time.Time]
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if r.byteCount += count; r.byteCount >= minProgressSize {
		r.byteCount = 0
		r.progressTime.Store(new(time.Now()))
	}
	return count, err
}

// GetBulkReceiveTime returns when the bulk stream from the replica with name last made progress, also inside a message.
func (t *Transport) GetBulkReceiveTime(name string) time.Time {
	return t.getReceiveTime(streamKey{name, bulkStream})
}

// GetPaddingReceiveTime is like GetBulkReceiveTime for the probe stream.
func (t *Transport) GetPaddingReceiveTime(name string) time.Time {
	return t.getReceiveTime(streamKey{name, probeStream})
}

// SendPadding sends padding on the probe stream to name, unless earlier padding is unacknowledged. Without a connection,
// it only starts to dial one.
func (t *Transport) SendPadding(name string, padding []byte) {
	s := t.getSender(streamKey{name, probeStream})
	if s == nil {
		return
	}
	s.mutex.Lock()
	info := s.getTCPInfo()
	s.mutex.Unlock()
	if info == nil {
		sendSignal(s.redial)
	} else if info.Unacked == 0 && info.Notsent_bytes == 0 {
		if info.Bytes_acked > minProgressSize {
			t.restoreSegmentSize(name)
		}
		s.enqueueMessage(probeStream, padding)
	}
}

// getTCPInfo returns nil without an open connection. The caller holds s.mutex.
func (s *sender) getTCPInfo() (info *unix.TCPInfo) {
	if s.connection != nil {
		info, _ = s.connection.socket.GetInfo() // An error means that the socket is closed.
	}
	return info
}

func (t *Transport) getReceiveTime(key streamKey) time.Time {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if r := t.receivers[key]; r != nil {
		if progressTime := r.connection.input.progressTime.Load(); progressTime != nil {
			return *progressTime
		}
	}
	return time.Time{}
}

// A backlogSample is the state of an outgoing connection at the last call of SampleBacklogProgress.
type backlogSample struct {
	hasBacklog       bool
	acknowledgedSize uint64
	progressTime     time.Time
}

// SampleBacklogProgress returns when the replica with name last acknowledged bytes of the bulk stream while others
// waited to be sent. A recent time means that the link is slow, and not broken. It compares consecutive calls, so
// the caller repeats them at short intervals.
func (t *Transport) SampleBacklogProgress(name string) time.Time {
	s := t.getSender(streamKey{name, bulkStream})
	if s == nil {
		return time.Time{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection == nil {
		return time.Time{}
	}
	if info := s.getTCPInfo(); info != nil {
		s.backlog.recordSample(info.Notsent_bytes > 0, info.Bytes_acked)
	}
	return s.backlog.progressTime
}

func (b *backlogSample) recordSample(hasBacklog bool, acknowledgedSize uint64) {
	if !b.hasBacklog {
		b.acknowledgedSize = acknowledgedSize
	} else if acknowledgedSize >= b.acknowledgedSize+minProgressSize {
		b.acknowledgedSize, b.progressTime = acknowledgedSize, time.Now()
	}
	b.hasBacklog = hasBacklog
}
