package datapath

import (
	"encoding/binary"
	"math"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// Poller tokens. The token of a TAP device is its port id.
const (
	tunnelToken    = math.MaxUint64
	syntheticToken = math.MaxUint64 - 1
)

const (
	// syntheticHeaderSize covers the port id and the version.
	syntheticHeaderSize = 16
	// tapBufferSize exceeds the largest TSO frame with its headers.
	tapBufferSize = 65 << 10
	// A TAP batch ends after tapBatchCost bytes. Each frame counts tapFrameCost more than its length.
	tapBatchCost = 512 << 10
	tapFrameCost = 2 << 10
)

// A worker forwards the packets of one tunnel socket and some TAP devices.
type worker struct {
	datapath     *Datapath
	poller       *netio.Poller
	tunnelSocket *netio.Socket
	receiver     *netio.Receiver
	// sender has the source sockets and then the synthetic socket.
	sender    *netio.Sender
	tapOutput tapOutput
	cache     *flowcache.Cache
	counters  counters

	tunnelShedder, syntheticShedder shedder
	tapBuffer, replyBuffer          []byte

	// state and now are valid during a batch.
	state *snapshot
	now   conntrack.Seconds
}

func newWorker(d *Datapath, poller *netio.Poller, tunnelSocket *netio.Socket) *worker {
	w := &worker{
		datapath: d, poller: poller, tunnelSocket: tunnelSocket,
		receiver: netio.NewReceiver(),
		cache:    flowcache.New(flowCacheCapacity / d.config.WorkerCount),
	}
	w.sender = netio.NewSender(slices.Concat(d.sourceSockets, d.syntheticSockets), func(datagramCount int) {
		w.counters.add(dropSendFailed, datagramCount)
	})
	w.tapOutput.counters = &w.counters
	if d.config.EnableTAP {
		w.tapBuffer = make([]byte, tapBufferSize)
	}
	return w
}

func (w *worker) close() {
	w.poller.Close()
	w.receiver.Close()
	w.sender.Close()
	w.cache.Close()
}

func (w *worker) run(isDedicated bool) error {
	if isDedicated {
		return w.poller.RunDedicated(w.processBatch)
	}
	return w.poller.RunShared(w.processBatch)
}

func (w *worker) processBatch(token uint64) (hasMore bool) {
	w.state, w.now = w.datapath.publisher.acquire(), conntrack.Now()
	switch token {
	case tunnelToken:
		hasMore = w.readTunnel()
	case syntheticToken:
		hasMore = w.readSynthetic()
	default:
		hasMore = w.readTAP(token)
	}
	w.tapOutput.flush()
	w.sender.Flush()
	w.counters.publish(w.cache.Len())
	w.state.release()
	w.state = nil
	return hasMore
}

func (w *worker) receiveBatch(socket *netio.Socket, socketShedder *shedder) (hasMore bool) {
	if !w.receiver.Receive(socket) {
		socketShedder.endBacklog()
		return false
	}
	packetCount := 0
	for range w.receiver.Datagrams() {
		packetCount++
	}
	socketShedder.continueBacklog(packetCount, socket.GetQueueState())
	return true
}

func (w *worker) readTunnel() (hasMore bool) {
	hasMore = w.receiveBatch(w.tunnelSocket, &w.tunnelShedder)
	for source, datagram := range w.receiver.Datagrams() {
		w.counters.add(receivedPackets, 1)
		header, payload, err := packet.ParseTunnelHeader(datagram)
		switch {
		case err != nil:
			w.counters.add(dropMalformedTunnel, 1)
		case header.IsControl:
			if !w.datapath.replicator.HandleMessage(source.IP, header.SourcePortID, payload) {
				w.counters.add(dropUnexpectedControl, 1)
			}
		case !w.tunnelShedder.admit(header.SourcePortID):
			w.counters.add(dropOverload, 1)
		default:
			w.processFrame(&frame{data: payload, origin: flowcache.Origin{
				SourcePortID: header.SourcePortID, DestinationPortID: header.DestinationPortID, TunnelSource: source.IP, IsTunnel: true,
			}})
		}
	}
	return hasMore
}

func (w *worker) readSynthetic() (hasMore bool) {
	hasMore = w.receiveBatch(w.datapath.syntheticSockets[0], &w.syntheticShedder)
	peer := netio.NewAddress(w.datapath.config.SyntheticPeerAddress)
	for source, datagram := range w.receiver.Datagrams() {
		w.counters.add(receivedPackets, 1)
		switch {
		case source != peer:
			w.counters.add(dropUnknownSyntheticPeer, 1)
		case len(datagram) < syntheticHeaderSize || binary.BigEndian.Uint64(datagram[8:]) != 0:
			w.counters.add(dropMalformedSynthetic, 1)
		case !w.syntheticShedder.admit(binary.BigEndian.Uint64(datagram)):
			w.counters.add(dropOverload, 1)
		default:
			w.processFrame(&frame{data: datagram[syntheticHeaderSize:], origin: flowcache.Origin{SourcePortID: binary.BigEndian.Uint64(datagram)}})
		}
	}
	return hasMore
}

func (w *worker) readTAP(portID uint64) (hasMore bool) {
	port := w.state.taps[portID]
	if port == nil {
		return false // The event is older than the removal of the port.
	}
	for cost := 0; cost < tapBatchCost; {
		length, err := port.device.Read(w.tapBuffer)
		if err != nil {
			w.datapath.taps.reportFailure(port)
		}
		if length == 0 {
			return false
		}
		cost += length + tapFrameCost
		w.counters.add(receivedPackets, 1)
		if data, segmentSize, ok := packet.StripVirtioHeader(w.tapBuffer[:length]); ok {
			w.processFrame(&frame{data: data, segmentSize: segmentSize, origin: flowcache.Origin{SourcePortID: portID}})
		} else {
			w.counters.add(dropInvalidOffload, 1)
		}
	}
	return true
}
