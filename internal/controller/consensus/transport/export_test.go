package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout sets TCP_USER_TIMEOUT on the priority stream to name, which must be connected.
func (t *Transport) SetUserTimeout(name string, timeout time.Duration) error {
	s := t.getSender(streamKey{name, priorityStream})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.connection.socket.SetUserTimeout(timeout)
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
	raw, err := s.connection.socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	})
	return errors.Join(controlErr, err)
}
