package recordlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/platform/durable"
)

// crcOffset is the offset of a frame's checksum, a varint, after its length, its type and the checksum's tag.
const crcOffset = lengthFieldSize + 3

// A scanner reads the intact records of a log that may be damaged anywhere.
type scanner struct {
	Log
	visit func(sequence uint64, record []byte) error
	// previousCRCs are the values from which the next frame's checksum may continue. After a damaged frame
	// there are several, because either its data or its stored checksum may be wrong.
	previousCRCs []uint32
	// endErr is not nil if damage follows the last intact record.
	endErr error
}

// Scan passes each record of the log at path that has a correct checksum to visit, in order, and skips the
// others. It neither modifies nor syncs anything. hasProvenEnd means that the last of them is the last record that
// may have been acknowledged, and that its file is no copy.
func Scan(directory *durable.Directory, path string, visit func(sequence uint64, record []byte) error) (hasProvenEnd bool, err error) {
	segments, err := listSegments(path)
	if err != nil {
		return false, err
	}
	s := &scanner{Log: Log{directory: directory, path: path}, visit: visit, previousCRCs: []uint32{0}}
	if err := s.readEndMark(); err != nil {
		return false, err
	}
	for _, segment := range segments {
		if err := s.scanSegment(s.getPath(segment)); err != nil {
			return false, err
		}
	}
	if record := s.takeMirroredRecord(); record != nil {
		if err := visit(s.LastSequence(), record); err != nil {
			return false, err
		}
	}
	return s.endErr == nil && s.CheckEnd(true) == nil && !s.isCopy, nil
}

func (s *scanner) scanSegment(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	identity, err := s.directory.GetIdentity(file)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	rest := remainder{isSegmentIdentity: func(written durable.Identity) bool { return written == identity }}
	for offset, end := 0, len(bytes.TrimRight(data, "\x00")); offset+crcOffset < end; {
		size := frameAlignment
		if offset == int(rest.offset) || startsWithFrame(data[offset:], rest.isSegmentIdentity) {
			isIntact, err := s.scanFrame(data[offset:], identity)
			if err != nil {
				return err
			}
			if isIntact {
				size = addPadding(getFrameSize(data[offset:]))
				rest.offset = int64(offset + size)
			}
		}
		offset += size
	}
	if rest.isAfterEndMark = s.CheckEnd(true) == nil; s.endErr == nil {
		s.endErr = rest.checkContents(bytes.NewReader(data))
	}
	return nil
}

// startsWithFrame reports whether an envelope of this segment is near enough to the start of data to belong to a frame there.
func startsWithFrame(data []byte, isSegmentIdentity func(durable.Identity) bool) bool {
	return findEnvelope(data[:min(len(data), maxHeaderSize)], isSegmentIdentity) >= 0
}

// continueCRC returns the library's checksum of a frame with data, which continues that of the previous frame.
func continueCRC(previous uint32, data []byte) uint32 {
	return crc32.Update(previous, crc32.MakeTable(crc32.Castagnoli), data)
}

// scanFrame visits the record in the frame at the start of data, if there is one.
func (s *scanner) scanFrame(data []byte, identity durable.Identity) (isIntact bool, err error) {
	var frame walpb.Record
	size := getFrameSize(data)
	isDecoded := size <= len(data) && proto.Unmarshal(data[lengthFieldSize:size], &frame) == nil && frame.Crc != nil
	precedesFrame := func(previous uint32) bool { return continueCRC(previous, frame.Data) == frame.GetCrc() }
	var entry raftpb.Entry
	hasEnvelope := isDecoded && proto.Unmarshal(frame.Data, &entry) == nil && len(entry.Data) >= len(startMarker)+sequenceSize
	hasCorrectChecksum := hasEnvelope && entry.Term != nil && entry.GetTerm() == computeChecksum(entry.Data)
	switch {
	case isDecoded && frame.GetType() == wal.CrcType && len(frame.Data) == 0:
		// This frame has no checksum of its own, so the previous segment's last one stays a candidate.
		s.previousCRCs = append(s.previousCRCs, frame.GetCrc())
		return true, nil
	case !isDecoded || (!hasCorrectChecksum && !slices.ContainsFunc(s.previousCRCs, precedesFrame)):
		storedCRC, _ := binary.Uvarint(data[crcOffset:])
		s.previousCRCs = append(s.previousCRCs, uint32(storedCRC), continueCRC(s.previousCRCs[0], frame.Data))
		return false, nil
	case hasEnvelope:
		sequence := binary.BigEndian.Uint64(entry.Data[len(startMarker):])
		writtenIdentity, record, decodeErr := decodeEnvelope(entry.Data, sequence)
		if decodeErr != nil || sequence <= s.lastSequence {
			return false, ErrCorrupt
		}
		s.lastSequence, s.isCopy, s.endErr = sequence, writtenIdentity != identity, nil
		s.lastHash = xxh3.Hash(record)
		err = s.visit(sequence, record)
	}
	s.previousCRCs = append(s.previousCRCs[:0], frame.GetCrc())
	return true, err
}
