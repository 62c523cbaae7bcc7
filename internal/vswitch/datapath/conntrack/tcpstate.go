package conntrack

import "norvale.example/fabric/internal/vswitch/datapath/packet"

// A TCPState is the state of a TCP connection as an observer between its ends infers it. The values are stored
// and sent, and ascend in the order in which one connection can reach them. Other protocols have 0.
type TCPState uint8

// The states of Linux nf_conntrack.
const (
	TCPSYNSent     TCPState = iota + 1
	TCPSYNSent2             // Both ends sent a SYN.
	TCPSYNReceived          // A SYN-ACK followed.
	TCPEstablished
	TCPFINWait   // One FIN.
	TCPCloseWait // An ACK followed.
	TCPLastACK   // A second FIN.
	TCPTimeWait  // An ACK followed.
	TCPClosed    // A reset.
)

// String returns nf_conntrack's name of the state, in lower case.
func (s TCPState) String() string {
	return [...]string{
		"", "syn_sent", "syn_sent2", "syn_recv", "established", "fin_wait", "close_wait", "last_ack", "time_wait", "close",
	}[s]
}

func (s TCPState) isClosed() bool { return s >= TCPLastACK }

// A segmentKind is the flag of a segment that decides the transition.
type segmentKind uint8

const (
	kindInvalid segmentKind = iota
	kindSYN
	kindSYNACK
	kindACK
	kindFIN
	kindRST
)

func getSegmentKind(flags uint8) segmentKind {
	const syn, ack, fin, rst, urg = packet.FlagSYN, packet.FlagACK, packet.FlagFIN, packet.FlagRST, packet.FlagURG
	switch flags & (syn | ack | fin | rst | urg) {
	case ack, ack | urg:
		return kindACK
	case syn, syn | urg:
		return kindSYN
	case syn | ack:
		return kindSYNACK
	case fin | ack, fin | ack | urg:
		return kindFIN
	case rst, rst | ack:
		return kindRST
	default:
		return kindInvalid
	}
}

// A validity says whether a segment belongs to a connection.
type validity uint8

const (
	accepted validity = iota
	// ignored means that the segment may belong to the connection, but does not change its state.
	ignored
	invalid
)

// getNext returns the state after a segment, evaluated by its flags alone.
func (s TCPState) getNext(sender role, kind segmentKind) (TCPState, validity) {
	switch {
	case kind == kindInvalid:
		return s, invalid
	case kind == kindRST:
		return TCPClosed, accepted
	case s < TCPSYNReceived:
		return s.getNextBeforeSYNACK(sender, kind)
	case kind == kindACK:
		return s.getNextAfterACK(sender), accepted
	case kind == kindFIN && s <= TCPEstablished:
		return TCPFINWait, accepted
	case kind == kindFIN:
		return max(s, TCPLastACK), accepted
	case kind == kindSYN && sender == initiator, kind == kindSYNACK && sender == responder:
		return s, ignored // A retransmission, or the ends have begun another connection.
	case kind == kindSYNACK && s == TCPSYNReceived:
		return s, accepted // The second SYN-ACK of a simultaneous open.
	default:
		return s, invalid
	}
}

func (s TCPState) getNextBeforeSYNACK(sender role, kind segmentKind) (TCPState, validity) {
	switch {
	case kind == kindSYN && sender == initiator:
		return s, accepted
	case kind == kindSYN:
		return TCPSYNSent2, accepted
	case kind == kindSYNACK && (sender == responder || s == TCPSYNSent2):
		return TCPSYNReceived, accepted
	case kind == kindACK && sender == responder:
		return s, ignored // The responder may still have an earlier connection.
	default:
		return s, invalid
	}
}

func (s TCPState) getNextAfterACK(sender role) TCPState {
	switch {
	case s == TCPSYNReceived && sender == initiator:
		return TCPEstablished
	case s == TCPFINWait:
		return TCPCloseWait
	case s == TCPLastACK:
		return TCPTimeWait
	default:
		return s
	}
}
