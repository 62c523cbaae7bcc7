package linux

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Timer is a kernel timer, for a timeout that is postponed
// again and again. The runtime's threads sleep until a timer's earlier expiry
// even after a Reset, whereas a postponed kernel timer wakes nothing.
type Timer struct {
	file        *os.File
	raw         syscall.RawConn
	reader      *transfer
	expiryCount [8]byte
}

// NewTimer returns a timer that is not armed.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, err
	}
	return &Timer{file: file, raw: raw, reader: newTransfer("read", unix.SYS_READ, raw.Read)}, nil
}

// Reset makes the timer expire once, after delay.
func (t *Timer) Reset(delay time.Duration) {
	// Neither call can fail before Close, after which there is nothing to do.
	_ = t.raw.Control(func(fd uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))} // 0 would disarm it.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns true when the timer expires, or false once it is closed.
func (t *Timer) Wait() bool {
	_, err := t.reader.transferBytes(t.expiryCount[:])
	return err == nil
}

// Close releases the timer.
func (t *Timer) Close() { t.file.Close() }
