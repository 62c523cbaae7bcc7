// Package raftstore keeps a replica's Raft state in its data directory:
//
//	identity           lock and file identity (package durable)
//	state/snapshot     the latest snapshot
//	state/log/         the entries after it, the term and the vote
//	state/increment-*  a cache of what those entries have changed
//	state/end-mark     the number of the log's last record, or that record (package recordlog)
//	state/cluster-*    empty; its name repeats the snapshot's cluster id and epoch
//	state/suspect      present if the state must never be used again
//	suspect-*/         former state directories, kept for the operator
//
// Invariants:
//   - A Raft id exists only in state/log, so it is lost together with the promises made under it.
//   - The snapshot's index never decreases, and the log covers every durable entry after it.
package raftstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/recordlog"
	"norvale.example/fabric/internal/platform/durable"
)

const (
	formatVersion = 1

	stateName       = "state"
	snapshotName    = "snapshot"
	logName         = "log"
	suspectName     = "suspect"
	temporaryPrefix = "temporary-"
)

// The reasons for which Open refuses a directory. Any other error is an I/O failure.
var (
	ErrEmpty             = errors.New("data directory is empty")
	ErrCorrupt           = recordlog.ErrCorrupt
	ErrCopied            = errors.New("data directory is a copy, which may be out of date")
	ErrUnsupportedFormat = errors.New("unsupported storage format version")
)

// Contents is what Open recovered. The caller closes Snapshot.
type Contents struct {
	State
	Snapshot *Snapshot
	// Entries are consecutive and start after the snapshot.
	Entries []*raftpb.Entry
	// Increments are consecutive, start after the snapshot, and end at committed Entries.
	Increments []Increment
}

// A Store is safe for concurrent use. After Append fails, it must be closed and opened again.
type Store struct {
	path string
	// directory is nil while Create fills a temporary path.
	directory *durable.Directory

	logMutex    sync.Mutex
	log         *recordlog.Log
	resetIndex  uint64
	indexBounds []indexBound

	snapshotMutex sync.Mutex
	snapshotIndex uint64
	snapshotSize  int64

	idleBuffers atomic.Pointer[incrementBuffers]
}

// An indexBound says that no record up to sequence holds an entry above highestIndex.
type indexBound struct{ sequence, highestIndex uint64 }

// Open recovers the state in directory. It returns a *SuspectError after MarkSuspect. It passes an intact snapshot
// to onSnapshot before it reads the log, and closes that snapshot if it then fails. The log may confirm only the first of the increments.
func Open(directory *durable.Directory, onSnapshot func(*Snapshot, []Increment)) (*Store, Contents, error) {
	return openStore(directory, waivers{}, onSnapshot)
}

// ReadContents makes the checks of Open, but neither modifies nor syncs anything.
func ReadContents(directory *durable.Directory) (Contents, error) {
	store, contents, err := openStore(directory, waivers{acceptsReadOnly: true}, func(*Snapshot, []Increment) {})
	if err == nil {
		_ = store.Close() // It has written nothing.
	}
	return contents, err
}

// waivers are the checks that the caller overrules.
type waivers struct{ acceptsCopy, acceptsLogEnd, acceptsReadOnly bool }

// AcceptCopy makes Open accept a directory that was moved or copied. The operator asserts that the
// replica has not run since the copy was made. With acceptsLogEnd, the log may also lack its last records.
func AcceptCopy(directory *durable.Directory, acceptsLogEnd bool) error {
	store, contents, err := openStore(directory, waivers{acceptsCopy: true, acceptsLogEnd: acceptsLogEnd}, func(*Snapshot, []Increment) {})
	if err != nil {
		return err
	}
	return errors.Join(CheckEpoch(directory, contents.Snapshot.Epoch), contents.Snapshot.Close(), store.Close())
}

func (s *Store) readLog(directory *durable.Directory, waived waivers) (merged batch, err error) {
	s.log, err = recordlog.Open(directory, filepath.Join(s.path, logName), func(sequence uint64, record []byte) error {
		next, err := decodeBatch(record)
		if err != nil {
			return err
		}
		s.addIndexBound(sequence, next.entries)
		return merged.mergeBatch(next)
	})
	if err == nil && s.log.IsCopy() && !waived.acceptsCopy {
		err = ErrCopied
	}
	if err == nil && !waived.acceptsLogEnd {
		err = s.log.CheckEnd(merged.requiresEndMark)
	}
	return merged, err
}

