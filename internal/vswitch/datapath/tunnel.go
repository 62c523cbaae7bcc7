package datapath

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

var (
	dropMalformedTunnel = newDropCounter("malformed_tunnel")
	dropExceedsMTU      = newDropCounter("exceeds_mtu")
)

// tunnelState is the part of a Datapath that the tunnels of all workers share.
type tunnelState struct {
	// tunnelMTU is the largest inner IP packet that fits the underlay.
	tunnelMTU int
	// Worker i reads tunnelSockets[i].
	tunnelSockets, sourceSockets []*netio.Socket
}

func (d *Datapath) openTunnel() (err error) {
	if d.tunnelSockets, err = netio.Listen(d.config.TunnelAddress, d.config.WorkerCount); err != nil {
		return err
	}
	for range sourcePortCount {
		sockets, err := netio.Listen(netip.AddrPortFrom(d.config.TunnelAddress.Addr(), 0), 1)
		if err != nil {
			return err
		}
		d.sourceSockets = append(d.sourceSockets, sockets...)
	}
	return d.setTunnelMTU()
}

func (d *Datapath) setTunnelMTU() (err error) {
	mtu := d.config.UnderlayMTU
	if mtu == 0 {
		if mtu, err = netio.GetInterfaceMTU(d.config.TunnelAddress.Addr()); err != nil {
			return fmt.Errorf("get underlay MTU: %w", err)
		}
	}
	if mtu < minUnderlayMTU {
		return fmt.Errorf("underlay MTU is %d, expected at least %d", mtu, minUnderlayMTU)
	}
	d.tunnelMTU = min(mtu, maxUnderlayMTU) - packet.TunnelOverhead
	return nil
}

func (d *Datapath) closeTunnel() error {
	var errs []error
	for _, socket := range slices.Concat(d.tunnelSockets, d.sourceSockets) {
		errs = append(errs, socket.Close())
	}
	return errors.Join(errs...)
}

func (d *Datapath) sendControlMessage(peer netio.Address, portID uint64, message []byte) {
	datagram := make([]byte, packet.TunnelHeaderSize, packet.TunnelHeaderSize+len(message))
	packet.TunnelHeader{SourcePortID: portID, DestinationPortID: portID, IsControl: true}.Encode(datagram)
	// A failed send is a lost packet, which the replicator retransmits.
	_ = d.sourceSockets[0].SendTo(append(datagram, message...), peer)
}

// A geneveTunnel is one worker's encapsulation for Geneve.
type geneveTunnel struct {
	worker *worker
	socket *netio.Socket
	sender *netio.Sender
}

func newGeneveTunnel(w *worker, socket *netio.Socket) *geneveTunnel {
	return &geneveTunnel{worker: w, socket: socket, sender: netio.NewSender(w.datapath.sourceSockets, w.countSendFailures)}
}

func (t *geneveTunnel) flush() { t.sender.Flush() }

func (t *geneveTunnel) close() { t.sender.Close() }

func (t *geneveTunnel) readFrames(frames []inputFrame) (batch []inputFrame, hasMore bool) {
	w := t.worker
	hasMore = w.receiver.Receive(t.socket)
	for source, datagram := range w.receiver.Datagrams() {
		w.counters.add(receivedPackets, 1)
		header, payload, err := packet.ParseTunnelHeader(datagram)
		switch {
		case err != nil:
			w.counters.add(dropMalformedTunnel, 1)
		case header.IsControl:
			w.handleControlMessage(source, header.SourcePortID, payload)
		default:
			frames = append(frames, inputFrame{data: payload, origin: flowcache.Origin{
				SourcePortID: header.SourcePortID, DestinationPortID: header.DestinationPortID, TunnelSource: source.IP, IsTunnel: true,
			}})
		}
	}
	return frames, hasMore
}

func (t *geneveTunnel) addFrame(f *frame, result *flowcache.Result, remote netio.Address) {
	w := t.worker
	if !w.checkPathMTU(f) {
		return
	}
	header := packet.TunnelHeader{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID}
	reserve := func(length int) []byte {
		w.counters.add(tunneledPackets, 1)
		datagram := t.sender.Reserve(int(result.Hash%sourcePortCount), remote, packet.TunnelHeaderSize+length)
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
