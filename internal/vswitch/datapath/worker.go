package datapath

import (
	"math"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/liveness"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
)

// Poller tokens. The token of a TAP device is its port id.
const (
	tunnelToken    = math.MaxUint64
	syntheticToken = math.MaxUint64 - 1
	gatewayToken   = math.MaxUint64 - 2
)

// minWakeInterval bounds the rate of wake-ups for frames that a port limit delays.
const minWakeInterval = time.Millisecond

// A worker forwards the packets of one tunnel socket and some TAP devices.
type worker struct {
	workerTracking
	workerOwnership
	workerAccounting
	uplinkQueues
	datapath     *Datapath
	poller       *netio.Poller
	tunnelSocket *netio.Socket
	// receiver holds the datagrams of the last read from any socket.
	receiver  *netio.Receiver
	tunnel    encapsulation
	ports     portWriter
	synthetic frameReader
	tapOutput tapOutput
	gateway   gatewayForwarder
	cache     *flowcache.Cache
	counters  counters
	observer  *liveness.Observer

	scheduler *scheduler.Scheduler
	sources   sourceTable
	timer     workTimer
	// isDeliveryAdmitted is set while the worker serves a source of kind toLimitedPort, or the uplink's queues.
	isDeliveryAdmitted bool
	// wakeTime is when the poller's timer expires.
	wakeTime time.Duration
	// earlyFrames are next compared with their paths at earlyFrameCheckTime.
	earlyFrames         map[earlyFrameKey]*earlyFrame
	earlyFrameCheckTime time.Duration

	tapBuffer, splitBuffer, replyBuffer []byte
	batch                               []inputFrame
	// A frame that is passed to an interface escapes, so these two are reused.
	currentFrame, replyFrame frame

	// isBatchAwaited is set by a gateway's watchdog, and cleared by the next batch.
	isBatchAwaited atomic.Bool

	// state is valid during a batch.
	state *snapshot
}

func newWorker(d *Datapath, poller *netio.Poller, tunnelSocket *netio.Socket) (w *worker, err error) {
	uplink, err := d.underlay.NewUplink(func(datagramCount int) { w.countSendFailures(datagramCount) })
	if err != nil {
		return nil, err
	}
	w = &worker{
		datapath: d, poller: poller, tunnelSocket: tunnelSocket, uplinkQueues: newUplinkQueues(uplink),
		scheduler: scheduler.New(), timer: workTimer{readClock: readMonotonicClock},
		receiver: netio.NewReceiver(), observer: d.underlay.Monitor.NewObserver(),
	}
	w.meter = accounting.NewMeter()
	w.cache = flowcache.New(flowCacheCapacity/d.config.WorkerCount, w.meter)
	w.owners, w.heldQueues = d.ownership.NewReader(), make(map[uint64]*heldQueue)
	w.sources = newSourceTable(w.scheduler)
	w.earlyFrames = make(map[earlyFrameKey]*earlyFrame)
	w.tunnel = newGeneveTunnel(w, tunnelSocket)
	w.tapOutput.worker = w
	w.gateway.worker, w.gateway.device = w, gatewayDevice{worker: w, queueIndex: len(d.workers)}
	w.ports = &w.tapOutput
	if len(d.syntheticSockets) > 0 {
		ports := newSyntheticPorts(w)
		w.ports, w.synthetic = ports, ports
	}
	if d.config.EnableTAP {
		w.tapBuffer = make([]byte, tapGroupSize+tapBufferSize)
	}
	return w, nil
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

// processBatch empties the readable sockets, and then serves ports for one or two quanta, all under one table.
func (w *worker) processBatch(tokens []uint64) (hasMore bool) {
	w.state = w.datapath.publisher.acquire()
	w.beginTracking()
	w.timer.update()
	w.serveVirtualIPs()
	hasMore = w.deliverServiceReplies()
	for _, token := range tokens {
		switch token {
		case tunnelToken:
			hasMore = w.drainSocket(w.tunnel, w.tunnelSocket) || hasMore
		case syntheticToken:
			hasMore = w.drainSocket(w.synthetic, w.datapath.syntheticSockets[0]) || hasMore
		case gatewayToken:
			hasMore = w.gateway.device.readPackets() || hasMore
		default:
			w.markDeviceReadable(token)
		}
	}
	w.scheduler.ReleaseDelayedPorts(w.timer.now)
	w.servePorts()
	hasMore = w.serveUplink() || hasMore
	w.answerEarlyFrames()
	w.scheduleWake(w.scheduler.ReleaseDelayedPorts(w.timer.now))
	w.commitCounts()
	w.counters.publish(w.cache.Len())
	w.state.release()
	w.state = nil
	w.pruneSources()
	if w.isBatchAwaited.Load() {
		w.isBatchAwaited.Store(false)
	}
	return hasMore || w.scheduler.HasReadyPort()
}

// canContinue reports whether the batch has time left. A waiting Publish ends it early.
func (w *worker) canContinue(deadline time.Duration) bool {
	return w.timer.now < deadline && w.datapath.publisher.isCurrent(w.state)
}

// scheduleWake requests a batch soon after dueTime, unless that is 0.
func (w *worker) scheduleWake(dueTime time.Duration) {
	if dueTime != 0 {
		w.scheduleExactWake(max(dueTime, w.timer.now+minWakeInterval))
	}
}

// scheduleExactWake requests a batch at wakeTime > w.timer.now, unless one is due earlier.
func (w *worker) scheduleExactWake(wakeTime time.Duration) {
	if w.wakeTime <= w.timer.now || wakeTime < w.wakeTime {
		w.wakeTime = wakeTime
		w.poller.WakeAfter(wakeTime - w.timer.now)
	}
}

func (w *worker) processInput(input *inputFrame) {
	w.poller.CountBytes(len(input.data))
	f := &w.currentFrame
	f.data, f.origin, f.segmentSize, f.direction = input.data, input.origin, input.segmentSize, input.direction
	w.processFrame(f)
}
