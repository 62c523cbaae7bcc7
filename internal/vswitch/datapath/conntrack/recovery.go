package conntrack

import (
	"fmt"
	"sync"
	"time"
)

const retryInterval = time.Second

// recovery returns the records to a file after a failure.
type recovery struct {
	// mutex is held during a retry. It is locked before any shard.
	mutex     sync.Mutex
	isStopped bool
	// timer is guarded by storage.mutex.
	timer          *time.Timer
	runExclusively func(moveRecords func())
}

// reportFileError schedules a retry. It requires s.mutex, except in open.
func (s *storage) reportFileError(err error) {
	s.fileError = err
	if s.recovery.timer == nil {
		s.recovery.timer = time.AfterFunc(retryInterval, s.retryFile)
	} else {
		s.recovery.timer.Reset(retryInterval)
	}
}

func (s *storage) stopRecovery() {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	s.recovery.isStopped = true
}

func (s *storage) retryFile() {
	s.recovery.mutex.Lock()
	defer s.recovery.mutex.Unlock()
	if s.recovery.isStopped {
		return
	}
	if err := s.restoreFile(); err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reportFileError(fmt.Errorf("replace connection file %q: %w", s.path, err))
	}
}

// restoreFile stops forwarding only for the copy, and only once the disk has granted the space.
func (s *storage) restoreFile() error {
	s.mutex.Lock()
	holdsLock, recordCount := s.file != nil, s.recordCount
	s.mutex.Unlock()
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
