package tablestore

import (
	"os"
	"slices"

	"github.com/zeebo/xxh3"
)

// batchSectorCount bounds the size of a write, and so the memory that a record needs besides its updates.
const batchSectorCount = 64

// writeRecord writes next at the end of the ring without a sync, and advances the ring. It may overwrite buffer.
func (r *ring) writeRecord(file *os.File, next *record, buffer []byte) error {
	prefix, updates := next.encodePrefix(), next.delta.Updates
	label := recordLabel{position: r.endPosition, size: uint64(len(prefix) + len(updates)), hash: xxh3.Hash(prefix) + xxh3.Hash(updates)}
	for endPosition := r.endPosition + next.countSectors(); r.endPosition < endPosition; {
		sectorIndex := r.getSectorIndex(r.endPosition)
		sectorCount := min(endPosition-r.endPosition, r.sectorCount+1-sectorIndex, batchSectorCount)
		buffer = slices.Grow(buffer[:0], int(sectorCount*sectorSize))[:sectorCount*sectorSize]
		for sector := range slices.Chunk(buffer, sectorSize) {
			putIntegers(sector[checksumSize:], label.position, label.size, label.hash)
			payload := sector[sectorHeaderSize:]
			prefixSize := copy(payload, prefix)
			updateSize := copy(payload[prefixSize:], updates)
			clear(payload[prefixSize+updateSize:])
			prefix, updates = prefix[prefixSize:], updates[updateSize:]
		}
		if err := writeSectors(file, buffer, sectorIndex); err != nil {
			return err
		}
		r.endPosition += sectorCount
	}
	r.snapshotPosition = next.snapshotPosition
	return nil
}

func writeSectors(file *os.File, sectors []byte, sectorIndex uint64) error {
	setChecksums(sectors, sectorIndex)
	_, err := file.WriteAt(sectors, int64(sectorIndex*sectorSize))
	return err
}
