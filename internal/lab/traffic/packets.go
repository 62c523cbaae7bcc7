package traffic

import (
	"net/netip"
	"time"

	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/synthetic"
)

const (
	maxBurstSize = 64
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

func (driver *Driver) emitPacket(f *flow, host int32) {
	if f.reply != nil {
		driver.hosts[f.reply.host].queuePackets(*f.reply)
		f.reply.datagram.TCPFlags = synthetic.FlagACK
	}
	if driver.hosts[host] == nil {
		return
	}
	datagram, ok := buildDatagram(f)
	if !ok {
		return
	}
	recorded := recordedFlow{flowOrigin: f.flowOrigin, datagram: datagram, host: host, recordIndex: f.recordIndex}
	if !f.isRecorded || f.recordedHost != host {
		driver.recordFlow(&recorded)
		f.isRecorded, f.recordedHost, f.recordIndex = true, host, recorded.recordIndex
	}
	if f.isProbe() {
		driver.hosts[host].queuePackets(recorded)
	} else {
		driver.addToBurst(recorded)
	}
}

func (driver *Driver) addToBurst(f recordedFlow) {
	host := driver.hosts[f.host]
	if host.burst = append(host.burst, f); len(host.burst) == maxBurstSize {
		host.releaseBurst()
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

func (driver *Driver) recordFlow(f *recordedFlow) {
	packet := &f.datagram.Packet
	header := history.Header{
		SourcePortID: f.datagram.PortID, SourceMAC: packet.SourceMAC, SourceIP: packet.SourceIP.As4(), DestinationIP: packet.DestinationIP.As4(),
		Protocol: uint8(packet.Protocol), SourcePort: packet.SourcePort, DestinationPort: packet.DestinationPort,
	}
	if packet.EchoReply {
		header.SourcePort, header.DestinationPort = 0, packet.SourcePort
	}
	f.recordIndex = driver.config.Writer.AddFlow(history.Flow{Header: header, Host: uint32(f.host), Index: f.index, Kind: f.kind, IsReply: f.isReply})
}

func (driver *Driver) handleDelivery(data []byte, source netip.AddrPort, arrival time.Duration) {
	host, isSwitch := driver.hostsByAddress[source]
	if !isSwitch {
		return
	}
	// A malformed datagram has no payload, so it is recorded as corrupt.
	datagram, _ := synthetic.Parse(data)
	received, isIntact := parsePayload(&datagram.Packet)
	if !isIntact && isGatewayReply(&datagram) {
		return
	}
	driver.config.Writer.AddDelivery(history.Delivery{
		At: arrival, Packet: received.packetID, PortID: datagram.PortID, Version: datagram.Version,
		Host: uint32(host), DestinationMAC: datagram.DestinationMAC, IsCorrupt: !isIntact,
	})
	driver.deliveredCount.Add(1)
	if isIntact && !received.isReply && driver.generator.now < driver.generator.traffic.Duration.Duration() {
		driver.answerPacket(received, &datagram, host)
	}
}

// isGatewayReply reports whether datagram is the switch's own answer to a ping of the gateway.
func isGatewayReply(datagram *synthetic.Datagram) bool {
	request := datagram.BuildReply()
	sent, isIntact := parsePayload(&request)
	return datagram.EchoReply && isIntact && !sent.isReply && sent.senderPortID == datagram.PortID
}

// answerPacket makes the receiving port answer a sample of packets, and all later packets of a
// bidirectional probe.
func (driver *Driver) answerPacket(received payload, datagram *synthetic.Datagram, host int32) {
	buildReply := func() recordedFlow {
		reply := recordedFlow{flowOrigin: received.flowOrigin, host: host, isReply: true}
		reply.datagram = synthetic.Datagram{PortID: datagram.PortID, Packet: datagram.BuildReply()}
		driver.recordFlow(&reply)
		return reply
	}
	if received.isProbe() {
		if f := driver.generator.findBidirectionalFlow(received.flowOrigin, datagram.SourcePort); f != nil && f.reply == nil {
			f.reply = new(buildReply())
		}
	} else if driver.deliveredCount.Load()%replyInterval == 0 {
		driver.addToBurst(buildReply())
	}
}
