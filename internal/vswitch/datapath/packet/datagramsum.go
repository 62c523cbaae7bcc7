package packet

import "math"

// A DatagramSum verifies the transport checksum and the UDP length of a fragmented datagram, without keeping its fragments.
type DatagramSum struct {
	// sum covers the pseudo-header without its length, and the fragments so far.
	sum uint16
	// coveredLength is the UDP length, or math.MaxUint16 for another protocol. payloadLength is 0 until the last fragment.
	coveredLength, payloadLength uint16
	protocol                     uint8
	hasChecksum                  bool
}

// NewDatagramSum starts with the first fragment.
func NewDatagramSum(frame []byte, header *Header) DatagramSum {
	s := DatagramSum{coveredLength: math.MaxUint16, protocol: header.Protocol}
	switch transport := frame[header.TransportOffset:]; header.Protocol {
	case ProtocolUDP:
		s.coveredLength, s.hasChecksum = byteOrder.Uint16(transport[udpLengthOffset:]), byteOrder.Uint16(transport[udpChecksumOffset:]) != 0
	case ProtocolTCP, ProtocolICMP:
		s.hasChecksum = true
	}
	if header.Protocol != ProtocolICMP {
		s.sum = sumPseudoHeader(frame[EthernetHeaderSize:], 0)
	}
	return s.Add(frame, header)
}

// Add returns s with a fragment that overlaps no earlier one.
func (s DatagramSum) Add(frame []byte, header *Header) DatagramSum {
	payload := frame[header.TransportOffset:header.End]
	if header.MoreFragments {
		payload = payload[:len(payload)&^(fragmentUnit-1)]
	} else {
		s.payloadLength = uint16(header.FragmentOffset + len(payload))
	}
	if coveredSize := int(s.coveredLength) - header.FragmentOffset; s.hasChecksum && coveredSize > 0 {
		s.sum = sumWords(payload[:min(len(payload), coveredSize)], s.sum)
	}
	return s
}

// IsValid requires all fragments. It is false only if a receiver would discard the datagram.
func (s DatagramSum) IsValid() bool {
	sum := uint64(s.sum)
	if s.protocol != ProtocolICMP {
		sum += uint64(min(s.coveredLength, s.payloadLength))
	}
	isTruncated := s.protocol == ProtocolUDP && s.payloadLength < s.coveredLength
	return !isTruncated && (!s.hasChecksum || foldSum(sum) == math.MaxUint16)
}
