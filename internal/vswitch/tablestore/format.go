package tablestore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	formatVersion = 1
	// sectorSize is the unit that a disk writes atomically.
	sectorSize   = 512
	checksumSize = 8
	// A ring sector holds a checksum, a recordLabel and a part of the record.
	sectorHeaderSize  = checksumSize + 3*8
	sectorPayloadSize = sectorSize - sectorHeaderSize
	// recordHeaderSize covers the six integers that precede a record's commit proof and updates.
	recordHeaderSize = 6 * 8
)

// fileHeader follows the checksum in sector 0, which is written once.
type fileHeader struct {
	FormatVersion      uint32
	EntryFormatVersion uint32
	RingSectorCount    uint64
	Owner              Owner
	Identity           durable.Identity
}

func putIntegers(buffer []byte, values ...uint64) {
	for index, value := range values {
		binary.LittleEndian.PutUint64(buffer[index*8:], value)
	}
}

func getInteger(buffer []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(buffer[index*8:])
}

// computeChecksum covers the sector's index in the file too, to detect a misdirected write.
func computeChecksum(sector []byte, sectorIndex uint64) uint64 {
	return xxh3.Hash(sector[checksumSize:]) + sectorIndex
}

// setChecksums completes consecutive sectors, of which the first has sectorIndex.
func setChecksums(sectors []byte, sectorIndex uint64) {
	for sector := range slices.Chunk(sectors, sectorSize) {
		putIntegers(sector, computeChecksum(sector, sectorIndex))
		sectorIndex++
	}
}

// A recordLabel is repeated in every sector of a record. It is zero in an unused sector.
type recordLabel struct {
	// position counts the sectors written to the ring before the record.
	position uint64
	size     uint64
	// nonce distinguishes a torn record from the one that took its position after recovery.
	nonce uint64
}

func getLabel(sector []byte) recordLabel {
	return recordLabel{position: getInteger(sector, 1), size: getInteger(sector, 2), nonce: getInteger(sector, 3)}
}

func countSectors(recordSize uint64) uint64 {
	return (recordSize + sectorPayloadSize - 1) / sectorPayloadSize
}

// A record holds one delta. A snapshot is a delta from the empty table.
type record struct {
	// snapshotPosition is where replay starts if this is the newest record.
	snapshotPosition uint64
	delta            flowtable.Delta
	commitProof      []byte
	// table, if set, is encoded before delta.Updates while the record is written. That takes tableSize bytes.
	table     *flowtable.Table
	tableSize int
}

func newSnapshotRecord(state State) *record {
	table := state.Table
	return &record{
		delta: flowtable.Delta{Version: table.Version(), Digest: table.Digest()}, commitProof: state.CommitProof,
		table: table, tableSize: table.ComputeSnapshotSize(),
	}
}

func (r *record) getSize() uint64 {
	return uint64(recordHeaderSize + len(r.commitProof) + r.tableSize + len(r.delta.Updates))
}

func (r *record) countSectors() uint64 { return countSectors(r.getSize()) }

func (r *record) encodeHeader() (header [recordHeaderSize]byte) {
	putIntegers(header[:], r.snapshotPosition, r.delta.BaseVersion, r.delta.Version,
		r.delta.Digest.High, r.delta.Digest.Low, uint64(len(r.commitProof)))
	return header
}

// decodeRecord accepts any start of a record that includes the commit proof.
func decodeRecord(encoded []byte) (record, error) {
	if len(encoded) < recordHeaderSize || getInteger(encoded, 5) > uint64(len(encoded)-recordHeaderSize) {
		return record{}, fmt.Errorf("record of %d bytes is truncated", len(encoded))
	}
	commitProofEnd := recordHeaderSize + getInteger(encoded, 5)
	return record{
		snapshotPosition: getInteger(encoded, 0),
		commitProof:      encoded[recordHeaderSize:commitProofEnd],
		delta: flowtable.Delta{
			BaseVersion: getInteger(encoded, 1),
			Version:     getInteger(encoded, 2),
			Digest:      flowtable.Digest{High: getInteger(encoded, 3), Low: getInteger(encoded, 4)},
			Updates:     encoded[commitProofEnd:],
		},
	}, nil
}

// A ring locates the records that recovery needs. Position p is in sector 1 + p % sectorCount.
type ring struct {
	sectorCount uint64
	// snapshotPosition <= endPosition <= snapshotPosition + sectorCount/2.
	snapshotPosition, endPosition uint64
}

func (r *ring) getSectorIndex(position uint64) uint64 { return 1 + position%r.sectorCount }

// countFreeSectors returns how many sectors of deltas fit before a new snapshot is necessary.
func (r *ring) countFreeSectors() uint64 { return r.snapshotPosition + r.sectorCount/2 - r.endPosition }
