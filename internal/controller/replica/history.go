package replica

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/historystore"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/history"
)

// newHistoryStore returns a store that follows r.state.
func (r *Replica) newHistoryStore() *historystore.Store {
	store := historystore.New(historystore.Config{
		Directory:    cmp.Or(r.config.HistoryDirectory, filepath.Clean(r.config.Consensus.Directory)+"-history"),
		CaptureState: r.captureHistory, ListPeers: r.listHistoryPeers,
		CallPeer: func(ctx context.Context, name string, request []byte) ([]byte, error) {
			return r.transport.Call(ctx, name, transport.KindHistory, request)
		},
		Logger: r.config.Logger, Registerer: r.config.Registerer,
	})
	r.transport.HandleCall(transport.KindHistory, func(_ context.Context, _ string, request []byte) ([]byte, error) {
		return store.ServePage(request)
	})
	return store
}

func (r *Replica) captureHistory(after uint64) (capture historystore.Capture) {
	r.ReadLocal(func(state *intent.State) {
		if state.HasLevel(intent.Level4) && state.Version() > 0 { // Version 0 precedes the load of the stored state.
			capture = historystore.Capture{Tail: state.CaptureHistoryTail(after), Hashes: state.HashChain(), Generation: r.stateGeneration}
		}
	})
	return capture
}

func (r *Replica) listHistoryPeers() (names []string) {
	for _, member := range r.node.GetMembership().ListNonRelays() {
		if member.Name != r.transport.Name() {
			names = append(names, member.Name)
		}
	}
	return names
}

// runHistoryStore returns at once on a relay, which keeps no history.
func (r *Replica) runHistoryStore(ctx context.Context) {
	if !r.IsRelay() {
		r.history.Run(ctx)
	}
}

// discardStoredHistory frees the versions that are on disk. The caller holds r.mutex.
func (r *Replica) discardStoredHistory() {
	version := r.history.GetDurableVersion(r.stateGeneration)
	if r.IsRelay() {
		version = r.state.Version()
	}
	r.state.DiscardHistoryThrough(version)
	r.lastEvictedScopeVersion.Store(r.state.GetLastEvictedScopeVersion())
}

// ReadHistory calls capture with the local state. It then calls the function that capture returned, if any, without the state's lock.
// The results of that function are valid only if ReadHistory returns no historystore.ErrUnavailable.
func (r *Replica) ReadHistory(capture func(*intent.State) (read func(history.Stored) error, err error)) (err error) {
	var read func(history.Stored) error
	var generation uint64
	var isStored bool
	r.ReadLocal(func(state *intent.State) {
		read, err = capture(state)
		generation, isStored = r.stateGeneration, state.HasLevel(intent.Level4)
	})
	switch {
	case err != nil || read == nil:
		return err
	case !isStored:
		return read(nil)
	}
	reader := r.history.NewReader(generation)
	err = read(reader)
	return cmp.Or(reader.Close(), err)
}

// LoadStoredEntries returns the entries of those versions whose scopes have left memory, as actor may read them.
func (r *Replica) LoadStoredEntries(actor intent.Actor, versions []uint64) (entries intent.StoredEntries, err error) {
	lastEvicted := r.lastEvictedScopeVersion.Load()
	isInMemory := func(version uint64) bool { return version == 0 || version > lastEvicted }
	if !slices.ContainsFunc(versions, func(version uint64) bool { return !isInMemory(version) }) {
		return nil, nil
	}
	versions = slices.DeleteFunc(slices.Clone(versions), isInMemory)
	err = r.ReadHistory(func(state *intent.State) (func(history.Stored) error, error) {
		tail := state.CaptureTenantHistoryTail(slices.Min(versions)-1, actor.TenantID)
		return func(stored history.Stored) error {
			entries = intent.LoadStoredEntries(tail, stored, versions, actor.TenantID)
			return nil
		}, nil
	})
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// CaptureBackup is CaptureSnapshot with the latest part of the stored history. An unreadable history must not prevent a backup.
func (r *Replica) CaptureBackup() *intent.Snapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.IsRelay() {
		return r.state.Snapshot()
	}
	generation := r.stateGeneration
	return r.state.CaptureBackup(func(destination, memory *history.Tail) bool {
		err := r.history.LoadBackup(generation, destination, memory)
		if err != nil {
			r.config.Logger.Warn("the backup lacks the stored history", "error", err)
		}
		return err == nil
	})
}
