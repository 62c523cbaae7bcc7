package linux

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// GetTCPInfo returns the kernel's statistics of a TCP connection.
func GetTCPInfo(socket syscall.RawConn) (info *unix.TCPInfo, err error) {
	controlErr := socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	return info, errors.Join(controlErr, os.NewSyscallError("getsockopt TCP_INFO", err))
}
