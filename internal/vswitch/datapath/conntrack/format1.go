package conntrack

import (
	"encoding/binary"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// The record of format 1 of the connection file. Its integers have the host's byte order.
const (
	format1Magic        = "fabric-conntrack 1 "
	format1RecordSize   = 56
	format1ExpiryOffset = 32
	format1StateOffset  = 36
)

// The state of format 1 records what each end has sent.
const (
	format1InitiatorSent = 1 << iota
	format1ResponderSent
	format1InitiatorFinished
	format1ResponderFinished
	format1WasReset

	format1BothSent     = format1InitiatorSent | format1ResponderSent
	format1BothFinished = format1InitiatorFinished | format1ResponderFinished
)

// Format1KeySize is the size of a key in files and messages of format 1.
const Format1KeySize = 29

// DecodeFormat1Entry converts an encoded key and a state. It leaves ExpiresIn zero.
func DecodeFormat1Entry(key []byte, order binary.ByteOrder, state uint8) Entry {
	tuple := packet.Tuple{
		SourceIP: [4]byte(key[16:]), DestinationIP: [4]byte(key[20:]),
		SourcePort: order.Uint16(key[24:]), DestinationPort: order.Uint16(key[26:]), Protocol: key[28],
	}
	entry := Entry{Key: NewKey(order.Uint64(key), order.Uint64(key[8:]), &tuple), IsReplied: state&format1BothSent == format1BothSent}
	switch {
	case tuple.Protocol != packet.ProtocolTCP:
		return entry
	case state&format1WasReset != 0:
		entry.TCPState = TCPClosed
	case state&format1BothFinished == format1BothFinished:
		entry.TCPState = TCPTimeWait
	case !entry.IsReplied:
		entry.TCPState = TCPSYNSent
	case state&format1BothFinished != 0:
		entry.TCPState = TCPCloseWait
	default:
		entry.TCPState = TCPEstablished
	}
	entry.TCPOptions = [2]TCPOptions{unknownOptions, unknownOptions}
	return entry
}

// AppendFormat1 appends the key, in network byte order, and the state. It requires IPv4 addresses.
func (e *Entry) AppendFormat1(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, e.SourcePortID)
	buffer = binary.BigEndian.AppendUint64(buffer, e.DestinationPortID)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(e.SourceIP.low))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(e.DestinationIP.low))
	var ports uint32 // Format 1 has no ports for other protocols.
	if e.Protocol == packet.ProtocolTCP || e.Protocol == packet.ProtocolUDP || e.Protocol == packet.ProtocolICMP {
		ports = uint32(e.SourcePort)<<16 | uint32(e.DestinationPort)
	}
	return append(binary.BigEndian.AppendUint32(buffer, ports), e.Protocol, e.getFormat1State())
}

func (e *Entry) getFormat1State() uint8 {
	switch {
	case e.TCPState == TCPClosed:
		return format1WasReset
	case e.TCPState.isClosed():
		return format1BothSent | format1BothFinished
	case e.IsReplied:
		return format1BothSent
	default:
		return format1InitiatorSent
	}
}

// convertFormat1 sets a zeroed record from one of format 1.
func (r *record) convertFormat1(encoded []byte) {
	entry := DecodeFormat1Entry(encoded, binary.NativeEndian, encoded[format1StateOffset])
	r.key = entry.Key
	r.adoptEntry(&entry, 0)
	r.expiresAt.Store(binary.NativeEndian.Uint32(encoded[format1ExpiryOffset:]))
}
