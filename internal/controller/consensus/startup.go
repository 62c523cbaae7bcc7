package consensus

import (
	"context"
	"sync"
	"time"
)

// logStateGraceTicks is how long a restarted engine expects all other voters' log states before it turns to the switches.
const logStateGraceTicks = 4

// firstStartTicks is how long the first engine of a new cluster waits for peers, which redial every 100 ms. Requests outlast it.
const firstStartTicks = 12

// A gate opens once.
type gate struct {
	once     sync.Once
	opened   chan struct{}
	openTime time.Time // Valid after opened is closed.
}

func newGate() gate { return gate{opened: make(chan struct{})} }

func (g *gate) open() {
	g.once.Do(func() {
		g.openTime = time.Now()
		close(g.opened)
	})
}

// getOpenDuration returns 0 while the gate is closed.
func (g *gate) getOpenDuration() time.Duration {
	select {
	case <-g.opened:
		return time.Since(g.openTime)
	default:
		return 0
	}
}

// StartupDone returns a channel that is closed when the replica must accept switches without delay.
func (n *Node) StartupDone() <-chan struct{} { return n.commitProofGate.opened }

// waitForEngine is getEngine for a client's request. While a starting replica reads its disk, it waits, because a refused
// client would return only after a second.
func (n *Node) waitForEngine(ctx context.Context) (*engine, error) {
	if n.engine.Load() == nil {
		select {
		case <-n.engineGate.opened:
		case <-n.commitProofGate.opened:
		case <-ctx.Done():
		}
	}
	return n.getEngine()
}
