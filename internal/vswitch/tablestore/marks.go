package tablestore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/durable"
)

const (
	// MarkFileName names a version mark within its directory.
	MarkFileName = "table-version"

	// A mark holds a checksum, the format version, the owner and a table version.
	markSize          = checksumSize + 4*8
	markFormatVersion = 1
	// markSyncDelay is how long a mark may lag on disk while the store itself is durable. A lagging mark is safe.
	// Frequent syncs would delay the deltas of a switch that lacks CPU time or shares its disk.
	markSyncDelay = time.Minute
	// noValidVersion marks every stored table as outdated.
	noValidVersion = math.MaxUint64
)

// ErrOutdated means that the switch has, or may have, forwarded by a later version than the stored one.
var ErrOutdated = errors.New("table store is outdated")

// A markSet records the latest version outside the store's directory, where a rollback or failure of the store does
// not affect it. A mark that is missing, damaged or another owner's proves nothing, and a failed write stops no delta.
type markSet struct {
	directories []string
	// createFallback, if set, returns one more directory once none of the others is writable.
	createFallback  func() (string, error)
	owner           Owner
	version         uint64 // Of the last call of writeVersion.
	isSyncScheduled atomic.Bool
}

func (m *markSet) encodeMark(version uint64) []byte {
	mark := make([]byte, markSize)
	putIntegers(mark[checksumSize:], markFormatVersion, m.owner.ClusterID, m.owner.HostID, version)
	setChecksums(mark, 0)
	return mark
}

// IsIntactMark reports whether mark is the undamaged content of any owner's mark.
func IsIntactMark(mark []byte) bool { return len(mark) == markSize && hasValidChecksum(mark, 0) }

// DecodeMarkVersion returns the table version in mark, or 0 if it records none for owner.
func DecodeMarkVersion(mark []byte, owner Owner) uint64 {
	if version, isValid := (&markSet{owner: owner}).decodeMark(mark); isValid && version != noValidVersion {
		return version
	}
	return 0
}

// RaiseMarkVersion durably makes the mark in directory outdate the tables of owner that precede minVersion.
func RaiseMarkVersion(directory string, owner Owner, minVersion uint64) error {
	marks, path := markSet{owner: owner}, filepath.Join(directory, MarkFileName)
	mark, _ := os.ReadFile(path)
	if version, isValid := marks.decodeMark(mark); minVersion == 0 || isValid && version >= minVersion {
		return nil
	}
	return durable.WriteFile(path, marks.encodeMark(minVersion), 0o600)
}

func (m *markSet) decodeMark(mark []byte) (version uint64, isValid bool) {
	if len(mark) != markSize {
		return 0, false
	}
	version = getInteger(mark, 4)
	return version, string(mark) == string(m.encodeMark(version))
}

// checkVersion returns ErrOutdated if a mark has a later version than the store. A store that is not writable could not
// have been removed after a failed write, so it also needs a valid mark, and a directory that would have recorded that write.
func (m *markSet) checkVersion(storedVersion uint64, isStoreWritable bool) error {
	hasMark := false
	for _, directory := range m.directories {
		mark, _ := os.ReadFile(filepath.Join(directory, MarkFileName))
		version, isValid := m.decodeMark(mark)
		if isValid && version > storedVersion {
			return fmt.Errorf("%w: it has version=%d, but %s has a later one", ErrOutdated, storedVersion, filepath.Join(directory, MarkFileName))
		}
		hasMark = hasMark || isValid
	}
	// This also replaces a mark that is missing, damaged or lagging.
	isMarked := (isStoreWritable || hasMark) && m.writeMarks(storedVersion, isStoreWritable)
	if !isStoreWritable && !isMarked && len(m.directories) > 0 {
		return fmt.Errorf("%w: neither it nor a file %s is writable, so version=%d may not be the latest", ErrOutdated, MarkFileName, storedVersion)
	}
	return nil
}

// writeVersion syncs the marks at once if they are the only record of version, and otherwise in the background.
// Each retry of a failed store also retries the marks. Version 0 would revalidate a discarded file that could not be removed.
func (m *markSet) writeVersion(version uint64, isStored bool) {
	if version == 0 || version == m.version && isStored {
		return
	}
	m.version = version
	m.writeMarks(version, isStored)
	if directories := m.directories; !isStored {
		syncMarks(directories)
	} else if m.isSyncScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(markSyncDelay, func() {
			m.isSyncScheduled.Store(false) // A write during the sync needs another.
			syncMarks(directories)
		})
	}
}

// writeMarks reports whether any directory has recorded version.
func (m *markSet) writeMarks(version uint64, isStored bool) (isMarked bool) {
	mark := m.encodeMark(version)
	for _, directory := range m.directories {
		isMarked = writeMark(directory, mark) == nil || isMarked
	}
	if isMarked || isStored || m.createFallback == nil {
		return isMarked
	}
	directory, err := m.createFallback()
	if err != nil {
		return false
	}
	m.directories, m.createFallback = append(slices.Clip(m.directories), directory), nil
	return writeMark(directory, mark) == nil
}

// SetFallbackMarkDirectory makes the store call create once it can write neither its file nor a mark. It must precede Load.
// A later Open must list the created directory.
func (s *Store) SetFallbackMarkDirectory(create func() (string, error)) {
	s.marks.createFallback = create
}

// writeMark overwrites the file in place, which needs no free space. It opens the path each time, so it finds a replaced file
// and keeps no file system from becoming read-only. os.OpenFile would more than double the system calls of each delta's mark.
func writeMark(directory string, mark []byte) error {
	for path := filepath.Join(directory, MarkFileName); ; {
		if err := overwriteFile(path, mark); !errors.Is(err, unix.EINTR) { // As in package os.
			return err
		}
	}
}

func overwriteFile(path string, mark []byte) error {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if count, err := unix.Write(descriptor, mark); err != nil || count < len(mark) {
		return cmp.Or(err, io.ErrShortWrite)
	}
	if size, err := unix.Seek(descriptor, 0, io.SeekEnd); err != nil || size == markSize {
		return err
	}
	return unix.Ftruncate(descriptor, markSize)
}

func syncMarks(directories []string) {
	for _, directory := range directories {
		if file, err := os.Open(filepath.Join(directory, MarkFileName)); err == nil {
			_ = errors.Join(durable.SyncData(file), durable.SyncDirectory(directory), file.Close()) // See markSet.
		}
	}
}
