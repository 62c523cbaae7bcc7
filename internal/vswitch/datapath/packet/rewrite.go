package packet

// An End is the source or the destination of a packet.
type End uint8

// The ends. The zero value is neither.
const (
	SourceEnd End = iota + 1
	DestinationEnd
)

const (
	icmpIdentifierOffset = 4
	tcpOptionMSS         = 2
)

// A Rewrite is the address translation of one packet. Apply requires an End.
type Rewrite struct {
	End            End
	DestinationMAC [6]byte
	Address        [4]byte
	// If HasPort, Port replaces the transport port of End, or the identifier of an ICMP echo.
	HasPort bool
	Port    uint16
	// MTU, unless it is 0, limits the maximum segment size that a TCP SYN announces. It exceeds the size of both headers.
	MTU uint16
}

// Apply changes frame, which header describes. In an ICMP error it changes the opposite end of the quoted packet too, and the port only there.
// Checksums are updated incrementally (RFC 1624), so a wrong one stays wrong and a first fragment needs no other.
func (r *Rewrite) Apply(frame []byte, header *Header) {
	SetDestinationMAC(frame, r.DestinationMAC)
	ip := frame[EthernetHeaderSize:header.End]
	transport := frame[header.TransportOffset:header.End]
	addressChange := replaceAddress(ip, r.End, r.Address)
	switch {
	case header.FragmentOffset > 0:
	case header.IsICMPError():
		r.rewriteQuotedPacket(transport)
	default:
		r.rewriteTransport(transport, header.Protocol, r.End, addressChange)
		if header.Protocol == ProtocolTCP && header.TCPFlags&FlagSYN != 0 && r.MTU != 0 {
			clampMSS(transport, r.MTU-IPv4HeaderSize-TCPHeaderSize)
		}
	}
}

func (r *Rewrite) rewriteQuotedPacket(icmp []byte) {
	var quoted Header
	ip := icmp[ICMPHeaderSize:]
	headerLength, ok := quoted.parseIPv4(ip)
	if !ok {
		return
	}
	ip = ip[:min(len(ip), headerLength+TCPHeaderSize)]
	previousSum, end := sumWords(ip, 0), SourceEnd+DestinationEnd-r.End
	addressChange := replaceAddress(ip, end, r.Address)
	if quoted.FragmentOffset == 0 && len(ip) >= headerLength+quotedPayloadSize {
		r.rewriteTransport(ip[headerLength:], quoted.Protocol, end, addressChange)
	}
	updateChecksum(icmp[icmpChecksumOffset:], uint64(^previousSum)+uint64(sumWords(ip, 0)))
}

// rewriteTransport requires the ports in transport. The checksum may lie beyond its end, as in a quoted TCP header.
func (r *Rewrite) rewriteTransport(transport []byte, protocol uint8, end End, addressChange uint64) {
	portOffset, checksumOffset, change := 2*int(end-SourceEnd), udpChecksumOffset, addressChange
	switch protocol {
	case ProtocolTCP:
		checksumOffset = tcpChecksumOffset
	case ProtocolUDP, ProtocolUDPLite, ProtocolDCCP:
	case ProtocolICMP:
		portOffset, checksumOffset, change = icmpIdentifierOffset, icmpChecksumOffset, 0
	default:
		return // The checksums of SCTP, GRE and ESP cover no address.
	}
	if r.HasPort {
		change += replaceWord(transport[portOffset:], r.Port)
	}
	if len(transport) < checksumOffset+2 {
		return
	}
	checksum, isUDP := transport[checksumOffset:], protocol == ProtocolUDP || protocol == ProtocolUDPLite
	if isUDP && byteOrder.Uint16(checksum) == 0 {
		return // The datagram has no checksum.
	}
	if updateChecksum(checksum, change); protocol != ProtocolTCP && byteOrder.Uint16(checksum) == 0 {
		byteOrder.PutUint16(checksum, 0xffff) // The same number. Only this form is valid in UDP, and for an ICMP message of zeros.
	}
}

// replaceAddress updates the header checksum, and returns what the change adds to a one's complement sum.
func replaceAddress(ip []byte, end End, address [4]byte) (change uint64) {
	field := ip[ipSourceOffset+len(address)*int(end-SourceEnd):]
	change = uint64(^byteOrder.Uint32(field)) + uint64(byteOrder.Uint32(address[:]))
	*(*[4]byte)(field) = address
	updateChecksum(ip[ipChecksumOffset:], change)
	return change
}

func replaceWord(field []byte, value uint16) (change uint64) {
	change = uint64(^byteOrder.Uint16(field)) + uint64(value)
	byteOrder.PutUint16(field, value)
	return change
}

func updateChecksum(field []byte, change uint64) {
	byteOrder.PutUint16(field, ^foldSum(uint64(^byteOrder.Uint16(field))+change))
}

// clampMSS lowers the maximum segment size option of a SYN to limit. Without the option, the peer assumes 536 bytes.
func clampMSS(tcp []byte, limit uint16) {
	headerLength := int(tcp[tcpHeaderLengthOffset]>>4) * 4
	if headerLength < TCPHeaderSize || headerLength > len(tcp) {
		return
	}
	segment := TCPSegment{Options: tcp[TCPHeaderSize:headerLength]}
	previousSum := sumWords(segment.Options, 0) // The option may start at an odd offset.
	for kind, value := range segment.iterateOptions() {
		if kind == tcpOptionMSS && len(value) == 2 && byteOrder.Uint16(value) > limit {
			byteOrder.PutUint16(value, limit)
		}
	}
	updateChecksum(tcp[tcpChecksumOffset:], uint64(^previousSum)+uint64(sumWords(segment.Options, 0)))
}
