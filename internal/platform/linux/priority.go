package linux

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// NetworkControlTOS is DSCP CS6, the class of routing protocols (RFC 4594), as a TOS byte.
	NetworkControlTOS = 48 << 2
	// ControlPriority is TC_PRIO_INTERACTIVE, the highest priority that needs no capability. pfifo_fast serves it first.
	ControlPriority = 6
)

// SetTrafficClass sets the TOS byte and the qdisc priority of an IPv4 socket's packets. Setting only the TOS would derive the priority from it.
func SetTrafficClass(fd int, tos uint8, priority int) error {
	tosErr := unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_TOS, int(tos))
	return os.NewSyscallError("setsockopt", errors.Join(tosErr, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, priority)))
}
