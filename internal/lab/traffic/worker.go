package traffic

import (
	"cmp"
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/lab/clock"
	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/synthetic"
	"norvale.example/fabric/internal/lab/udpbatch"
)

const (
	tickInterval = time.Millisecond
	maxBurstSize = 32
	// The receiver answers one in replyInterval of the delivered packets that are not probes.
	replyInterval = 16
)

// placeholderMAC is the destination of a frame that is addressed only by IP.
var placeholderMAC = [6]byte{2, 0, 0, 0, 0, 1}

// A recordedFlow is a flow that has a number in the history.
type recordedFlow struct {
	flowOrigin
	datagram    synthetic.Datagram
	host        int32
	recordIndex uint32
	isReply     bool
}

// A worker injects and receives the packets of some hosts, on one goroutine and one socket.
type worker struct {
	socket    *udpbatch.Socket
	writer    *history.Writer
	generator *generator
	// switchAddresses is indexed by host, and is valid only for the worker's hosts.
	switchAddresses []netip.AddrPort
	hostsByAddress  map[netip.AddrPort]int32
	// bursts holds the queued packets of each host. burstSlots[i] lists the hosts whose burst is
	// sent in each tick whose index modulo len(burstSlots) is i.
	bursts     [][]recordedFlow
	burstSlots [][]int32

	injectedCount, deliveredCount atomic.Uint64
	payloadBuffer                 [maxPayloadSize]byte
	datagramBuffer                []byte
	sendErr                       error
}

// sendPackets runs the generator for duration from origin. After a delay it catches up, so the
// sequence of packets does not depend on the machine's load.
func (w *worker) sendPackets(ctx context.Context, origin, duration time.Duration) error {
	for tick := 0; w.generator.now < duration && ctx.Err() == nil; tick++ {
		time.Sleep(origin + w.generator.now - clock.Now())
		if err := w.socket.Drain(w.handleDelivery); err != nil {
			return err
		}
		w.generator.advanceTime(min(w.generator.now+tickInterval, duration))
		for slot, hosts := range w.burstSlots {
			if slot == tick%len(w.burstSlots) || w.generator.now == duration {
				w.injectBursts(hosts...)
			}
		}
		if err := cmp.Or(w.sendErr, w.socket.Flush()); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (w *worker) emitPacket(f *flow, host int32) {
	if f.reply != nil {
		w.injectPacket(f.reply)
	}
	if !w.switchAddresses[host].IsValid() {
		return
	}
	datagram, ok := buildDatagram(f)
	if !ok {
		return
	}
	recorded := recordedFlow{flowOrigin: f.flowOrigin, datagram: datagram, host: host, recordIndex: f.recordIndex}
	if !f.isRecorded || f.recordedHost != host {
		w.recordFlow(&recorded)
		f.isRecorded, f.recordedHost, f.recordIndex = true, host, recorded.recordIndex
	}
	if f.isProbe() {
		w.injectPacket(&recorded)
	} else {
		w.queuePacket(recorded)
	}
}

func (w *worker) queuePacket(f recordedFlow) {
	if w.bursts[f.host] = append(w.bursts[f.host], f); len(w.bursts[f.host]) == maxBurstSize {
		w.injectBursts(f.host)
	}
}

func (w *worker) injectBursts(hosts ...int32) {
	for _, host := range hosts {
		for index := range w.bursts[host] {
			w.injectPacket(&w.bursts[host][index])
		}
		w.bursts[host] = w.bursts[host][:0]
	}
}

// buildDatagram fails while the creation of one of the flow's ports is still in progress.
func buildDatagram(f *flow) (datagram synthetic.Datagram, ok bool) {
	source, destination := f.source.Identity.Load(), &synthetic.Identity{MAC: placeholderMAC, IP: f.destinationIP}
	if f.destination != nil {
		destination = f.destination.Identity.Load()
	}
	if source == nil || destination == nil {
		return datagram, false
	}
	datagram = synthetic.Datagram{PortID: source.ID, Packet: synthetic.Packet{
		SourceMAC: source.MAC, DestinationMAC: destination.MAC, SourceIP: source.IP, DestinationIP: destination.IP,
		Protocol: synthetic.Protocol(f.protocol), SourcePort: f.sourcePort, TCPFlags: synthetic.FlagSYN,
	}}
	if datagram.Protocol != synthetic.ICMP {
		datagram.DestinationPort = f.destinationPort
	}
	if f.hasSent {
		datagram.TCPFlags = synthetic.FlagACK
	}
	return datagram, true
}

func (w *worker) recordFlow(f *recordedFlow) {
	packet := &f.datagram.Packet
	header := history.Header{
		SourcePortID: f.datagram.PortID, SourceMAC: packet.SourceMAC, SourceIP: packet.SourceIP.As4(), DestinationIP: packet.DestinationIP.As4(),
		Protocol: uint8(packet.Protocol), SourcePort: packet.SourcePort, DestinationPort: packet.DestinationPort,
	}
	if packet.EchoReply {
		header.SourcePort, header.DestinationPort = 0, packet.SourcePort
	}
	f.recordIndex = w.writer.AddFlow(history.Flow{Header: header, Host: uint32(f.host), Index: f.index, Kind: f.kind, IsReply: f.isReply})
}

func (w *worker) injectPacket(f *recordedFlow) {
	packetID := w.writer.AddInjection(history.Injection{At: clock.Now(), Flow: f.recordIndex})
	payload{flowOrigin: f.flowOrigin, packetID: packetID, senderPortID: f.datagram.PortID, isReply: f.isReply}.attachTo(&f.datagram.Packet, &w.payloadBuffer)
	w.datagramBuffer = f.datagram.Append(w.datagramBuffer[:0])
	w.sendErr = cmp.Or(w.sendErr, w.socket.Queue(w.datagramBuffer, w.switchAddresses[f.host]))
	w.injectedCount.Add(1)
	f.datagram.TCPFlags = synthetic.FlagACK
}

func (w *worker) handleDelivery(data []byte, source netip.AddrPort, arrival time.Duration) {
	host, isSwitch := w.hostsByAddress[source]
	if !isSwitch {
		return
	}
	// A malformed datagram has no payload, so it is recorded as corrupt.
	datagram, _ := synthetic.Parse(data)
	received, isIntact := parsePayload(&datagram.Packet)
	w.writer.AddDelivery(history.Delivery{
		At: arrival, Packet: received.packetID, PortID: datagram.PortID, Version: datagram.Version,
		Host: uint32(host), DestinationMAC: datagram.DestinationMAC, IsCorrupt: !isIntact,
	})
	w.deliveredCount.Add(1)
	if isIntact && !received.isReply && w.generator.now < w.generator.traffic.Duration.Duration() {
		w.answerPacket(received, &datagram, host)
	}
}

// answerPacket makes the receiving port answer a sample of packets, and all later packets of a
// bidirectional probe.
func (w *worker) answerPacket(received payload, datagram *synthetic.Datagram, host int32) {
	buildReply := func() recordedFlow {
		reply := recordedFlow{flowOrigin: received.flowOrigin, host: host, isReply: true}
		reply.datagram = synthetic.Datagram{PortID: datagram.PortID, Packet: datagram.BuildReply()}
		w.recordFlow(&reply)
		return reply
	}
	if received.isProbe() {
		if f := w.generator.findBidirectionalFlow(received.flowOrigin, datagram.SourcePort); f != nil && f.reply == nil {
			f.reply = new(buildReply())
		}
	} else if w.deliveredCount.Load()%replyInterval == 0 {
		w.queuePacket(buildReply())
	}
}
