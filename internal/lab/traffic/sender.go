package traffic

import (
	"cmp"
	"net/netip"
	"slices"
	"sync/atomic"

	"norvale.example/fabric/internal/lab/clock"
	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/udpbatch"
)

// batchCount bounds the number of batches by which a sender can lag behind the generator.
const batchCount = 16

// A localHost is a host whose switch runs on this shard.
type localHost struct {
	sender           *sender
	syntheticAddress netip.AddrPort
	burst            []recordedFlow
}

// queuePackets sends one packet of each of flows at the end of the current tick.
func (host *localHost) queuePackets(flows ...recordedFlow) {
	for _, f := range flows {
		host.sender.nextBatch = append(host.sender.nextBatch, queuedPacket{f, host.syntheticAddress})
	}
}

// releaseBurst sends the packets of each flow back to back, as a guest's socket would.
func (host *localHost) releaseBurst() {
	slices.SortStableFunc(host.burst, func(a, b recordedFlow) int { return cmp.Compare(a.recordIndex, b.recordIndex) })
	host.queuePackets(host.burst...)
	host.burst = host.burst[:0]
}

type queuedPacket struct {
	recordedFlow
	switchAddress netip.AddrPort
}

// A sender records and injects the packets of some hosts, on its own goroutine and socket.
type sender struct {
	socket        *udpbatch.Socket
	writer        *history.Writer
	injectedCount atomic.Uint64
	// nextBatch belongs to the generator's goroutine.
	nextBatch            []queuedPacket
	batches, freeBatches chan []queuedPacket
}

func newSender(socket *udpbatch.Socket, writer *history.Writer) *sender {
	s := &sender{socket: socket, writer: writer, batches: make(chan []queuedPacket, batchCount), freeBatches: make(chan []queuedPacket, batchCount)}
	for range batchCount - 1 {
		s.freeBatches <- nil
	}
	return s
}

func (s *sender) submitBatch() {
	if len(s.nextBatch) > 0 {
		s.batches <- s.nextBatch
		s.nextBatch = <-s.freeBatches
	}
}

// sendBatches runs until s.batches is closed, and returns the first error.
func (s *sender) sendBatches() (err error) {
	var payloadBuffer [maxPayloadSize]byte
	var datagramBuffer []byte
	for batch := range s.batches {
		for index := range batch {
			packet := &batch[index]
			packetID := s.writer.AddInjection(history.Injection{At: clock.Now(), Flow: packet.recordIndex})
			content := payload{flowOrigin: packet.flowOrigin, packetID: packetID, senderPortID: packet.datagram.PortID, isReply: packet.isReply}
			content.attachTo(&packet.datagram.Packet, &payloadBuffer)
			datagramBuffer = packet.datagram.Append(datagramBuffer[:0])
			err = cmp.Or(err, s.socket.Queue(datagramBuffer, packet.switchAddress))
		}
		err = cmp.Or(err, s.socket.Flush())
		s.injectedCount.Add(uint64(len(batch)))
		s.freeBatches <- batch[:0]
	}
	return err
}
