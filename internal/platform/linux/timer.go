package linux

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A counterFile is a non-blocking eventfd or timerfd in the network poller.
type counterFile struct {
	*os.File
	raw     syscall.RawConn
	reader  transfer
	counter [8]byte
}

func (f *counterFile) adoptDescriptor(fd int, name string) (err error) {
	f.File = os.NewFile(uintptr(fd), name)
	f.reader.initialize("read", unix.SYS_READ)
	f.raw, err = f.SyscallConn()
	return err
}

func (f *counterFile) waitForEvent() error {
	_, err := f.reader.readBytes(f.raw, f.counter[:])
	return err
}

// A Timer is a kernel timer, for a timeout that is postponed
// again and again. The runtime's threads sleep until a timer's earlier expiry
// even after a Reset, whereas a postponed kernel timer wakes nothing.
type Timer struct {
	file counterFile
}

// NewTimer returns a timer that is not armed.
func NewTimer() (*Timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := new(Timer)
	return timer, timer.file.adoptDescriptor(fd, "timerfd")
}

// Reset makes the timer expire once, after delay.
func (t *Timer) Reset(delay time.Duration) {
	// Neither call can fail before Close, after which there is nothing to do.
	_ = t.file.raw.Control(func(fd uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(delay.Nanoseconds(), 1))} // 0 would disarm it.
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns true when the timer expires, or false once it is closed.
func (t *Timer) Wait() bool { return t.file.waitForEvent() == nil }

// Close releases the timer.
func (t *Timer) Close() { t.file.Close() }
