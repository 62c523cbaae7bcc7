// Package tablestore keeps a switch's flow table on disk.
//
// The store is one file: a header sector and a ring of sectors that holds a
// snapshot and the deltas after it. Every sector is written when the file is
// created, so saving a delta overwrites allocated blocks and needs no file
// system journal commit.
//
// Invariants:
//   - Every sector, used or not, has a valid checksum. A torn write leaves a mix
//     of valid old and valid new sectors, so recovery drops that unacknowledged
//     record. An invalid checksum is damage, possibly to an acknowledged record,
//     so recovery discards the store and never falls back to an earlier version.
//   - A write never overlaps the newest snapshot or the deltas after it.
//   - Records are written one at a time, so only the last one can be torn.
//   - After a failed Save the file is removed, because the switch goes on to
//     forward by versions that the file lacks.
//   - Each Save, even a failed one, is followed by a version mark in other
//     directories. Load discards a file that precedes a mark.
//   - A background compaction never changes the stored state, even if it fails.
package tablestore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// FileName names the store file within its directory.
	FileName = "table"

	// deltaBufferSize holds the sectors of a typical delta.
	deltaBufferSize = 8 * sectorSize
	// retryInterval limits how often a failed store tries to write a new file.
	retryInterval = time.Second
	// The first Load repeats a failed system call for about a second.
	maxReadRetryCount = 4
	readRetryInterval = 250 * time.Millisecond
)

// ErrNotRemoved means that a discarded file is still on disk, where a later Load may accept it.
var ErrNotRemoved = errors.New("discard table store")

// ErrUnreadable means that Load kept a file which it could not read, and may be called again.
var ErrUnreadable = errors.New("read table store")

// Owner identifies the switch that a store belongs to.
type Owner struct {
	ClusterID, HostID uint64
}

// State is what a store holds.
type State struct {
	Table *flowtable.Table
	// CommitProof is the controller's proof that the table's version is committed.
	CommitProof []byte
}

// A Store holds the lock on its directory. Its methods must not be called concurrently.
type Store struct {
	directory *durable.Directory
	path      string
	owner     Owner
	marks     markSet
	compactionPolicy
	// goroutines are those that Close waits for. startGoroutine starts that of a compaction.
	goroutines     sync.WaitGroup
	startGoroutine func(func())

	// mutex guards the fields below against a compaction, and is held during writes to file.
	mutex sync.Mutex
	// compaction is the only one that may still write, or nil.
	compaction *compaction
	// compactionPosition is the end position above which a compaction starts.
	compactionPosition uint64
	// peakSectorCount is the size of a ring for the largest table since the last snapshot, or that of the loaded ring.
	peakSectorCount uint64
	file            *os.File // nil while no table is stored in a writable file.
	pathChecker     durable.PathChecker
	ring
	deltaBuffer []byte

	// readOnlyTable is the table in a file that Load could not open for writing.
	readOnlyTable  *flowtable.Table
	readRetryCount int

	failure     error // Why the last Save failed, or nil.
	failureTime time.Time
}

// Open creates directoryPath if necessary and locks it, or leaves that to each Save if it cannot. It fails with
// durable.ErrLocked if another process holds the store. Each of markDirectories gets a version mark.
func Open(directoryPath string, owner Owner, markDirectories ...string) (*Store, error) {
	directory, err := durable.LockDirectoryOrDetach(directoryPath)
	if err != nil {
		return nil, fmt.Errorf("open table store: %w", err)
	}
	store := &Store{
		directory: directory, path: filepath.Join(directoryPath, FileName), owner: owner,
		compactionPolicy: newCompactionPolicy(), deltaBuffer: linux.AllocateAligned(deltaBufferSize),
		marks: markSet{directories: markDirectories, owner: owner},
	}
	store.startGoroutine = store.goroutines.Go
	return store, nil
}

// Close releases the store.
func (s *Store) Close() error {
	s.goroutines.Wait()
	s.closeFile()
	return s.directory.Close()
}

func (s *Store) closeFile() {
	s.compaction = nil
	if s.file != nil {
		s.file.Close()
		s.file, s.ring = nil, ring{}
	}
}

// Load returns the stored state, or the table of version 0 if
// there is none. The state is usable even with an error, which says why the
// file was not used. Only a file that could not be read is kept.
func (s *Store) Load() (State, error) {
	s.removeTemporaryFiles()
	state, err := s.recoverFile()
	for ; isReadError(err) && s.readRetryCount < maxReadRetryCount; s.readRetryCount++ {
		time.Sleep(readRetryInterval)
		state, err = s.recoverFile()
	}
	if err == nil {
		return state, nil
	}
	empty := State{Table: flowtable.NewTable(s.owner.HostID)}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return empty, nil
	case isReadError(err):
		return empty, fmt.Errorf("%w: %w", ErrUnreadable, err)
	default:
		return empty, errors.Join(err, s.removeFile())
	}
}

// isReadError reports whether err is that of a system call, which says nothing about the file's contents.
func isReadError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !errors.Is(err, os.ErrNotExist)
}

// removeTemporaryFiles frees the space of replacements that a crash interrupted.
func (s *Store) removeTemporaryFiles() {
	files, _ := os.ReadDir(s.directory.Path())
	for _, file := range files {
		if strings.HasPrefix(file.Name(), "."+FileName) {
			os.Remove(filepath.Join(s.directory.Path(), file.Name()))
		}
	}
}

