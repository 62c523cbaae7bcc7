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
	next, ok := NewTSOFrame(frame, header, maxIPLength)
	if !ok || c.isClosed || header.TCPFlags&^FlagPSH != FlagACK || !c.isContinuation(&next) {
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

func (c *Coalescer) getSegmentCount() int {
	return len(c.buffers) - 1
}

// isContinuation compares every header field except lengths, checksums, the IP id and the TCP flags.
func (c *Coalescer) isContinuation(next *TSOFrame) bool {
	first := &c.first
	firstIP, firstTCP := first.split()
	nextIP, nextTCP := next.split()
	if next.transportOffset != first.transportOffset || next.payloadOffset != first.payloadOffset ||
		next.segmentSize > first.segmentSize || len(firstIP)+c.tcpLength+next.segmentSize > maxIPLength {
		return false
	}
	tcpHeaderLength := first.payloadOffset - first.transportOffset
	expectedSequence := byteOrder.Uint32(firstTCP[tcpSequenceOffset:]) + uint32(c.tcpLength-tcpHeaderLength)
	return byteOrder.Uint32(nextTCP[tcpSequenceOffset:]) == expectedSequence &&
		isRangeEqual(first.frame, next.frame, 0, EthernetHeaderSize+ipLengthOffset) &&
		isRangeEqual(firstIP, nextIP, ipFragmentOffset, ipChecksumOffset) &&
		isRangeEqual(firstIP, nextIP, ipSourceOffset, len(firstIP)) &&
		isRangeEqual(firstTCP, nextTCP, 0, tcpSequenceOffset) &&
		isRangeEqual(firstTCP, nextTCP, tcpAcknowledgmentOffset, tcpFlagsOffset) &&
		isRangeEqual(firstTCP, nextTCP, tcpWindowOffset, tcpChecksumOffset) &&
		isRangeEqual(firstTCP, nextTCP, tcpUrgentOffset, tcpHeaderLength)
}

func isRangeEqual(a, b []byte, start, end int) bool {
	return bytes.Equal(a[start:end], b[start:end])
}

func (f *TSOFrame) hasValidChecksums() bool {
	ip, tcp := f.split()
	return sumWords(ip, 0) == 0xffff && sumWords(tcp, sumPseudoHeader(ip, len(tcp))) == 0xffff
}
