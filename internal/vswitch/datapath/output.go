package datapath

import (
	"encoding/binary"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// forwardFrame sends a frame that passed policy to every host of its destination. A tunnel packet is never tunneled again.
func (w *worker) forwardFrame(f *frame, result *flowcache.Result) {
	packet.SetDestinationMAC(f.data, result.DestinationMAC)
	isTunneled := result.RemoteCount > 0 && !f.origin.IsTunnel
	if !isTunneled && !result.IsLocal {
		w.counters.addTableDrop(flowtable.DropNoDestination) // Its host has no tunnel address yet.
		return
	}
	if isTunneled && !w.checkPathMTU(f) {
		return
	}
	if result.IsLocal {
		w.deliverFrame(f, result.DestinationPortID)
	}
	if isTunneled {
		for _, remote := range result.Remotes[:result.RemoteCount] {
			w.tunnelFrame(f, result, remote)
		}
	}
}

// checkPathMTU drops f and tells its sender if it exceeds the tunnel MTU and must not be fragmented.
func (w *worker) checkPathMTU(f *frame) bool {
	if !f.header.DontFragment || f.getPacketSize() <= w.datapath.tunnelMTU {
		return true
	}
	request := w.newGatewayRequest(f)
	w.sendReply(f, request.AnswerOversized(w.replyBuffer, &f.header))
	w.counters.add(dropExceedsMTU, 1)
	return false
}

// getPacketSize returns the IP length of f, or of its largest segment.
func (f *frame) getPacketSize() int {
	if f.segmentSize > 0 {
		return f.tso.GetPacketSize()
	}
	return f.header.End - packet.EthernetHeaderSize
}

func (w *worker) tunnelFrame(f *frame, result *flowcache.Result, remote netio.Address) {
	header := packet.TunnelHeader{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID}
	reserve := func(length int) []byte {
		w.counters.add(tunneledPackets, 1)
		datagram := w.sender.Reserve(int(result.Hash%sourcePortCount), remote, packet.TunnelHeaderSize+length)
		header.Encode(datagram)
		return datagram[packet.TunnelHeaderSize:]
	}
	switch mtu := w.datapath.tunnelMTU; {
	case f.segmentSize > 0:
		f.tso.SetPacketSize(min(f.getPacketSize(), mtu))
		f.tso.Segment(reserve)
	case f.getPacketSize() > mtu:
		packet.Fragment(f.data, &f.header, mtu, reserve)
	default:
		// The limit cuts only Ethernet padding.
		copy(reserve(min(len(f.data), packet.EthernetHeaderSize+mtu)), f.data)
	}
}

// deliverFrame sends f to a local port.
func (w *worker) deliverFrame(f *frame, portID uint64) {
	if len(w.datapath.syntheticSockets) > 0 {
		w.counters.add(deliveredPackets, 1)
		peer := netio.NewAddress(w.datapath.config.SyntheticPeerAddress)
		datagram := w.sender.Reserve(sourcePortCount, peer, syntheticHeaderSize+len(f.data))
		binary.BigEndian.PutUint64(datagram, portID)
		binary.BigEndian.PutUint64(datagram[8:], w.state.table.Version())
		copy(datagram[syntheticHeaderSize:], f.data)
	} else if port := w.state.taps[portID]; port != nil {
		w.tapOutput.addFrame(port.device, f)
	} else {
		w.counters.add(dropPortDetached, 1)
	}
}

// tapOutput writes frames to TAP devices in order. It joins consecutive TCP segments from the tunnel.
type tapOutput struct {
	writer    netio.TAPWriter
	counters  *counters
	coalescer packet.Coalescer
	// pendingDevice is the destination of the pendingCount segments in coalescer, or nil.
	pendingDevice *netio.TAP
	pendingOrigin flowcache.Origin
	pendingCount  int
	tsoHeader     [packet.VirtioHeaderSize]byte
	plainFrame    []byte
}

// appendSegment adds f to the pending frame if it is that frame's next segment.
func (o *tapOutput) appendSegment(f *frame) bool {
	if o.pendingDevice == nil || f.origin != o.pendingOrigin || !o.coalescer.Append(f.data, &f.header) {
		return false
	}
	o.pendingCount++
	return true
}

func (o *tapOutput) addFrame(device *netio.TAP, f *frame) {
	o.flush()
	switch {
	// Only the buffers of tunnel packets stay valid until the end of the batch.
	case f.origin.IsTunnel && o.coalescer.Start(f.data, &f.header):
		o.pendingDevice, o.pendingOrigin, o.pendingCount = device, f.origin, 1
	case f.segmentSize > 0:
		o.countWrite(o.writer.Write(device, o.tsoHeader[:], f.tso.PrepareOffload(&o.tsoHeader)), 1)
	default:
		// Copying a small frame is cheaper than a vectored write.
		var plainHeader [packet.VirtioHeaderSize]byte
		o.plainFrame = append(append(o.plainFrame[:0], plainHeader[:]...), f.data...)
		o.countWrite(device.Write(o.plainFrame), 1)
	}
}

func (o *tapOutput) flush() {
	if o.pendingDevice != nil {
		o.countWrite(o.writer.Write(o.pendingDevice, o.coalescer.Finish()...), o.pendingCount)
		o.pendingDevice = nil
	}
}

func (o *tapOutput) countWrite(isWritten bool, packetCount int) {
	if isWritten {
		o.counters.add(deliveredPackets, packetCount)
	} else {
		o.counters.add(dropPortDetached, packetCount)
	}
}
