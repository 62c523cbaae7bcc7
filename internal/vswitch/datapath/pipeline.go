package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// frameGroupSize is the number of frames whose lookups are prefetched together. A worker does not interrupt a group.
const frameGroupSize = clockReadInterval

// A frame is one Ethernet frame on its way through a worker.
type frame struct {
	data   []byte
	origin flowcache.Origin
	// segmentSize is nonzero for a TSO frame.
	segmentSize int
	// direction is that of the tunnel header. trackConnection sets it for a frame of a local port.
	direction packet.Direction

	// processFrame sets header, and tso for a TSO frame.
	header packet.Header
	tso    packet.TSOFrame
	// publicPort is the source port of an outbound frame on a shared address. The policy stage sets it.
	publicPort uint16
	// rewrite is set only while outputOutsideFrame calls a writer, which must apply it.
	rewrite packet.Rewrite
	// charge is set by the policy stage. isDropped is valid only within outputFrame.
	charge    charge
	isDropped bool
}

func (f *frame) applyRewrite() {
	if f.rewrite.End != 0 {
		f.rewrite.Apply(f.data, &f.header)
	}
}

// getPacketSize returns the IP length of f, or of its largest segment.
func (f *frame) getPacketSize() int {
	if f.segmentSize > 0 {
		return f.tso.GetPacketSize()
	}
	return f.header.End - packet.EthernetHeaderSize
}

// isCertainlyDenied reports whether the policy stage would drop f, whatever the state of its connection.
func (f *frame) isCertainlyDenied(result *flowcache.Result) bool {
	return result.Drop != flowtable.DropNone && !result.IsReverseAllowed && !f.header.IsICMPError() && !f.header.IsFragment()
}

func (f *frame) toInput() *inputFrame {
	return &inputFrame{data: f.data, origin: f.origin, segmentSize: f.segmentSize, direction: f.direction}
}

// processFrame takes f through the stages. The flow cache holds the outcome of flowtable.Table.Decide.
// trackFrame completes the policy stage with connection state, and outputFrame applies the translation.
func (w *worker) processFrame(f *frame) {
	if err := f.header.Parse(f.data); err != nil {
		w.trackJoinedSegments()
		w.handleNonIPv4(f, err)
		return
	}
	// The previous segment has the same origin and tuple and passed under this table, so the verdict is known.
	if w.tapOutput.appendSegment(f) {
		w.noteJoinedSegment(f, f.origin.DestinationPortID)
		w.countFrame(f)
		return
	}
	if w.sendRun.appendSegment(f) {
		w.noteJoinedSegment(f, w.sendRun.result.DestinationPortID)
		w.outputFrame(f, w.sendRun.result)
		return
	}
	w.trackJoinedSegments()
	if f.segmentSize > 0 {
		var ok bool
		if f.tso, ok = packet.NewTSOFrame(f.data, &f.header, f.segmentSize); !ok {
			w.countDrop(f, dropInvalidOffload)
			return
		}
	}
	if f.header.Protocol == packet.ProtocolVRRP && f.origin.DestinationPortID == 0 {
		w.recordAdvertisement(f)
	}
	result := w.lookUpFlow(f, &f.header.Tuple)
	if result.NextHop != flowtable.NextHopEndpoint {
		w.handleUnforwardedFrame(f, result)
	} else if !w.admitDelivery(f, result) || !w.admitToUplink(f, result) {
		return
	} else if result.Translation.NAT.IsSet() {
		w.trackOutsideFrame(f, result)
	} else {
		w.trackFrame(f, result)
	}
}

func (w *worker) lookUpFlow(f *frame, tuple *packet.Tuple) *flowcache.Result {
	key := flowcache.Key{Origin: f.origin, Tuple: *tuple, SourceMAC: packet.GetSourceMAC(f.data)}
	result, isHit := w.cache.Lookup(w.state.table, &key)
	if isHit {
		w.counters.add(cacheHits, 1)
	} else {
		w.counters.add(cacheMisses, 1)
	}
	if result.NextHop == flowtable.NextHopVirtualIP {
		return w.lookUpOwnerFlow(&key, result)
	}
	return result
}

// prefetchFlows prepares the lookups of at most frameGroupSize frames.
func (w *worker) prefetchFlows(frames []inputFrame) {
	// Large frames are mostly consecutive segments of one flow.
	const maxFrameSize = 512
	if len(frames) < frameGroupSize/2 || len(frames[0].data) > maxFrameSize {
		return
	}
	var header packet.Header
	keys := make([]flowcache.Key, 0, frameGroupSize)
	for index := range frames {
		if input := &frames[index]; header.Parse(input.data) == nil {
			keys = append(keys, flowcache.Key{Origin: input.origin, Tuple: header.Tuple, SourceMAC: packet.GetSourceMAC(input.data)})
		}
	}
	var recordHints [frameGroupSize]uint32
	w.cache.Prefetch(keys, recordHints[:len(keys)])
	w.datapath.connections.Prefetch(recordHints[:len(keys)])
}

// outputFrame translates a frame that passed the policy stage, and queues it for each host of its next hop.
// Nothing else changes a forwarded frame's addresses, so a frame that is queued or held has its original ones.
func (w *worker) outputFrame(f *frame, result *flowcache.Result) {
	f.charge, f.isDropped = newCharge(result, accounting.Forwarded), false
	if result.Translation.NAT.IsSet() {
		w.outputOutsideFrame(f, result)
	} else {
		w.outputInternalFrame(f, result)
	}
	if !f.isDropped {
		w.countFrame(f)
	}
}

func (w *worker) outputInternalFrame(f *frame, result *flowcache.Result) {
	outputs := result.GetOutputs()
	if len(outputs) == 0 {
		w.countTableDrop(f, flowtable.DropNoDestination) // Its host has no tunnel address yet.
	}
	packet.SetDestinationMAC(f.data, result.Translation.DestinationMAC)
	for index := range outputs {
		if output := &outputs[index]; output.IsLocal() {
			w.ports.addFrame(f, result.DestinationPortID)
		} else {
			w.tunnel.addFrame(f, result, output)
		}
	}
}

// flushOutput sends all queued frames. It must precede the reuse of an input buffer, and the end of a batch.
func (w *worker) flushOutput() {
	w.trackJoinedSegments()
	w.ports.flush()
	w.gateway.device.flush()
	w.tunnel.flush()
}
