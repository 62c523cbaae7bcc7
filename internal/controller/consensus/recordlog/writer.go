package recordlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
)

// listPreallocationPaths returns the two paths at which the library, in turn, preallocates its next segment.
func (l *Log) listPreallocationPaths() []string {
	return []string{filepath.Join(l.path, "0.tmp"), filepath.Join(l.path, "1.tmp")}
}

// openWriter opens the library's log after the record with lastSequence.
func (l *Log) openWriter() error {
	// A failed wal.Open can leave a goroutine that keeps such a file open and locked for good.
	for _, path := range l.listPreallocationPaths() {
		if err := errors.Join(os.Truncate(path, 0), os.Remove(path)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	if err := recoverIOError(func() (err error) {
		l.wal, err = wal.Open(zap.NewNop(), l.path, &walpb.Snapshot{Index: &l.lastSequence})
		return err
	}); err != nil {
		runtime.GC() // Only finalizers close the segments that the library has already locked.
		return err
	}
	switch _, _, _, err := l.wal.ReadAll(); {
	case err == nil || errors.Is(err, wal.ErrSnapshotNotFound):
		return nil
	case isIOError(err):
		return err
	default:
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
}

// isIOError tells a failed system call, which says nothing about the stored bytes, from a failure to decode them.
func isIOError(err error) bool {
	_, isErrno := errors.AsType[unix.Errno](err)
	return isErrno
}

// recoverIOError returns the error of call, or the I/O error with which it panics. wal.NewDecoder panics if fstat fails.
func recoverIOError(call func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			if err, _ = value.(error); !isIOError(err) {
				panic(value)
			}
		}
	}()
	return call()
}

func newDecoder(file fileutil.FileReader) (decoder wal.Decoder, _ error) {
	err := recoverIOError(func() error {
		decoder = wal.NewDecoder(file)
		return nil
	})
	return decoder, err
}

func (l *Log) closeWriter() error {
	writer := l.wal
	if writer == nil {
		return nil
	}
	l.wal = nil
	// The library keeps its file locks if its last flush or sync fails. Every acknowledged record is already
	// durable, so the sync is disabled. The first attempt to flush empties the buffer, also if it fails.
	writer.SetUnsafeNoFsync()
	_ = writer.Sync()
	return writer.Close()
}

// prepareNextSegment repeats a failed preallocation if the disk now has space. The library tries it once, when it
// starts a segment, and would return that error at the segment's end.
func (l *Log) prepareNextSegment() error {
	if l.tail.usedSize < wal.SegmentSizeBytes || l.tail.isNextAllocated {
		return nil
	}
	l.tail.isNextAllocated = slices.ContainsFunc(l.listPreallocationPaths(), func(path string) bool {
		attributes, err := os.Stat(path)
		return err == nil && attributes.Size() >= wal.SegmentSizeBytes
	})
	if l.tail.isNextAllocated {
		return nil
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(l.path, &fileSystem); err != nil || int64(fileSystem.Bavail) < wal.SegmentSizeBytes/fileSystem.Bsize {
		return err
	}
	if err := l.closeWriter(); err != nil {
		return err
	}
	return l.openWriter()
}
