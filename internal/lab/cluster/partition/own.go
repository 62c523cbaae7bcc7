package partition

import (
	"errors"
	"net/netip"
	"syscall"
)

// FilterOwnSocket changes what a TCP connection of this process to remote loses, from previous to next. Each is 0, Inbound or Both.
// It needs no access to the other end: that drops segments with an RFC 2385 signature, and this end those without one.
func FilterOwnSocket(connection syscall.Conn, remote netip.Addr, previous, next Direction) error {
	raw, err := connection.SyscallConn()
	if err != nil || previous == next {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		s := socket{descriptor: int(descriptor)}
		if previous == Both || next == Both {
			err = s.setSourceBlocked(netip.PrefixFrom(remote, remote.BitLen()), next == Both)
		}
		if previous == Inbound || next == Inbound {
			err = errors.Join(err, s.setInboundBlocked(next == Inbound))
		}
	})
	return errors.Join(controlErr, err)
}
