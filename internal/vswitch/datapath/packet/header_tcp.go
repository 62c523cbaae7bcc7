package packet

import "iter"

// MaxWindowScale is the largest shift count of a TCP window (RFC 7323).
const MaxWindowScale = 14

// TCP option kinds.
const (
	tcpOptionEnd           = 0
	tcpOptionNoOperation   = 1
	tcpOptionWindowScale   = 3
	tcpOptionSACKPermitted = 4
	tcpOptionSACK          = 5
)

const (
	sackBlockSize = 8
	// Most segments have only these options: two no-operations and a timestamp.
	alignedTimestampSize   = 12
	alignedTimestampPrefix = 0x01_01_08_0a
)

// A TCPSegment has the fields of a TCP header that connection tracking reads.
type TCPSegment struct {
	Sequence, Acknowledgment uint32
	// PayloadLength counts the data in this frame: that of all segments of a TSO frame, or of only the first fragment.
	PayloadLength uint32
	Window        uint16
	// Flags is 0, which no valid segment has, if HeaderLength is invalid.
	Flags        uint8
	HeaderLength uint8
	// Options is part of the frame.
	Options []byte
}

// ParseTCP sets segment from frame. It requires ProtocolTCP and a FragmentOffset of 0.
func (h *Header) ParseTCP(frame []byte, segment *TCPSegment) {
	tcp := frame[h.TransportOffset:h.End]
	segment.Sequence = byteOrder.Uint32(tcp[tcpSequenceOffset:])
	segment.Acknowledgment = byteOrder.Uint32(tcp[tcpAcknowledgmentOffset:])
	segment.Window = byteOrder.Uint16(tcp[tcpWindowOffset:])
	segment.Flags = h.TCPFlags
	segment.HeaderLength = tcp[tcpHeaderLengthOffset] >> 4 * 4
	if segment.HeaderLength < TCPHeaderSize || int(segment.HeaderLength) > len(tcp) {
		segment.Flags, segment.HeaderLength = 0, TCPHeaderSize
	}
	segment.Options = tcp[TCPHeaderSize:segment.HeaderLength]
	segment.PayloadLength = uint32(len(tcp)) - uint32(segment.HeaderLength)
}

// GetEnd returns the sequence number that follows the segment. SYN and FIN each take one.
func (s *TCPSegment) GetEnd() uint32 {
	return s.Sequence + s.PayloadLength + uint32(s.Flags&FlagSYN/FlagSYN+s.Flags&FlagFIN/FlagFIN)
}

// SYNOptions are the options that only a SYN segment announces.
type SYNOptions struct {
	WindowScale                     uint8
	HasWindowScale, IsSACKPermitted bool
}

// GetSYNOptions returns the options of a SYN segment.
func (s *TCPSegment) GetSYNOptions() (options SYNOptions) {
	for kind, value := range s.iterateOptions() {
		switch {
		case kind == tcpOptionWindowScale && len(value) == 1:
			options.WindowScale, options.HasWindowScale = min(value[0], MaxWindowScale), true
		case kind == tcpOptionSACKPermitted && len(value) == 0:
			options.IsSACKPermitted = true
		}
	}
	return options
}

// GetSACKEnd returns the latest of Acknowledgment and the right edges of the first SACK option.
func (s *TCPSegment) GetSACKEnd() uint32 {
	end := s.Acknowledgment
	if len(s.Options) == alignedTimestampSize && byteOrder.Uint32(s.Options) == alignedTimestampPrefix {
		return end
	}
	for kind, blocks := range s.iterateOptions() {
		if kind != tcpOptionSACK || len(blocks) == 0 || len(blocks)%sackBlockSize != 0 {
			continue
		}
		for ; len(blocks) > 0; blocks = blocks[sackBlockSize:] {
			if rightEdge := byteOrder.Uint32(blocks[4:]); IsSequenceAfter(rightEdge, end) {
				end = rightEdge
			}
		}
		break
	}
	return end
}

// IsSequenceAfter reports whether sequence number a follows b, modulo 2^32.
func IsSequenceAfter(a, b uint32) bool { return int32(b-a) < 0 }

// iterateOptions yields the kind and the value of each option, up to the first malformed one.
func (s *TCPSegment) iterateOptions() iter.Seq2[byte, []byte] {
	return func(yield func(byte, []byte) bool) {
		for options := s.Options; len(options) >= 2 && options[0] != tcpOptionEnd; {
			if options[0] == tcpOptionNoOperation {
				options = options[1:]
				continue
			}
			length := int(options[1])
			if length < 2 || length > len(options) || !yield(options[0], options[2:length]) {
				return
			}
			options = options[length:]
		}
	}
}
