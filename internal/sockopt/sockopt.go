// Package sockopt wraps the Linux socket options that several packages use.
package sockopt

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// NewUserTimeoutControl returns a net.Dialer.Control function that sets TCP_USER_TIMEOUT. The connection
// then fails once data or keepalive probes have gone unacknowledged for timeout.
func NewUserTimeoutControl(timeout time.Duration) func(network, address string, socket syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(fd uintptr) {
			optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
		return errors.Join(err, optionErr)
	}
}
