package packet

const (
	probeFormatVersion = 1
	probeSize          = 14
	// MinProbeLength is the IP length of a probe without padding.
	MinProbeLength = IPv4HeaderSize + UDPHeaderSize + TunnelHeaderSize + probeSize

	probeRequest = 0
	probeReply   = 1
)

// A Probe tests the path between two switches. It is the payload of a control packet whose port ids are 0: the format
// version, the type, Length, ID and ReplyPort, big-endian. A receiver ignores the rest, so later fields need no new version.
type Probe struct {
	IsReply bool
	// Length is the IP length of the request, which is padded with zeros. A reply repeats the fields, and has no padding.
	Length uint16
	ID     uint64
	// ReplyPort is the tunnel port of the requesting switch.
	ReplyPort uint16
}

// IsProbe reports whether the payload after h is a Probe.
func (h TunnelHeader) IsProbe() bool {
	return h.IsControl && h.SourcePortID == 0 && h.DestinationPortID == 0
}

// Encode returns the UDP payload, the tunnel header included. It requires Length >= MinProbeLength.
func (p Probe) Encode() []byte {
	length, messageType := int(p.Length), byte(probeRequest)
	if p.IsReply {
		length, messageType = MinProbeLength, probeReply
	}
	datagram := make([]byte, length-IPv4HeaderSize-UDPHeaderSize)
	TunnelHeader{IsControl: true}.Encode(datagram)
	message := datagram[TunnelHeaderSize:]
	message[0], message[1] = probeFormatVersion, messageType
	byteOrder.PutUint16(message[2:], p.Length)
	byteOrder.PutUint64(message[4:], p.ID)
	byteOrder.PutUint16(message[12:], p.ReplyPort)
	return datagram
}

// ParseProbe parses the payload of a tunnel packet for which IsProbe is true.
func ParseProbe(message []byte) (probe Probe, ok bool) {
	if len(message) < probeSize || message[0] != probeFormatVersion || message[1] > probeReply {
		return Probe{}, false
	}
	probe = Probe{
		IsReply: message[1] == probeReply, Length: byteOrder.Uint16(message[2:]),
		ID: byteOrder.Uint64(message[4:]), ReplyPort: byteOrder.Uint16(message[12:]),
	}
	return probe, probe.Length >= MinProbeLength
}
