package datapath

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
)

var (
	dropMalformedTunnel = newDropCounter("malformed_tunnel")
	dropExceedsMTU      = newDropCounter("exceeds_mtu")
	dropForeignCluster  = newDropCounter("foreign_cluster")
	dropCongestion      = newDropCounter("congestion_experienced")
)

var errForeignSocket = errors.New("workers cannot share the port of another user's socket")

// firstNetworkControlTOS is DSCP CS6. From there on, the classes are those of the underlay's routing protocols.
const firstNetworkControlTOS = 48 << 2

// tunnelDescriptorName names the first tunnel socket in systemd's descriptor store.
const tunnelDescriptorName = "tunnel"

// tunnelState is the part of a Datapath that the tunnels of all workers share.
type tunnelState struct {
	guestMTU atomic.Int32
	// Only updateGuestMTU uses mtuTracker.
	mtuTracker netio.MTUTracker
	prober     *pathmtu.Prober
	// clusterTag marks the packets of this cluster, whose port ids a former cluster on the same hosts also has.
	clusterTag uint32
	// Worker i reads tunnelSockets[i].
	tunnelSockets, sourceSockets []*netio.Socket
	// holder is nil unless a process at Config.TunnelHolderPath accepted a connection at the start.
	holder *daemon.HolderClient
	// stopHolderUpdates, if set, ends daemon.KeepDescriptorHeld, which owns holder.
	stopHolderUpdates func()
}

// BindTunnelAddress passes use a socket that is bound to address, which no device needs to have yet, and then closes it.
func BindTunnelAddress(address netip.AddrPort, use func(fd int) error) error {
	sockets, err := netio.ListenOptions{AllowsAbsentAddress: true}.Listen(address, 1)
	if err != nil {
		return err
	}
	return errors.Join(use(sockets[0].FD()), sockets[0].Close())
}

func (d *Datapath) openTunnel() (err error) {
	d.clusterTag = packet.NewClusterTag(d.config.ClusterID)
	d.prober = pathmtu.NewProber(probeUnderlay{d}, sourcePortCount)
	d.dialHolder()
	stored := d.inheritTunnelSocket()
	options := netio.ListenOptions{AllowsAbsentAddress: d.config.EnableTAP, ReportsDevice: d.config.EnableTAP, Inherited: stored}
	if stored == nil {
		options.Inherited = d.getHeldSocket()
	}
	d.tunnelSockets, err = options.Listen(d.config.TunnelAddress, d.config.WorkerCount)
	if err != nil {
		return err
	}
	if d.holder != nil {
		if err := d.holder.PutDescriptor(d.tunnelSockets[0].FD()); err != nil {
			d.config.Logger.Warn("another user can bind the tunnel port while the switch is stopped", "error", err)
		}
	}
	if d.config.TunnelHolderPath != "" {
		d.stopHolderUpdates = daemon.KeepDescriptorHeld(d.holder, d.config.TunnelHolderPath, d.tunnelSockets[0].FD())
	}
	if stored == nil {
		if err := daemon.StoreDescriptor(tunnelDescriptorName, d.tunnelSockets[0].FD()); err != nil {
			d.config.Logger.Warn("another user can bind the tunnel port during a restart", "error", err)
		}
	}
	if err := d.initializeGuestMTU(); err != nil {
		return err
	}
	return d.openSourceSockets()
}

func (d *Datapath) dialHolder() {
	if d.config.TunnelHolderPath == "" {
		return
	}
	var err error
	if d.holder, err = daemon.DialHolder(d.config.TunnelHolderPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.config.Logger.Warn("cannot connect to the holder of the tunnel port", "error", err)
	}
}

// getHeldSocket returns the holder's socket if it is bound to the tunnel address, or nil.
func (d *Datapath) getHeldSocket() (socket *netio.Socket) {
	if d.holder == nil {
		return nil
	}
	file, err := d.holder.GetDescriptor()
	if file != nil {
		socket, err = d.inheritSocket(file)
	}
	if errors.Is(err, errForeignSocket) {
		err = errors.Join(err, d.holder.ReleaseDescriptor())
	}
	if err != nil {
		d.config.Logger.Warn("not using the held tunnel socket", "error", err)
	}
	return socket
}

// inheritTunnelSocket returns the socket with which systemd has kept the tunnel address from other users, or nil.
func (d *Datapath) inheritTunnelSocket() *netio.Socket {
	file := d.storedFiles[tunnelDescriptorName]
	if file == nil {
		return nil
	}
	delete(d.storedFiles, tunnelDescriptorName)
	socket, err := d.inheritSocket(file)
	if err != nil {
		d.config.Logger.Info("releasing the stored tunnel socket", "error", errors.Join(err, daemon.RemoveStoredDescriptor(tunnelDescriptorName)))
	}
	return socket
}

// inheritSocket is netio.InheritSocket for a socket that all workers can use.
func (d *Datapath) inheritSocket(file *os.File) (*netio.Socket, error) {
	socket, err := netio.InheritSocket(file, d.config.TunnelAddress)
	var status unix.Stat_t
	if err == nil && d.config.WorkerCount > 1 && unix.Fstat(socket.FD(), &status) == nil && int(status.Uid) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("%w: uid=%d", errForeignSocket, status.Uid), socket.Close())
	}
	return socket, err
}

