package conntrack

import (
	"structs"
	"sync/atomic"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// Idle timeouts.
const (
	establishedTCPTimeout Seconds = 24 * 60 * 60
	answeredTimeout       Seconds = 300
	defaultTimeout        Seconds = 120
	resetTimeout          Seconds = 10
)

const recordSize = 192

type recordIndex uint32

// noRecord is the index of the file header.
const noRecord recordIndex = 0

// A record is an entry in format 2 of the connection file. The comments give the offsets, which
// TestRecordLayout pins. Integers have the host's byte order, because the file is valid for one boot.
type record struct {
	_         structs.HostLayout
	key       Key         // 0
	chainNext recordIndex // 56, derived
	// expiresAt is 0 in a free record. It is stored after the other fields, and cleared before they are reused.
	expiresAt    atomic.Uint32 // 60
	sides        [2]tcpSide    // 64 and 84, indexed by role
	last         lastSegment   // 104
	flags        recordFlags   // 120
	tcpState     TCPState      // 122
	class        class         // 123, derived
	hash         uint32        // 124, derived
	older, newer recordIndex   // 128 and 132, derived
	createdAt    Seconds       // 136
	// synEnd follows the initiator's SYN. It tells apart successive connections between the same ports.
	synEnd uint32 // 140
	// pendingSYN is the initiator's last SYN until a SYN-ACK has answered it.
	pendingSYN pendingSYN // 144
	// openedAt is Entry.OpenedAt.
	openedAt Microseconds // 152
	// publicPort is Entry.PublicPort.
	publicPort uint16 // 156
	// The rest is zero.
	_ [34]byte // 158
}

type recordFlags uint16

const (
	isReplied recordFlags = 1 << iota
	// isCut means that the rules denied the initiator's direction at the last packet.
	isCut
	// isReplicated means that another host may have a copy.
	isReplicated
	// hasSYN means that synEnd is known.
	hasSYN
	// hasLearnedWindows means that the windows were not followed from the handshake.
	hasLearnedWindows
	wasEstablished
	hasFIN
	isSimultaneousOpen
	expectsChallengeACK
	// isProvisional means that a packet which was marked as a reply created the entry: it has overtaken the entry of its request.
	isProvisional
	// These say who has sent a FIN. An entry of an earlier release has neither.
	hasInitiatorFIN
	hasResponderFIN
	// isUncounted is derived: see Table.ExemptEntries.
	isUncounted
	// isUnverified means that the initiator's host may have lacked its earlier entries, so that the first packet may have been a reply.
	// For TCP it means that the connection may have closed on another host. Its next segment clears the flag.
	isUnverified
	// These mean that this host does not hold the entry for that end: see heldPorts. An entry of an earlier release has neither.
	isInitiatorRemote
	isResponderRemote
)

// wasReversed means that the responder of an exchange became its initiator. It is never set for TCP, whose flag it reuses.
const wasReversed = isSimultaneousOpen

// isAlwaysExempt reports whether r is reversed or cut. Packets do not end the exemption of such an entry.
func (r *record) isAlwaysExempt() bool {
	return r.isReversed() || r.getClass() == classCut
}

func (r *record) isReversed() bool { return !r.isTCP() && r.flags.has(wasReversed) }

func getFINFlag(sender role) recordFlags { return hasInitiatorFIN << sender }

func (f recordFlags) has(flag recordFlags) bool { return f&flag != 0 }

// A class orders entries for eviction, from the first to go.
type class uint8

const (
	classClosed class = iota
	// classUnanswered includes TCP until its handshake is complete.
	classUnanswered
	classAnswered
	// classUnconfirmedTCP has the entries that are isUnverified. They do not count against Limits.ConcurrentConnections.
	classUnconfirmedTCP
	classEstablishedTCP
	// classCut is last, because without the entry the responder of a UDP exchange would become its initiator.
	classCut
	classCount
)

// isCounted reports whether the entries of c count against Limits.ConcurrentConnections.
func (c class) isCounted() bool { return c != classClosed && c != classUnconfirmedTCP }

func (r *record) getClass() class {
	switch {
	case r.tcpState.isClosed():
		return classClosed
	case r.flags.has(isCut):
		return classCut
	case r.tcpState >= TCPEstablished && r.flags.has(isUnverified):
		return classUnconfirmedTCP
	case r.tcpState >= TCPEstablished:
		return classEstablishedTCP
	case r.flags.has(isReplied) && !r.isTCP():
		return classAnswered
	default:
		return classUnanswered
	}
}

// getTimeout returns the idle timeout. It is the same for all entries of a class, except classClosed.
func (r *record) getTimeout(current class) Seconds {
	switch {
	case current == classEstablishedTCP || current == classUnconfirmedTCP:
		return establishedTCPTimeout
	case current >= classAnswered:
		return answeredTimeout
	// The reset of a replicated entry must outlive the copies that still say established.
	case r.tcpState == TCPClosed && !r.flags.has(isReplicated):
		return resetTimeout
	default:
		return defaultTimeout
	}
}

func (r *record) getExpiry() Seconds { return Seconds(r.expiresAt.Load()) }

func (r *record) isTCP() bool { return r.key.Protocol == packet.ProtocolTCP }

// isValidState reports whether a stored or received state is possible for protocol.
func isValidState(protocol uint8, state TCPState) bool {
	return state <= TCPClosed && (state != 0) == (protocol == packet.ProtocolTCP)
}
