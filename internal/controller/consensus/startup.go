package consensus

import (
	"sync"
	"time"
)

// evidenceGraceTicks is how long a restarted engine expects all other voters' evidence before it turns to the switches.
const evidenceGraceTicks = 4

// A witnessGate tells when a restarted replica must accept all switches. Until then their handshakes would only delay
// its recovery. The gate opens when the replica is current, when a voter's evidence is overdue, when the stored state is
// unusable, or after Config.WitnessTimeout. The wait for witnesses starts then, so the gate does not shorten it.
type witnessGate struct {
	once     sync.Once
	opened   chan struct{}
	openTime time.Time // Valid after opened is closed.
}

func (g *witnessGate) open() {
	g.once.Do(func() {
		g.openTime = time.Now()
		close(g.opened)
	})
}

// getOpenDuration returns 0 while the gate is closed.
func (g *witnessGate) getOpenDuration() time.Duration {
	select {
	case <-g.opened:
		return time.Since(g.openTime)
	default:
		return 0
	}
}

// StartupDone returns a channel that is closed when the replica must accept switches without delay.
func (n *Node) StartupDone() <-chan struct{} { return n.witnessGate.opened }
