package traffic

import (
	"cmp"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

// placeholderMAC is the destination of a frame that is addressed only by IP.
var placeholderMAC = [6]byte{2, 0, 0, 0, 0, 1}

// A recordedFlow is a flow that has a number in the history. It is immutable.
type recordedFlow struct {
	flowOrigin
	datagram    synthetic.Datagram
	host        int32
	recordIndex uint32
	isReply     bool
}

// A queuedPacket is one packet of a flow.
type queuedPacket struct {
	flow *recordedFlow
	// sourcePort groups the packets of a flow within a burst.
	sourcePort uint16
	tcpFlags   uint8
}

func (driver *Driver) emitPacket(f *flow, host int32) {
	if f.reply != nil {
		driver.hosts[f.reply.host].queuePackets(queuedPacket{flow: f.reply, tcpFlags: driver.selectTCPFlags(f.reply, &f.isDestinationEstablished)})
	}
	if driver.hosts[host] == nil {
		return
	}
	if f.recorded == nil || f.recordedHost != host {
		datagram, ok := buildDatagram(f)
		if !ok {
			return
		}
		f.recorded, f.recordedHost = driver.recordFlow(recordedFlow{flowOrigin: f.flowOrigin, datagram: datagram, host: host}), host
	}
	packet := queuedPacket{flow: f.recorded, sourcePort: f.sourcePort, tcpFlags: driver.selectTCPFlags(f.recorded, &f.isSourceEstablished)}
	if f.isProbe() {
		driver.hosts[host].queuePackets(packet)
	} else {
		driver.hosts[host].addToBurst(packet)
	}
}

// buildDatagram fails while the creation of one of the flow's ports is still in progress.
func buildDatagram(f *flow) (datagram synthetic.Datagram, ok bool) {
	source, destination := &outsideClient, &synthetic.Identity{MAC: placeholderMAC, IP: f.destinationIP}
	if f.source != nil {
		source = f.source.Identity.Load()
	}
	if f.destination != nil {
		destination = f.destination.Identity.Load()
	}
	if source == nil || destination == nil {
		return datagram, false
	}
	datagram = synthetic.Datagram{PortID: source.ID, Packet: synthetic.Packet{
		SourceMAC: source.MAC, DestinationMAC: destination.MAC,
		SourceIP: cmp.Or(f.sourceIP, source.IP), DestinationIP: cmp.Or(f.destinationIP, destination.IP),
		Protocol: synthetic.Protocol(f.protocol), SourcePort: f.sourcePort,
	}}
	if datagram.Protocol != synthetic.ICMP {
		datagram.DestinationPort = f.destinationPort
	}
	switch f.spoofedField {
	case spoofedMAC:
		datagram.SourceMAC = destination.MAC
	case spoofedIP:
		datagram.SourceIP = destination.IP
	}
	return datagram, true
}

func (driver *Driver) recordFlow(f recordedFlow) *recordedFlow {
	packet := &f.datagram.Packet
	header := history.Header{
		SourcePortID: f.datagram.PortID, SourceMAC: packet.SourceMAC, SourceIP: packet.SourceIP.As4(), DestinationIP: packet.DestinationIP.As4(),
		Protocol: uint8(packet.Protocol), SourcePort: packet.SourcePort, DestinationPort: packet.DestinationPort,
	}
	if packet.EchoReply {
		header.SourcePort, header.DestinationPort = 0, packet.SourcePort
	}
	f.recordIndex = driver.config.Writer.AddFlow(history.Flow{Header: header, Host: uint32(f.host), Index: f.index, Kind: f.kind, IsReply: f.isReply})
	return &f
}

// answerPacket sends one packet of reply. For a bidirectional probe, it also answers all later packets.
func (driver *Driver) answerPacket(reply recordedFlow) {
	request := reply.datagram.BuildReply()
	if !reply.isProbe() {
		driver.hosts[reply.host].addToBurst(queuedPacket{flow: driver.recordFlow(reply), tcpFlags: reply.datagram.TCPFlags})
	} else if f := driver.generator.findBidirectionalFlow(reply.flowOrigin, request.SourcePort); f != nil && f.reply == nil {
		f.reply = driver.recordFlow(reply)
		driver.hosts[reply.host].queuePackets(queuedPacket{flow: f.reply, tcpFlags: reply.datagram.TCPFlags})
	}
}