func openStore(directory *durable.Directory, waived waivers, onSnapshot func(*Snapshot, []Increment)) (*Store, Contents, error) {
	prepare := prepareDirectory
	if waived.acceptsReadOnly {
		prepare = checkState
	}
	if err := prepare(directory); err != nil {
		return nil, Contents{}, err
	}
	s := &Store{path: getStatePath(directory), directory: directory}
	snapshot, snapshotErr := openSnapshot(filepath.Join(s.path, snapshotName))
	if snapshotErr != nil {
		_, err := s.readLog(directory, waived)
		return nil, Contents{}, cmp.Or(err, snapshotErr)
	}
	increments := s.readIncrements(snapshot.Header)
	onSnapshot(snapshot, increments)
	merged, err := s.readLog(directory, waived)
	if err != nil {
		return nil, Contents{}, errors.Join(err, snapshot.Close())
	}
	if err = merged.alignWithSnapshot(snapshot.Header); err == nil {
		increments = merged.selectCommittedIncrements(snapshot.Header, increments)
	}
	if err == nil && !waived.acceptsReadOnly {
		// The record stores the outcome of recovery and shows that the disk is writable. A killed
		// process may also have left renames that are not yet durable.
		s.resetIndex, s.snapshotIndex, s.snapshotSize = merged.resetIndex, snapshot.Index, snapshot.fileSize
		err = errors.Join(s.deleteUnusedIncrements(snapshot.Header, increments), writeClusterMarker(s.path, snapshot.Header))
		if err = errors.Join(err, durable.SyncDirectory(s.path), durable.SyncDirectory(filepath.Join(s.path, logName))); err == nil {
			err = s.Append(merged.State, nil)
		}
	}
	if err != nil {
		return nil, Contents{}, errors.Join(err, snapshot.Close(), s.Close())
	}
	return s, Contents{State: merged.State, Snapshot: snapshot, Entries: merged.entries, Increments: increments}, nil
}

// Append atomically and durably stores state and entries. Each entry replaces the earlier ones with
// an equal or greater index.
func (s *Store) Append(state State, entries []*raftpb.Entry) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	record, err := encodeBatch(batch{State: state, resetIndex: s.resetIndex, requiresEndMark: true, entries: entries})
	if err != nil {
		return err
	}
	s.addIndexBound(s.log.LastSequence()+1, entries)
	if err := s.log.Append(record); err != nil || s.directory == nil {
		return err
	}
	// Without the snapshot or the directory's identity, Open would not recover the record.
	return cmp.Or(s.checkSnapshotFile(), s.directory.CheckPath())
}

// EnableMirror is recordlog.Log.EnableMirror.
func (s *Store) EnableMirror() {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	s.log.EnableMirror()
}

// checkSnapshotFile does not wait for InstallSnapshot, during which the file can have either snapshot's size.
func (s *Store) checkSnapshotFile() error {
	path := filepath.Join(s.path, snapshotName)
	if !s.snapshotMutex.TryLock() {
		_, err := os.Stat(path)
		return err
	}
	defer s.snapshotMutex.Unlock()
	return durable.CheckSize(path, s.snapshotSize)
}

func (s *Store) addIndexBound(sequence uint64, entries []*raftpb.Entry) {
	next := indexBound{sequence: sequence}
	if len(s.indexBounds) > 0 {
		next.highestIndex = s.indexBounds[len(s.indexBounds)-1].highestIndex
	}
	for _, entry := range entries {
		next.highestIndex = max(next.highestIndex, entry.GetIndex())
	}
	s.indexBounds = append(s.indexBounds, next)
}

// ResetToSnapshot installs a staged snapshot from the leader, which supersedes the whole log.
func (s *Store) ResetToSnapshot(snapshot *Snapshot) error {
	if err := s.InstallSnapshot(snapshot); err != nil {
		return err
	}
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	s.resetIndex = snapshot.Index
	return nil
}

// InstallSnapshot makes a staged snapshot the stored one, unless a later one is stored, and deletes
// the log segments and the increments that it covers. It does not close snapshot.
func (s *Store) InstallSnapshot(snapshot *Snapshot) error {
	s.snapshotMutex.Lock()
	defer s.snapshotMutex.Unlock()
	if snapshot.Index <= s.snapshotIndex {
		return os.Remove(snapshot.file.Name())
	}
	if err := renameDurably(snapshot.file.Name(), filepath.Join(s.path, snapshotName)); err != nil {
		return err
	}
	s.snapshotIndex, s.snapshotSize = snapshot.Index, snapshot.fileSize
	paths, err := s.releaseSegments(snapshot.Index)
	if err != nil {
		return err
	}
	for _, path := range paths {
		// Each deletion is durable before the next, because a gap between segments is corruption.
		if err := errors.Join(os.Remove(path), durable.SyncDirectory(filepath.Dir(path))); err != nil {
			return fmt.Errorf("delete log segment: %w", err)
		}
	}
	return s.deleteIncrements(func(previousIndex uint64) bool { return previousIndex >= snapshot.Index })
}

func (s *Store) releaseSegments(snapshotIndex uint64) (paths []string, err error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	// The entry at snapshotIndex stays: recovery compares its term with the snapshot's.
	for len(s.indexBounds) > 1 && s.indexBounds[0].highestIndex < snapshotIndex {
		s.indexBounds = s.indexBounds[1:]
	}
	return s.log.ReleaseSegments(s.indexBounds[0].sequence)
}

// Close releases the log.
func (s *Store) Close() error { return s.log.Close() }
