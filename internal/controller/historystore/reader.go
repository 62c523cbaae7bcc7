package historystore

import (
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

// ErrUnavailable means that this replica cannot read a part of the history now. Another one may.
var ErrUnavailable = errors.New("the older history is unavailable on this replica")

var errNotRequired = errors.New("historystore: Require was not called")

const (
	// readTimeout bounds a read's wait for the follower's next step, as after a restart.
	readTimeout = 2 * time.Second
	// maxBackupSourceSize bounds the bytes that a backup reads. It exceeds the whole history unless that has grown with the rate of changes.
	maxBackupSourceSize = 512 << 20
)

// A Reader implements history.Stored for one goroutine. Its results are valid only if Close returns nil.
type Reader struct {
	cursor
	store      *Store
	generation uint64
	database   *database // nil until Require has succeeded.
}

// NewReader returns a Reader for a tail that was captured from the state of generation. It accesses no file before Require.
func (s *Store) NewReader(generation uint64) *Reader {
	return &Reader{cursor: cursor{err: errNotRequired}, store: s, generation: generation}
}

// Require implements history.Stored. Only its first call has an effect.
func (r *Reader) Require(version uint64) {
	if !errors.Is(r.err, errNotRequired) {
		return
	}
	d, err := r.waitForVersion(version)
	if r.err = err; err != nil {
		return
	}
	if !d.closeMutex.TryRLock() {
		r.err = errors.New("its database is closing")
		return
	}
	if d.isClosed {
		d.closeMutex.RUnlock()
		r.err = errors.New("its database has been closed")
		return
	}
	r.database, r.cursor = d, *newCursor(d.DB)
	if current := r.store.status.Load(); current.generation != r.generation || current.database != d {
		r.setError(errors.New("the replica has replaced its state")) // The follower may have truncated the database.
	}
}

func (r *Reader) waitForVersion(version uint64) (*database, error) {
	var timeout <-chan time.Time
	for {
		current := r.store.status.Load()
		if current.database != nil && current.generation == r.generation && current.lastVersion >= version {
			return current.database, nil
		}
		if current.err != nil {
			return nil, current.err
		}
		if timeout == nil {
			timeout = time.After(readTimeout)
			r.store.wakeFollower()
		}
		select {
		case <-current.replaced:
		case <-timeout:
			return nil, fmt.Errorf("version %d was not stored within %s", version, readTimeout)
		}
	}
}

// Close returns an ErrUnavailable if any read has failed.
func (r *Reader) Close() error {
	if r.database != nil {
		r.close()
		r.database.closeMutex.RUnlock()
		if pebbleguard.IsDamage(r.err) {
			r.database.guard.ReportFailure(r.err)
		}
	}
	if r.err == nil || errors.Is(r.err, errNotRequired) {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, r.err)
}

// LoadBackup fills destination with the latest stored versions and with memory, which is from the state of generation.
func (s *Store) LoadBackup(generation uint64, destination, memory *history.Tail) error {
	reader := s.NewReader(generation)
	reader.Require(memory.Operations.GetDiscardedVersion())
	var after uint64
	var size int64
	for _, value := range reader.iterateKeys(newKey(prefixExtent), newKey(prefixExtent+1), true) {
		var extent storedpb.HistoryExtent
		if reader.decodeValue(value, &extent); size >= maxBackupSourceSize {
			after = min(extent.LastVersion, memory.Operations.GetDiscardedVersion())
			break
		}
		size += extent.Size
	}
	memory.LoadInto(destination, reader, after)
	return reader.Close()
}
