package conntrack

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	// The first record of the file is its header: fileMagic, which ends with the format version, the boot id and the cluster id.
	fileMagic  = "fabric-conntrack 2 "
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// extentRecordCount is the step in which the file grows. An extent is a multiple of every page size.
	extentRecordCount = 1024
)

// storage is a dense array of records, so that memory use follows the number of connections.
// The file is never synced: the page cache outlives the process, and no guest outlives the host.
type storage struct {
	records  []record
	path     string
	headers  fileHeaders
	recovery recovery
	// fault is set from a failed access to the mapped file until Table.abandonFile. The records may be inconsistent meanwhile.
	fault atomic.Pointer[error]
	// directoryOwner is the user id of the file's directory at open.
	directoryOwner int

	mutex sync.Mutex
	// records[:recordCount] have been used. No shard owns those that unowned lists.
	recordCount int
	unowned     []recordIndex
	file        *os.File
	// fileError says why some or all records are in memory only.
	fileError       error
	isTailAnonymous bool
}

// fileHeaders are the headers that a file of this boot and cluster can have. format1 is nil if such a file is discarded.
type fileHeaders struct {
	current, format1 []byte
}

func newFileHeaders(config Config) (headers fileHeaders, err error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return headers, err
	}
	headers.current = binary.BigEndian.AppendUint64(append([]byte(fileMagic), bootID...), config.ClusterID)
	if !config.DiscardFormat1 {
		headers.format1 = append([]byte(format1Magic), bootID...)
	}
	return headers, nil
}

func hasHeader(file *os.File, expected []byte) bool {
	actual := make([]byte, len(expected))
	_, err := file.ReadAt(actual, 0)
	return expected != nil && err == nil && bytes.Equal(actual, expected)
}

func (s *storage) open(config Config) {
	s.records, s.recordCount = linux.AllocateOffHeap[record](config.Capacity+1), 1
	if config.Path == "" {
		return
	}
	s.path, s.directoryOwner = config.Path, getDirectoryOwner(config.Path)
	s.headers, s.fileError = newFileHeaders(config)
	if s.fileError != nil {
		return
	}
	if err := s.openFile(); err != nil {
		s.fileError = fmt.Errorf("open connection file %q: %w", s.path, err)
	}
	time.AfterFunc(retryInterval, s.checkFile)
}

// openFile maps the file. After an error, the records in memory have whatever could be read from it.
func (s *storage) openFile() error {
	file, err := openLocked(s.path)
	if err == nil && hasHeader(file, s.headers.current) && s.mapFile(file) == nil {
		return nil
	}
	s.readRecords()
	if err != nil {
		return err
	}
	defer file.Close()
	replacement, err := s.createReplacement(s.recordCount)
	if err != nil {
		return err
	}
	return s.moveToReplacement(replacement)
}

func openLocked(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock: %w", err), file.Close())
	}
	return file, nil
}

// readRecords copies the readable records of a file of either format to memory.
func (s *storage) readRecords() {
	file, err := os.OpenFile(s.path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return
	}
	defer file.Close()
	size, decode := recordSize, (*record).copyFormat2
	if hasHeader(file, s.headers.format1) {
		size, decode = format1RecordSize, (*record).convertFormat1
	} else if !hasHeader(file, s.headers.current) {
		return
	}
	reader := bufio.NewReader(io.NewSectionReader(file, int64(size), int64(size*(len(s.records)-1))))
	for encoded := make([]byte, size); ; s.recordCount++ {
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return
		}
		decode(&s.records[s.recordCount], encoded)
	}
}

// copyFormat2 is for a file that cannot be written, and so may have missed the segments of an earlier process.
func (r *record) copyFormat2(encoded []byte) {
	copy(getBytes(unsafe.Slice(r, 1)), encoded)
	r.forgetWindows()
}

func getBytes(records []record) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(records))), len(records)*recordSize)
}

// createReplacement returns a new file with room for recordCount records.
func (s *storage) createReplacement(recordCount int) (*os.File, error) {
	file, err := openLocked(s.path + ".new")
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.Truncate(0), allocateBlocks(file, 0, roundToExtents(recordCount))); err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	return file, nil
}

// moveToReplacement writes the records to file, renames it and maps it. A kill leaves either file whole.
func (s *storage) moveToReplacement(file *os.File) error {
	contents := getBytes(s.records[:s.recordCount])
	_, err := file.Write(contents)
	if err == nil {
		_, err = file.WriteAt(s.headers.current, 0)
	}
	if err == nil {
		err = os.Rename(file.Name(), s.path)
	}
	if err == nil {
		err = s.mapFile(file)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.recordCount = len(contents) / recordSize // The rest of the last extent is unused.
	return nil
}

func roundToExtents(recordCount int) int {
	return (recordCount + extentRecordCount - 1) / extentRecordCount * extentRecordCount
}

// mapFile replaces the records in memory by those of file.
func (s *storage) mapFile(file *os.File) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	recordCount := max(1, min(int(size/recordSize), len(s.records)))
	if err := allocateBlocks(file, 0, roundToExtents(recordCount)); err != nil {
		return err
	}
	records, err := linux.MapFile[record](file, len(s.records))
	if err != nil {
		return err
	}
	linux.FreeOffHeap(s.records)
	if s.file != nil {
		_ = s.file.Close() // It has been replaced.
	}
	s.records, s.recordCount, s.file, s.isTailAnonymous = records, recordCount, file, false
	return nil
}

// freeRecord makes a record of the opened file available to any shard.
func (s *storage) freeRecord(index recordIndex) {
	if s.records[index].getExpiry() != 0 { // A store would dirty the page.
		s.records[index].expiresAt.Store(0)
	}
	s.unowned = append(s.unowned, index)
}

// allocateRecord returns a record that no shard owns, or noRecord at the capacity.
func (s *storage) allocateRecord() recordIndex {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unowned) > 0 {
		index := s.unowned[0]
		s.unowned = s.unowned[1:]
		return index
	}
	if s.recordCount == len(s.records) || s.recordCount%extentRecordCount == 0 && !s.addExtent() {
		return noRecord
	}
	s.recordCount++
	return recordIndex(s.recordCount - 1)
}

// addExtent makes the next records usable. If the file cannot grow, anonymous memory replaces the rest of its mapping.
func (s *storage) addExtent() bool {
	if s.file == nil || s.isTailAnonymous {
		return true
	}
	s.checkSize(s.file, s.recordCount) // The new extent would hide a truncation.
	err := allocateBlocks(s.file, s.recordCount, extentRecordCount)
	if err == nil {
		return true
	}
	s.fileError = fmt.Errorf("extend connection file beyond %d records: %w", s.recordCount, err)
	tail := getBytes(s.records[s.recordCount:])
	const flags = unix.MAP_FIXED | unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	_, err = unix.MmapPtr(-1, 0, unsafe.Pointer(&tail[0]), uintptr(len(tail)), unix.PROT_READ|unix.PROT_WRITE, flags)
	s.isTailAnonymous = err == nil
	return s.isTailAnonymous
}

// allocateBlocks reserves disk space, because a store to a hole on a full disk raises SIGBUS.
func allocateBlocks(file *os.File, start, count int) error {
	for {
		// On tmpfs, the runtime's preemption signal interrupts the call.
		err := unix.Fallocate(int(file.Fd()), 0, int64(start)*recordSize, int64(count)*recordSize)
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (s *storage) getFileError() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fileError
}

func (s *storage) close() error {
	linux.FreeOffHeap(s.records)
	s.records = nil
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}
