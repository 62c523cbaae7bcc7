package agent

import (
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	counterConnectionAttempts = iota
	counterReceivedMessages
	counterResyncs
	counterAppliedDeltas
	counterRejectedDeltas
	counterDigestMismatches
	counterStoreFailures
	counterCount
)

var counterNames = [counterCount]string{
	counterConnectionAttempts: "controller_connection_attempts",
	counterReceivedMessages:   "controller_messages",
	counterResyncs:            "resyncs",
	counterAppliedDeltas:      "applied_deltas",
	counterRejectedDeltas:     "rejected_deltas",
	counterDigestMismatches:   "digest_mismatches",
	counterStoreFailures:      "store_failures",
}

// GetCounters returns the agent's monotonic counters by name.
func (a *Agent) GetCounters() map[string]uint64 {
	counters := make(map[string]uint64, counterCount)
	for index, name := range counterNames {
		counters[name] = a.counters[index].Load()
	}
	return counters
}

// Status describes an agent at one instant.
type Status struct {
	// Table is nil until one is published.
	Table *flowtable.Table
	// IsSynchronized is true while a replica that is neither silent nor stale sends the deltas.
	IsSynchronized bool
	// StoreErr is why Table is not durable, or nil.
	StoreErr error
}

// GetStatus returns the agent's current status.
func (a *Agent) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status := Status{
		IsSynchronized: a.replicas.getSynchronizedStream() != nil && time.Now().Before(a.replicas.freshUntil),
		StoreErr:       a.storeErr,
	}
	if a.isPublished {
		status.Table = a.state.Table
	}
	return status
}
