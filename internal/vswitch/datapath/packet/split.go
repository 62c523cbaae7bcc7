package packet

// GetSegmentCount returns the number of segments that the frame stands for.
func (f *TSOFrame) GetSegmentCount() int {
	return (len(f.frame) - f.payloadOffset + f.segmentSize - 1) / f.segmentSize
}

// GetSegmentedSize returns the total length of all segments, each with its Ethernet, IP and TCP headers.
func (f *TSOFrame) GetSegmentedSize() int {
	return len(f.frame) + (f.GetSegmentCount()-1)*f.payloadOffset
}

// Split calls emit with TSO frames of at most maxSegmentCount segments, which together have the segments of f.
// Each is built in buffer, which must be at least as long as the frame.
func (f *TSOFrame) Split(maxSegmentCount int, buffer []byte, emit func(frame []byte)) {
	id := byteOrder.Uint16(f.frame[EthernetHeaderSize+ipIDOffset:])
	var part []byte
	emitPart := func() {
		ip := part[EthernetHeaderSize:f.transportOffset]
		byteOrder.PutUint16(ip[ipIDOffset:], id)
		setIPv4Length(ip, len(part)-f.transportOffset)
		id += uint16(maxSegmentCount)
		emit(part)
	}
	coarse := *f
	coarse.segmentSize *= maxSegmentCount
	coarse.Segment(func(length int) []byte {
		if part != nil {
			emitPart()
		}
		part = buffer[:length]
		return part
	})
	emitPart()
}
