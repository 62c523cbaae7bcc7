//go:build !linux

package transport

import "syscall"

// readSendOffsets is implemented only for Linux. Elsewhere, a slow upload relies on the doubling of its timeout.
func readSendOffsets(syscall.Conn) (acknowledgedOffset, writtenOffset uint64) { return 0, 0 }
