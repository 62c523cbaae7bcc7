package api

import (
	"net/http"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// watchPollInterval makes the cost of a watch independent of the cluster's commit rate.
	watchPollInterval     = 50 * time.Millisecond
	watchProgressInterval = client.WatchProgressInterval
	// watchStalenessLimit ends the streams of a replica that has lost its quorum, so that clients change replica.
	watchStalenessLimit = 3 * time.Second
	// watchStepSize is the most entries that a watch reads, and holds in memory, before it writes them.
	watchStepSize = 100
	// A tenant's watches poll once more slowly for each watchSlowdownSize of memory that its requests hold.
	watchSlowdownSize = 32 * requestMemorySize
	maxWatchSlowdown  = 20
	// watchHeadroomSize is the part of a memory pool that watches leave to the requests that end.
	watchHeadroomSize = tenantMemorySize / 4
)

// A watch streams the history to one client.
type watch struct {
	*historyCursor
	startVersion  uint64
	lastWriteTime time.Time
	// idleMemorySize is what the watch holds between its steps.
	idleMemorySize int64
	// isOpen is true after the first step.
	isOpen bool
	// isThrottled is true if the last step was not admitted. It is repeated at the next poll.
	isThrottled bool
}

// watchHistory ends the stream on any error after the first step. The client learns the cause when it resumes.
func (s *server) watchHistory(r *request) error {
	cursor, err := s.newHistoryCursor(r)
	if err != nil {
		return err
	}
	// Like its first request, an owner's first watch is always admitted. It is outside the pool, or one for each tenant would fill that.
	if _, hasWatch := s.watchOwnerIDs.LoadOrStore(r.getOwnerID(), true); !hasWatch {
		defer s.watchOwnerIDs.Delete(r.getOwnerID())
		r.reduceMemory(0)
	} else if !r.memoryPool.EnsureFreeSize(r.getOwnerID(), watchHeadroomSize) {
		return newMemoryProblem()
	}
	w := watch{historyCursor: cursor, startVersion: cursor.query.After, idleMemorySize: r.memorySize}
	lines, err := w.readLines()
	if err != nil {
		return err
	}
	w.isOpen = true
	for ; err == nil; lines, err = w.readLines() {
		if w.writeLines(lines) != nil || (w.atEnd || w.isThrottled) && !w.waitForNextPoll() {
			break
		}
	}
	return nil
}

// readLines returns the next events, if any are due, and reserves their memory.
func (w *watch) readLines() (lines []byte, err error) {
	if err := w.server.checkSupersession(w.request); err != nil {
		return nil, err
	}
	defer func() { w.finishStep(len(lines)) }()
	entries, err := w.readAdmittedEntries()
	if err != nil {
		return nil, err
	}
	var events []client.WatchEvent
	for _, entry := range entries {
		events = append(events, client.WatchEvent{Version: entry.Version, Entry: &entry})
	}
	if len(events) == 0 && time.Since(w.lastWriteTime) >= watchProgressInterval {
		events = append(events, client.WatchEvent{Version: max(w.startVersion, min(w.query.After, w.version))})
	}
	for _, event := range events {
		line, err := encodeJSON(event)
		if err != nil {
			return nil, err
		}
		lines = append(lines, line...)
	}
	if len(lines) > smallBodySize {
		err = w.request.reserveMemory(int64(cap(lines)))
	}
	return lines, err
}

// readAdmittedEntries begins the work of a step and returns its entries. If the fair queue refuses a step of an open
// watch, it only checks the token.
func (w *watch) readAdmittedEntries() ([]client.HistoryEntry, error) {
	cost := costPerHistoryStep
	if w.atEnd {
		cost = costPerRequest
	}
	w.isThrottled = false
	isIdle, err := w.skipIdleVersions()
	switch {
	case err != nil || isIdle && w.isOpen && w.request.isFromTenant():
		return nil, err
	case isIdle:
	case !w.isOpen:
		if err := w.server.beginWork(w.request, cost); err != nil {
			return nil, err
		}
	case !w.server.tryBeginWatchStep(w.request, cost):
		w.isThrottled = true
		return nil, w.server.checkToken(w.request)
	}
	return w.readEntries(watchStepSize)
}

// skipIdleVersions checks the token, and reports whether the next step has no entry to read. An open watch of a tenant then passes the
// versions of the others without a scan, because each of 100,000 tenants may have one.
func (w *watch) skipIdleVersions() (isIdle bool, err error) {
	w.server.Replica.ReadLocal(func(state *intent.State) {
		visibleVersion := state.GetVisibleVersion(w.actor)
		isIdle, err = visibleVersion <= w.query.After, state.CheckToken(w.actor, wallclock.Now())
		if isIdle && w.isOpen && w.request.isFromTenant() {
			w.query.After, w.version, w.atEnd = max(w.query.After, state.Version()), visibleVersion, true
		}
	})
	return isIdle, err
}

func (w *watch) writeLines(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	r := w.request
	defer r.reduceMemory(w.idleMemorySize)
	w.lastWriteTime = time.Now()
	r.extendWriteDeadline(watchProgressInterval)
	if _, err := r.writer.Write(lines); err != nil {
		return err
	}
	return http.NewResponseController(r.writer).Flush()
}

// waitForNextPoll reports whether the watch continues.
func (w *watch) waitForNextPoll() bool {
	slowdown := min(1+w.server.tenantMemory.GetSize(w.request.actor.TenantID)/watchSlowdownSize, maxWatchSlowdown)
	select {
	case <-w.request.Context().Done():
		return false
	case <-time.After(watchPollInterval * time.Duration(slowdown)):
		return time.Since(w.server.Replica.Consensus().GetConfirmedTime()) < watchStalenessLimit && w.server.Replica.CheckAgreement() == nil
	}
}
