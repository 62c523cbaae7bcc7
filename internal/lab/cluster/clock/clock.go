// Package clock is the lab's monotonic clock. A time is an offset from the start of the process.
package clock

import (
	"context"
	"time"
)

var processStart = time.Now()

// Now returns the current time.
func Now() time.Duration { return time.Since(processStart) }

// SleepUntil returns nil at deadline, or the cause of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Duration) error {
	if remaining := deadline - Now(); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// Sleep is SleepUntil for a deadline that is duration from now.
func Sleep(ctx context.Context, duration time.Duration) error { return SleepUntil(ctx, Now()+duration) }

// GetUnixOffset returns the wall clock's time since the Unix epoch minus Now. The value changes
// only when the wall clock is stepped.
func GetUnixOffset() time.Duration {
	// A preemption between the readings of the two clocks would shift the result.
	const maxError = 20 * time.Microsecond
	for {
		before := Now()
		wallTime := time.Now()
		if after := wallTime.Sub(processStart); after-before < maxError {
			return time.Duration(wallTime.UnixNano()) - after
		}
	}
}
