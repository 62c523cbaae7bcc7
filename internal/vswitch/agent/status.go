package agent

import (
	"fmt"
	"sync"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// pendingWriteInterval separates the reports of one slow write.
const pendingWriteInterval = 100 * time.Millisecond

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
	waitingStream     *stream   // The stream whose delta is being applied, or nil.
}

func (r *statusRecord) setWaitingStream(s *stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitingStream = s
}

// getPendingWrite returns the stream that waits for a write and that write's age, or nil.
func (r *statusRecord) getPendingWrite() (*stream, time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeStartTime.IsZero() {
		return nil, 0
	}
	return r.waitingStream, time.Since(r.writeStartTime)
}

// reportPendingWrite tells the replica why its delta is unacknowledged, for as long as a slow write lasts.
// The connection timer calls it, which expires during such a write. So a fast write needs no timer.
func (a *Agent) reportPendingWrite() {
	for {
		s, elapsed := a.status.getPendingWrite()
		if s == nil {
			return
		}
		write := &protocol.PendingWrite{ElapsedMilliseconds: uint32(elapsed.Milliseconds())}
		if s.sendMessage(&protocol.SwitchMessage{PendingWrite: write}) != nil {
			return
		}
		time.Sleep(pendingWriteInterval)
	}
}

func (r *statusRecord) setWriteStartTime(startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeStartTime = startTime
}

// unlock updates the status and releases a.mutex.
func (a *Agent) unlock() {
	defer a.mutex.Unlock()
	r := &a.status
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table, r.synchronizedUntil, r.waitingStream = nil, time.Time{}, nil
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
	if duration := time.Since(r.writeStartTime); !r.writeStartTime.IsZero() && duration > protocol.StalledWriteDuration {
		status.StoreErr = fmt.Errorf("a write to the table store has been in progress for %s", duration.Round(time.Second))
	}
	return status
}
