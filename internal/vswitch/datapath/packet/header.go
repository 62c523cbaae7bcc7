package packet

import (
	"encoding/binary"
	"errors"
)

// Header sizes in bytes, without options.
const (
	EthernetHeaderSize = 14
	IPv4HeaderSize     = 20
	TCPHeaderSize      = 20
	UDPHeaderSize      = 8
	ICMPHeaderSize     = 8
	// portPairSize is the part of a DCCP, SCTP or UDP-Lite header that the switch reads.
	portPairSize = 4
)

// IP protocol numbers.
const (
	ProtocolICMP    = 1
	ProtocolTCP     = 6
	ProtocolUDP     = 17
	ProtocolDCCP    = 33
	ProtocolSCTP    = 132
	ProtocolUDPLite = 136
)

// TCP flags.
const (
	FlagFIN = 0x01
	FlagSYN = 0x02
	FlagRST = 0x04
	FlagPSH = 0x08
	FlagACK = 0x10
	FlagURG = 0x20
	flagCWR = 0x80
)

// ICMP types.
const (
	ICMPEchoReply              = 0
	ICMPDestinationUnreachable = 3
	ICMPEchoRequest            = 8
	icmpTimeExceeded           = 11
	icmpParameterProblem       = 12
)

const (
	etherTypeOffset = 12
	etherTypeIPv4   = 0x0800
	etherTypeARP    = 0x0806
	etherTypeVLAN   = 0x8100
	etherTypeIPv6   = 0x86dd

	// Field offsets in an IPv4 header.
	ipLengthOffset      = 2
	ipIDOffset          = 4
	ipFragmentOffset    = 6
	ipTTLOffset         = 8
	ipProtocolOffset    = 9
	ipChecksumOffset    = 10
	ipSourceOffset      = 12
	ipDestinationOffset = 16

	ipDontFragment  = 0x4000
	ipMoreFragments = 0x2000
	ipOffsetMask    = 0x1fff
	fragmentUnit    = 8
	maxIPLength     = 0xffff

	// Field offsets in a TCP header.
	tcpSequenceOffset       = 4
	tcpAcknowledgmentOffset = 8
	tcpHeaderLengthOffset   = 12
	tcpFlagsOffset          = 13
	tcpWindowOffset         = 14
	tcpChecksumOffset       = 16
	tcpUrgentOffset         = 18
)

// Errors of Header.Parse and ParseTunnelHeader. They are returned unwrapped.
var (
	ErrMalformed = errors.New("malformed packet")
	ErrARP       = errors.New("frame is ARP")
	ErrIPv6      = errors.New("frame is IPv6")
	ErrVLAN      = errors.New("frame has a VLAN tag")
	ErrEtherType = errors.New("unsupported EtherType")
)

var byteOrder = binary.BigEndian

// A Tuple identifies one direction of a transport connection. Both ports of an
// ICMP echo message are its identifier. Other packets without ports have zero.
type Tuple struct {
	SourceIP, DestinationIP     Address
	SourcePort, DestinationPort uint16
	Protocol                    uint8
	ICMPType, ICMPCode          uint8
}

// Reverse returns the tuple of the opposite direction. For ICMP that is an echo request, which alone opens a connection.
func (t *Tuple) Reverse() Tuple {
	reverse := Tuple{t.DestinationIP, t.SourceIP, t.DestinationPort, t.SourcePort, t.Protocol, 0, t.ICMPCode}
	if t.Protocol == ProtocolICMP {
		reverse.ICMPType = ICMPEchoRequest
	}
	return reverse
}

// Transport has the fields that policy and connection tracking read. Of a
// fragmented datagram, only the first fragment carries all of them.
type Transport struct {
	Tuple
	TCPFlags uint8
}

// IsICMPError reports whether the packet is an ICMP message that quotes another packet.
func (t *Transport) IsICMPError() bool {
	return t.Protocol == ProtocolICMP &&
		(t.ICMPType == ICMPDestinationUnreachable || t.ICMPType == icmpTimeExceeded || t.ICMPType == icmpParameterProblem)
}

// A Header describes an Ethernet frame that carries IPv4.
type Header struct {
	Transport
	FragmentID                  uint16
	DontFragment, MoreFragments bool
	// FragmentOffset is in bytes.
	FragmentOffset int
	// frame[TransportOffset:End] is the IP payload. Ethernet padding may follow it.
	TransportOffset, End int
}

