package agent

import (
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
)

// storeStallTimeout is the duration of a write after which the store counts as failed.
const storeStallTimeout = 2 * time.Second

const (
	counterConnectionAttempts = iota
	counterReceivedMessages
	counterResyncs
	counterAppliedDeltas
	counterRejectedDeltas
	counterDigestMismatches
	counterStoreFailures
	counterOutdatedTables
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
	counterOutdatedTables:     "outdated_tables",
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
	// StoreErr is why the store has failed or stalled, or nil.
	StoreErr error
}

// A statusRecord is a copy of the agent's state under its own lock, because Agent.mutex is held during disk writes.
type statusRecord struct {
	mutex             sync.Mutex
	table             *flowtable.Table
	synchronizedUntil time.Time
	storeErr          error
	writeStartTime    time.Time // Zero unless a write to the store is in progress.
}

func (r *statusRecord) beginWrite() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeStartTime = time.Now()
}

// unlock updates the status and releases a.mutex.
func (a *Agent) unlock() {
	defer a.mutex.Unlock()
	r := &a.status
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table, r.synchronizedUntil, r.writeStartTime = nil, time.Time{}, time.Time{}
	r.storeErr = a.storeErr
	if a.isPublished {
		r.table = a.state.Table
	}
	if a.replicas.getSynchronizedStream() != nil {
		r.synchronizedUntil = a.replicas.freshUntil
	}
}

// GetStatus returns the agent's current status. It never waits for the disk.
func (a *Agent) GetStatus() Status {
	r := &a.status
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := Status{Table: r.table, IsSynchronized: time.Now().Before(r.synchronizedUntil), StoreErr: r.storeErr}
	if duration := time.Since(r.writeStartTime); !r.writeStartTime.IsZero() && duration > storeStallTimeout {
		status.StoreErr = fmt.Errorf("a write to the table store has been in progress for %s", duration.Round(time.Second))
	}
	return status
}
