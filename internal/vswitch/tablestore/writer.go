package tablestore

import (
	"io"
	"math/rand/v2"

	"norvale.example/fabric/internal/platform/linux"
)

// maxBatchSectorCount bounds the buffer of one write.
const maxBatchSectorCount = 1024

// A sectorWriter divides a record into labelled sectors, and writes them to a ring in batches.
type sectorWriter struct {
	file io.WriterAt
	// ring.endPosition is that of buffer[0].
	ring  *ring
	label recordLabel
	// buffer holds the sectors that are not yet written. The last one may be partial.
	buffer []byte
	err    error
}

// writeRecord appends next to target, without syncing file. It uses buffer, which is aligned, if that is large enough.
func writeRecord(file io.WriterAt, target *ring, next *record, buffer []byte) error {
	if size := int(min(next.countSectors(), maxBatchSectorCount)) * sectorSize; size > cap(buffer) {
		buffer = linux.AllocateAligned(size)
	}
	label := recordLabel{position: target.endPosition, size: next.getSize(), nonce: rand.Uint64()}
	w := sectorWriter{file: file, ring: target, label: label, buffer: buffer[:0]}
	header := next.encodeHeader()
	w.addBytes(header[:])
	w.addBytes(next.commitProof)
	if next.table != nil {
		next.table.VisitSnapshotParts(w.addBytes)
	}
	w.addBytes(next.delta.Updates)
	w.flushSectors()
	target.snapshotPosition = next.snapshotPosition
	return w.err
}

func (w *sectorWriter) addBytes(data []byte) {
	for len(data) > 0 {
		if len(w.buffer)%sectorSize == 0 {
			w.beginSector()
		}
		count := min(len(data), sectorSize-len(w.buffer)%sectorSize)
		w.buffer = append(w.buffer, data[:count]...)
		data = data[count:]
	}
}

func (w *sectorWriter) beginSector() {
	isRingStart := w.ring.getSectorIndex(w.ring.endPosition+uint64(len(w.buffer)/sectorSize)) == 1
	if isRingStart || len(w.buffer) == cap(w.buffer) {
		w.flushSectors()
	}
	sector := w.buffer[len(w.buffer):][:sectorSize]
	clear(sector)
	putIntegers(sector[checksumSize:], w.label.position, w.label.size, w.label.nonce)
	w.buffer = w.buffer[:len(w.buffer)+sectorHeaderSize]
}

func (w *sectorWriter) flushSectors() {
	sectorCount := (len(w.buffer) + sectorSize - 1) / sectorSize
	if w.err == nil {
		w.err = writeSectors(w.file, w.buffer[:sectorCount*sectorSize], w.ring.getSectorIndex(w.ring.endPosition))
	}
	w.ring.endPosition += uint64(sectorCount)
	w.buffer = w.buffer[:0]
}

func writeSectors(file io.WriterAt, sectors []byte, sectorIndex uint64) error {
	setChecksums(sectors, sectorIndex)
	_, err := file.WriteAt(sectors, int64(sectorIndex*sectorSize))
	return err
}