// CheckTunnel returns an error while the host lacks the tunnel address, or CheckSourcePorts fails.
func (d *Datapath) CheckTunnel() error {
	_, err := netio.FindAddressLink(d.config.TunnelAddress.Addr())
	return cmp.Or(d.CheckSourcePorts(), err)
}

func (d *Datapath) closeTunnel() error {
	d.prober.Close()
	var errs []error
	if d.stopHolderUpdates != nil {
		d.stopHolderUpdates()
	} else if d.holder != nil {
		errs = append(errs, d.holder.Close())
	}
	for _, socket := range slices.Concat(d.tunnelSockets, d.sourceSockets) {
		errs = append(errs, socket.Close())
	}
	return errors.Join(errs...)
}

func (d *Datapath) sendControlMessage(peer netio.Address, portID uint64, message []byte) {
	datagram := make([]byte, packet.TunnelHeaderSize, packet.TunnelHeaderSize+len(message))
	packet.TunnelHeader{SourcePortID: portID, DestinationPortID: portID, IsControl: true, ClusterTag: d.clusterTag}.Encode(datagram)
	// A failed send is a lost packet, which the replicator retransmits.
	_ = d.sourceSockets[0].SendTo(append(datagram, message...), peer)
}

// A geneveTunnel is one worker's encapsulation for Geneve.
type geneveTunnel struct {
	worker *worker
	socket *netio.Socket
	sender *netio.Sender
	paths  [pathCacheSize]*pathmtu.Path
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
		case header.IsProbe():
			t.handleProbe(source, payload)
		case !w.datapath.underlay.acceptsSource(source, w.receiver.GetDeviceIndex()):
			w.counters.add(dropForeignDevice, 1)
			if header.IsControl {
				w.datapath.replicator.ProbeSender(source.IP, header.SourcePortID, payload)
			} else {
				t.probeSender(source, header.DestinationPortID, payload)
			}
		case header.ClusterTag != w.datapath.clusterTag:
			w.counters.add(dropForeignCluster, 1)
		case header.IsControl:
			w.handleControlMessage(source, header.SourcePortID, payload)
		case !packet.DecapsulateECN(payload, w.receiver.GetTOS()):
			w.counters.add(dropCongestion, 1)
		default:
			frames = append(frames, inputFrame{data: payload, direction: header.Direction, origin: flowcache.Origin{
				SourcePortID: header.SourcePortID, DestinationPortID: header.DestinationPortID, TunnelSource: source.IP, IsTunnel: true,
				IsTunnelPortUnprivileged: !isPrivilegedTunnelPort(source.Port),
			}})
		}
	}
	return frames, hasMore
}

func (t *geneveTunnel) addFrame(f *frame, result *flowcache.Result, output *flowcache.Action) {
	w, remote := t.worker, output.Remote
	path, mtu := t.getPath(f, remote), w.datapath.GetGuestMTU()
	isEarly := path != nil && !path.IsMeasured() // It precedes GetMTU, because the measurement may end in between.
	if path != nil {
		mtu = min(mtu, path.GetMTU()-packet.TunnelOverhead)
	}
	// RemoteMTU may be outdated, and a guest would cache a refusal for minutes.
	if output.RemoteMTU != 0 && !f.header.DontFragment {
		mtu = min(mtu, max(int(output.RemoteMTU), minUnderlayMTU-packet.TunnelOverhead))
	}
	if f.header.DontFragment && f.getPacketSize() > mtu {
		w.refuseOversized(f, mtu)
		return
	}
	if isEarly && f.header.DontFragment {
		w.recordEarlyFrame(f, path)
	}
	tos := t.selectOuterTOS(f)
	header := packet.TunnelHeader{
		SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, ClusterTag: w.datapath.clusterTag,
		Direction: f.direction,
	}
	socketIndex := int(result.Hash % sourcePortCount)
	reserve := func(length int) []byte {
		w.counters.add(tunneledPackets, 1)
		if !t.sender.HasCapacity(socketIndex, packet.TunnelHeaderSize+length) {
			w.trackJoinedSegments()
		}
		datagram := t.sender.ReserveWithTOS(socketIndex, remote, tos, packet.TunnelHeaderSize+length)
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
	w.counters.add(dropExceedsMTU, 1)
}

func (w *worker) answerOversized(f *frame, mtu int) {
	request := w.newGatewayRequest(f)
	request.MaxMTU = mtu
	w.sendReply(f, request.AnswerOversized(w.replyBuffer, &f.header))
}

// selectOuterTOS copies the guest's ECN field (the normal mode of RFC 6040) and, except for network control, its DSCP.
func (t *geneveTunnel) selectOuterTOS(f *frame) uint8 {
	tos := packet.GetTOS(f.data)
	if tos >= firstNetworkControlTOS || t.worker.datapath.config.ClearTunnelDSCP {
		tos &= packet.ECNMask
	}
	return tos
}
