package conntrack

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const retryInterval = time.Second

// recovery returns the records to a file after a failure.
type recovery struct {
	// mutex is held during checkFile. It is locked before any shard.
	mutex          sync.Mutex
	isStopped      bool
	runExclusively func(moveRecords func())
	abandonFile    func()
}

func (s *storage) stopRecovery() {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	s.recovery.isStopped = true
}

// checkFile runs every retryInterval until stopRecovery. It replaces a file that has failed or was deleted.
func (s *storage) checkFile() {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	if s.recovery.isStopped {
		return
	}
	defer time.AfterFunc(retryInterval, s.checkFile)
	s.mutex.Lock()
	file, isTailAnonymous, recordCount := s.file, s.isTailAnonymous, s.recordCount
	s.mutex.Unlock()
	if file != nil && !isTailAnonymous {
		s.checkSize(file, recordCount)
	}
	if s.fault.Load() != nil {
		s.recovery.abandonFile()
	}
	s.mutex.Lock()
	file, hasFailed, recordCount := s.file, s.fileError != nil, s.recordCount
	s.mutex.Unlock()
	holdsLock := file != nil && !isDeleted(file, s.path)
	if holdsLock && !hasFailed {
		return
	}
	if err := s.restoreFile(holdsLock, recordCount); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fileError = fmt.Errorf("replace connection file %q: %w", s.path, err)
	}
}

// checkSize reports a truncation as a fault, even after a later extension. One within the last used page raises no SIGBUS.
func (s *storage) checkSize(file *os.File, recordCount int) {
	if info, err := file.Stat(); err == nil && info.Size() < int64(recordCount)*recordSize {
		s.fault.Store(new(fmt.Errorf("connection file %q was truncated to %d bytes", s.path, info.Size())))
	} else if !hasHeader(file, s.headers.current) {
		s.fault.Store(new(fmt.Errorf("connection file %q has lost its header", s.path)))
	}
}

// getDirectoryOwner returns the user id of the directory of path or, if that is missing, of the process.
func getDirectoryOwner(path string) int {
	var status unix.Stat_t
	if unix.Stat(filepath.Dir(path), &status) != nil {
		return os.Geteuid()
	}
	return int(status.Uid)
}

// restoreDirectory creates a deleted directory again. It refuses one that another user has created in its place.
func (s *storage) restoreDirectory() error {
	if err := os.MkdirAll(filepath.Dir(s.path), 0o700); err != nil {
		return err
	}
	if owner := getDirectoryOwner(s.path); !slices.Contains([]int{s.directoryOwner, os.Geteuid(), 0}, owner) {
		return fmt.Errorf("its directory has user id %d, expected %d", owner, s.directoryOwner)
	}
	return nil
}

// isDeleted reports whether path no longer names file.
func isDeleted(file *os.File, path string) bool {
	info, err := file.Stat()
	pathInfo, pathErr := os.Stat(path)
	return errors.Is(pathErr, os.ErrNotExist) || err == nil && pathErr == nil && !os.SameFile(info, pathInfo)
}

// restoreFile stops forwarding only for the copy, and only once the disk has granted the space.
func (s *storage) restoreFile(holdsLock bool, recordCount int) error {
	if !holdsLock {
		if err := s.restoreDirectory(); err != nil {
			return err
		}
		previous, err := openLocked(s.path)
		if err != nil {
			return err
		}
		defer previous.Close()
	}
	replacement, err := s.createReplacement(recordCount)
	if err != nil {
		return err
	}
	s.recovery.runExclusively(func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		err = s.moveToReplacement(replacement)
		s.fileError = err
	})
	return err
}
