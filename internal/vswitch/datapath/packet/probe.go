package packet

import (
	"math"
	"time"
)

const (
	probeFormatVersion = 1
	probeSize          = 14
	probeStatusSize    = 8
	probeItemSize      = 20
	// MinProbeLength is the IP length of a probe without a status and without padding.
	MinProbeLength = IPv4HeaderSize + UDPHeaderSize + TunnelHeaderSize + probeSize
	// MaxProbeItemCount keeps a probe within the 576 bytes that fit every path.
	MaxProbeItemCount = (576 - MinProbeLength - probeStatusSize) / probeItemSize

	probeRequest = 0
	probeReply   = 1
)

// The flags of a ProbeStatus.
const (
	probeHasStatus = 1 << iota
	probeIsServingGateway
	probeIsNotification
)

// A Probe tests the path between two switches. It is the payload of a control packet whose port ids are 0: the format
// version, the type, Length, ID, ReplyPort and the status, big-endian. A receiver ignores the rest, so later fields need no new version.
type Probe struct {
	IsReply bool
	// Length is the IP length to which a request is padded with zeros. A reply repeats the fields, and has no padding.
	Length uint16
	ID     uint64
	// ReplyPort is the tunnel port of the requesting switch, or of the one that sends a notification.
	ReplyPort uint16
	// Status is nil in a measurement of the path MTU, and in a reply of release 0.3.0.
	Status *ProbeStatus
}

// A ProbeStatus has the same size in a request and in its reply: flags, ClusterTag, Interval in milliseconds,
// the number of items and the items, of 1, 3, 2, 2 and 20 bytes each.
type ProbeStatus struct {
	// IsServingGateway is set in the reply of a gateway that forwards.
	IsServingGateway bool
	// IsNotification marks a reply to no request. It asks its receiver for a request, and is no proof of anything.
	IsNotification bool
	ClusterTag     uint32
	// Interval is the requester's time between two probes. In a reply, it is the least that the responder permits.
	Interval time.Duration
	Items    []ProbeItem
}

// An ItemKey names a value that a switch knows about one of its ports, such as its claim of the virtual IP SubjectID.
type ItemKey struct{ SubjectID, PortID uint64 }

// A ProbeItem asks for a value in a request, and has it in the reply.
type ProbeItem struct {
	ItemKey
	Value uint32
}

// IsProbe reports whether the payload after h is a Probe.
func (h TunnelHeader) IsProbe() bool {
	return h.IsControl && h.SourcePortID == 0 && h.DestinationPortID == 0
}

// Encode returns the UDP payload, the tunnel header included. It requires Length >= MinProbeLength.
func (p Probe) Encode() []byte {
	paddedSize, messageType := int(p.Length)-IPv4HeaderSize-UDPHeaderSize, byte(probeRequest)
	if p.IsReply {
		paddedSize, messageType = 0, probeReply
	}
	datagram := make([]byte, TunnelHeaderSize, max(paddedSize, TunnelHeaderSize+probeSize+probeStatusSize))
	TunnelHeader{IsControl: true}.Encode(datagram)
	datagram = byteOrder.AppendUint16(append(datagram, probeFormatVersion, messageType), p.Length)
	datagram = byteOrder.AppendUint16(byteOrder.AppendUint64(datagram, p.ID), p.ReplyPort)
	if p.Status != nil {
		datagram = p.Status.appendTo(datagram)
	}
	return datagram[:max(len(datagram), paddedSize)]
}

func (s *ProbeStatus) appendTo(buffer []byte) []byte {
	flags := uint32(probeHasStatus)
	if s.IsServingGateway {
		flags |= probeIsServingGateway
	}
	if s.IsNotification {
		flags |= probeIsNotification
	}
	buffer = byteOrder.AppendUint32(buffer, flags<<24|s.ClusterTag)
	buffer = byteOrder.AppendUint16(buffer, uint16(min(s.Interval.Milliseconds(), math.MaxUint16)))
	buffer = byteOrder.AppendUint16(buffer, uint16(len(s.Items)))
	for _, item := range s.Items {
		buffer = byteOrder.AppendUint32(byteOrder.AppendUint64(byteOrder.AppendUint64(buffer, item.SubjectID), item.PortID), item.Value)
	}
	return buffer
}

// ParseProbe parses the payload of a tunnel packet for which IsProbe is true. The result does not refer to message.
func ParseProbe(message []byte) (probe Probe, ok bool) {
	if len(message) < probeSize || message[0] != probeFormatVersion || message[1] > probeReply {
		return Probe{}, false
	}
	probe = Probe{
		IsReply: message[1] == probeReply, Length: byteOrder.Uint16(message[2:]),
		ID: byteOrder.Uint64(message[4:]), ReplyPort: byteOrder.Uint16(message[12:]),
	}
	if rest := message[probeSize:]; len(rest) > 0 && rest[0]&probeHasStatus != 0 {
		if probe.Status = parseProbeStatus(rest); probe.Status == nil {
			return Probe{}, false
		}
	}
	return probe, probe.Length >= MinProbeLength
}

func parseProbeStatus(message []byte) *ProbeStatus {
	if len(message) < probeStatusSize {
		return nil
	}
	itemCount, items := int(byteOrder.Uint16(message[6:])), message[probeStatusSize:]
	if itemCount > MaxProbeItemCount || len(items) < itemCount*probeItemSize {
		return nil
	}
	status := &ProbeStatus{
		IsServingGateway: message[0]&probeIsServingGateway != 0, IsNotification: message[0]&probeIsNotification != 0,
		ClusterTag: byteOrder.Uint32(message) & (1<<24 - 1), Interval: time.Duration(byteOrder.Uint16(message[4:])) * time.Millisecond,
	}
	for ; len(status.Items) < itemCount; items = items[probeItemSize:] {
		status.Items = append(status.Items, ProbeItem{ItemKey{byteOrder.Uint64(items), byteOrder.Uint64(items[8:])}, byteOrder.Uint32(items[16:])})
	}
	return status
}
