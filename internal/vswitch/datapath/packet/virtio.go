package packet

import "encoding/binary"

// VirtioHeaderSize is the size of struct virtio_net_hdr, which precedes every frame on a TAP device.
const VirtioHeaderSize = 10

const (
	virtioNeedsChecksum = 1
	virtioGSONone       = 0
	virtioGSOTCPv4      = 1
	// minSegmentSize is TCP_MIN_GSO_SIZE of Linux.
	minSegmentSize = 8
)

// StripVirtioHeader returns the frame in data, which was read from a TAP device.
//
// If segmentSize > 0, the frame is a TCP segmentation offload (TSO) frame with
// no valid TCP checksum. Otherwise an offloaded checksum is completed here. The
// guest chooses where that checksum is stored, so it must precede parsing and policy.
func StripVirtioHeader(data []byte) (frame []byte, segmentSize int, ok bool) {
	if len(data) < VirtioHeaderSize {
		return nil, 0, false
	}
	flags, gsoType, frame := data[0], data[1], data[VirtioHeaderSize:]
	if gsoType != virtioGSONone {
		segmentSize = int(binary.NativeEndian.Uint16(data[4:]))
		return frame, segmentSize, gsoType == virtioGSOTCPv4 && segmentSize >= minSegmentSize
	}
	if flags&virtioNeedsChecksum != 0 {
		start := int(binary.NativeEndian.Uint16(data[6:]))
		offset := start + int(binary.NativeEndian.Uint16(data[8:]))
		if offset+2 > len(frame) {
			return nil, 0, false
		}
		checksum := ^sumWords(frame[start:], 0)
		if checksum == 0 {
			checksum = 0xffff // In UDP, zero means "no checksum".
		}
		byteOrder.PutUint16(frame[offset:], checksum)
	}
	return frame, 0, true
}

// encodeTSOHeader fills virtioHeader for a TSO frame whose TCP checksum field has the pseudo-header sum.
func encodeTSOHeader(virtioHeader *[VirtioHeaderSize]byte, transportOffset, payloadOffset, segmentSize int) {
	virtioHeader[0], virtioHeader[1] = virtioNeedsChecksum, virtioGSOTCPv4
	binary.NativeEndian.PutUint16(virtioHeader[2:], uint16(payloadOffset))
	binary.NativeEndian.PutUint16(virtioHeader[4:], uint16(segmentSize))
	binary.NativeEndian.PutUint16(virtioHeader[6:], uint16(transportOffset))
	binary.NativeEndian.PutUint16(virtioHeader[8:], tcpChecksumOffset)
}
