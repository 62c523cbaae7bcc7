package traffic

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/run/udpbatch"
)

const (
	// batchCount bounds the number of batches by which a worker can lag behind the generator.
	batchCount   = 16
	maxBurstSize = 64
	// The receiver answers one in replyInterval of the delivered packets that are not probes.
	replyInterval = 16
)

// A localHost is a host whose switch runs on this shard.
type localHost struct {
	worker *worker
	burst  []queuedPacket
}

// queuePackets sends packets at the end of the current tick.
func (host *localHost) queuePackets(packets ...queuedPacket) {
	host.worker.nextBatch.packets = append(host.worker.nextBatch.packets, packets...)
}

func (host *localHost) addToBurst(packet queuedPacket) {
	if host.burst = append(host.burst, packet); len(host.burst) == maxBurstSize {
		host.releaseBurst()
	}
}

// releaseBurst sends the packets of each flow back to back, as a guest's socket would.
func (host *localHost) releaseBurst() {
	slices.SortStableFunc(host.burst, func(a, b queuedPacket) int { return cmp.Compare(a.sourcePort, b.sourcePort) })
	host.queuePackets(host.burst...)
	host.burst = host.burst[:0]
}

// A batch takes packets from the generator to a worker, and returns with the answers that the
// worker's ports may send.
type batch struct {
	packets []queuedPacket
	replies []recordedFlow
	// acknowledgedSockets are the ends to which a TCP segment with an acknowledgment was delivered.
	acknowledgedSockets []socketKey
}

// A worker injects, receives and records the packets of some hosts, on its own goroutine and socket.
type worker struct {
	socket                        *udpbatch.Socket
	writer                        *history.Writer
	addressesByHost               map[int32]netip.AddrPort
	hostsByAddress                map[netip.AddrPort]int32
	injectedCount, deliveredCount atomic.Uint64
	// nextBatch belongs to the generator's goroutine.
	nextBatch                *batch
	batches, finishedBatches chan *batch
}

func newWorker(socket *udpbatch.Socket, writer *history.Writer) *worker {
	return &worker{
		socket: socket, writer: writer, addressesByHost: map[int32]netip.AddrPort{}, hostsByAddress: map[netip.AddrPort]int32{},
		nextBatch: &batch{}, batches: make(chan *batch, batchCount), finishedBatches: make(chan *batch, 2*batchCount),
	}
}

// exchangeBatch submits nextBatch, and returns a finished batch or an empty one.
// It is valid until the next call.
func (w *worker) exchangeBatch() *batch {
	w.batches <- w.nextBatch
	select {
	case w.nextBatch = <-w.finishedBatches:
	default:
		w.nextBatch = &batch{}
	}
	return w.nextBatch
}

// processBatches runs until w.batches is closed, and returns the first error.
func (w *worker) processBatches() (err error) {
	var payloadBuffer [maxPayloadSize]byte
	var datagramBuffer []byte
	for b := range w.batches {
		for _, packet := range b.packets {
			f, datagram := packet.flow, packet.flow.datagram
			setTCPHeader(&datagram.Packet, packet.tcpFlags)
			isOpening := datagram.Protocol != synthetic.TCP || packet.tcpFlags == synthetic.FlagSYN
			packetID := w.writer.AddInjection(history.Injection{At: clock.Now(), Flow: f.recordIndex, IsContinuation: !isOpening})
			content := payload{flowOrigin: f.flowOrigin, packetID: packetID, senderPortID: datagram.PortID, isReply: f.isReply}
			content.attachTo(&datagram.Packet, &payloadBuffer)
			datagramBuffer = datagram.Append(datagramBuffer[:0])
			err = cmp.Or(err, w.socket.Queue(datagramBuffer, w.addressesByHost[f.host]))
		}
		w.injectedCount.Add(uint64(len(b.packets)))
		b.packets, b.replies, b.acknowledgedSockets = b.packets[:0], b.replies[:0], b.acknowledgedSockets[:0]
		err = cmp.Or(err, w.socket.Flush(), w.receivePackets(b))
		w.finishedBatches <- b
	}
	return err
}

// receivePackets records the packets that have arrived, and appends to b.replies.
func (w *worker) receivePackets(b *batch) error {
	return w.socket.Drain(func(data []byte, source netip.AddrPort, arrival time.Duration) {
		host, isSwitch := w.hostsByAddress[source]
		if reply := synthetic.AnswerPoll(data); reply != nil && isSwitch {
			_ = w.socket.Queue(reply, source) // The switch polls again.
			return
		}
		// A malformed datagram has no payload, so it is recorded as corrupt.
		datagram, _ := synthetic.Parse(data)
		received, isIntact := parsePayload(&datagram.Packet)
		if !isSwitch || !isIntact && isGatewayReply(&datagram) {
			return
		}
		delivery := history.Delivery{
			At: arrival, Packet: received.packetID, PortID: datagram.PortID, Version: datagram.Version,
			Host: uint32(host), DestinationMAC: datagram.DestinationMAC, IsCorrupt: !isIntact,
		}
		// Any flow leaves the fabric if its port has a public address and its destination is in no connected network.
		isTranslated := received.packetID != history.UnknownPacket && (datagram.PortID == outsideClient.ID || received.kind == history.FlowOutside)
		if isTranslated { // The checksum covers the addresses before the translation.
			delivery.SourceIP, delivery.IsCorrupt = datagram.SourceIP.As4(), false
		}
		w.writer.AddDelivery(delivery)
		if isIntact && datagram.TCPFlags&synthetic.FlagACK != 0 && (datagram.TCPFlags&synthetic.FlagSYN != 0 || received.isProbe()) {
			receiver := socketKey{datagram.PortID, datagram.SourceIP, datagram.DestinationPort, datagram.SourcePort}
			b.acknowledgedSockets = append(b.acknowledgedSockets, receiver)
		}
		isSelected := w.deliveredCount.Add(1)%replyInterval == 0 || received.isProbe()
		if isSelected && isIntact && !received.isReply && !isTranslated {
			reply := synthetic.Datagram{PortID: datagram.PortID, Packet: datagram.BuildReply()}
			b.replies = append(b.replies, recordedFlow{flowOrigin: received.flowOrigin, datagram: reply, host: host, isReply: true})
		}
	})
}

const dnsPort, dnsHeaderSize = 53, 12

var gatewayMAC = [6]byte{0x06, 0xfa, 0xb1, 0x00, 0x00, 0x01}

// isGatewayReply reports whether datagram is the switch's own answer to a ping of the gateway, or
// its DNS server's error for a payload that parses as a query. That error has no records, and the payload's first bytes as its id.
func isGatewayReply(datagram *synthetic.Datagram) bool {
	if header := datagram.Payload; datagram.Protocol == synthetic.UDP && datagram.SourcePort == dnsPort && len(header) >= dnsHeaderSize {
		isError := header[2]&0x80 != 0 && header[3]&0x0f != 0
		return datagram.SourceMAC == gatewayMAC && header[0] == payloadFormatVersion && isError && binary.BigEndian.Uint16(header[6:]) == 0
	}
	request := datagram.BuildReply()
	sent, isIntact := parsePayload(&request)
	return datagram.EchoReply && isIntact && !sent.isReply && sent.senderPortID == datagram.PortID
}
