package conntrack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	// fileMagic ends with the format version. Change it with the layout of record.
	fileMagic  = "fabric-conntrack 1 "
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	recordSize = int64(unsafe.Sizeof(record{}))
	// extentRecordCount is the step in which the file grows.
	extentRecordCount = 1024
)

type recordIndex uint32

// noRecord is the index of the file header, which is fileMagic and the boot id.
const noRecord recordIndex = 0

type record struct {
	key Key
	// expiresAt is 0 in a free record. It is stored after key, and cleared before key is reused.
	expiresAt atomic.Uint32
	state     State
	// Open rebuilds the links and never reads them from the file.
	chainNext, older, newer recordIndex
}

func (r *record) getExpiry() Seconds { return Seconds(r.expiresAt.Load()) }

// storage is a dense array of records, so that memory use follows the number of connections.
// The file is never synced: the page cache outlives the process, and no guest outlives the host.
type storage struct {
	records []record
	file    *os.File
}

func (s *storage) open(path string, capacity int) error {
	if path == "" {
		s.records = linux.AllocateOffHeap[record](capacity + 1)[:1]
		return nil
	}
	var err error
	if s.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return fmt.Errorf("open connection file: %w", err)
	}
	recordCount, err := s.prepareFile()
	if err == nil {
		s.records, err = linux.MapFile[record](s.file, capacity+1)
	}
	if err != nil {
		_ = s.file.Close()
		return fmt.Errorf("open connection file %q: %w", path, err)
	}
	s.records = s.records[:min(recordCount, capacity+1)]
	return nil
}

// prepareFile locks the file, resets it unless its header is current, and returns its size in records.
func (s *storage) prepareFile() (int, error) {
	if err := unix.Flock(int(s.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return 0, fmt.Errorf("lock: %w", err)
	}
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return 0, err
	}
	expected := append([]byte(fileMagic), bootID...)
	actual := make([]byte, len(expected))
	if _, err := s.file.ReadAt(actual, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if !bytes.Equal(actual, expected) {
		if err := s.file.Truncate(0); err != nil {
			return 0, err
		}
		if _, err := s.file.WriteAt(expected, 0); err != nil {
			return 0, err
		}
	}
	size, err := s.file.Seek(0, io.SeekEnd)
	if err != nil {
		return 0, err
	}
	recordCount := max(1, int(size/recordSize)/extentRecordCount) * extentRecordCount
	return recordCount, s.allocateBlocks(0, recordCount)
}

// extend appends a free record. It returns false at the capacity or if the file cannot grow.
func (s *storage) extend() bool {
	count := len(s.records)
	if count == cap(s.records) || s.file != nil && count%extentRecordCount == 0 && s.allocateBlocks(count, extentRecordCount) != nil {
		return false
	}
	s.records = s.records[:count+1]
	return true
}

// allocateBlocks reserves disk space, because a store to a hole on a full disk raises SIGBUS.
func (s *storage) allocateBlocks(start, count int) error {
	for {
		// On tmpfs, the runtime's preemption signal interrupts the call.
		err := unix.Fallocate(int(s.file.Fd()), 0, int64(start)*recordSize, int64(count)*recordSize)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (s *storage) close() error {
	linux.FreeOffHeap(s.records)
	s.records = nil
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
