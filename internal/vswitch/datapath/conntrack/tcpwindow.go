package conntrack

import "norvale.example/fabric/internal/vswitch/datapath/packet"

// minAcknowledgmentWindow is how far an acknowledgment may always lag behind the data.
const minAcknowledgmentWindow = 66000

// TCPOptions are the options of one end's SYN, as they are stored and sent.
type TCPOptions uint8

const (
	windowScaleMask TCPOptions = 0x0f
	hasWindowScale  TCPOptions = 0x10
	isSACKPermitted TCPOptions = 0x20
	// unknownOptions give the widest window that the end could have announced.
	unknownOptions = packet.MaxWindowScale | hasWindowScale | isSACKPermitted
)

func encodeOptions(announced packet.SYNOptions) TCPOptions {
	options := TCPOptions(announced.WindowScale)
	if announced.HasWindowScale {
		options |= hasWindowScale
	}
	if announced.IsSACKPermitted {
		options |= isSACKPermitted
	}
	return options
}

// A tcpSide has the sequence numbers of one end, as in Guido van Rooij's algorithm, which nf_conntrack uses.
type tcpSide struct {
	// end follows the last byte that this end sent, and maxEnd the last one that the other end has room for.
	end, maxEnd uint32
	// maxWindow is the largest window that this end announced. It is 0 until its first segment.
	maxWindow         uint32
	maxAcknowledgment uint32
	hasAcknowledged   bool
	options           TCPOptions
	origin            segmentOrigin
	_                 [1]byte
}

// A segmentOrigin says how the last segment of an end arrived. originTunnel is recorded only during a migration.
type segmentOrigin uint8

const (
	originUnknown segmentOrigin = iota
	originLocal
	originTunnel
)

func (s *tcpSide) scaleWindow(segment *packet.TCPSegment) uint32 {
	if segment.Flags&packet.FlagSYN != 0 {
		return uint32(segment.Window)
	}
	return uint32(segment.Window) << (s.options & windowScaleMask)
}

func (s *tcpSide) recordAcknowledgment(acknowledgment uint32) {
	if !s.hasAcknowledged || packet.IsSequenceAfter(acknowledgment, s.maxAcknowledgment) {
		s.maxAcknowledgment, s.hasAcknowledged = acknowledgment, true
	}
}

// recordEnd notes that s sent the bytes before end to receiver.
func (s *tcpSide) recordEnd(end uint32, receiver *tcpSide) {
	if packet.IsSequenceAfter(end, s.end) {
		s.end = end
	}
	if receiver.maxWindow != 0 && packet.IsSequenceAfter(end, s.maxEnd) {
		receiver.maxWindow += end - s.maxEnd
	}
}

// beginSide initializes the side of sender from its SYN.
func (r *record) beginSide(sender role, segment *packet.TCPSegment) {
	side, other := &r.sides[sender], &r.sides[sender.getOpposite()]
	side.end, side.maxEnd, side.maxWindow = segment.GetEnd(), segment.GetEnd(), max(1, uint32(segment.Window))
	if len(segment.Options) > 0 {
		side.options, side.hasAcknowledged = encodeOptions(segment.GetSYNOptions()), false
	}
	if sender == initiator {
		r.synEnd = side.end
		r.flags |= hasSYN
	} else if side.options&other.options&hasWindowScale == 0 {
		// Scaling needs the option from both ends.
		side.options &^= windowScaleMask
		other.options &^= windowScaleMask
	}
}

// checkWindow evaluates the sequence numbers of a segment, and advances the windows by one that it accepts.
func (r *record) checkWindow(sender role, kind segmentKind, segment *packet.TCPSegment) validity {
	if r.isLearning() {
		r.learnWindow(sender, segment)
		return accepted
	}
	side, other := &r.sides[sender], &r.sides[sender.getOpposite()]
	numbers := sequenceNumbers{segment.Sequence, segment.GetEnd(), segment.Acknowledgment, segment.Acknowledgment}
	if other.options&isSACKPermitted != 0 {
		numbers.sackEnd = segment.GetSACKEnd()
	}
	isSYN := segment.Flags&packet.FlagSYN != 0
	switch {
	case isSYN && (side.maxWindow == 0 || r.isRestartedBySYN(sender, kind, numbers)):
		r.beginSide(sender, segment)
		if kind == kindSYN && sender == responder {
			return accepted
		}
	case side.maxWindow == 0: // A reset answers the SYN.
		side.end, side.maxWindow = numbers.end, max(1, uint32(segment.Window))
		side.maxEnd = side.end + side.maxWindow
		if numbers.sackEnd == other.end+1 {
			other.end++
		}
	}
	if segment.Flags&packet.FlagACK == 0 || kind == kindRST && segment.Acknowledgment == 0 {
		numbers.acknowledgment, numbers.sackEnd = other.end, other.end
	}
	if kind == kindRST && segment.Sequence == 0 && r.tcpState == TCPSYNSent {
		numbers.start, numbers.end = side.end, side.end
	}
	if r.flags.has(hasLearnedWindows) && packet.IsSequenceAfter(numbers.sackEnd, other.end) &&
		!packet.IsSequenceAfter(numbers.sackEnd, other.maxEnd) {
		other.end = numbers.sackEnd // The end was learned from a retransmission.
	}
	if kind == kindRST && r.isInexactResetOfHandshake(sender, segment) {
		unchanged := *side
		return max(ignored, checkBounds(&unchanged, other, numbers))
	}
	result := checkBounds(side, other, numbers)
	if result == invalid {
		r.recordInvalidClose(sender, kind)
	}
	if result != accepted {
		return result
	}
	advanceWindows(side, other, numbers, segment)
	if kind == kindACK {
		r.last.end, r.last.acknowledgment, r.last.window = numbers.end, numbers.acknowledgment, segment.Window
	}
	return accepted
}

