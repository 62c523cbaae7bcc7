package packet

const (
	defaultTTL = 64
	// quotedPayloadSize is the part of the IP payload that an ICMP error must quote (RFC 792).
	quotedPayloadSize       = 8
	icmpChecksumOffset      = 2
	icmpFragmentationNeeded = 4
	udpLengthOffset         = 4
	udpChecksumOffset       = 6
)

// Codes of ICMPDestinationUnreachable.
const (
	ICMPNetworkUnreachable = 0
	ICMPPortUnreachable    = 3
)

// Addresses are the Ethernet and IP addresses of a frame that the switch originates.
type Addresses struct {
	SourceMAC, DestinationMAC [6]byte
	SourceIP, DestinationIP   [4]byte
}

// AppendUDP appends a frame with a UDP datagram.
func (a *Addresses) AppendUDP(buffer []byte, sourcePort, destinationPort uint16, payload []byte) []byte {
	length := UDPHeaderSize + len(payload)
	buffer, ip := a.appendIPv4(buffer, ProtocolUDP, length)
	udp := ip[IPv4HeaderSize:]
	byteOrder.PutUint16(udp, sourcePort)
	byteOrder.PutUint16(udp[2:], destinationPort)
	byteOrder.PutUint16(udp[4:], uint16(length))
	copy(udp[UDPHeaderSize:], payload)
	setChecksum(udp, udpChecksumOffset, sumPseudoHeader(ip, length))
	return buffer
}

// AppendTCP appends a frame with a copy of segment, which gets other ports and a new checksum.
func (a *Addresses) AppendTCP(buffer []byte, sourcePort, destinationPort uint16, segment []byte) []byte {
	buffer, ip := a.appendIPv4(buffer, ProtocolTCP, len(segment))
	tcp := ip[IPv4HeaderSize:]
	copy(tcp, segment)
	byteOrder.PutUint16(tcp, sourcePort)
	byteOrder.PutUint16(tcp[2:], destinationPort)
	setChecksum(tcp, tcpChecksumOffset, sumPseudoHeader(ip, len(tcp)))
	return buffer
}

// AppendEchoReply appends the frame that answers the ICMP message echoRequest.
func (a *Addresses) AppendEchoReply(buffer, echoRequest []byte) []byte {
	buffer, ip := a.appendIPv4(buffer, ProtocolICMP, len(echoRequest))
	icmp := ip[IPv4HeaderSize:]
	copy(icmp, echoRequest)
	icmp[0] = ICMPEchoReply
	setChecksum(icmp, icmpChecksumOffset, 0)
	return buffer
}

// AppendFragmentationNeeded appends the ICMP error which says that frame, described by header, exceeds mtu.
func (a *Addresses) AppendFragmentationNeeded(buffer, frame []byte, header *Header, mtu int) []byte {
	return a.appendUnreachable(buffer, frame, header, icmpFragmentationNeeded, mtu)
}

// AppendUnreachable appends the ICMP error which says that frame, described by header, has no destination.
func (a *Addresses) AppendUnreachable(buffer, frame []byte, header *Header, code uint8) []byte {
	return a.appendUnreachable(buffer, frame, header, code, 0)
}

func (a *Addresses) appendUnreachable(buffer, frame []byte, header *Header, code uint8, mtu int) []byte {
	quoted := frame[EthernetHeaderSize:min(header.End, header.TransportOffset+quotedPayloadSize)]
	buffer, ip := a.appendIPv4(buffer, ProtocolICMP, ICMPHeaderSize+len(quoted))
	icmp := ip[IPv4HeaderSize:]
	icmp[0], icmp[1] = ICMPDestinationUnreachable, code
	byteOrder.PutUint16(icmp[6:], uint16(mtu))
	copy(icmp[ICMPHeaderSize:], quoted)
	setChecksum(icmp, icmpChecksumOffset, 0)
	return buffer
}

// appendIPv4 appends a frame whose IP payload is payloadLength zeros, and also returns its IP packet.
func (a *Addresses) appendIPv4(buffer []byte, protocol uint8, payloadLength int) (extended, ip []byte) {
	buffer = appendEthernetHeader(buffer, a.SourceMAC, a.DestinationMAC, etherTypeIPv4)
	extended = append(buffer, make([]byte, IPv4HeaderSize+payloadLength)...)
	ip = extended[len(buffer):]
	ip[0] = 4<<4 | IPv4HeaderSize/4
	ip[ipTTLOffset], ip[ipProtocolOffset] = defaultTTL, protocol
	copy(ip[ipSourceOffset:], a.SourceIP[:])
	copy(ip[ipDestinationOffset:], a.DestinationIP[:])
	setIPv4Length(ip[:IPv4HeaderSize], payloadLength)
	return extended, ip
}

func appendEthernetHeader(buffer []byte, sourceMAC, destinationMAC [6]byte, etherType uint16) []byte {
	buffer = append(append(buffer, destinationMAC[:]...), sourceMAC[:]...)
	return byteOrder.AppendUint16(buffer, etherType)
}
