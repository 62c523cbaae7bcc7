package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/durable"
)

// The end mark is a file beside the log's directory. Format 1 is one sector with endMarkPrefix, the sequence number of a durable record,
// zeros, and the XXH3 checksum of all that. A disk writes a sector atomically, so a power loss leaves an intact mark.
const (
	endMarkName = "end-mark"
	// The last byte of endMarkPrefix is the format version.
	endMarkPrefix       = "fabric-end-mark\x01"
	endMarkChecksumSize = 8
)

// ErrEndUnproven means that the end mark does not show the log to be complete. It wraps ErrCorrupt.
var ErrEndUnproven = fmt.Errorf("%w: the log may have lost its last records", ErrCorrupt)

// An endMark is what the file proves about the log.
type endMark struct {
	// sequence is that of the last record that the log must have.
	sequence uint64
	// nextRecord, unless nil, follows the record with sequence and previousHash.
	nextRecord   []byte
	previousHash uint64
	isMirror     bool
}

func encodeEndMark(sequence uint64) []byte {
	sector := make([]byte, sectorSize-endMarkChecksumSize, sectorSize)
	binary.BigEndian.PutUint64(sector[copy(sector, endMarkPrefix):], sequence)
	return binary.BigEndian.AppendUint64(sector, xxh3.Hash(sector))
}

func decodeEndMark(sector []byte) (sequence uint64, isIntact bool) {
	if len(sector) != sectorSize {
		return 0, false
	}
	sequence = binary.BigEndian.Uint64(sector[len(endMarkPrefix):])
	return sequence, bytes.Equal(sector, encodeEndMark(sequence))
}

func (l *Log) getEndMarkPath() string { return filepath.Join(filepath.Dir(l.path), endMarkName) }

// syncStoredEndMark precedes readEndMark if the caller will treat the mirror's record as durable.
func (l *Log) syncStoredEndMark() error {
	file, err := os.Open(l.getEndMarkPath())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(syncAndDropCache(file), file.Close())
}

func (l *Log) readEndMark() error {
	contents, err := os.ReadFile(l.getEndMarkPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if l.mark.sequence, l.hasEndMark = decodeEndMark(contents); !l.hasEndMark {
		l.mark, l.hasEndMark = decodeMirror(contents)
	}
	return nil
}

// takeMirroredRecord follows the reading of the segments. It returns the record that only the mirror has, or nil. Whether a
// power loss or damage has kept it out of the log is unknown, so it may have been acknowledged.
func (l *Log) takeMirroredRecord() []byte {
	record := l.mark.nextRecord
	if record == nil {
		return nil
	}
	isNext := l.lastSequence == l.mark.sequence && l.lastHash == l.mark.previousHash
	l.mark.sequence, l.mark.nextRecord = l.mark.sequence+1, nil
	if !isNext {
		return nil
	}
	l.unwrittenRecord = record
	return record
}

// CheckEnd returns ErrEndUnproven if Open found a log that ends before its mark, or if isMarkRequired and it
// found no intact mark. A log of the previous release has none. The first Append replaces the mark.
func (l *Log) CheckEnd(isMarkRequired bool) error {
	switch {
	case l.hasEndMark && l.LastSequence() < l.mark.sequence:
		return fmt.Errorf("%w: it ends with record %d, expected at least %d", ErrEndUnproven, l.lastSequence, l.mark.sequence)
	case !l.hasEndMark && isMarkRequired:
		return fmt.Errorf("%w: %s is missing or damaged", ErrEndUnproven, l.getEndMarkPath())
	default:
		return nil
	}
}

// EnableMirror makes later calls of Append sync the log and the end mark concurrently. Release 0.3.0 cannot read such a mark.
func (l *Log) EnableMirror() { l.isMirrorEnabled = true }

// prepareEndMark ensures that a mark is durable before a record that requires one is written.
func (l *Log) prepareEndMark() error {
	isConverted := l.isMirrorEnabled && !l.mark.isMirror
	if l.markFile != nil && !isConverted {
		return nil
	}
	if isConverted || l.CheckEnd(true) != nil {
		l.mark = endMark{sequence: l.lastSequence, isMirror: l.mark.isMirror || isConverted}
		contents := encodeEndMark(l.lastSequence)
		if l.mark.isMirror {
			contents = encodeEmptyMirror(l.lastSequence)
		}
		if err := errors.Join(l.closeEndMark(), durable.WriteFile(l.getEndMarkPath(), contents, 0o600)); err != nil {
			return err
		}
	}
	var err error
	if l.markFile, err = os.OpenFile(l.getEndMarkPath(), os.O_WRONLY, 0); err == nil {
		splitCachedFolios(l.markFile)
	}
	return err
}

// splitCachedFolios replaces the large folios that writing or reading all of file has left in the page cache with single pages.
// A failure only costs time. See zeros.
func splitCachedFolios(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_WILLNEED)
}

// writeEndMark must follow the sync of the last record. Otherwise a power loss could leave the mark ahead of the log.
func (l *Log) writeEndMark() error {
	sector := encodeEndMark(l.lastSequence)
	if l.mark.isMirror {
		sector = appendMirrorSectors(nil, mirrorHeader{sequence: l.lastSequence}, nil)
	}
	_, err := l.markFile.WriteAt(sector, 0)
	return err
}

// writeMirror puts the next record into the end mark, and starts the write to the disk.
func (l *Log) writeMirror(record []byte) error {
	header := mirrorHeader{l.lastSequence + 1, uint64(len(record)), xxh3.Hash(record), l.lastHash}
	l.mirrorBuffer = appendMirrorSectors(l.mirrorBuffer[:0], header, record)
	if _, err := l.markFile.WriteAt(l.mirrorBuffer, 0); err != nil {
		return err
	}
	// This only saves the time until another thread runs syncEndMark, which reports any failure.
	_ = unix.SyncFileRange(int(l.markFile.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	return nil
}

func (l *Log) syncEndMark() error {
	size := int64(sectorSize)
	if l.mark.isMirror {
		size = mirrorSize
	}
	return errors.Join(durable.SyncData(l.markFile), l.markChecker.CheckPath(l.markFile), durable.CheckSize(l.markFile.Name(), size))
}

func (l *Log) closeEndMark() error {
	if file := l.markFile; file != nil {
		l.markFile = nil
		return file.Close()
	}
	return nil
}
