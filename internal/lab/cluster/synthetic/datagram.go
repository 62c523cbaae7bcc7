// Package synthetic encodes and exchanges the datagrams of a switch's synthetic ports. It shares
// no code with the data path, so that each verifies the other.
package synthetic

import (
	"encoding/binary"
	"errors"
	"net/netip"
)

// A Protocol is an IP protocol number.
type Protocol uint8

// Values of Protocol.
const (
	ICMP Protocol = 1
	TCP  Protocol = 6
	UDP  Protocol = 17
)

// Bits of Packet.TCPFlags.
const (
	FlagSYN uint8 = 0x02
	FlagACK uint8 = 0x10
)

const (
	prefixSize         = 16
	ethernetHeaderSize = 14
	ipHeaderSize       = 20
	tcpHeaderSize      = 20
	// shortHeaderSize is the size of a UDP header and of an ICMP echo header.
	shortHeaderSize = 8

	etherTypeIPv4       = 0x0800
	ipVersionAndLength  = 0x45
	icmpTypeEchoReply   = 0
	icmpTypeEchoRequest = 8
)

// ErrMalformed means that a datagram does not hold a packet of the kind that Append writes.
var ErrMalformed = errors.New("synthetic datagram holds no complete IPv4 TCP, UDP or ICMP packet")

// A Packet is an Ethernet frame with an IPv4 TCP, UDP or ICMP echo packet.
type Packet struct {
	SourceMAC, DestinationMAC [6]byte
	SourceIP, DestinationIP   netip.Addr
	Protocol                  Protocol
	// For ICMP, SourcePort is the echo identifier and DestinationPort is unused.
	SourcePort, DestinationPort uint16
	TCPFlags                    uint8
	Sequence, Acknowledgment    uint32
	EchoReply                   bool
	Payload                     []byte
}

// A Datagram is a packet that a port sends (Version is 0) or that a table version delivered to it.
type Datagram struct {
	PortID, Version uint64
	Packet
}

// BuildReply returns the packet with which the receiver of packet would answer it.
func (packet Packet) BuildReply() Packet {
	packet.SourceMAC, packet.DestinationMAC = packet.DestinationMAC, packet.SourceMAC
	packet.SourceIP, packet.DestinationIP = packet.DestinationIP, packet.SourceIP
	if packet.Protocol == ICMP {
		packet.EchoReply = true
		return packet
	}
	packet.SourcePort, packet.DestinationPort = packet.DestinationPort, packet.SourcePort
	if packet.Protocol == TCP {
		packet.TCPFlags |= FlagACK
	}
	return packet
}

// Append appends the datagram's encoding, with valid checksums, to buffer.
func (datagram Datagram) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, datagram.PortID)
	buffer = binary.BigEndian.AppendUint64(buffer, datagram.Version)
	buffer = append(append(buffer, datagram.DestinationMAC[:]...), datagram.SourceMAC[:]...)
	buffer = binary.BigEndian.AppendUint16(buffer, etherTypeIPv4)

	ipOffset := len(buffer)
	sourceIP, destinationIP := datagram.SourceIP.As4(), datagram.DestinationIP.As4()
	const dontFragment, timeToLive = 0x40, 64
	buffer = append(buffer, ipVersionAndLength, 0, 0, 0, 0, 0, dontFragment, 0, timeToLive, byte(datagram.Protocol), 0, 0)
	buffer = append(append(buffer, sourceIP[:]...), destinationIP[:]...)
	buffer = append(buffer, make([]byte, datagram.Protocol.GetHeaderSize())...)
	buffer = append(buffer, datagram.Payload...)

	ipHeader, segment := buffer[ipOffset:ipOffset+ipHeaderSize], buffer[ipOffset+ipHeaderSize:]
	binary.BigEndian.PutUint16(ipHeader[2:], uint16(ipHeaderSize+len(segment)))
	binary.BigEndian.PutUint16(ipHeader[10:], finishChecksum(sumWords(ipHeader)))
	datagram.putTransportHeader(ipHeader, segment)
	return buffer
}

