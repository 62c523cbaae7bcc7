package intent

import (
	"fmt"

	"github.com/klauspost/compress/snappy"
)

// Later entries of the log wait while a large one is sent and synced, so a large body is compressed.
const (
	minCompressedBodySize = 32 << 10
	// snappyBodyPrefix precedes a body in Snappy's block format. No JSON text starts with it.
	snappyBodyPrefix = 1
	// maxSnappyRatio follows from the format: 3 bytes repeat at most 64.
	maxSnappyRatio = 22
)

func compressBody(body []byte) []byte {
	if len(body) < minCompressedBodySize {
		return body
	}
	return append([]byte{snappyBodyPrefix}, snappy.Encode(nil, body)...)
}

func decompressBody(body []byte) ([]byte, error) {
	if !isCompressed(body) {
		return body, nil
	}
	if size, err := snappy.DecodedLen(body[1:]); err == nil && size > maxSnappyRatio*len(body) {
		return nil, fmt.Errorf("a compressed body of %d bytes states a size of %d bytes", len(body), size)
	}
	return snappy.Decode(nil, body[1:])
}

func isCompressed(body []byte) bool { return len(body) > 0 && body[0] == snappyBodyPrefix }

// GetUncompressedSize returns the approximate size of an encoded command without compression.
func GetUncompressedSize(data []byte) int {
	if len(data) < minCompressedBodySize/maxSnappyRatio {
		return len(data)
	}
	_, body, _ := decodeHeader(data) // DecodeCommand reports the errors.
	if !isCompressed(body) {
		return len(data)
	}
	size, _ := snappy.DecodedLen(body[1:])
	return size
}
