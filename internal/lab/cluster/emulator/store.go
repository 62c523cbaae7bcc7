package emulator

import (
	"syscall"
	"time"

	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A store implements agent.Store in the host's memory. A write is atomic, so a power loss leaves the last completed one.
type store struct{ *instance }

// getStoredState requires the mutex.
func (h *host) getStoredState() tablestore.State {
	if h.stored.Table == nil {
		return tablestore.State{Table: h.service.cache.NewTable(h.Identity.ID)}
	}
	return h.stored
}

func (s store) Load() (tablestore.State, error) {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	return s.host.getStoredState(), nil
}

// Save writes nothing for a liveness probe, which leaves the table as it is.
func (s store) Save(state tablestore.State, _ *flowtable.Delta) error {
	s.host.mutex.Lock()
	s.deltaByteCount = s.byteCount.Swap(0)
	isStored := state.Table == s.host.stored.Table
	s.host.mutex.Unlock()
	if isStored {
		return nil
	}
	return s.Rewrite(state)
}

func (store) NeedsDeltas() bool { return false }

// Rewrite leaves the store empty if it fails, as the product's does.
func (s store) Rewrite(state tablestore.State) error {
	if s.host.conditions.Load().IsDiskFull {
		s.replaceState(tablestore.State{})
		return syscall.ENOSPC
	}
	s.waitForSync()
	s.replaceState(state)
	return nil
}

func (s store) Discard() error {
	s.replaceState(tablestore.State{})
	return nil
}

func (s store) replaceState(state tablestore.State) {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	if s.host.instance == s.instance {
		s.host.stored = state
	}
}

// waitForSync applies a change of Conditions.SyncDelay to the write in progress too.
func (s store) waitForSync() {
	current := s.host.conditions.Load()
	if current.SyncDelay == 0 {
		return
	}
	for start := time.Now(); time.Since(start) < current.SyncDelay && s.ctx.Err() == nil; current = s.host.conditions.Load() {
		select {
		case <-time.After(current.SyncDelay - time.Since(start)):
		case <-current.isReplaced:
		}
	}
}
