package tablestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
)

// Reasons for which Load discards a store.
var (
	ErrDamaged      = errors.New("table store is damaged")
	ErrCopied       = errors.New("table store is a restored copy")
	ErrIncompatible = errors.New("table store has another format, host or cluster")
)

// A recovery reads the contents of a store file.
type recovery struct {
	contents []byte
	ring
}

// recoverTable replays contents, whose header must equal expected.
func recoverTable(contents []byte, expected fileHeader) (State, ring, error) {
	r := recovery{contents: contents}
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
	sector := make([]byte, sectorSize)
	if _, err := io.ReadFull(file, sector); err != nil {
		return Owner{}, fmt.Errorf("%w: read header: %w", ErrDamaged, err)
	}
	if !hasValidChecksum(sector, 0) {
		return Owner{}, fmt.Errorf("%w: checksum mismatch in the header", ErrDamaged)
	}
	header, err := parseHeader(sector)
	return header.Owner, err
}

func hasValidChecksum(sector []byte, sectorIndex uint64) bool {
	return getInteger(sector, 0) == computeChecksum(sector, sectorIndex)
}

func parseHeader(sector []byte) (header fileHeader, err error) {
	_, err = binary.Decode(sector[checksumSize:], binary.LittleEndian, &header)
	return header, err
}

func (r *recovery) getSector(sectorIndex uint64) []byte {
	return r.contents[sectorIndex*sectorSize:][:sectorSize]
}

func (r *recovery) verifySectors() error {
	if len(r.contents) < 2*sectorSize {
		return fmt.Errorf("file has only %d bytes", len(r.contents))
	}
	r.sectorCount = uint64(len(r.contents)/sectorSize - 1)
	for sectorIndex := range r.sectorCount + 1 {
		if !hasValidChecksum(r.getSector(sectorIndex), sectorIndex) {
			return fmt.Errorf("checksum mismatch in sector %d", sectorIndex)
		}
	}
	return nil
}

func (r *recovery) verifyHeader(expected fileHeader) error {
	header, err := parseHeader(r.getSector(0))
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

// readRecord returns the record that starts at position, if all its sectors were written.
func (r *recovery) readRecord(position uint64) (record, error) {
	label := getLabel(r.getSector(r.getSectorIndex(position)))
	if label.position != position || label.size > r.sectorCount*sectorPayloadSize {
		return record{}, fmt.Errorf("no record starts at position %d", position)
	}
	encoded := make([]byte, 0, countSectors(label.size)*sectorPayloadSize)
	for offset := range countSectors(label.size) {
		sector := r.getSector(r.getSectorIndex(position + offset))
		if getLabel(sector) != label {
			return record{}, fmt.Errorf("record at position %d lacks sector %d", position, offset)
		}
		encoded = append(encoded, sector[sectorHeaderSize:]...)
	}
	return decodeRecord(encoded[:label.size])
}

// findLastPosition returns the highest record position below limit in any sector's label.
func (r *recovery) findLastPosition(limit uint64) (last uint64) {
	for sectorIndex := range r.sectorCount {
		if position := getLabel(r.getSector(1 + sectorIndex)).position; position < limit {
			last = max(last, position)
		}
	}
	return last
}

// locateRecords sets the ring's positions from the newest complete record.
func (r *recovery) locateRecords() error {
	startedPosition := r.findLastPosition(1 << 63)
	position := startedPosition
	newest, err := r.readRecord(position)
	if err != nil {
		// Only the write in progress can be torn, so its predecessor must be complete.
		position = r.findLastPosition(startedPosition)
		if newest, err = r.readRecord(position); err != nil {
			return err
		}
	}
	r.snapshotPosition, r.endPosition = newest.snapshotPosition, position+newest.countSectors()
	if r.endPosition < startedPosition {
		return fmt.Errorf("records between positions %d and %d are missing", r.endPosition, startedPosition)
	}
	return nil
}

func (r *recovery) replayRecords(hostID uint64) (State, error) {
	if err := r.locateRecords(); err != nil {
		return State{}, err
	}
	var combined flowtable.Delta
	var witness []byte
	for position := r.snapshotPosition; position < r.endPosition; {
		next, err := r.readRecord(position)
		if err != nil {
			return State{}, err
		}
		if next.delta.BaseVersion != combined.Version {
			return State{}, fmt.Errorf("record at position %d has base_version=%d, expected %d",
				position, next.delta.BaseVersion, combined.Version)
		}
		combined.Version, combined.Digest, witness = next.delta.Version, next.delta.Digest, next.witness
		combined.Updates = append(combined.Updates, next.delta.Updates...)
		position += next.countSectors()
	}
	table, err := flowtable.NewTable(hostID).Apply(combined)
	return State{Table: table, Witness: slices.Clone(witness)}, err
}
