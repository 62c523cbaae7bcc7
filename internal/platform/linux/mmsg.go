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

// MessageMetadata is the memory, other than data, that a MessageHeader points to: an address and control messages.
type MessageMetadata struct {
	address unix.RawSockaddrInet4
	// controls holds a segment size and a TOS, or else one timestamp, which extends into the second element.
	controls [2]controlMessage
	// A received message can also have IP_PKTINFO, and then extends into this field.
	_ [packetInfoSpace]byte
}

const packetInfoSpace = unix.SizeofCmsghdr + 2*unix.SizeofPtr

// A controlMessage has the size of a control message with at most 4 bytes of data, padding included.
type controlMessage struct {
	unix.Cmsghdr
	data [unix.SizeofPtr]byte
}

// NewVector returns the vector that points to buffer.
func NewVector(buffer []byte) unix.Iovec {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	return vector
}

// NewHeader returns the header that points to m and to vectors, which must not be empty. It covers one control message.
func (m *MessageMetadata) NewHeader(vectors []unix.Iovec) MessageHeader {
	var header MessageHeader
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&m.address)), unix.SizeofSockaddrInet4
	header.Control = (*byte)(unsafe.Pointer(&m.controls))
	header.SetControllen(unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{}))))
	header.Iov = &vectors[0]
	header.SetIovlen(len(vectors))
	return header
}

// NewHeaderWithTOS is like NewHeader, but the header also covers the control message IP_TOS.
func (m *MessageMetadata) NewHeaderWithTOS(vectors []unix.Iovec) MessageHeader {
	header := m.NewHeader(vectors)
	header.SetControllen(int(unsafe.Sizeof(m.controls)))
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

// SetSegmentSize sets the control message UDP_SEGMENT, which splits a message into datagrams of size bytes unless size is 0.
func (m *MessageMetadata) SetSegmentSize(size int) {
	control := &m.controls[0]
	control.Level, control.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	control.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control.data[:], uint16(size))
}

// SetTOS sets the control message IP_TOS. The message also needs SetSegmentSize and NewHeaderWithTOS.
func (m *MessageMetadata) SetTOS(tos uint8) {
	control := &m.controls[1]
	control.Level, control.Type = unix.SOL_IP, unix.IP_TOS
	control.SetLen(unix.CmsgLen(1))
	control.data[0] = tos
}

// NewReceiveHeader is like NewHeader, but the header has room for UDP_GRO, IP_PKTINFO and IP_TOS.
func (m *MessageMetadata) NewReceiveHeader(vectors []unix.Iovec) MessageHeader {
	header := m.NewHeader(vectors)
	header.SetControllen(int(unsafe.Sizeof(m.controls)) + packetInfoSpace)
	return header
}

// ParseControlMessages requires a header from NewReceiveHeader. Without GRO, segmentSize is the length
// of the message. Without IP_PKTINFO, deviceIndex is 0.
func (m *MessageMetadata) ParseControlMessages(header *MessageHeader) (segmentSize int, tos uint8, deviceIndex int) {
	segmentSize = int(header.Length)
	for offset := 0; offset < int(header.Controllen); {
		control := (*controlMessage)(unsafe.Add(unsafe.Pointer(&m.controls), offset))
		switch {
		case control.Level == unix.SOL_UDP:
			segmentSize = int(binary.NativeEndian.Uint32(control.data[:]))
		case control.Type == unix.IP_PKTINFO:
			deviceIndex = int(binary.NativeEndian.Uint32(control.data[:]))
		default:
			tos = control.data[0]
		}
		offset += unix.CmsgSpace(int(control.Len) - unix.SizeofCmsghdr)
	}
	return segmentSize, tos, deviceIndex
}

// GetTimestamp requires that the received control message is SCM_TIMESTAMPNS.
func (m *MessageMetadata) GetTimestamp() (unixNanoseconds int64) {
	return (*unix.Timespec)(unsafe.Pointer(&m.controls[0].data)).Nano()
}

// convertByteOrder converts a port between host and network byte order.
func convertByteOrder(port uint16) uint16 {
	var encoded [2]byte
	binary.BigEndian.PutUint16(encoded[:], port)
	return binary.NativeEndian.Uint16(encoded[:])
}
