package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// readSendOffsets returns how many bytes the peer has acknowledged, and how many were written. Both are 0 if unknown.
func readSendOffsets(socket syscall.Conn) (acknowledgedOffset, writtenOffset uint64) {
	if socket == nil {
		return 0, 0
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, 0
	}
	_ = rawSocket.Control(func(fd uintptr) { // It fails for a closed socket.
		// In this order, an acknowledgment between the calls can only raise writtenOffset.
		queuedSize, queueErr := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		info, infoErr := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if queueErr == nil && infoErr == nil {
			acknowledgedOffset, writtenOffset = info.Bytes_acked, info.Bytes_acked+uint64(queuedSize)
		}
	})
	return acknowledgedOffset, writtenOffset
}
