package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// virtioOffset makes a virtio-net header end where an Ethernet header would, so that a packet becomes a frame without a copy.
	virtioOffset = packet.EthernetHeaderSize - packet.VirtioHeaderSize
	// maxDeviceReadTime bounds the time for which one batch reads the TUN device. A longer one fills more GSO messages.
	maxDeviceReadTime = 2 * scheduler.Quantum
)

// A gatewayDevice is one worker's queue of the TUN device. It joins consecutive TCP segments, which the kernel then routes as one packet.
type gatewayDevice struct {
	worker     *worker
	queueIndex int
	writer     netio.TAPWriter
	coalescer  packet.Coalescer
	// pendingCount is the number of segments in coalescer. Only if it is 0 may packets have other ones.
	pendingCount int
	packets      netio.TAPBatch
}

func (d *gatewayDevice) getQueue() *netio.TAP { return d.worker.state.attachment.Queues[d.queueIndex] }

// readPackets passes frames to the gateway's forwarder. While the uplink is full, they wait in the device.
func (d *gatewayDevice) readPackets() (hasMore bool) {
	w := d.worker
	if w.state.attachment == nil {
		return false // The event is older than the removal of the device.
	}
	defer w.flushOutput()
	queue, buffer := d.getQueue(), w.tapBuffer[:tapBufferSize]
	for deadline := w.timer.update() + maxDeviceReadTime; w.canContinue(deadline) && w.uplink.CanSend(w.timer.now); {
		length, _ := queue.Read(buffer[virtioOffset:]) // The gateway's manager notices a deleted device.
		if length == 0 {
			w.gateway.inboundShedder.NoteEmptyQueue()
			return false
		}
		w.counters.add(receivedPackets, 1)
		w.poller.CountBytes(length)
		data := buffer[:virtioOffset+length]
		switch ip, segmentSize, ok := packet.StripVirtioHeader(data[virtioOffset:]); {
		case !ok:
			w.counters.add(dropInvalidOffload, 1)
		case len(ip) > 0 && ip[0]>>4 == 6:
			w.counters.add(dropIPv6, 1)
		default:
			packet.SetIPv4EthernetHeader(data, flowtable.GatewayMAC, flowtable.MAC{})
			w.gateway.handleOutsideFrame(data, segmentSize)
		}
		w.timer.addWork(length)
	}
	return true
}

// addFrame queues the IP packet of f. canJoin means that its data stays valid until the next flush.
func (d *gatewayDevice) addFrame(f *frame, canJoin bool) {
	if canJoin && d.pendingCount > 0 && d.coalescer.Append(f.data, &f.header) {
		d.pendingCount++
		return
	}
	d.flushSegments()
	if canJoin && d.coalescer.Start(f.data, &f.header) {
		d.flushPackets()
		d.pendingCount = 1
		return
	}
	var emptyHeader [packet.VirtioHeaderSize]byte
	if d.packets.Add(d.getQueue(), emptyHeader[:], f.data[packet.EthernetHeaderSize:f.header.End]); d.packets.Len() == maxNonOffloadFrameCount {
		d.flushPackets()
	}
}

func (d *gatewayDevice) flush() {
	d.flushPackets()
	d.flushSegments()
}

func (d *gatewayDevice) flushPackets() {
	if d.packets.Len() > 0 {
		writtenCount, refusedCount := d.packets.Flush()
		d.countWrite(true, writtenCount)
		d.countWrite(false, refusedCount)
	}
}

func (d *gatewayDevice) flushSegments() {
	if d.pendingCount > 0 {
		d.countWrite(d.writer.Write(d.getQueue(), d.coalescer.FinishPacket()...), d.pendingCount)
		d.pendingCount = 0
	}
}

func (d *gatewayDevice) countWrite(isWritten bool, packetCount int) {
	if isWritten {
		d.worker.counters.add(deliveredPackets, packetCount)
	} else {
		d.worker.counters.add(dropGatewayDown, packetCount)
	}
}
