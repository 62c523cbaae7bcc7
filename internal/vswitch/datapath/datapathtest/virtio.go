package datapathtest

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// PrependVirtioHeader returns frame with a virtio-net header.
// A nonzero segmentSize requests the segmentation of a TCP frame without options.
func PrependVirtioHeader(frame []byte, segmentSize uint16) []byte {
	var header struct {
		Flags, GSOType                                       uint8
		HeaderLength, GSOSize, ChecksumStart, ChecksumOffset uint16
	}
	if segmentSize > 0 {
		header.Flags, header.ChecksumStart, header.ChecksumOffset = unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, 34, 16
		header.GSOType, header.GSOSize, header.HeaderLength = unix.VIRTIO_NET_HDR_GSO_TCPV4, segmentSize, 54
	}
	encoded, err := binary.Append(nil, binary.NativeEndian, header)
	panicOnError(err)
	return append(encoded, frame...)
}
