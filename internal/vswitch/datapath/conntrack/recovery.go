package conntrack

import (
	"fmt"
	"os"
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
	file, hasFailed, recordCount := s.file, s.fileError != nil, s.recordCount
	s.mutex.Unlock()
	holdsLock := file != nil && !isDeleted(file)
	if holdsLock && !hasFailed {
		return
	}
	if err := s.restoreFile(holdsLock, recordCount); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.fileError = fmt.Errorf("replace connection file %q: %w", s.path, err)
	}
}

func isDeleted(file *os.File) bool {
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Nlink == 0
}

// restoreFile stops forwarding only for the copy, and only once the disk has granted the space.
func (s *storage) restoreFile(holdsLock bool, recordCount int) error {
	if !holdsLock {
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