func (r *record) isRestartedBySYN(sender role, kind segmentKind, numbers sequenceNumbers) bool {
	isLater := packet.IsSequenceAfter(numbers.end, r.sides[sender].end)
	answersSYN := kind == kindSYNACK && numbers.acknowledgment == r.sides[sender.getOpposite()].end
	return r.tcpState == TCPSYNSent && (isLater || answersSYN) || r.tcpState == TCPSYNReceived && isLater
}

// sequenceNumbers are those of one segment. sackEnd is at least acknowledgment.
type sequenceNumbers struct {
	start, end, acknowledgment, sackEnd uint32
}

func checkBounds(sender, receiver *tcpSide, numbers sequenceNumbers) validity {
	isDataRecent := packet.IsSequenceAfter(numbers.end, sender.end-receiver.maxWindow-1)
	isAcknowledgmentRecent := packet.IsSequenceAfter(numbers.sackEnd, receiver.end-max(sender.maxWindow, minAcknowledgmentWindow)-1)
	switch {
	case !packet.IsSequenceAfter(receiver.end+1, numbers.sackEnd):
		return invalid // It acknowledges data that was not sent.
	case !packet.IsSequenceAfter(sender.maxEnd+1, numbers.start):
		// Some senders exceed the window. Their data is recorded, because the receiver may acknowledge it.
		if receiver.maxWindow != 0 && isDataRecent && isAcknowledgmentRecent && numbers.end-sender.maxEnd+1 <= receiver.maxWindow {
			sender.end = numbers.end
			return ignored
		}
		return invalid
	case receiver.maxWindow != 0 && !isDataRecent, !isAcknowledgmentRecent:
		return ignored
	default:
		return accepted
	}
}

func advanceWindows(sender, receiver *tcpSide, numbers sequenceNumbers, segment *packet.TCPSegment) {
	window := sender.scaleWindow(segment)
	sender.maxWindow = max(sender.maxWindow, window+numbers.sackEnd-numbers.acknowledgment)
	sender.recordEnd(numbers.end, receiver)
	if segment.Flags&packet.FlagACK != 0 {
		sender.recordAcknowledgment(numbers.acknowledgment)
	}
	if packet.IsSequenceAfter(numbers.sackEnd+window, receiver.maxEnd-1) {
		receiver.maxEnd = numbers.sackEnd + max(window, 1) // A closed window admits a probe.
	}
}

// forgetWindows is for a connection whose segments may have bypassed this table.
func (r *record) forgetWindows() {
	r.flags |= hasLearnedWindows
	for index := range r.sides {
		r.sides[index] = tcpSide{options: r.sides[index].options}
	}
}

// recordOrigin forgets the windows when a migrating guest arrives or leaves.
func (r *record) recordOrigin(sender role, p *Packet) {
	origin := originUnknown
	if p.IsSourceLocal {
		origin = originLocal
	} else if p.IsMigrating {
		origin = originTunnel
	}
	if previous := r.sides[sender].origin; p.IsMigrating && previous != originUnknown && previous != origin {
		r.forgetWindows()
	}
	r.sides[sender].origin = origin
}

// isLearning reports whether an end has sent nothing since forgetWindows, or whether neither guest sends through this host.
// Such a host gets only copies of the segments, and no guest retransmits one that it loses.
func (r *record) isLearning() bool {
	first, second := &r.sides[initiator], &r.sides[responder]
	return r.flags.has(hasLearnedWindows) && (first.maxWindow == 0 || second.maxWindow == 0) ||
		first.origin == originTunnel && second.origin == originTunnel
}

// learnWindow takes the side of sender from its latest segment. The target of a migration
// sees only one direction until the guest arrives, so no segment can be evaluated before that.
func (r *record) learnWindow(sender role, segment *packet.TCPSegment) {
	side, other := &r.sides[sender], &r.sides[sender.getOpposite()]
	if segment.Flags&packet.FlagSYN != 0 {
		side.options = 0
		r.beginSide(sender, segment)
	}
	side.end, side.maxWindow = segment.GetEnd(), max(1, side.maxWindow, side.scaleWindow(segment))
	if segment.Flags&packet.FlagACK != 0 {
		side.maxAcknowledgment, side.hasAcknowledged = segment.Acknowledgment, true
	}
	if other.maxWindow != 0 {
		side.finishLearning(other)
		other.finishLearning(side)
	}
}

func (s *tcpSide) finishLearning(other *tcpSide) {
	if other.hasAcknowledged && packet.IsSequenceAfter(other.maxAcknowledgment, s.end) {
		s.end = other.maxAcknowledgment
	}
	s.maxEnd = s.end + other.maxWindow
}
