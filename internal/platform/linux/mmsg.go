package linux

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MessageHeader is struct mmsghdr, the argument of sendmmsg(2) and recvmmsg(2), for an IPv4 UDP socket.
type MessageHeader struct {
	unix.Msghdr
	Length uint32
}

// MessageMetadata is the memory, other than data, that a MessageHeader points to: an address and one control message.
type MessageMetadata struct {
	address unix.RawSockaddrInet4
	control struct {
		unix.Cmsghdr
		data [unsafe.Sizeof(unix.Timespec{})]byte
	}
}

// NewVector returns the vector that points to buffer.
func NewVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}

// NewHeader returns the header that points to m and to vectors, which must not be empty.
func (m *MessageMetadata) NewHeader(vectors []unix.Iovec) MessageHeader {
	var header MessageHeader
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&m.address)), unix.SizeofSockaddrInet4
	header.Control = (*byte)(unsafe.Pointer(&m.control))
	header.SetControllen(int(unsafe.Sizeof(m.control)))
	header.Iov = &vectors[0]
	header.SetIovlen(len(vectors))
	return header
}

// SetAddress sets the destination of a message.
func (m *MessageMetadata) SetAddress(ip [4]byte, port uint16) {
	m.address = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip, Port: convertByteOrder(port)}
}

// GetAddress returns the source of a received message.
func (m *MessageMetadata) GetAddress() (ip [4]byte, port uint16) {
	return m.address.Addr, convertByteOrder(m.address.Port)
}

// SetSegmentSize sets the control message UDP_SEGMENT, which splits a message into datagrams of size bytes.
func (m *MessageMetadata) SetSegmentSize(size int) {
	m.control.Level, m.control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	m.control.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(m.control.data[:], uint16(size))
}

// GetSegmentSize requires that the received control message is UDP_GRO.
func (m *MessageMetadata) GetSegmentSize() int {
	return int(binary.NativeEndian.Uint32(m.control.data[:]))
}

// GetTimestamp requires that the received control message is SCM_TIMESTAMPNS.
func (m *MessageMetadata) GetTimestamp() (unixNanoseconds int64) {
	return (*unix.Timespec)(unsafe.Pointer(&m.control.data)).Nano()
}

// convertByteOrder converts a port between host and network byte order.
func convertByteOrder(port uint16) uint16 {
	var encoded [2]byte
	binary.BigEndian.PutUint16(encoded[:], port)
	return binary.NativeEndian.Uint16(encoded[:])
}
