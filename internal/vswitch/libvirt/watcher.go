package libvirt

import (
	"context"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	// watchInterval is the period at which the watcher examines five directories. It is added to the start of a migration.
	watchInterval                = 200 * time.Millisecond
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// libvirt and this package replace a file by a rename, so each change updates the modification time of one of these.
var watchedDirectories = [...]string{statusDirectory, autostartDirectory, managedSaveDirectory, recordDirectory, runtimeDirectory}

// A portWatch is the watcher's state for one port. Its mutex is held during a pass.
type portWatch struct {
	mutex      sync.Mutex
	revision   uint64 // That of the directories at the start of the last pass.
	retryDelay time.Duration
	retryTime  time.Time // Zero after a successful pass.
}

// Watch offers the migrations that libvirt begins, and finishes what the hook has left, until ctx ends. It contacts no controller
// while nothing changes.
func (h *Host) Watch(ctx context.Context) {
	var passes sync.WaitGroup
	defer passes.Wait()
	var seenTimes [len(watchedDirectories)]time.Time
	var revision uint64
	watches, hasJustChanged := map[uint64]*portWatch{}, true
	for ticks := time.Tick(watchInterval); ; {
		// A second change within the resolution of a modification time is visible only to the next pass.
		currentTimes := h.readModificationTimes()
		if hasJustChanged || currentTimes != seenTimes {
			revision, watches = revision+1, h.updateWatches(watches)
		}
		seenTimes, hasJustChanged = currentTimes, currentTimes != seenTimes
		for portID, watch := range watches {
			if !watch.mutex.TryLock() {
				continue
			}
			if watch.revision == revision && (watch.retryTime.IsZero() || time.Now().Before(watch.retryTime)) {
				watch.mutex.Unlock()
				continue
			}
			watch.revision = revision
			passes.Go(func() {
				defer watch.mutex.Unlock()
				h.runPass(ctx, portID, watch)
			})
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (h *Host) readModificationTimes() (times [len(watchedDirectories)]time.Time) {
	for index, directory := range watchedDirectories {
		if info, err := os.Stat(h.getPath(directory)); err == nil {
			times[index] = info.ModTime()
		}
	}
	return times
}

func (h *Host) updateWatches(previous map[uint64]*portWatch) map[uint64]*portWatch {
	watches := map[uint64]*portWatch{}
	for _, portID := range h.listPortIDs() {
		if watches[portID] = previous[portID]; watches[portID] == nil {
			watches[portID] = new(portWatch)
		}
	}
	return watches
}

func (h *Host) runPass(ctx context.Context, portID uint64, watch *portWatch) {
	err := h.lockPort(ctx, portID, func(r *record) error {
		if r == nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, optionalTimeout)
		defer cancel()
		return h.reconcileBinding(ctx, r, false)
	})
	if err == nil || ctx.Err() != nil {
		watch.retryDelay, watch.retryTime = 0, time.Time{}
		return
	}
	if watch.retryDelay == 0 {
		h.Logger.Warn("cannot update a binding; retrying", "port_id", portID, "error", err)
	}
	watch.retryDelay = min(max(2*watch.retryDelay, minRetryDelay), maxRetryDelay)
	watch.retryTime = time.Now().Add(watch.retryDelay/2 + rand.N(watch.retryDelay/2))
}