func (s *Store) recoverFile() (State, error) {
	file, err := os.Open(s.path)
	if err != nil {
		return State{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return State{}, err
	}
	expected, err := s.buildHeader(file, 0)
	if err != nil {
		return State{}, err
	}
	state, recovered, err := recoverTable(file, info.Size(), expected)
	if errors.Is(err, ErrCopied) {
		stored, headerErr := readHeader(file)
		if initial, _ := s.directory.GetInitialIdentity(file); headerErr == nil && stored.Identity == initial {
			err = errors.Join(err, ErrOwnerChanged)
		}
	}
	if err != nil {
		return State{}, err
	}
	s.peakSectorCount = recovered.sectorCount
	// A killed process can leave its last record or rename in the page cache only.
	syncErr := errors.Join(durable.SyncData(file), durable.SyncDirectory(s.directory.Path()))
	// After syncErr the table is intact. The next Save writes a new file, or reports the failure.
	if syncErr == nil && s.openFile(recovered) != nil {
		s.readOnlyTable = state.Table
	}
	return state, s.marks.checkVersion(state.Table.Version(), s.file != nil)
}

func (s *Store) openFile(contents ring) (err error) {
	s.ring = contents
	s.scheduleCompaction()
	s.file, err = linux.OpenForSectorWrites(s.path)
	return err
}

func (s *Store) buildHeader(file *os.File, ringSectorCount uint64) (fileHeader, error) {
	identity, err := s.directory.GetIdentity(file)
	return fileHeader{
		FormatVersion: formatVersion, EntryFormatVersion: flowtable.FormatVersion,
		RingSectorCount: ringSectorCount, Owner: s.owner, Identity: identity,
	}, err
}

// Discard removes the stored table, and invalidates its copies until the next Save.
func (s *Store) Discard() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.marks.writeVersion(noValidVersion, false)
	return s.removeFile()
}

func (s *Store) removeFile() error {
	s.closeFile()
	err := os.Remove(s.path)
	if err == nil {
		err = durable.SyncDirectory(s.directory.Path())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrNotRemoved, err)
	}
	return nil
}

// Save makes state durable. delta leads to it from the state of the previous
// Save or Load, or is nil if there is no such delta. After an error the store is
// empty, and a later Save, even of an unchanged state, writes the whole table.
func (s *Store) Save(state State, delta *flowtable.Delta) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.markVersion(state)
	if s.failure != nil && time.Since(s.failureTime) < retryInterval {
		return s.failure
	}
	return s.recordResult(s.writeState(state, delta))
}

// NeedsDeltas reports whether the store has a table to which Save can append a delta.
func (s *Store) NeedsDeltas() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.file != nil
}

// Rewrite is Save without a delta. It writes even if the previous attempt has just failed.
func (s *Store) Rewrite(state State) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.markVersion(state)
	return s.recordResult(s.writeState(state, nil))
}

// markVersion follows the write, so that a crash cannot leave a mark ahead of a store that has every version in force.
func (s *Store) markVersion(state State) {
	s.marks.writeVersion(state.Table.Version(), s.failure == nil)
}

func (s *Store) recordResult(err error) error {
	s.failure = nil
	if err != nil {
		s.failure, s.failureTime = errors.Join(err, s.removeFile()), time.Now()
	}
	return s.failure
}

func (s *Store) writeState(state State, delta *flowtable.Delta) error {
	if state.Table == s.readOnlyTable {
		return nil
	}
	s.readOnlyTable = nil
	if s.file != nil {
		if err := s.checkPaths(); errors.Is(err, durable.ErrDetached) {
			s.closeFile()
		} else if err != nil {
			return err
		}
	}
	if s.file != nil && delta != nil {
		if delta.Version == delta.BaseVersion && len(delta.Updates) == 0 {
			return nil
		}
		next := record{snapshotPosition: s.snapshotPosition, delta: *delta, commitProof: state.CommitProof}
		if next.countSectors() <= s.countFreeSectors() {
			return s.appendDelta(state, &next)
		}
	}
	s.compaction, s.peakSectorCount = nil, s.estimateRingSectors(state.Table)
	snapshot := newSnapshotRecord(state)
	if s.file != nil && s.canReuseRing(s.sectorCount, snapshot) {
		return s.appendSnapshot(snapshot)
	}
	if err := s.directory.Recreate(); err != nil {
		return err
	}
	err := s.replaceFile(snapshot, func(*pendingFile) error { return nil })
	if err != nil && s.file != nil && s.checkPaths() == nil && s.fitsRing(s.sectorCount, snapshot) {
		return s.appendSnapshot(snapshot) // The ring is only too large, and needs no free space.
	}
	return err
}

// checkPaths returns durable.ErrDetached if a restart would not find the open file, or would take it for a copy.
func (s *Store) checkPaths() error {
	return errors.Join(s.pathChecker.CheckPath(s.file), s.directory.CheckPath())
}

// appendDelta saves the record that leads to state.
func (s *Store) appendDelta(state State, next *record) error {
	if err := s.appendRecord(next); err != nil {
		return err
	}
	s.updateCompaction(state, &next.delta)
	return nil
}

func (s *Store) appendSnapshot(snapshot *record) error {
	snapshot.snapshotPosition = s.endPosition
	defer s.scheduleCompaction()
	return s.appendRecord(snapshot)
}

// appendRecord returns once next is durable.
func (s *Store) appendRecord(next *record) error {
	if err := writeRecord(s.file, &s.ring, next, s.deltaBuffer); err != nil {
		return err
	}
	return durable.SyncData(s.file)
}
