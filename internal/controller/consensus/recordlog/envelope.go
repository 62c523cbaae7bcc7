package recordlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"norvale.example/fabric/internal/platform/durable"
)

// An envelope is startMarker, the sequence number, the file identity, the record and endMarker. The
// markers locate records when the library's length field is damaged. They are invalid UTF-8, so the
// text in a record cannot imitate them. The last byte of startMarker is the format version.
var (
	startMarker = []byte("\xff\xc0recor\x01")
	endMarker   = []byte("\xff\xc1end\xc1\xff\xff")
)

const (
	sectorSize = 512
	// The library precedes each frame with its size (7 bytes, little-endian) and padding (1 byte).
	lengthFieldSize = 8
	lengthMask      = 1<<56 - 1
	maxFrameSize    = 1 << 30
	// maxEnvelopeOffset bounds the library's fields before an envelope. Every frame is longer.
	maxEnvelopeOffset = 48
)

func encodePrefix(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(startMarker), sequence)
}

func encodeEnvelope(sequence uint64, identity durable.Identity, record []byte) []byte {
	return slices.Concat(encodePrefix(sequence), identity[:], record, endMarker)
}

func decodeEnvelope(envelope []byte, sequence uint64) (identity durable.Identity, record []byte, err error) {
	body, hasPrefix := bytes.CutPrefix(envelope, encodePrefix(sequence))
	body, hasSuffix := bytes.CutSuffix(body, endMarker)
	if !hasPrefix || !hasSuffix || len(body) < len(identity) {
		return identity, nil, ErrCorrupt
	}
	return durable.Identity(body), body[len(identity):], nil
}

// isTornOrUnused classifies remainder, the bytes of a segment from offset on, where a record
// could not be decoded. Segments start zeroed, so an interrupted write leaves
// zeros in whole sectors or at the record's end, and nothing after it. Any other failure is damage
// to a record that may have been acknowledged.
func isTornOrUnused(remainder []byte, offset int64) bool {
	if len(remainder) <= lengthFieldSize || isZero(remainder[lengthFieldSize:]) {
		return true
	}
	if hasLaterRecord(remainder) {
		return false // A later record proves that this one was durable.
	}
	size := lengthFieldSize + int(binary.LittleEndian.Uint64(remainder)&lengthMask)
	if index := bytes.LastIndex(remainder, endMarker); index >= 0 {
		// A zero length was lost with its sector. Any other must agree with the last end marker.
		if size != lengthFieldSize && size != index+len(endMarker) {
			return false
		}
		size = index + len(endMarker)
	}
	if size > len(remainder) {
		return size <= maxFrameSize
	}
	return remainder[size-1] == 0 || hasZeroSector(remainder[:size], offset)
}

func hasLaterRecord(remainder []byte) bool {
	return bytes.LastIndex(remainder, startMarker) > maxEnvelopeOffset
}

func hasZeroSector(data []byte, offset int64) bool {
	for size := sectorSize - int(offset%sectorSize); len(data) > 0; size = sectorSize {
		size = min(size, len(data))
		if isZero(data[:size]) {
			return true
		}
		data = data[size:]
	}
	return false
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
