package recordlog

import (
	"os"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"norvale.example/fabric/internal/platform/durable"
)

const (
	// maxFrameOverhead bounds the bytes that the library adds to an envelope, including padding.
	maxFrameOverhead = maxEnvelopeOffset + 8
	// maxSegmentHeaderSize bounds the bytes that the library writes to a new segment.
	maxSegmentHeaderSize = sectorSize
)

var zeros [256 << 10]byte

// A tailFile is a second descriptor of the segment to which the library appends.
type tailFile struct {
	*os.File
	identity durable.Identity
	// The library has written nothing from usedSize on. Blocks before writtenSize are allocated.
	usedSize, writtenSize int64
	// isNextAllocated is set once the library is known to have preallocated the next segment.
	isNextAllocated bool
}

func (l *Log) prepareTail() error {
	if l.tail != nil {
		return nil
	}
	file, err := os.OpenFile(l.getPath(l.getLastSegment()), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	l.tail = &tailFile{File: file, usedSize: max(l.getLastSegment().validSize, maxSegmentHeaderSize)}
	if l.tail.identity, err = l.directory.GetIdentity(file); err != nil || l.wal != nil {
		return err
	}
	// A zero length ends the log for the library, which then erases the rest of a torn record.
	if _, err := file.WriteAt(zeros[:lengthFieldSize], l.getLastSegment().validSize); err != nil {
		return err
	}
	return l.openWriter()
}

func (l *Log) closeTail() error {
	if tail := l.tail; tail != nil {
		l.tail = nil
		return tail.Close()
	}
	return nil
}

// reserveSpace writes zeros ahead of the log. The library only calls fallocate, and the first write
// to each such block makes fdatasync write file system metadata too. See journal/commit-path.md.
func (t *tailFile) reserveSpace(envelopeSize int) error {
	t.writtenSize = max(t.writtenSize, t.usedSize)
	t.usedSize += int64(envelopeSize + maxFrameOverhead)
	if t.writtenSize >= min(t.usedSize, wal.SegmentSizeBytes) {
		return nil
	}
	count, err := t.WriteAt(zeros[:min(int64(len(zeros)), wal.SegmentSizeBytes-t.writtenSize)], t.writtenSize)
	t.writtenSize += int64(count)
	return err
}
