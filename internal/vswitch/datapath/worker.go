package datapath

import (
	"math"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// Poller tokens. The token of a TAP device is its port id.
const (
	tunnelToken    = math.MaxUint64
	syntheticToken = math.MaxUint64 - 1
)

const (
	// A TAP batch ends after tapBatchCost bytes. Each frame counts tapFrameCost more than its length.
	tapBatchCost = 512 << 10
	tapFrameCost = 2 << 10
)

// A worker forwards the packets of one tunnel socket and some TAP devices.
type worker struct {
	workerTracking
	datapath     *Datapath
	poller       *netio.Poller
	tunnelSocket *netio.Socket
	// receiver holds the datagrams of the last read from any socket.
	receiver  *netio.Receiver
	tunnel    encapsulation
	ports     portWriter
	synthetic frameReader
	tapOutput tapOutput
	cache     *flowcache.Cache
	counters  counters

	tunnelShedder, syntheticShedder shedder
	tapBuffer, replyBuffer          []byte
	batch                           []inputFrame
	// A frame that is passed to an interface escapes, so these two are reused.
	currentFrame, replyFrame frame

	// state is valid during a batch.
	state *snapshot
}

func newWorker(d *Datapath, poller *netio.Poller, tunnelSocket *netio.Socket) *worker {
	w := &worker{
		datapath: d, poller: poller, tunnelSocket: tunnelSocket,
		receiver: netio.NewReceiver(),
		cache:    flowcache.New(flowCacheCapacity / d.config.WorkerCount),
	}
	w.tunnel = newGeneveTunnel(w, tunnelSocket)
	w.tapOutput.worker = w
	w.ports = &w.tapOutput
	if len(d.syntheticSockets) > 0 {
		ports := newSyntheticPorts(w)
		w.ports, w.synthetic = ports, ports
	}
	if d.config.EnableTAP {
		w.tapBuffer = make([]byte, tapBufferSize)
	}
	return w
}

func (w *worker) close() {
	w.poller.Close()
	w.receiver.Close()
	w.tunnel.close()
	w.ports.close()
	w.cache.Close()
}

func (w *worker) countSendFailures(datagramCount int) { w.counters.add(dropSendFailed, datagramCount) }

func (w *worker) run(isDedicated bool) error {
	if isDedicated {
		return w.poller.RunDedicated(w.processBatch)
	}
	return w.poller.RunShared(w.processBatch)
}

func (w *worker) processBatch(token uint64) (hasMore bool) {
	w.state = w.datapath.publisher.acquire()
	w.beginTracking()
	switch token {
	case tunnelToken:
		hasMore = w.readSocket(w.tunnel, w.tunnelSocket, &w.tunnelShedder)
	case syntheticToken:
		hasMore = w.readSocket(w.synthetic, w.datapath.syntheticSockets[0], &w.syntheticShedder)
	default:
		hasMore = w.readTAP(token)
	}
	w.flushOutput()
	w.counters.publish(w.cache.Len())
	w.state.release()
	w.state = nil
	return hasMore
}

func (w *worker) processInput(input *inputFrame) {
	f := &w.currentFrame
	f.data, f.origin, f.segmentSize = input.data, input.origin, input.segmentSize
	w.processFrame(f)
}

func (w *worker) readSocket(reader frameReader, socket *netio.Socket, socketShedder *shedder) (hasMore bool) {
	w.batch, hasMore = reader.readFrames(w.batch[:0])
	if hasMore {
		socketShedder.continueBacklog(len(w.batch), socket.GetQueueState())
	} else {
		socketShedder.endBacklog()
	}
	for index := range w.batch {
		if input := &w.batch[index]; socketShedder.admit(input.origin.SourcePortID) {
			w.processInput(input)
		} else {
			w.counters.add(dropOverload, 1)
		}
	}
	return hasMore
}

func (w *worker) readTAP(portID uint64) (hasMore bool) {
	reader := tapInput{worker: w, portID: portID, port: w.state.taps[portID]}
	hasMore = reader.port != nil // The event may be older than the removal of the port.
	for cost := 0; hasMore && cost < tapBatchCost; cost += tapFrameCost {
		w.batch, hasMore = reader.readFrames(w.batch[:0])
		for index := range w.batch {
			cost += len(w.batch[index].data)
			w.processInput(&w.batch[index])
		}
	}
	return hasMore
}
