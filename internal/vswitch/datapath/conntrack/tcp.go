package conntrack

import "norvale.example/fabric/internal/vswitch/datapath/packet"

// lastSegment has what later segments are compared with. The kind and the sender are those of the last valid
// or ignored segment. The other fields are set only by an accepted ACK, or by an ignored transition.
type lastSegment struct {
	end, acknowledgment uint32
	window              uint16
	kind                segmentKind
	sender              role
	// options are those of the last ignored SYN.
	options TCPOptions
	_       [3]byte
}

// A pendingSYN outlasts the late segments of an earlier connection between the same ports, which overwrite lastSegment.
type pendingSYN struct {
	end     uint32
	window  uint16
	options TCPOptions
	isSet   bool
}

func newPendingSYN(segment *packet.TCPSegment) pendingSYN {
	return pendingSYN{segment.GetEnd(), segment.Window, encodeOptions(segment.GetSYNOptions()), true}
}

// beginTCP initializes r from the initiator's SYN.
func (r *record) beginTCP(segment *packet.TCPSegment) {
	r.tcpState, r.last.kind = TCPSYNSent, kindSYN
	r.pendingSYN = newPendingSYN(segment)
	r.beginSide(initiator, segment)
	r.checkWindow(initiator, kindSYN, segment)
}

// isReopenedBy reports whether a SYN of sender certainly begins another connection.
func (r *record) isReopenedBy(sender role) bool {
	if sender == responder {
		return r.tcpState == TCPTimeWait // Even without hasFIN: the SYN must not pass as a reply.
	}
	wasAbortedBySender := r.last.kind == kindRST && r.last.sender == sender
	return r.tcpState >= TCPTimeWait && (r.flags.has(hasFIN) || wasAbortedBySender)
}

// trackSegment evaluates a segment as Linux nf_conntrack does, and updates r. docs/connections.md lists the differences.
func (r *record) trackSegment(sender role, segment *packet.TCPSegment) validity {
	kind := getSegmentKind(segment.Flags)
	next, result := r.tcpState.getNext(sender, kind)
	if kind == kindFIN && r.flags&(hasInitiatorFIN|hasResponderFIN) == getFINFlag(sender) && r.tcpState >= TCPFINWait {
		next = r.tcpState // A retransmission is not the second FIN.
	} else if kind <= kindSYNACK && result != invalid {
		r.followHandshake(sender, kind, segment)
	}
	switch {
	case result == invalid:
	case result == ignored && r.answersIgnoredSYN(sender, kind, segment):
		r.restartFromIgnoredSYN()
		next, result = TCPSYNReceived, r.checkWindow(sender, kind, segment)
	case result == ignored:
		r.recordIgnoredSegment(sender, kind, segment)
	case kind == kindRST:
		next, result = r.checkReset(sender, segment)
	case r.tcpState == TCPLastACK && kind == kindACK && r.flags.has(expectsChallengeACK) && r.followsSYNOfReceiver(sender):
		r.flags &^= expectsChallengeACK // This ACK answers the SYN and not the FIN (RFC 5961).
		result = ignored
	default:
		if next == TCPSYNSent2 {
			r.flags |= isSimultaneousOpen
		} else if next == TCPSYNReceived && kind == kindACK && r.flags.has(isSimultaneousOpen) {
			next = TCPEstablished
		}
		result = r.checkWindow(sender, kind, segment)
	}
	if result == accepted {
		r.last.kind, r.last.sender = kind, sender
		switch kind {
		case kindFIN:
			r.flags |= getFINFlag(sender)
		case kindSYNACK:
			r.pendingSYN.isSet = false
		}
		if next != r.tcpState {
			r.setTCPState(next)
		}
	}
	return result
}

// followHandshake makes a SYN the last segment again when its SYN-ACK arrives, whatever came between them.
func (r *record) followHandshake(sender role, kind segmentKind, segment *packet.TCPSegment) {
	switch pending := &r.pendingSYN; {
	case kind == kindSYN && sender == initiator:
		if segment.GetEnd() != r.synEnd || r.tcpState.isClosed() {
			*pending = newPendingSYN(segment)
		}
	case kind == kindSYNACK && sender == responder && r.tcpState >= TCPEstablished && pending.isSet && segment.Acknowledgment == pending.end:
		r.last.kind, r.last.sender, r.last.end, r.last.window, r.last.options = kindSYN, initiator, pending.end, pending.window, pending.options
	}
}

func (r *record) setTCPState(state TCPState) {
	r.tcpState = state
	if state == TCPEstablished {
		r.flags |= wasEstablished
	}
	if state == TCPFINWait {
		r.flags |= hasFIN
	}
}

func (r *record) followsSYNOfReceiver(sender role) bool {
	return r.last.kind == kindSYN && r.last.sender != sender
}

