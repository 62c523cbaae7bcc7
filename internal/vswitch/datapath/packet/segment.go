package packet

// A TSOFrame is a TCP frame whose segmentation and checksum the guest left to the switch.
type TSOFrame struct {
	frame           []byte
	transportOffset int
	payloadOffset   int
	segmentSize     int
}

// NewTSOFrame wraps frame, which header describes. It returns false unless the
// frame is unfragmented TCP with a payload.
func NewTSOFrame(frame []byte, header *Header, segmentSize int) (tso TSOFrame, isValid bool) {
	isValid = tso.setFrame(frame, header, segmentSize)
	return tso, isValid
}

// setFrame is NewTSOFrame without a copy.
func (f *TSOFrame) setFrame(frame []byte, header *Header, segmentSize int) bool {
	if header.Protocol != ProtocolTCP || header.IsFragment() {
		return false
	}
	tcpHeaderLength := int(frame[header.TransportOffset+tcpHeaderLengthOffset]>>4) * 4
	payloadOffset := header.TransportOffset + tcpHeaderLength
	if tcpHeaderLength < TCPHeaderSize || payloadOffset >= header.End {
		return false
	}
	f.frame, f.segmentSize = frame[:header.End], min(segmentSize, header.End-payloadOffset)
	f.transportOffset, f.payloadOffset = header.TransportOffset, payloadOffset
	return true
}

// GetPacketSize returns the IP length of the largest segment.
func (f *TSOFrame) GetPacketSize() int {
	return f.payloadOffset - EthernetHeaderSize + f.segmentSize
}

// SetPacketSize changes the IP length of the largest segment. It requires size > 120, the longest headers.
func (f *TSOFrame) SetPacketSize(size int) {
	f.segmentSize += size - f.GetPacketSize()
}

// Segment writes each segment, with valid checksums, to a buffer from reserve.
func (f *TSOFrame) Segment(reserve func(length int) []byte) {
	headers, payload := f.frame[:f.payloadOffset], f.frame[f.payloadOffset:]
	id := byteOrder.Uint16(headers[EthernetHeaderSize+ipIDOffset:])
	sequence := byteOrder.Uint32(headers[f.transportOffset+tcpSequenceOffset:])
	for start := 0; start < len(payload); start += f.segmentSize {
		end := min(start+f.segmentSize, len(payload))
		segment := reserve(len(headers) + end - start)
		copy(segment, headers)
		copy(segment[len(headers):], payload[start:end])
		ip, tcp := segment[EthernetHeaderSize:f.transportOffset], segment[f.transportOffset:]
		byteOrder.PutUint16(ip[ipIDOffset:], id)
		id++
		setIPv4Length(ip, len(tcp))
		byteOrder.PutUint32(tcp[tcpSequenceOffset:], sequence+uint32(start))
		if start > 0 {
			tcp[tcpFlagsOffset] &^= flagCWR
		}
		if end < len(payload) {
			tcp[tcpFlagsOffset] &^= FlagFIN | FlagPSH
		}
		setChecksum(tcp, tcpChecksumOffset, sumPseudoHeader(ip, len(tcp)))
	}
}

// PrepareOffload fills virtioHeader and returns the frame, ready to be written to a TAP device unsegmented.
func (f *TSOFrame) PrepareOffload(virtioHeader *[VirtioHeaderSize]byte) []byte {
	f.prepareOffload(virtioHeader, len(f.frame)-f.transportOffset)
	return f.frame
}

func (f *TSOFrame) prepareOffload(virtioHeader *[VirtioHeaderSize]byte, tcpLength int) {
	ip, tcp := f.split()
	setIPv4Length(ip, tcpLength)
	byteOrder.PutUint16(tcp[tcpChecksumOffset:], sumPseudoHeader(ip, tcpLength))
	encodeTSOHeader(virtioHeader, f.transportOffset, f.payloadOffset, f.segmentSize)
}

func (f *TSOFrame) split() (ipHeader, tcp []byte) {
	return f.frame[EthernetHeaderSize:f.transportOffset], f.frame[f.transportOffset:]
}
