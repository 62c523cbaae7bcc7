package packet

// A SegmentRun recognizes the consecutive TCP segments that one TSO frame could have carried. It retains no frame.
type SegmentRun struct {
	// first has a copy of the first segment's headers.
	first     TSOFrame
	headers   []byte
	tcpLength int
}

// Start begins a new run. It returns false if frame cannot be followed by further segments.
func (r *SegmentRun) Start(frame []byte, header *Header) bool {
	if header.TCPFlags&^FlagPSH != FlagACK || !header.DontFragment || !r.first.setFrame(frame, header, maxIPLength) {
		return false
	}
	r.headers = append(r.headers[:0], frame[:r.first.payloadOffset]...)
	r.first.frame, r.tcpLength = r.headers, header.End-header.TransportOffset
	return true
}

// Append adds frame if it is the next segment. It requires that the last Start returned true.
func (r *SegmentRun) Append(frame []byte, header *Header) bool {
	var next TSOFrame
	if header.TCPFlags&^FlagPSH != FlagACK || !next.setFrame(frame, header, maxIPLength) || !r.first.isContinuedBy(&next, r.tcpLength) {
		return false
	}
	r.tcpLength += next.segmentSize
	return true
}
