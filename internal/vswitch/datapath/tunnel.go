package datapath

import (
	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	dropMalformedTunnel = newDropCounter("malformed_tunnel")
	dropExceedsMTU      = newDropCounter("exceeds_mtu")
	dropForeignCluster  = newDropCounter("foreign_cluster")
	dropForeignDevice   = newDropCounter("foreign_device")
	dropCongestion      = newDropCounter("congestion_experienced")
)

func (d *Datapath) openUnderlay() (err error) {
	config := &d.config
	d.clusterTag = packet.NewClusterTag(config.ClusterID)
	d.underlay, err = underlay.Open(underlay.Config{
		Address: config.TunnelAddress, HolderPath: config.TunnelHolderPath, StoredSocket: d.storedFiles[underlay.DescriptorName],
		HasPrivilegedSourcePorts: config.HasPrivilegedTunnelPort(), HasGuests: config.EnableTAP, WorkerCount: config.WorkerCount,
		MTU: config.UnderlayMTU, Devices: config.UnderlayDevices, ClusterTag: d.clusterTag, Logger: config.Logger,
		OnValueChange: func(virtualIPID uint64) { d.ownership.HandleChange(virtualIPID) },
	})
	_ = d.storedFiles[underlay.DescriptorName].Close() // It is nil, closed or unused.
	delete(d.storedFiles, underlay.DescriptorName)
	return err
}

// CheckTunnel returns an error while the host lacks the tunnel address, or does not protect the source ports.
func (d *Datapath) CheckTunnel() error { return d.underlay.CheckHost() }

func (d *Datapath) sendControlMessage(peer netio.Address, portID uint64, message []byte) {
	datagram := make([]byte, packet.TunnelHeaderSize, packet.TunnelHeaderSize+len(message))
	packet.TunnelHeader{SourcePortID: portID, DestinationPortID: portID, IsControl: true, ClusterTag: d.clusterTag}.Encode(datagram)
	d.underlay.SendControlDatagram(peer, append(datagram, message...))
}

// A geneveTunnel is one worker's encapsulation for Geneve.
type geneveTunnel struct {
	worker *worker
	socket *netio.Socket
	paths  [pathCacheSize]*pathmtu.Path
}

func newGeneveTunnel(w *worker, socket *netio.Socket) *geneveTunnel {
	return &geneveTunnel{worker: w, socket: socket}
}

func (t *geneveTunnel) getOverhead() int { return packet.GeneveOverhead }

func (t *geneveTunnel) flush() { t.worker.uplink.Flush(t.worker.timer.now) }

func (t *geneveTunnel) close() { t.worker.uplink.Close() }

func (t *geneveTunnel) readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool) {
	w := t.worker
	if hasMore = w.receiver.Receive(t.socket); !hasMore {
		w.gateway.outboundShedder.NoteEmptyQueue()
	}
	for source, datagram := range w.receiver.Datagrams() {
		w.counters.add(receivedPackets, 1)
		header, payload, err := packet.ParseTunnelHeader(datagram)
		switch {
		case err != nil:
			w.counters.add(dropMalformedTunnel, 1)
		case header.IsProbe():
			if probe, ok := packet.ParseProbe(payload); ok {
				w.datapath.underlay.HandleProbe(source, w.receiver.GetDeviceIndex(), probe)
			} else {
				w.counters.add(dropUnexpectedControl, 1)
			}
		case !w.datapath.underlay.AcceptsSource(source, w.receiver.GetDeviceIndex()):
			w.counters.add(dropForeignDevice, 1)
			if header.IsControl {
				w.datapath.replicator.ProbeSender(source.IP, header.SourcePortID, payload)
			} else {
				t.probeSender(source, header, payload)
			}
		case header.ClusterTag != w.datapath.clusterTag:
			w.counters.add(dropForeignCluster, 1)
		case header.IsControl:
			w.handleControlMessage(source, header.SourcePortID, payload)
		case !packet.DecapsulateECN(payload, w.receiver.GetTOS()):
			w.counters.add(dropCongestion, 1)
		default:
			origin := flowcache.Origin{
				SourcePortID: header.SourcePortID, DestinationPortID: header.DestinationPortID, TunnelSource: source.IP, IsTunnel: true,
				IsTunnelPortUnprivileged: !underlay.IsPrivilegedPort(source.Port),
			}
			if flowtable.IsOutsideID(header.DestinationPortID) {
				w.gateway.handleHostFrame(&origin, payload)
				continue
			}
			if w.datapath.underlay.IsSwitchPort(source.Port) {
				w.observer.NoteReceived(source.IP, w.timer.now)
			}
			frames = append(frames, inputFrame{data: payload, direction: header.Direction, origin: origin})
		}
	}
	return frames, hasMore
}

