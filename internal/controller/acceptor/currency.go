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
)

// A currencyMonitor tells whether this replica would serve a switch better than a replica that lags.
type currencyMonitor struct {
	getStaleness func() time.Duration

	mutex   sync.Mutex
	lagTime time.Time     // When the replica was last seen to lag.
	settled chan struct{} // Nil unless a caller waits.
}

// update returns nil if the replica is current. Otherwise it returns a channel that is closed once it is.
func (m *currencyMonitor) update() <-chan struct{} {
	isLagging := m.getStaleness() > maxCurrentStaleness
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	if isLagging {
		m.lagTime = now
	}
	switch isCurrent := now.Sub(m.lagTime) >= settlingDelay; {
	case isCurrent && m.settled != nil:
		close(m.settled)
		m.settled = nil
	case !isCurrent && m.settled == nil:
		m.settled = make(chan struct{})
	}
	return m.settled
}
