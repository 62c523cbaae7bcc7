package acceptor

import (
	"sync"
	"time"
)

const (
	currencyCheckInterval = 20 * time.Millisecond
	// maxCurrentStaleness is the staleness up to which a replica takes switches that have a stream. It is well below
	// protocol.StalenessLimit, at which they would leave again.
	maxCurrentStaleness = 800 * time.Millisecond
	// settlingDelay is how long a replica that has caught up still defers those switches. After a stall of the whole cluster,
	// their own replicas use that time to show that they are current too.
	settlingDelay = 300 * time.Millisecond
	// RelayPrecedence replaces settlingDelay on a voter with relays, which become current after it.
	RelayPrecedence = 3 * time.Second
)

// A gate blocks its waiters while it is closed. The zero value is open.
type gate struct{ opened chan struct{} }

func (g *gate) setOpen(isOpen bool) {
	switch {
	case isOpen && g.opened != nil:
		close(g.opened)
		g.opened = nil
	case !isOpen && g.opened == nil:
		g.opened = make(chan struct{})
	}
}

// A currencyMonitor tells which switches this replica should take.
type currencyMonitor struct {
	replica               Replica
	isStarting, hasRelays func() bool

	mutex         sync.Mutex
	lagTime       time.Time // When the replica was last seen to lag.
	prefersRelays bool
	// started is open for switches without a stream, and current for all.
	started, current gate
}

// pollStartup is separate from getGate, because isStarting may take the lock of Raft.
func (m *currencyMonitor) pollStartup() {
	isStarting := m.isStarting != nil && m.isStarting()
	hasRelays := m.hasRelays != nil && m.hasRelays()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.prefersRelays = hasRelays
	m.started.setOpen(!isStarting)
}

// getGate returns nil if the replica takes a switch with hasStream. Otherwise it returns a channel that is closed once it does.
func (m *currencyMonitor) getGate(hasStream bool) <-chan struct{} {
	isLagging := m.replica.GetStaleness() > maxCurrentStaleness
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if isLagging {
		m.lagTime = now
	}
	m.current.setOpen(now.Sub(m.lagTime) >= RelayPrecedence || now.Sub(m.lagTime) >= settlingDelay && !m.prefersRelays)
	if hasStream {
		return m.current.opened
	}
	return m.started.opened
}