// Parse sets h from frame.
func (h *Header) Parse(frame []byte) error {
	if err := checkEtherType(frame); err != nil {
		return err
	}
	ip := frame[EthernetHeaderSize:]
	headerLength, ok := h.parseIPv4(ip)
	if !ok {
		return ErrMalformed
	}
	h.TransportOffset = EthernetHeaderSize + headerLength
	h.End = EthernetHeaderSize + int(byteOrder.Uint16(ip[ipLengthOffset:]))
	if h.End < h.TransportOffset || h.End > len(frame) {
		return ErrMalformed
	}
	transportHeaderSize := getTransportHeaderSize(h.Protocol)
	if h.FragmentOffset > 0 {
		// A fragment that overlaps the transport header could replace it at reassembly (RFC 1858).
		if h.FragmentOffset < transportHeaderSize || h.FragmentOffset+h.End-EthernetHeaderSize > maxIPLength {
			return ErrMalformed
		}
		return nil
	}
	transport := frame[h.TransportOffset:h.End]
	if len(transport) < transportHeaderSize {
		return ErrMalformed
	}
	h.parsePorts(transport)
	if h.Protocol == ProtocolTCP {
		h.TCPFlags = transport[tcpFlagsOffset]
	}
	return nil
}

// IsFragment reports whether the frame is any fragment of a datagram, the first included.
func (h *Header) IsFragment() bool {
	return h.MoreFragments || h.FragmentOffset > 0
}

// ParseQuoted returns the packet that an ICMP error quotes. It requires h.IsICMPError().
func (h *Header) ParseQuoted(frame []byte) (Transport, bool) {
	if h.IsFragment() {
		return Transport{}, false
	}
	ip := frame[h.TransportOffset+ICMPHeaderSize : h.End]
	var quoted Header
	headerLength, ok := quoted.parseIPv4(ip)
	if !ok || quoted.FragmentOffset > 0 || len(ip) < headerLength+quotedPayloadSize {
		return Transport{}, false
	}
	quoted.parsePorts(ip[headerLength:])
	return quoted.Transport, true
}

// GetSourceMAC returns the source address of an Ethernet frame.
func GetSourceMAC(frame []byte) [6]byte {
	return [6]byte(frame[6:])
}

// SetDestinationMAC sets the destination address of an Ethernet frame.
func SetDestinationMAC(frame []byte, mac [6]byte) {
	*(*[6]byte)(frame) = mac
}

func checkEtherType(frame []byte) error {
	if len(frame) < EthernetHeaderSize {
		return ErrMalformed
	}
	switch byteOrder.Uint16(frame[etherTypeOffset:]) {
	case etherTypeIPv4:
		return nil
	case etherTypeARP:
		return ErrARP
	case etherTypeIPv6:
		return ErrIPv6
	case etherTypeVLAN:
		return ErrVLAN
	default:
		return ErrEtherType
	}
}

func (h *Header) parseIPv4(ip []byte) (headerLength int, ok bool) {
	if len(ip) < IPv4HeaderSize || ip[0]>>4 != 4 {
		return 0, false
	}
	fragment := byteOrder.Uint16(ip[ipFragmentOffset:])
	*h = Header{
		FragmentID:     byteOrder.Uint16(ip[ipIDOffset:]),
		DontFragment:   fragment&ipDontFragment != 0,
		MoreFragments:  fragment&ipMoreFragments != 0,
		FragmentOffset: int(fragment&ipOffsetMask) * fragmentUnit,
	}
	h.Protocol = ip[ipProtocolOffset]
	h.SourceIP = MapIPv4([4]byte(ip[ipSourceOffset:]))
	h.DestinationIP = MapIPv4([4]byte(ip[ipDestinationOffset:]))
	headerLength = int(ip[0]&0x0f) * 4
	return headerLength, headerLength >= IPv4HeaderSize && headerLength <= len(ip)
}

// parsePorts reads at most the first 8 bytes of transport.
func (t *Transport) parsePorts(transport []byte) {
	switch t.Protocol {
	case ProtocolTCP, ProtocolUDP, ProtocolDCCP, ProtocolSCTP, ProtocolUDPLite:
		t.SourcePort = byteOrder.Uint16(transport)
		t.DestinationPort = byteOrder.Uint16(transport[2:])
	case ProtocolICMP:
		t.ICMPType, t.ICMPCode = transport[0], transport[1]
		if t.ICMPType == ICMPEchoRequest || t.ICMPType == ICMPEchoReply {
			t.SourcePort = byteOrder.Uint16(transport[4:])
			t.DestinationPort = t.SourcePort
		}
	}
}

func getTransportHeaderSize(protocol uint8) int {
	switch protocol {
	case ProtocolTCP:
		return TCPHeaderSize
	case ProtocolUDP:
		return UDPHeaderSize
	case ProtocolICMP:
		return ICMPHeaderSize
	case ProtocolDCCP, ProtocolSCTP, ProtocolUDPLite:
		return portPairSize
	default:
		return 0
	}
}
