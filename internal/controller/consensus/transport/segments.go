package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// smallSegmentSize gives IPv4 packets of 576 bytes.
const smallSegmentSize = 536

// prioritySegmentSize gives packets that fit IPv6's minimum MTU of 1,280 bytes.
const prioritySegmentSize = 1200

// writeSegments sends data in TCP segments of at most prioritySegmentSize bytes, so that the loss of large packets does not
// block the Raft messages behind a large message. While s.isNonBlocking is set, it returns early if the socket is full.
func (s *outgoingSocket) writeSegments(data []byte) (writtenCount int, err error) {
	waitErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for writtenCount < len(data) {
			part, flags := data[writtenCount:], unix.MSG_NOSIGNAL
			if freeSize := prioritySegmentSize - s.segmentOffset; len(part) >= freeSize {
				// No segment spans the end of a write with MSG_EOR. Between those, TCP can still merge small writes.
				part, flags = part[:freeSize], flags|unix.MSG_EOR
			}
			count, sendErr := unix.SendmsgN(int(descriptor), part, nil, nil, flags)
			if errors.Is(sendErr, unix.EAGAIN) {
				return s.isNonBlocking.Load()
			}
			if err = sendErr; err != nil {
				return true
			}
			writtenCount, s.segmentOffset = writtenCount+count, (s.segmentOffset+count)%prioritySegmentSize
		}
		return true
	})
	return writtenCount, errors.Join(waitErr, err)
}

// LimitSegmentSize makes later connections of the bulk stream to name use small TCP segments, until name acknowledges padding.
// They cross a link that loses large packets. A connection that is stalled on such a link ends by its own timeout.
func (t *Transport) LimitSegmentSize(name string) {
	if s := t.getSender(streamKey{name, bulkStream}); s != nil {
		s.maxSegmentSize.Store(smallSegmentSize)
	}
}

// restoreSegmentSize undoes LimitSegmentSize, and ends a connection with small segments if it is idle.
func (t *Transport) restoreSegmentSize(name string) {
	s := t.getSender(streamKey{name, bulkStream})
	if s == nil {
		return
	}
	s.maxSegmentSize.Store(0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if info := s.getTCPInfo(); info != nil && s.connection.hasSmallSegments && !s.isBusy && info.Unacked == 0 && info.Notsent_bytes == 0 {
		s.abortConnection()
	}
}

// setMaxSegmentSize applies to both directions of a socket that is not connected yet. A size of 0 selects the default.
func setMaxSegmentSize(raw syscall.RawConn, size int) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, size)
	})
	return errors.Join(controlErr, err)
}
