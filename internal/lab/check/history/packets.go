package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// IP protocol numbers of Header.Protocol.
const (
	ProtocolICMP = 1
	ProtocolTCP  = 6
	ProtocolUDP  = 17
)

// A Header is the sending port and the addresses of an injected frame. For ICMP echo, SourcePort of
// a request and DestinationPort of a reply hold the identifier, and the other port is 0.
type Header struct {
	SourcePortID    uint64
	SourceMAC       [6]byte
	SourceIP        [4]byte
	DestinationIP   [4]byte
	Protocol        uint8
	SourcePort      uint16
	DestinationPort uint16
}

// A FlowKind says which part of the workload a flow belongs to.
type FlowKind uint8

// Values of Flow.Kind. Each comment gives the meaning of Flow.Index.
const (
	FlowBackground   FlowKind = iota
	FlowCrossTenant           // Addressed to a port of an unpeered tenant.
	FlowPhase                 // Index in Traffic.Phases.
	FlowProbe                 // Index in Traffic.ProbeFlows.
	FlowConfirmation          // Index of the event that changes the flow's verdict.
	FlowBoundary              // Has a wrong source address, or a port at the edge of a rule's range.
	FlowOutside               // Index in Traffic.OutsideFlows.
)

// A Flow is a sequence of equal frames injected on one host. If its source port moves, the packets
// on the new host are another Flow.
type Flow struct {
	Header
	Host    uint32
	Index   uint32
	Kind    FlowKind
	IsReply bool // The flow answers another, whose Kind and Index it has.
}

// A PacketID identifies an injected packet among all shards. The lab puts it in the payload.
type PacketID uint64

const sequenceBits = 40

// An Injection is a packet sent to a switch. At is read before it is sent.
type Injection struct {
	At   time.Duration
	Flow uint32
	// IsContinuation marks a TCP segment other than a SYN, which cannot open a connection.
	IsContinuation bool
}

// A Delivery is a packet received from a switch. At is read after it was received.
type Delivery struct {
	At             time.Duration
	Packet         PacketID
	PortID         uint64
	Version        uint64
	Host           uint32
	DestinationMAC [6]byte
	// IsCorrupt means that the frame is malformed, or that its addresses, ports or payload differ
	// from those injected.
	IsCorrupt bool
	// SourceIP is the source of a packet that passed a gateway, and otherwise zero.
	SourceIP [4]byte
}

// An AppliedKind says why a switch put a version in force.
type AppliedKind uint8

// Values of Applied.Kind.
const (
	AppliedDelta        AppliedKind = iota
	AppliedSynchronized             // The first delta of a connection.
	AppliedRestored                 // The stored table, without a controller.
)

// An Applied is a switch's report that it forwards by a version. At is its time of arrival on the switch's machine.
type Applied struct {
	At      time.Duration
	Version uint64
	Host    uint32
	Kind    AppliedKind
	// IsVolatile means that the switch has not stored the version.
	IsVolatile bool
}

// The packet file is a sequence of rows of unsigned varints. A row starts with one of these tags.
// A time is the zigzag-encoded difference from the previous time in the file.
const (
	tagFlow = iota + 1
	tagInjection
	tagDelivery
	tagApplied
	tagContinuationInjection
	tagVolatileApplied
	tagOutsideDelivery
)

var errTruncated = errors.New("truncated or malformed varint")

type packetEncoder struct {
	buffer   []byte
	lastTime time.Duration
}

func (e *packetEncoder) appendRow(values ...uint64) {
	for _, value := range values {
		e.buffer = binary.AppendUvarint(e.buffer, value)
	}
}

func (e *packetEncoder) appendTime(at time.Duration) {
	e.buffer = binary.AppendVarint(e.buffer, int64(at-e.lastTime))
	e.lastTime = at
}

func (e *packetEncoder) appendFlow(f *Flow) {
	e.appendRow(tagFlow, f.SourcePortID, packBytes(f.SourceMAC[:]), packBytes(f.SourceIP[:]), packBytes(f.DestinationIP[:]),
		uint64(f.Protocol), uint64(f.SourcePort), uint64(f.DestinationPort), uint64(f.Host), uint64(f.Index), uint64(f.Kind), packBool(f.IsReply))
}

func (e *packetEncoder) appendInjection(i Injection) {
	tag := uint64(tagInjection)
	if i.IsContinuation {
		tag = tagContinuationInjection
	}
	e.appendRow(tag, uint64(i.Flow))
	e.appendTime(i.At)
}

