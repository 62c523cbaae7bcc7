package emulator

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// permitTimeout ends the permit of a host that waits for something other than its socket, such as a slow disk.
	permitTimeout = 10 * time.Millisecond
	// After maxPermitWait a host computes without one. In a starved process, the hosts that need none would otherwise take all time.
	maxPermitWait = 200 * time.Millisecond
	// maxStartTurnCount hosts wait for the permit with which they start. More would delay the handshakes in progress by seconds, and
	// fewer would hide from the replicas how many hosts need one.
	maxStartTurnCount = 128
)

// A processorPool keeps one processor for the deltas of connected hosts. A real host has its own CPU, so its deltas never wait for
// the handshakes of a thousand others. Those compute only with a permit.
type processorPool struct {
	permits    chan struct{}
	startTurns chan struct{}
}

func newProcessorPool() processorPool {
	return processorPool{permits: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1)), startTurns: make(chan struct{}, maxStartTurnCount)}
}

// acquirePermit returns the function that ends the permit before permitTimeout. That may be called several times.
func (p processorPool) acquirePermit(ctx context.Context) (release func()) {
	select {
	case p.permits <- struct{}{}:
	case <-time.After(maxPermitWait):
		return func() {}
	case <-ctx.Done():
		return func() {}
	}
	var once sync.Once
	releaseOnce := func() { once.Do(func() { <-p.permits }) }
	timeout := time.AfterFunc(permitTimeout, releaseOnce)
	return func() {
		timeout.Stop()
		releaseOnce()
	}
}

// acquireStartPermit is acquirePermit for the start of a host.
func (p processorPool) acquireStartPermit(ctx context.Context) (release func()) {
	p.startTurns <- struct{}{}
	defer func() { <-p.startTurns }()
	return p.acquirePermit(ctx)
}
