package tablestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
)

// Reasons for which Load discards a store.
var (
	ErrDamaged      = errors.New("table store is damaged")
	ErrCopied       = errors.New("table store is a restored copy")
	ErrOwnerChanged = errors.New("table store's files were given another owner or mode, or were overwritten")
	ErrIncompatible = errors.New("table store has another format, host or cluster")
)

// errIncomplete is the only error that a torn write causes.
var errIncomplete = errors.New("record is incomplete")

// readSectorCount is the size of one read, and of one part of a record. The first part must hold the commit proof.
const readSectorCount = 256

// A recovery reads a store file, with memory that does not depend on its size.
type recovery struct {
	file io.ReaderAt
	ring
	// batch holds the sectors from batchIndex on, whose checksums are valid.
	batch      []byte
	batchIndex uint64
	// lastPosition and previousPosition are the two highest record positions in any sector's label.
	lastPosition, previousPosition uint64
	part                           []byte
}

// recoverTable replays file, whose header must equal expected.
func recoverTable(file io.ReaderAt, fileSize int64, expected fileHeader) (State, ring, error) {
	if fileSize < 2*sectorSize {
		return State{}, ring{}, fmt.Errorf("%w: file has only %d bytes", ErrDamaged, fileSize)
	}
	r := recovery{file: file, ring: ring{sectorCount: uint64(fileSize/sectorSize - 1)}, batch: make([]byte, 0, readSectorCount*sectorSize)}
	if err := r.verifySectors(); err != nil {
		return State{}, ring{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err := r.verifyHeader(expected); err != nil {
		return State{}, ring{}, err
	}
	state, err := r.replayRecords(expected.Owner.HostID)
	if err != nil {
		return State{}, ring{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return state, r.ring, nil
}

// ReadOwner returns the owner of the store in directoryPath, for a switch whose certificate is unusable.
func ReadOwner(directoryPath string) (Owner, error) {
	file, err := os.Open(filepath.Join(directoryPath, FileName))
	if err != nil {
		return Owner{}, err
	}
	defer file.Close()
	header, err := readHeader(file)
	return header.Owner, err
}

// ReadTable returns the table in directoryPath without locking or changing the store. It also accepts a copied or outdated one.
func ReadTable(directoryPath string) (*flowtable.Table, error) {
	contents, err := os.ReadFile(filepath.Join(directoryPath, FileName))
	if err != nil {
		return nil, err
	}
	file := bytes.NewReader(contents)
	header, err := readHeader(file)
	if err != nil {
		return nil, err
	}
	state, _, err := recoverTable(file, file.Size(), header)
	return state.Table, err
}

func readHeader(file io.ReaderAt) (fileHeader, error) {
	sector := make([]byte, sectorSize)
	if _, err := file.ReadAt(sector, 0); err != nil {
		return fileHeader{}, fmt.Errorf("%w: read header: %w", ErrDamaged, err)
	}
	if !hasValidChecksum(sector, 0) {
		return fileHeader{}, fmt.Errorf("%w: checksum mismatch in the header", ErrDamaged)
	}
	return parseHeader(sector)
}

func hasValidChecksum(sector []byte, sectorIndex uint64) bool {
	return getInteger(sector, 0) == computeChecksum(sector, sectorIndex)
}

func parseHeader(sector []byte) (header fileHeader, err error) {
	_, err = binary.Decode(sector[checksumSize:], binary.LittleEndian, &header)
	return header, err
}

// readSector returns a sector that is valid until the next call.
func (r *recovery) readSector(sectorIndex uint64) ([]byte, error) {
	if sectorIndex < r.batchIndex || sectorIndex >= r.batchIndex+uint64(len(r.batch)/sectorSize) {
		if err := r.readBatch(sectorIndex); err != nil {
			return nil, err
		}
	}
	return r.batch[(sectorIndex-r.batchIndex)*sectorSize:][:sectorSize], nil
}

func (r *recovery) readBatch(sectorIndex uint64) error {
	r.batchIndex = sectorIndex
	r.batch = r.batch[:min(readSectorCount, r.sectorCount+1-sectorIndex)*sectorSize]
	if _, err := r.file.ReadAt(r.batch, int64(sectorIndex*sectorSize)); err != nil {
		return err
	}
	for sector := range slices.Chunk(r.batch, sectorSize) {
		if !hasValidChecksum(sector, sectorIndex) {
			return fmt.Errorf("checksum mismatch in sector %d", sectorIndex)
		}
		sectorIndex++
	}
	return nil
}

// verifySectors also finds the last two records.
func (r *recovery) verifySectors() error {
	for index := range r.sectorCount {
		sector, err := r.readSector(1 + index)
		if err != nil {
			return err
		}
		switch position := getLabel(sector).position; {
		case position > math.MaxInt64:
			return fmt.Errorf("sector %d has position=%d", 1+index, position)
		case position > r.lastPosition:
			r.lastPosition, r.previousPosition = position, r.lastPosition
		case position < r.lastPosition:
			r.previousPosition = max(r.previousPosition, position)
		}
	}
	return nil
}

func (r *recovery) verifyHeader(expected fileHeader) error {
	sector, err := r.readSector(0)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	header, err := parseHeader(sector)
	hasExpectedFormats := header.FormatVersion == expected.FormatVersion && header.EntryFormatVersion == expected.EntryFormatVersion
	switch {
	case !hasExpectedFormats || header.Owner != expected.Owner:
		return fmt.Errorf("%w: format_version=%d entry_format_version=%d owner=%+v, expected %d, %d and %+v", ErrIncompatible,
			header.FormatVersion, header.EntryFormatVersion, header.Owner, expected.FormatVersion,
			expected.EntryFormatVersion, expected.Owner)
	case header.RingSectorCount != r.sectorCount:
		return fmt.Errorf("%w: ring has %d sectors, expected %d", ErrDamaged, r.sectorCount, header.RingSectorCount)
	case header.Identity != expected.Identity:
		return ErrCopied
	default:
		return err
	}
}

// readRecord returns the record that starts at position without its updates, and the position after it.
// It passes the updates to addUpdates in parts.
func (r *recovery) readRecord(position uint64, addUpdates func([]byte)) (decoded record, endPosition uint64, err error) {
	sector, err := r.readSector(r.getSectorIndex(position))
	if err != nil {
		return record{}, 0, err
	}
	label := getLabel(sector)
	if label.position != position || label.size == 0 || label.size > r.sectorCount*sectorPayloadSize {
		return record{}, 0, fmt.Errorf("%w: none starts at position %d", errIncomplete, position)
	}
	part, err := r.readPart(label, 0)
	if err == nil {
		decoded, err = decodeRecord(part)
	}
	if err != nil {
		return record{}, 0, err
	}
	addUpdates(decoded.delta.Updates)
	decoded.commitProof, decoded.delta.Updates = slices.Clone(decoded.commitProof), nil
	for offset := uint64(readSectorCount); offset < countSectors(label.size); offset += readSectorCount {
		part, err := r.readPart(label, offset)
		if err != nil {
			return record{}, 0, err
		}
		addUpdates(part)
	}
	return decoded, position + countSectors(label.size), nil
}

// readPart returns the payload of up to readSectorCount sectors of a record. It is valid until the next call.
func (r *recovery) readPart(label recordLabel, firstOffset uint64) ([]byte, error) {
	r.part = r.part[:0]
	for offset := firstOffset; offset < min(firstOffset+readSectorCount, countSectors(label.size)); offset++ {
		sector, err := r.readSector(r.getSectorIndex(label.position + offset))
		if err != nil {
			return nil, err
		}
		if getLabel(sector) != label {
			return nil, fmt.Errorf("%w: position %d lacks sector %d", errIncomplete, label.position, offset)
		}
		r.part = append(r.part, sector[sectorHeaderSize:][:min(sectorPayloadSize, label.size-offset*sectorPayloadSize)]...)
	}
	return r.part, nil
}

// locateRecords sets the ring's positions from the newest complete record.
func (r *recovery) locateRecords() error {
	ignoreUpdates := func([]byte) {}
	newest, endPosition, err := r.readRecord(r.lastPosition, ignoreUpdates)
	if errors.Is(err, errIncomplete) {
		// Only the write in progress can be torn, so its predecessor must be complete.
		newest, endPosition, err = r.readRecord(r.previousPosition, ignoreUpdates)
	}
	if err != nil {
		return err
	}
	r.snapshotPosition, r.endPosition = newest.snapshotPosition, endPosition
	if r.endPosition < r.lastPosition {
		return fmt.Errorf("records between positions %d and %d are missing", r.endPosition, r.lastPosition)
	}
	return nil
}

func (r *recovery) replayRecords(hostID uint64) (State, error) {
	if err := r.locateRecords(); err != nil {
		return State{}, err
	}
	applier := flowtable.NewTable(hostID).BeginDelta()
	var last record
	for position := r.snapshotPosition; position < r.endPosition; {
		next, endPosition, err := r.readRecord(position, applier.AddUpdates)
		if err != nil {
			return State{}, err
		}
		if next.delta.BaseVersion != last.delta.Version {
			return State{}, fmt.Errorf("record at position %d has base_version=%d, expected %d",
				position, next.delta.BaseVersion, last.delta.Version)
		}
		last, position = next, endPosition
	}
	table, err := applier.Finish(flowtable.Delta{Version: last.delta.Version, Digest: last.delta.Digest})
	return State{Table: table, CommitProof: last.commitProof}, err
}