func (t *geneveTunnel) findPathMTU(f *frame, remote netio.Address) (unmeasured *pathmtu.Path, mtu int) {
	path, mtu := t.getPath(f, remote), t.worker.datapath.underlay.GetMTU()
	if path == nil {
		return nil, mtu - t.getOverhead()
	}
	if !path.IsMeasured() { // It precedes GetMTU, because the measurement may end in between.
		unmeasured = path
	}
	return unmeasured, min(mtu, path.GetMTU()) - t.getOverhead()
}

func (t *geneveTunnel) addFrame(f *frame, result *flowcache.Result, output *flowcache.Output) {
	w, remote := t.worker, output.Remote
	unmeasured, mtu := t.findPathMTU(f, remote)
	// RemoteMTU may be outdated, and a guest would cache a refusal for minutes.
	if output.RemoteMTU != 0 && !f.header.DontFragment {
		mtu = min(mtu, max(int(output.RemoteMTU), underlay.MinMTU-t.getOverhead()))
	}
	if f.header.DontFragment && f.getPacketSize() > mtu {
		w.refuseOversized(f, mtu)
		return
	}
	if unmeasured != nil && f.header.DontFragment {
		w.recordEarlyFrame(f, unmeasured)
	}
	f.applyRewrite()
	w.observer.NoteSent(remote, w.timer.now)
	header := packet.TunnelHeader{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, Direction: f.direction}
	t.sendFrame(f, header, remote, result.Hash, mtu)
}

func (t *geneveTunnel) sendFrame(f *frame, header packet.TunnelHeader, remote netio.Address, flowHash uint32, mtu int) {
	w := t.worker
	header.ClusterTag = w.datapath.clusterTag
	route := w.uplink.SelectRoute(remote, flowHash, t.selectOuterTOS(f, &header), len(f.data), w.timer.now)
	reserve := func(length int) []byte {
		w.counters.add(tunneledPackets, 1)
		if !w.uplink.HasCapacity(route, packet.TunnelHeaderSize+length) {
			w.trackJoinedSegments()
		}
		datagram := w.uplink.Reserve(route, packet.TunnelHeaderSize+length)
		header.Encode(datagram)
		return datagram[packet.TunnelHeaderSize:]
	}
	switch {
	case f.segmentSize > 0:
		if f.getPacketSize() > mtu {
			admitted := measureTSO(&f.tso)
			f.tso.SetPacketSize(mtu)
			actual := measureTSO(&f.tso)
			w.chargeSender(f, frameCost{actual.bitCount - admitted.bitCount, actual.packetCount - admitted.packetCount})
		}
		f.tso.Segment(reserve)
	case f.getPacketSize() > mtu:
		extraCount := -w.measureFrame(&inputFrame{data: f.data}).packetCount
		packet.Fragment(f.data, &f.header, mtu, func(length int) []byte {
			extraCount++
			return reserve(length)
		})
		w.chargeSender(f, frameCost{packetCount: max(extraCount, 0)})
	default:
		// The limit cuts only Ethernet padding.
		copy(reserve(min(len(f.data), packet.EthernetHeaderSize+mtu)), f.data)
	}
}

// refuseOversized drops f, and tells its sender the path MTU.
func (w *worker) refuseOversized(f *frame, mtu int) {
	w.answerOversized(f, mtu)
	w.countDrop(f, dropExceedsMTU)
}

func (w *worker) answerOversized(f *frame, mtu int) {
	request := w.newGatewayRequest(f)
	request.MaxMTU = mtu
	w.sendReply(f, request.AnswerOversized(w.replyBuffer, &f.header))
}

// selectOuterTOS copies the guest's ECN field (the normal mode of RFC 6040) and its DSCP.
// The classes from CS6 on are those of the host's own traffic and of the underlay's routing protocols. The outside chooses no class.
func (t *geneveTunnel) selectOuterTOS(f *frame, header *packet.TunnelHeader) uint8 {
	tos := packet.GetTOS(f.data)
	if tos >= linux.NetworkControlTOS || t.worker.datapath.config.ClearTunnelDSCP || flowtable.IsOutsideID(header.SourcePortID) {
		tos &= packet.ECNMask
	}
	return tos
}
