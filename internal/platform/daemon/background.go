package daemon

import (
	"context"
	"time"
)

const (
	// backgroundPauseFactor bounds the share of CPU time of a task that is requested continuously.
	backgroundPauseFactor = 20
	minBackgroundPause    = 10 * time.Millisecond
	maxBackgroundPause    = time.Second
)

// SendSignal raises signal, which must have a capacity of 1, unless it is raised already.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// RunOnSignal calls task after each signal, with a pause between calls, until ctx ends. It returns nil.
func RunOnSignal(ctx context.Context, signal <-chan struct{}, task func()) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-signal:
		}
		start := time.Now()
		task()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(min(minBackgroundPause+backgroundPauseFactor*time.Since(start), maxBackgroundPause)):
		}
	}
}
