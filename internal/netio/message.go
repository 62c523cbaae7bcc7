package netio

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// segmentControl is a UDP_SEGMENT control message (16-bit size) or a UDP_GRO one (32-bit size).
type segmentControl struct {
	unix.Cmsghdr
	size [8]byte
}

// messageMetadata is the memory, other than data, that a messageHeader points to.
type messageMetadata struct {
	address unix.RawSockaddrInet4
	control segmentControl
}

func (m *messageMetadata) newHeader(vectors []unix.Iovec) messageHeader {
	var header messageHeader
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&m.address)), unix.SizeofSockaddrInet4
	header.Control = (*byte)(unsafe.Pointer(&m.control))
	header.SetControllen(int(unsafe.Sizeof(m.control)))
	header.Iov = &vectors[0]
	header.SetIovlen(len(vectors))
	return header
}

func newVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}

// convertByteOrder converts a port between host and network byte order.
func convertByteOrder(port uint16) uint16 {
	var encoded [2]byte
	binary.BigEndian.PutUint16(encoded[:], port)
	return binary.NativeEndian.Uint16(encoded[:])
}
