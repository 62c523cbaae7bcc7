package transport

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// SetUserTimeout sets TCP_USER_TIMEOUT on the priority stream to name, which must be connected.
func (t *Transport) SetUserTimeout(name string, timeout time.Duration) error {
	s := t.getSender(streamKey{name, priorityStream})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return linux.NewUserTimeoutControl(timeout)("tcp", s.address, s.connection.socket.raw)
}

// CountSentSegments returns the number of TCP segments with data on the priority stream to name, which must be connected.
func (t *Transport) CountSentSegments(name string) int {
	s := t.getSender(streamKey{name, priorityStream})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(s.getTCPInfo().Data_segs_out)
}

// EnableCork sets TCP_CORK on the priority stream to name, which must be connected.
func (t *Transport) EnableCork(name string) (err error) {
	s := t.getSender(streamKey{name, priorityStream})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	controlErr := s.connection.socket.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	})
	return errors.Join(controlErr, err)
}
