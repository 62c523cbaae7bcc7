package clock

import (
	"context"
	"os"
	"time"

	"norvale.example/fabric/internal/platform/linux"
)

// A PreciseTimer wakes one goroutine within microseconds of a deadline. The runtime's timers can be
// a millisecond late in an idle process, which would count as latency of the system under test.
type PreciseTimer struct {
	kernelTimer *linux.Timer
}

// NewPreciseTimer returns a timer that the caller must close.
func NewPreciseTimer() (*PreciseTimer, error) {
	kernelTimer, err := linux.NewTimer()
	if err != nil {
		return nil, err
	}
	return &PreciseTimer{kernelTimer}, nil
}

// SleepUntil returns nil at deadline, or the cause of ctx if that ends first.
func (timer *PreciseTimer) SleepUntil(ctx context.Context, deadline time.Duration) error {
	const (
		preciseDuration = 20 * time.Millisecond
		// Waking an idle processor takes up to spinDuration, so a long sleep ends that much early. Short sleeps do not,
		// or frequent deadlines would occupy a processor.
		spinDuration, minSleepWithSpin = 250 * time.Microsecond, 500 * time.Microsecond
	)
	err := SleepUntil(ctx, deadline-preciseDuration)
	remaining := deadline - Now()
	if err != nil || remaining <= 0 {
		return err
	}
	if remaining > minSleepWithSpin {
		remaining -= spinDuration
	}
	timer.kernelTimer.Reset(remaining)
	if !timer.kernelTimer.Wait() {
		return os.ErrClosed
	}
	for Now() < deadline {
		continue
	}
	return nil
}

// Close releases the timer.
func (timer *PreciseTimer) Close() { timer.kernelTimer.Close() }
