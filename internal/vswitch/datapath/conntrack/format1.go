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

// decodeFormat1Entry converts the key and the state of a record. It leaves ExpiresIn zero.
func decodeFormat1Entry(encoded []byte) Entry {
	order, state := binary.NativeEndian, encoded[format1StateOffset]
	tuple := packet.Tuple{
		SourceIP: packet.MapIPv4([4]byte(encoded[16:])), DestinationIP: packet.MapIPv4([4]byte(encoded[20:])),
		SourcePort: order.Uint16(encoded[24:]), DestinationPort: order.Uint16(encoded[26:]), Protocol: encoded[28],
	}
	entry := Entry{Key: NewKey(order.Uint64(encoded), order.Uint64(encoded[8:]), &tuple), IsReplied: state&format1BothSent == format1BothSent}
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

// convertFormat1 sets a zeroed record from one of format 1.
func (r *record) convertFormat1(encoded []byte) {
	entry := decodeFormat1Entry(encoded)
	r.key = entry.Key
	r.adoptEntry(&entry, 0)
	r.expiresAt.Store(binary.NativeEndian.Uint32(encoded[format1ExpiryOffset:]))
}
