package packet

import "bytes"

const maxCoalescedSegmentCount = 64

// A Coalescer joins consecutive TCP segments of one connection into one TSO
// frame without copying them, so that a single write delivers them to a guest.
// It retains the frames from Start until Finish, and modifies the first.
type Coalescer struct {
	first        TSOFrame
	tcpLength    int
	isClosed     bool
	virtioHeader [VirtioHeaderSize]byte
	// buffers holds the virtio header, the first frame and the other payloads.
	buffers [][]byte
}

// Start begins a new frame. It returns false if frame cannot be followed by further segments.
func (c *Coalescer) Start(frame []byte, header *Header) bool {
	if header.TCPFlags != FlagACK || !header.DontFragment {
		return false
	}
	first, ok := NewTSOFrame(frame, header, maxIPLength)
	if !ok {
		return false
	}
	c.first, c.tcpLength, c.isClosed = first, header.End-header.TransportOffset, false
	c.buffers = append(c.buffers[:0], c.virtioHeader[:], first.frame)
	return true
}

// Append adds frame if it is the next segment and has valid checksums.
func (c *Coalescer) Append(frame []byte, header *Header) bool {
	if c.isClosed || header.TCPFlags&^FlagPSH != FlagACK {
		return false
	}
	var next TSOFrame
	if !next.setFrame(frame, header, maxIPLength) || !c.first.isContinuedBy(&next, c.tcpLength) {
		return false
	}
	// The guest does not verify the checksum of a TSO frame.
	if !next.hasValidChecksums() || c.getSegmentCount() == 1 && !c.first.hasValidChecksums() {
		return false
	}
	c.buffers = append(c.buffers, next.frame[next.payloadOffset:])
	c.tcpLength += next.segmentSize
	c.first.frame[c.first.transportOffset+tcpFlagsOffset] = header.TCPFlags
	c.isClosed = header.TCPFlags != FlagACK || next.segmentSize < c.first.segmentSize ||
		c.getSegmentCount() == maxCoalescedSegmentCount
	return true
}

// Finish returns the virtio header and the frame as a list of buffers, valid until the next Start.
func (c *Coalescer) Finish() [][]byte {
	c.virtioHeader = [VirtioHeaderSize]byte{}
	if c.getSegmentCount() > 1 {
		c.first.prepareOffload(&c.virtioHeader, c.tcpLength)
	}
	return c.buffers
}

// FinishPacket is Finish for a TUN device, which takes no Ethernet header.
func (c *Coalescer) FinishPacket() [][]byte {
	if c.Finish(); c.getSegmentCount() > 1 {
		encodeTSOHeader(&c.virtioHeader, c.first.transportOffset-EthernetHeaderSize, c.first.payloadOffset-EthernetHeaderSize, c.first.segmentSize)
	}
	c.buffers[1] = c.buffers[1][EthernetHeaderSize:]
	return c.buffers
}

func (c *Coalescer) getSegmentCount() int {
	return len(c.buffers) - 1
}

// isContinuedBy reports whether next follows the tcpLength bytes that begin with the TCP header of f.
// It compares every header field except lengths, checksums, the IP id and the TCP flags.
func (f *TSOFrame) isContinuedBy(next *TSOFrame, tcpLength int) bool {
	firstIP, firstTCP := f.split()
	nextIP, nextTCP := next.split()
	if next.transportOffset != f.transportOffset || next.payloadOffset != f.payloadOffset ||
		next.segmentSize > f.segmentSize || len(firstIP)+tcpLength+next.segmentSize > maxIPLength {
		return false
	}
	tcpHeaderLength := f.payloadOffset - f.transportOffset
	expectedSequence := byteOrder.Uint32(firstTCP[tcpSequenceOffset:]) + uint32(tcpLength-tcpHeaderLength)
	return byteOrder.Uint32(nextTCP[tcpSequenceOffset:]) == expectedSequence &&
		[EthernetHeaderSize + ipLengthOffset]byte(f.frame) == [EthernetHeaderSize + ipLengthOffset]byte(next.frame) &&
		[4]byte(firstIP[ipFragmentOffset:]) == [4]byte(nextIP[ipFragmentOffset:]) && // With the TTL and the protocol.
		[8]byte(firstIP[ipSourceOffset:]) == [8]byte(nextIP[ipSourceOffset:]) && // Both addresses.
		(len(firstIP) == IPv4HeaderSize || bytes.Equal(firstIP[IPv4HeaderSize:], nextIP[IPv4HeaderSize:])) &&
		[portPairSize]byte(firstTCP) == [portPairSize]byte(nextTCP) &&
		[5]byte(firstTCP[tcpAcknowledgmentOffset:]) == [5]byte(nextTCP[tcpAcknowledgmentOffset:]) && // With the header length.
		[2]byte(firstTCP[tcpWindowOffset:]) == [2]byte(nextTCP[tcpWindowOffset:]) &&
		bytes.Equal(firstTCP[tcpUrgentOffset:tcpHeaderLength], nextTCP[tcpUrgentOffset:tcpHeaderLength])
}

func (f *TSOFrame) hasValidChecksums() bool {
	ip, tcp := f.split()
	return sumWords(ip, 0) == 0xffff && sumWords(tcp, sumPseudoHeader(ip, len(tcp))) == 0xffff
}
