package traffic

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

const (
	payloadFormatVersion = 1
	checksumOffset       = 23
	// All segments have segmentSize bytes, so that one system call can send any burst.
	segmentSize    = 20 + checksumOffset + 4
	maxPayloadSize = segmentSize - 8
)

// A payload identifies a packet and its sender, because addresses are not unique. Its encoding ends
// with a checksum that also covers the header fields that a switch must not change.
type payload struct {
	flowOrigin
	packetID     history.PacketID
	senderPortID uint64
	isReply      bool
}

// attachTo sets packet.Payload to the encoding of p, which it writes to buffer.
func (p payload) attachTo(packet *synthetic.Packet, buffer *[maxPayloadSize]byte) {
	*buffer = [maxPayloadSize]byte{payloadFormatVersion, byte(p.kind)}
	if p.isReply {
		buffer[2] = 1
	}
	binary.BigEndian.PutUint32(buffer[3:], p.index)
	binary.BigEndian.PutUint64(buffer[7:], uint64(p.packetID))
	binary.BigEndian.PutUint64(buffer[15:], p.senderPortID)
	packet.Payload = buffer[:segmentSize-packet.Protocol.GetHeaderSize()]
	binary.BigEndian.PutUint32(buffer[checksumOffset:], computeChecksum(packet))
}

// parsePayload returns the payload of a delivered packet, and whether the packet is as it was sent.
func parsePayload(packet *synthetic.Packet) (p payload, isIntact bool) {
	data := packet.Payload
	if len(data) != segmentSize-packet.Protocol.GetHeaderSize() || data[0] != payloadFormatVersion {
		return payload{packetID: history.UnknownPacket}, false
	}
	return payload{
		flowOrigin:   flowOrigin{kind: history.FlowKind(data[1]), index: binary.BigEndian.Uint32(data[3:])},
		isReply:      data[2] != 0,
		packetID:     history.PacketID(binary.BigEndian.Uint64(data[7:])),
		senderPortID: binary.BigEndian.Uint64(data[15:]),
	}, binary.BigEndian.Uint32(data[checksumOffset:]) == computeChecksum(packet)
}

func computeChecksum(packet *synthetic.Packet) uint32 {
	sourceIP, destinationIP := packet.SourceIP.As4(), packet.DestinationIP.As4()
	covered := append(make([]byte, 0, 64), packet.Payload[:checksumOffset]...)
	covered = append(append(append(covered, packet.SourceMAC[:]...), sourceIP[:]...), destinationIP[:]...)
	covered = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(covered, packet.SourcePort), packet.DestinationPort)
	return uint32(xxh3.Hash(append(covered, byte(packet.Protocol))))
}
