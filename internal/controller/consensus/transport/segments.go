package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// smallSegmentSize gives IPv4 packets of 576 bytes.
const smallSegmentSize = 536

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
