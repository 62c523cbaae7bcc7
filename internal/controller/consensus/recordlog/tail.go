package recordlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"norvale.example/fabric/internal/platform/durable"
)

const (
	// maxFrameOverhead bounds the bytes that the library adds to an envelope, including padding.
	maxFrameOverhead = maxEnvelopeOffset + 8
	// maxSegmentHeaderSize bounds the bytes that the library writes to a new segment.
	maxSegmentHeaderSize = sectorSize
)

// reservationSize is how far reserveSpace writes ahead.
const reservationSize = 256 << 10

// zeros has one page. A larger write would create a folio of its own size in the page cache, which each later sync processes, and
// counts as written, whole. See journal/log-end-mark.md.
var zeros [4 << 10]byte

// A tailFile is a second descriptor of the segment to which the library appends.
type tailFile struct {
	*os.File
	identity    durable.Identity
	pathChecker durable.PathChecker
	// endOffset is the end of the last frame, and lastBytes precedes it. It is longer than any padding, so it is not all zeros.
	endOffset int64
	lastBytes [2 * frameAlignment]byte
	// The library has written nothing from usedSize on. Blocks before writtenSize are allocated.
	usedSize, writtenSize int64
	// isNextAllocated is set once the library is known to have preallocated the next segment.
	isNextAllocated bool
	readBuffer      [16 << 10]byte // For verifyFrame.
}

func (l *Log) prepareTail() error {
	if l.tail != nil {
		return nil
	}
	file, err := os.OpenFile(l.getPath(l.getLastSegment()), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	l.tail = &tailFile{File: file, usedSize: max(l.getLastSegment().validSize, maxSegmentHeaderSize)}
	if err := l.tail.findEnd(l.getLastSegment()); err != nil {
		return err
	}
	if l.tail.identity, err = l.directory.GetIdentity(file); err != nil || l.wal != nil {
		return err
	}
	// A zero length ends the log for the library, which then erases the rest of a torn record.
	if _, err := file.WriteAt(zeros[:lengthFieldSize], l.getLastSegment().validSize); err != nil {
		return err
	}
	return l.openWriter()
}

// findEnd sets endOffset and lastBytes. A segment that Open has not read holds only its header.
func (t *tailFile) findEnd(s segment) error {
	if t.endOffset = s.validSize; t.endOffset == 0 {
		decoder, err := newDecoder(fileutil.NewFileReader(t.File))
		if err != nil {
			return err
		}
		if err := skipSegmentHeader(decoder, s.number); err != nil {
			return err
		}
		t.endOffset = decoder.LastOffset()
	}
	_, err := t.ReadAt(t.lastBytes[:], t.endOffset-int64(len(t.lastBytes)))
	return err
}

// verifyFrame reads back the frame with envelope, which the library has just appended, and the end of the previous frame.
// The file's size would not reveal a truncation, because each write extends the file again.
func (t *tailFile) verifyFrame(envelope []byte) error {
	dataSize := len(t.lastBytes) + len(envelope) + maxFrameOverhead
	data := slices.Grow(t.readBuffer[:0], dataSize)[:dataSize]
	count, err := t.ReadAt(data, t.endOffset-int64(len(t.lastBytes)))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(data[count:])
	frame, hasPrefix := bytes.CutPrefix(data, t.lastBytes[:])
	size := getFrameSize(frame)
	paddedSize := addPadding(size)
	if !hasPrefix || len(t.lastBytes)+paddedSize > count || !bytes.HasSuffix(frame[:size], envelope) {
		return fmt.Errorf("%s was truncated or overwritten near offset %d while it was open", t.Name(), t.endOffset)
	}
	t.endOffset += int64(paddedSize)
	copy(t.lastBytes[:], frame[paddedSize-len(t.lastBytes):])
	return nil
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
	const pageSize = int64(len(zeros))
	for end := min(t.writtenSize+reservationSize, wal.SegmentSizeBytes); t.writtenSize < end; {
		count, err := t.WriteAt(zeros[:min(pageSize-t.writtenSize%pageSize, end-t.writtenSize)], t.writtenSize)
		if t.writtenSize += int64(count); err != nil {
			return err
		}
	}
	return nil
}
