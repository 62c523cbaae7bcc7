package conntrack

import "norvale.example/fabric/internal/vswitch/datapath/packet"

// Seconds is a duration, or a time counted from the boot of the host.
type Seconds uint32

// Idle timeouts.
const (
	establishedTCPTimeout Seconds = 24 * 60 * 60
	establishedTimeout    Seconds = 300
	defaultTimeout        Seconds = 120
)

// A State records what each end of a connection has sent. It only selects the
// idle timeout: sequence numbers and flags are the guests' to validate.
type State uint8

const (
	initiatorSent State = 1 << iota
	responderSent
	initiatorFinished
	responderFinished
	wasReset

	bothSent     = initiatorSent | responderSent
	bothFinished = initiatorFinished | responderFinished
)

func (s State) String() string {
	switch {
	case s.isClosed():
		return "closed"
	case s.isEstablished():
		return "established"
	default:
		return "unreplied"
	}
}

func (s State) isClosed() bool {
	return s&wasReset != 0 || s&bothFinished == bothFinished
}

func (s State) isEstablished() bool {
	return s&bothSent == bothSent && !s.isClosed()
}

// advance returns the state after a packet. The sender is initiatorSent or responderSent.
func (s State) advance(sender State, tcpFlags uint8) State {
	switch {
	case tcpFlags&packet.FlagRST != 0:
		return wasReset
	case isOpeningSYN(tcpFlags) && s.isClosed():
		return sender
	case tcpFlags&packet.FlagFIN != 0 && sender == initiatorSent:
		s |= initiatorFinished
	case tcpFlags&packet.FlagFIN != 0:
		s |= responderFinished
	}
	if s |= sender; s&bothSent == bothSent {
		s &^= wasReset // Both ends continue, so the receiver rejected the reset.
	}
	return s
}

func (s State) getTimeout(protocol uint8) Seconds {
	switch {
	case !s.isEstablished():
		return defaultTimeout
	case protocol == packet.ProtocolTCP:
		return establishedTCPTimeout
	default:
		return establishedTimeout
	}
}

func isOpeningSYN(tcpFlags uint8) bool {
	return tcpFlags&(packet.FlagSYN|packet.FlagACK) == packet.FlagSYN
}
