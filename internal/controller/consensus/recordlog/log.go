// Package recordlog is a checksummed, append-only sequence of records on etcd's write-ahead log.
//
// It adds what a Raft replica needs and that library lacks: it tells a torn last write, which was
// never acknowledged, from damage to an acknowledged record, and its own files from copies.
//
// Invariants:
//   - A record is durable before the next one is written, so only the last can be torn.
//   - Sequence numbers are consecutive.
//   - The end mark names a durable record or holds the next one, and durably does so for the last one before Append returns.
//     So a log that ends before its mark has lost a record, however clean its end looks.
//   - The last record holds the durable.Identity of the segment file that contains it.
package recordlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"norvale.example/fabric/internal/platform/durable"
)

// ErrCorrupt means that data which may have been acknowledged is damaged or missing.
var ErrCorrupt = errors.New("stored data is corrupt")

func init() {
	// The library preallocates two segments, and recovery reads each one whole.
	wal.SegmentSizeBytes = 16 << 20
}

// A Log is not safe for concurrent use. After an error it must be closed and opened again.
type Log struct {
	directory *durable.Directory
	path      string
	wal       *wal.WAL
	segments  []segment
	tail      *tailFile // nil until a record is appended to the last segment.
	// lastSequence and lastHash describe the last record in the segments.
	lastSequence, lastHash uint64
	// unwrittenRecord follows that one. Open found it only in the mirror.
	unwrittenRecord []byte
	isCopy          bool

	markFile    *os.File // nil until a record is appended.
	markChecker durable.PathChecker
	// What Open found, or what prepareEndMark has replaced it with.
	mark            endMark
	hasEndMark      bool
	isMirrorEnabled bool
	mirrorBuffer    []byte
}

// Create makes an empty log at path, which is inside directory.
func Create(directory *durable.Directory, path string) (*Log, error) {
	writer, err := wal.Create(zap.NewNop(), path, nil)
	if err != nil {
		return nil, fmt.Errorf("create log %s: %w", path, err)
	}
	return &Log{directory: directory, path: path, wal: writer, segments: []segment{{}}}, nil
}

// Open verifies the log at path and passes each record to visit, which may retain it. It modifies
// nothing: the first Append discards a torn last record.
func Open(directory *durable.Directory, path string, visit func(sequence uint64, record []byte) error) (*Log, error) {
	segments, err := listSegments(path)
	if err != nil {
		return nil, err
	}
	l := &Log{directory: directory, path: path, segments: segments, lastSequence: max(segments[0].firstSequence, 1) - 1}
	if err := l.syncStoredEndMark(); err != nil {
		return nil, err
	}
	if err := l.readEndMark(); err != nil {
		return nil, err
	}
	for index := range segments {
		if err := l.readSegment(&segments[index], index == len(segments)-1, visit); err != nil {
			return nil, fmt.Errorf("read %s: %w", l.getPath(segments[index]), err)
		}
	}
	if record := l.takeMirroredRecord(); record != nil {
		if err := visit(l.LastSequence(), record); err != nil {
			return nil, fmt.Errorf("read %s: %w", l.getEndMarkPath(), err)
		}
	}
	return l, nil
}

// IsCopy reports whether Open found files other than those that the last record was written to.
// After an Append, later calls of Open regard the files as the originals.
func (l *Log) IsCopy() bool { return l.isCopy }

// LastSequence returns the sequence number of the last record. The first record has number 1.
func (l *Log) LastSequence() uint64 {
	if l.unwrittenRecord != nil {
		return l.lastSequence + 1
	}
	return l.lastSequence
}

// Append adds record and returns when it is durable. It fails if a file that Open would need is no longer at its path,
// or was truncated.
func (l *Log) Append(record []byte) error {
	if unwritten := l.unwrittenRecord; unwritten != nil { // The mirror must keep it until it is durable in the log.
		l.unwrittenRecord = nil
		if err := l.writeRecord(unwritten); err != nil {
			return err
		}
	}
	if err := l.prepareEndMark(); err != nil {
		return fmt.Errorf("open the end mark of log %s: %w", l.path, err)
	}
	earlierSegments := l.segments[:len(l.segments)-1]
	if !l.mark.isMirror || len(record) == 0 || len(record) > maxMirroredSize {
		if err := l.writeRecord(record); err != nil {
			return err
		}
		if err := l.writeEndMark(); err != nil {
			return err
		}
		return errors.Join(l.checkSegmentSizes(earlierSegments), l.syncEndMark())
	}
	if err := l.writeMirror(record); err != nil {
		return err
	}
	markErrors := make(chan error, 1)
	go func() { markErrors <- errors.Join(l.syncEndMark(), l.checkSegmentSizes(earlierSegments)) }()
	err := l.writeRecord(record)
	return errors.Join(err, <-markErrors)
}

func (l *Log) checkSegmentSizes(segments []segment) error {
	for _, s := range segments {
		if err := durable.CheckSize(l.getPath(s), s.fileSize); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) writeRecord(record []byte) error {
	if err := l.prepareTail(); err != nil {
		return fmt.Errorf("open log %s for writing: %w", l.path, err)
	}
	sequence := l.lastSequence + 1
	envelope := encodeEnvelope(sequence, l.tail.identity, record)
	entry := &raftpb.Entry{Term: new(computeChecksum(envelope)), Index: &sequence, Data: envelope}
	if err := l.tail.reserveSpace(len(envelope)); err != nil {
		return err
	}
	if err := l.prepareNextSegment(); err != nil {
		return fmt.Errorf("reopen log %s: %w", l.path, err)
	}
	l.lastSequence, l.lastHash = sequence, xxh3.Hash(record)
	if err := l.wal.Save(nil, []*raftpb.Entry{entry}); err != nil {
		return fmt.Errorf("append to log %s: %w", l.path, err)
	}
	if err := errors.Join(l.tail.pathChecker.CheckPath(l.tail.File), l.tail.verifyFrame(envelope)); err != nil || l.tail.usedSize < wal.SegmentSizeBytes {
		return err
	}
	// The library does not report that it has started a new segment.
	next := segment{number: l.getLastSegment().number + 1, firstSequence: l.lastSequence + 1}
	_, err := os.Stat(l.getPath(next))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	l.segments[len(l.segments)-1].fileSize = l.tail.endOffset
	l.segments = append(l.segments, next)
	return errors.Join(err, l.closeTail())
}

// ReleaseSegments unlocks the segments that hold only records before sequence, which must not
// exceed LastSequence. It returns their paths, oldest first. The caller deletes them in that order,
// without delaying Append.
func (l *Log) ReleaseSegments(sequence uint64) (paths []string, err error) {
	if l.wal == nil {
		return nil, fmt.Errorf("log %s is not open for writing", l.path)
	}
	for len(l.segments) > 1 && l.segments[1].firstSequence < sequence {
		paths = append(paths, l.getPath(l.segments[0]))
		l.segments = l.segments[1:]
	}
	return paths, l.wal.ReleaseLockTo(sequence)
}

// Close releases the files.
func (l *Log) Close() error { return errors.Join(l.closeWriter(), l.closeTail(), l.closeEndMark()) }

func (l *Log) getLastSegment() segment { return l.segments[len(l.segments)-1] }

func (l *Log) getPath(s segment) string {
	return filepath.Join(l.path, fmt.Sprintf(segmentNameFormat, s.number, s.firstSequence))
}
