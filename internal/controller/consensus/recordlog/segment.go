package recordlog

import (
	"errors"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/platform/durable"
)

const segmentNameFormat = "%016x-%016x.wal"

// A segment is one file of the library's log.
type segment struct {
	number        uint64
	firstSequence uint64 // 0 for the segment that Create made.
	validSize     int64  // The offset after the last intact record, as found by Open.
	fileSize      int64  // Not maintained for the last segment.
}

func listSegments(path string) ([]segment, error) {
	files, err := os.ReadDir(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var segments []segment
	for _, file := range files {
		var s segment
		if _, err := fmt.Sscanf(file.Name()+"\n", segmentNameFormat+"\n", &s.number, &s.firstSequence); err == nil {
			segments = append(segments, s)
		}
	}
	if len(segments) == 0 {
		return nil, fmt.Errorf("%w: %s has no log segment", ErrCorrupt, path)
	}
	return segments, nil
}

func (l *Log) readSegment(s *segment, isTail bool, visit func(uint64, []byte) error) error {
	if max(s.firstSequence, 1) != l.lastSequence+1 {
		return fmt.Errorf("%w: the previous segment ends with record %d", ErrCorrupt, l.lastSequence)
	}
	file, err := os.Open(l.getPath(*s))
	if err != nil {
		return err
	}
	defer file.Close()
	identity, err := l.directory.GetIdentity(file)
	if err == nil && isTail {
		err = syncAndDropCache(file)
	}
	if err != nil {
		return err
	}
	attributes, err := file.Stat()
	if err != nil {
		return err
	}
	s.fileSize = attributes.Size()
	decoder, err := newDecoder(fileutil.NewFileReader(file))
	if err != nil {
		return err
	}
	if err := skipSegmentHeader(decoder, s.number); err != nil {
		return err
	}
	var previousIdentity *durable.Identity
	// The records of a copy have the original's identity, which is unknown until one has been read.
	isSegmentIdentity := func(written durable.Identity) bool {
		return written == identity || (l.isCopy && (previousIdentity == nil || written == *previousIdentity))
	}
	for {
		s.validSize = decoder.LastOffset()
		writtenIdentity, record, err := readRecord(decoder, l.lastSequence+1)
		if isIOError(err) {
			return err
		}
		if err != nil {
			return remainder{s.validSize, l.CheckEnd(true) == nil, isSegmentIdentity}.checkContents(file)
		}
		l.lastSequence, l.lastHash = l.lastSequence+1, xxh3.Hash(record)
		previousIdentity = &writtenIdentity
		l.isCopy = writtenIdentity != identity
		if err := visit(l.lastSequence, record); err != nil {
			return err
		}
	}
}

// syncAndDropCache makes later reads of file return only durable data. The page cache can hold dirty pages of a killed
// process, and pages that a failed fdatasync marked clean without writing them.
func syncAndDropCache(file *os.File) error {
	return errors.Join(durable.SyncData(file), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// skipSegmentHeader reads the records that the library syncs before it gives a segment its name.
func skipSegmentHeader(decoder wal.Decoder, segmentNumber uint64) error {
	expectedTypes := []int64{wal.CrcType, wal.MetadataType}
	if segmentNumber == 0 {
		expectedTypes = append(expectedTypes, wal.SnapshotType)
	}
	for _, expectedType := range expectedTypes {
		var frame walpb.Record
		if err := decoder.Decode(&frame); isIOError(err) {
			return err
		} else if err != nil || frame.GetType() != expectedType {
			return fmt.Errorf("%w: invalid segment header", ErrCorrupt)
		}
		decoder.UpdateCRC(frame.GetCrc())
	}
	return nil
}

func readRecord(decoder wal.Decoder, sequence uint64) (identity durable.Identity, record []byte, err error) {
	var frame walpb.Record
	if err := decoder.Decode(&frame); err != nil {
		return identity, nil, err
	}
	// The library's checksum does not cover the type.
	var entry raftpb.Entry
	if frame.GetType() != wal.EntryType || proto.Unmarshal(frame.Data, &entry) != nil {
		return identity, nil, ErrCorrupt
	}
	return decodeEnvelope(entry.Data, sequence)
}