func (r *record) answersIgnoredSYN(sender role, kind segmentKind, segment *packet.TCPSegment) bool {
	return kind == kindSYNACK && r.followsSYNOfReceiver(sender) && segment.Acknowledgment == r.last.end
}

// restartFromIgnoredSYN follows two ends that have agreed on a new connection.
func (r *record) restartFromIgnoredSYN() {
	r.sides[initiator] = tcpSide{end: r.last.end, maxEnd: r.last.end, maxWindow: max(1, uint32(r.last.window)), options: r.last.options}
	r.sides[responder] = tcpSide{}
	r.synEnd = r.last.end
	r.flags = r.flags&^(hasFIN|hasInitiatorFIN|hasResponderFIN|expectsChallengeACK|hasLearnedWindows) | hasSYN
}

func (r *record) recordIgnoredSegment(sender role, kind segmentKind, segment *packet.TCPSegment) {
	r.last.kind, r.last.sender, r.last.end, r.last.window = kind, sender, segment.GetEnd(), segment.Window
	switch {
	case kind == kindSYN:
		r.last.options = encodeOptions(segment.GetSYNOptions())
		r.flags &^= isSimultaneousOpen | expectsChallengeACK
		if r.tcpState == TCPLastACK {
			r.flags |= expectsChallengeACK
		}
	case kind == kindACK && r.tcpState == TCPSYNSent:
		r.last.acknowledgment = segment.Acknowledgment
	}
}

// checkReset returns the state after a reset. Only one that its receiver will accept closes an established connection (RFC 5961).
func (r *record) checkReset(sender role, segment *packet.TCPSegment) (TCPState, validity) {
	if r.tcpState > TCPEstablished {
		return TCPClosed, accepted // The ports may be in use again, with other sequence numbers.
	}
	next, receiver, last := TCPClosed, &r.sides[sender.getOpposite()], &r.last
	// After an ignored SYN, the receiver's acknowledgment may be that of an earlier connection.
	if receiver.hasAcknowledged && last.kind != kindSYN && !r.isLearning() {
		isEstablished := r.tcpState == TCPEstablished
		// The receiver accepts a reset that follows the sender's data, also before it has acknowledged that data.
		followsOwnData := segment.Sequence == r.sides[sender].end || last.kind == kindACK && last.sender == sender && segment.Sequence == last.end
		switch {
		case packet.IsSequenceAfter(receiver.maxAcknowledgment, segment.Sequence) && (isEstablished || segment.Sequence != 0):
			return next, invalid
		case !isEstablished || segment.Sequence == receiver.maxAcknowledgment || followsOwnData:
			return next, r.checkWindow(sender, kindRST, segment)
		}
		next = r.tcpState // The receiver will send a challenge ACK.
	}
	switch {
	case !r.resetsIgnoredSegment(sender, segment):
		return next, r.checkWindow(sender, kindRST, segment)
	case r.isInexactResetOfHandshake(sender, segment):
		return next, ignored
	default:
		return next, accepted
	}
}

// isInexactResetOfHandshake reports whether the responder's reset in TCPSYNReceived has neither its next sequence
// number, nor an acknowledgment that answers a SYN or agrees with its earlier ones.
func (r *record) isInexactResetOfHandshake(sender role, segment *packet.TCPSegment) bool {
	side := &r.sides[responder]
	if r.tcpState != TCPSYNReceived || sender != responder || segment.Sequence == side.end {
		return false
	}
	if segment.Flags&packet.FlagACK == 0 {
		return true
	}
	acknowledgment := segment.Acknowledgment
	answersSYN := acknowledgment == r.sides[initiator].end || r.followsSYNOfReceiver(sender) && acknowledgment == r.last.end
	return !answersSYN && side.hasAcknowledged && acknowledgment != side.maxAcknowledgment
}

// resetsIgnoredSegment reports whether a reset answers a segment that the windows do not include.
func (r *record) resetsIgnoredSegment(sender role, segment *packet.TCPSegment) bool {
	last := &r.last
	if last.kind == kindSYN {
		return r.flags.has(isReplied) && last.sender != sender && segment.Acknowledgment == last.end
	}
	return last.kind == kindACK && (!r.flags.has(wasEstablished) && segment.Acknowledgment == last.end ||
		r.tcpState == TCPSYNSent && last.sender == responder && segment.Sequence == last.acknowledgment)
}

// recordInvalidClose remembers a FIN or reset outside the window, unless it answers one.
func (r *record) recordInvalidClose(sender role, kind segmentKind) {
	answersClose := r.last.sender != sender && r.last.kind >= kindFIN
	if kind >= kindFIN && r.flags.has(wasEstablished) && !answersClose {
		r.last.kind, r.last.sender = kind, sender
	}
}