func (e *packetEncoder) appendDelivery(d *Delivery) {
	if d.SourceIP == [4]byte{} {
		e.appendRow(tagDelivery)
	} else {
		e.appendRow(tagOutsideDelivery, packBytes(d.SourceIP[:]))
	}
	e.appendRow(uint64(d.Packet), d.PortID, d.Version, uint64(d.Host), packBool(d.IsCorrupt), packBytes(d.DestinationMAC[:]))
	e.appendTime(d.At)
}

func (e *packetEncoder) appendApplied(a Applied) {
	tag := uint64(tagApplied)
	if a.IsVolatile {
		tag = tagVolatileApplied
	}
	e.appendRow(tag, a.Version, uint64(a.Host), uint64(a.Kind))
	e.appendTime(a.At)
}

func packBytes(data []byte) (value uint64) {
	for _, b := range data {
		value = value<<8 | uint64(b)
	}
	return value
}

func packBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

type packetDecoder struct {
	data     []byte
	lastTime time.Duration
	err      error
}

func (d *packetDecoder) skipVarint(length int) {
	if length <= 0 {
		d.err, d.data = errTruncated, nil
		return
	}
	d.data = d.data[length:]
}

func (d *packetDecoder) readValue() uint64 {
	value, length := binary.Uvarint(d.data)
	d.skipVarint(length)
	return value
}

func (d *packetDecoder) readTime() time.Duration {
	difference, length := binary.Varint(d.data)
	d.skipVarint(length)
	d.lastTime += time.Duration(difference)
	return d.lastTime
}

func (d *packetDecoder) readBytes(destination []byte) {
	var packed [8]byte
	binary.BigEndian.PutUint64(packed[:], d.readValue())
	copy(destination, packed[len(packed)-len(destination):])
}

func (d *packetDecoder) readFlow() (f Flow) {
	f.SourcePortID = d.readValue()
	d.readBytes(f.SourceMAC[:])
	d.readBytes(f.SourceIP[:])
	d.readBytes(f.DestinationIP[:])
	f.Protocol, f.SourcePort, f.DestinationPort = uint8(d.readValue()), uint16(d.readValue()), uint16(d.readValue())
	f.Host, f.Index, f.Kind, f.IsReply = uint32(d.readValue()), uint32(d.readValue()), FlowKind(d.readValue()), d.readValue() != 0
	return f
}

func (d *packetDecoder) readDelivery(hasSourceIP bool) (delivery Delivery) {
	if hasSourceIP {
		d.readBytes(delivery.SourceIP[:])
	}
	delivery.Packet, delivery.PortID, delivery.Version = PacketID(d.readValue()), d.readValue(), d.readValue()
	delivery.Host, delivery.IsCorrupt = uint32(d.readValue()), d.readValue() != 0
	d.readBytes(delivery.DestinationMAC[:])
	delivery.At = d.readTime()
	return delivery
}

// reserve is slices.Grow, except that it does not write to the added capacity, which then takes no memory until it is used.
func reserve[T any](values []T, count int) []T {
	if cap(values)-len(values) >= count {
		return values
	}
	return append(make([]T, 0, 2*len(values)+count), values...)
}

// addPackets appends one shard's packet file to h, and converts its flow indexes to indexes in h.Flows.
func (h *History) addPackets(data []byte, origin time.Duration) error {
	d := packetDecoder{data: data, lastTime: -origin}
	firstFlow := len(h.Flows)
	// Growing these slices would take longer than decoding.
	const typicalBytesPerPacket, minBytesPerReport = 24, 6
	h.Injections = reserve(h.Injections, len(data)/typicalBytesPerPacket)
	h.Deliveries = reserve(h.Deliveries, len(data)/typicalBytesPerPacket)
	h.Applied = reserve(h.Applied, len(data)/minBytesPerReport)
	for len(d.data) > 0 {
		switch tag := d.readValue(); tag {
		case tagFlow:
			h.Flows = append(h.Flows, d.readFlow())
		case tagInjection, tagContinuationInjection:
			flow := d.readValue()
			if flow >= uint64(len(h.Flows)-firstFlow) {
				return fmt.Errorf("injection refers to undefined flow=%d", flow)
			}
			h.Injections = append(h.Injections, Injection{
				Flow: uint32(firstFlow) + uint32(flow), At: d.readTime(), IsContinuation: tag == tagContinuationInjection,
			})
		case tagDelivery, tagOutsideDelivery:
			h.Deliveries = append(h.Deliveries, d.readDelivery(tag == tagOutsideDelivery))
		case tagApplied, tagVolatileApplied:
			h.Applied = append(h.Applied, Applied{
				Version: d.readValue(), Host: uint32(d.readValue()), Kind: AppliedKind(d.readValue()), At: d.readTime(),
				IsVolatile: tag == tagVolatileApplied,
			})
		default:
			return fmt.Errorf("unknown row tag=%d", tag)
		}
	}
	return d.err
}
