package clock

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A PreciseTimer wakes one goroutine within microseconds of a deadline. The runtime's timers can be
// a millisecond late in an idle process, which would count as latency of the system under test.
type PreciseTimer struct {
	descriptor int
	file       *os.File
}

// NewPreciseTimer returns a timer that the caller must close.
func NewPreciseTimer() (*PreciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &PreciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// SleepUntil returns nil at deadline, or the cause of ctx if that ends first.
func (timer *PreciseTimer) SleepUntil(ctx context.Context, deadline time.Duration) error {
	const preciseDuration = 20 * time.Millisecond
	err := SleepUntil(ctx, deadline-preciseDuration)
	remaining := deadline - Now()
	if err != nil || remaining <= 0 {
		return err
	}
	if err := unix.TimerfdSettime(timer.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	var expirationCount [8]byte
	_, err = timer.file.Read(expirationCount[:])
	return err
}

// Close releases the timer.
func (timer *PreciseTimer) Close() error { return timer.file.Close() }
