package recordlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

// A mirror is format 2 of the end mark, which can hold the last record itself. So it may become durable before the log does, and both
// are synced concurrently (journal/log-end-mark.md). It has mirrorSectorCount sectors, each with mirrorPrefix, a mirrorHeader, a part
// of the record and the XXH3 checksum of all that. A write replaces only the first sectors, and a power loss keeps any of those intact.
const (
	mirrorPrefix      = "fabric-end-mark\x02"
	mirrorSectorCount = 256
	mirrorSize        = mirrorSectorCount * sectorSize
	mirrorHeaderSize  = len(mirrorPrefix) + 4*8
	mirrorPayloadSize = sectorSize - mirrorHeaderSize - endMarkChecksumSize
	maxMirroredSize   = mirrorSectorCount * mirrorPayloadSize
)

type mirrorHeader struct {
	sequence uint64
	// recordSize is 0 if the record was already durable in the log. The hashes are then 0 too.
	recordSize uint64
	// recordHash distinguishes the sectors of two writes with one sequence number. previousHash, that of the
	// preceding record, ties the mirror to its log.
	recordHash, previousHash uint64
}

// appendMirrorSectors appends the sectors that hold record, or one sector if that is empty.
func appendMirrorSectors(buffer []byte, header mirrorHeader, record []byte) []byte {
	for isFirst := true; isFirst || len(record) > 0; isFirst = false {
		start, payloadSize := len(buffer), min(len(record), mirrorPayloadSize)
		buffer = append(buffer, mirrorPrefix...)
		for _, field := range [...]uint64{header.sequence, header.recordSize, header.recordHash, header.previousHash} {
			buffer = binary.BigEndian.AppendUint64(buffer, field)
		}
		buffer = append(append(buffer, record[:payloadSize]...), zeros[:mirrorPayloadSize-payloadSize]...)
		buffer, record = binary.BigEndian.AppendUint64(buffer, xxh3.Hash(buffer[start:])), record[payloadSize:]
	}
	return buffer
}

// encodeEmptyMirror returns a whole mirror for a log whose record with sequence is durable.
func encodeEmptyMirror(sequence uint64) []byte {
	return bytes.Repeat(appendMirrorSectors(nil, mirrorHeader{sequence: sequence}, nil), mirrorSectorCount)
}

func decodeMirrorSector(sector []byte) (header mirrorHeader, payload []byte, isIntact bool) {
	content, checksum := sector[:sectorSize-endMarkChecksumSize], sector[sectorSize-endMarkChecksumSize:]
	readField := func(index int) uint64 { return binary.BigEndian.Uint64(content[len(mirrorPrefix)+8*index:]) }
	header = mirrorHeader{readField(0), readField(1), readField(2), readField(3)}
	isIntact = bytes.HasPrefix(content, []byte(mirrorPrefix)) && binary.BigEndian.Uint64(checksum) == xxh3.Hash(content)
	return header, content[mirrorHeaderSize:], isIntact && header.recordSize <= uint64(maxMirroredSize)
}

// decodeMirror returns what a mirror proves. Its first sector is at least as recent as every acknowledged record.
func decodeMirror(contents []byte) (mark endMark, isIntact bool) {
	if len(contents) != mirrorSize {
		return endMark{}, false
	}
	first, _, isIntact := decodeMirrorSector(contents[:sectorSize])
	if !isIntact {
		return endMark{}, false
	}
	mark = endMark{sequence: first.sequence, isMirror: true}
	if first.recordSize == 0 || first.sequence == 0 {
		return mark, true
	}
	var record []byte
	isTorn, sectorCount := false, (int(first.recordSize)+mirrorPayloadSize-1)/mirrorPayloadSize
	for sector := range slices.Chunk(contents[:sectorCount*sectorSize], sectorSize) {
		header, payload, isIntact := decodeMirrorSector(sector)
		if !isIntact || header.sequence > first.sequence {
			// Damage hides whether the record was acknowledged, and a later write shows that it was. Either way the log must have it.
			return mark, true
		}
		isTorn, record = isTorn || header != first, append(record, payload...)
	}
	record = record[:first.recordSize]
	switch {
	case isTorn: // The record was never acknowledged.
		mark.sequence--
	case xxh3.Hash(record) == first.recordHash:
		mark.sequence--
		mark.nextRecord, mark.previousHash = record, first.previousHash
	}
	return mark, true
}