func (packet *Packet) putTransportHeader(ipHeader, segment []byte) {
	if packet.Protocol == ICMP {
		if !packet.EchoReply {
			segment[0] = icmpTypeEchoRequest
		}
		binary.BigEndian.PutUint16(segment[4:], packet.SourcePort)
		binary.BigEndian.PutUint16(segment[2:], finishChecksum(sumWords(segment)))
		return
	}
	binary.BigEndian.PutUint16(segment[0:], packet.SourcePort)
	binary.BigEndian.PutUint16(segment[2:], packet.DestinationPort)
	checksumOffset := 6
	if packet.Protocol == TCP {
		checksumOffset = 16
		binary.BigEndian.PutUint32(segment[4:], packet.Sequence)
		binary.BigEndian.PutUint32(segment[8:], packet.Acknowledgment)
		segment[12], segment[13] = tcpHeaderSize/4<<4, packet.TCPFlags
		binary.BigEndian.PutUint16(segment[14:], 0xffff)
	} else {
		binary.BigEndian.PutUint16(segment[4:], uint16(len(segment)))
	}
	pseudoHeaderSum := sumWords(ipHeader[12:]) + uint32(packet.Protocol) + uint32(len(segment))
	binary.BigEndian.PutUint16(segment[checksumOffset:], finishChecksum(pseudoHeaderSum+sumWords(segment)))
}

// Parse decodes data without verifying checksums. The payload aliases data.
func Parse(data []byte) (Datagram, error) {
	if len(data) < prefixSize+ethernetHeaderSize+ipHeaderSize {
		return Datagram{}, ErrMalformed
	}
	frame, ip := data[prefixSize:], data[prefixSize+ethernetHeaderSize:]
	protocol, ipLength := Protocol(ip[9]), int(binary.BigEndian.Uint16(ip[2:]))
	if binary.BigEndian.Uint16(frame[12:]) != etherTypeIPv4 || ip[0] != ipVersionAndLength ||
		protocol != TCP && protocol != UDP && protocol != ICMP ||
		ipLength > len(ip) || ipLength < ipHeaderSize+protocol.GetHeaderSize() {
		return Datagram{}, ErrMalformed
	}
	segment := ip[ipHeaderSize:ipLength]
	packet := Packet{
		DestinationMAC: [6]byte(frame), SourceMAC: [6]byte(frame[6:]),
		SourceIP: netip.AddrFrom4([4]byte(ip[12:])), DestinationIP: netip.AddrFrom4([4]byte(ip[16:])),
		Protocol: protocol, Payload: segment[protocol.GetHeaderSize():],
	}
	if protocol == ICMP {
		packet.EchoReply, packet.SourcePort = segment[0] == icmpTypeEchoReply, binary.BigEndian.Uint16(segment[4:])
	} else {
		packet.SourcePort, packet.DestinationPort = binary.BigEndian.Uint16(segment), binary.BigEndian.Uint16(segment[2:])
	}
	if protocol == TCP {
		packet.TCPFlags = segment[13]
		packet.Sequence, packet.Acknowledgment = binary.BigEndian.Uint32(segment[4:]), binary.BigEndian.Uint32(segment[8:])
	}
	return Datagram{PortID: binary.BigEndian.Uint64(data), Version: binary.BigEndian.Uint64(data[8:]), Packet: packet}, nil
}

// GetHeaderSize returns the size of the transport header that Append writes.
func (protocol Protocol) GetHeaderSize() int {
	if protocol == TCP {
		return tcpHeaderSize
	}
	return shortHeaderSize
}

func sumWords(data []byte) (sum uint32) {
	for ; len(data) >= 2; data = data[2:] {
		sum += uint32(binary.BigEndian.Uint16(data))
	}
	if len(data) == 1 {
		sum += uint32(data[0]) << 8
	}
	return sum
}

// finishChecksum returns the one's complement of sum. It returns zero as 0xffff, because 0 means
// "no checksum" in UDP.
func finishChecksum(sum uint32) uint16 { return ^uint16(sum % 0xffff) }
