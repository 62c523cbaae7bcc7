package datapath

import (
	"errors"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/responder"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A frame is one Ethernet frame on its way through a worker.
type frame struct {
	data   []byte
	origin flowcache.Origin
	// segmentSize is nonzero for a TSO frame.
	segmentSize int

	// processFrame sets header, and tso for a TSO frame.
	header packet.Header
	tso    packet.TSOFrame
}

func (w *worker) processFrame(f *frame) {
	if err := f.header.Parse(f.data); err != nil {
		w.handleNonIPv4(f, err)
		return
	}
	// The previous segment has the same origin and tuple and passed under this table, so the verdict is known.
	if w.tapOutput.appendSegment(f) {
		return
	}
	if f.segmentSize > 0 {
		var ok bool
		if f.tso, ok = packet.NewTSOFrame(f.data, &f.header, f.segmentSize); !ok {
			w.counters.add(dropInvalidOffload, 1)
			return
		}
	}
	result := w.lookUpFlow(f, &f.header.Tuple)
	switch {
	case !result.HasPath():
		w.handlePathDrop(f, result.Drop)
	case f.header.IsFragment():
		w.processFragment(f, result)
	default:
		w.applyPolicy(f, result)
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
	return result
}

// processFragment handles a fragment whose source identity is verified, so that it uses only its own port's quota.
func (w *worker) processFragment(f *frame, result *flowcache.Result) {
	tracker := &w.datapath.fragments
	if f.header.FragmentOffset > 0 {
		if tracker.AddLater(f.origin, &f.header, f.data, w.now) {
			w.applyPolicy(f, w.lookUpFlow(f, &f.header.Tuple))
		}
		return
	}
	w.applyPolicy(f, result)
	for _, held := range tracker.AddFirst(f.origin, &f.header, w.now) {
		w.processFrame(&frame{data: held, origin: f.origin})
	}
}

// applyPolicy combines the stateless verdicts with connection state, and forwards or drops f.
func (w *worker) applyPolicy(f *frame, result *flowcache.Result) {
	tracked := conntrack.Packet{
		Key:      conntrack.Key{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, Tuple: f.header.Tuple},
		TCPFlags: f.header.TCPFlags, ICMPType: f.header.ICMPType,
		IsAllowed: result.Drop == flowtable.DropNone, IsReverseAllowed: result.IsReverseAllowed,
	}
	var entry conntrack.Entry
	passes, isChanged := w.datapath.connections.Track(&tracked, w.now, &entry)
	if isChanged && result.IsMigrating {
		w.datapath.replicator.Replicate(&entry)
	}
	if !passes && f.header.IsICMPError() {
		saved := *result // The next lookup may evict the entry.
		result, passes = &saved, w.isRelatedError(f)
	}
	if passes {
		w.forwardFrame(f, result)
	} else {
		w.counters.addTableDrop(result.Drop)
	}
}

// isRelatedError reports whether f quotes a packet that its destination sent to
// its source on a tracked connection that the current table allows.
func (w *worker) isRelatedError(f *frame) bool {
	quoted, ok := f.header.ParseQuoted(f.data)
	if !ok || quoted.SourceIP != f.header.DestinationIP || quoted.DestinationIP != f.header.SourceIP {
		return false
	}
	tuple := quoted.Reverse()
	result := w.lookUpFlow(f, &tuple)
	key := conntrack.Key{SourcePortID: f.origin.SourcePortID, DestinationPortID: result.DestinationPortID, Tuple: tuple}
	return result.IsReverseAllowed && w.datapath.connections.Contains(key.Reverse(), w.now) ||
		result.Drop == flowtable.DropNone && w.datapath.connections.Contains(key, w.now)
}

func (w *worker) handleNonIPv4(f *frame, err error) {
	switch {
	case errors.Is(err, packet.ErrARP) && !f.origin.IsTunnel:
		request := w.newGatewayRequest(f)
		if !w.sendReply(f, request.AnswerARP(w.replyBuffer)) {
			w.counters.add(dropUnansweredARP, 1)
		}
	case errors.Is(err, packet.ErrIPv6):
		w.counters.add(dropIPv6, 1)
	case errors.Is(err, packet.ErrVLAN):
		w.counters.add(dropVLAN, 1)
	case errors.Is(err, packet.ErrMalformed):
		w.counters.add(dropMalformedFrame, 1)
	default:
		w.counters.add(dropEtherType, 1)
	}
}

// handlePathDrop offers f to the gateway. No port has a gateway or broadcast address, so forwarded packets skip this check.
func (w *worker) handlePathDrop(f *frame, reason flowtable.DropReason) {
	request := w.newGatewayRequest(f)
	if f.origin.IsTunnel || !w.sendReply(f, request.AnswerIPv4(w.replyBuffer, &f.header)) {
		w.counters.addTableDrop(reason)
	}
}

func (w *worker) newGatewayRequest(f *frame) responder.Request {
	return responder.Request{Table: w.state.table, PortID: f.origin.SourcePortID, Frame: f.data, MaxMTU: w.datapath.tunnelMTU}
}

// sendReply delivers reply, which extends replyBuffer, to the sender of request. It returns false for nil.
func (w *worker) sendReply(request *frame, reply []byte) bool {
	if reply == nil {
		return false
	}
	w.replyBuffer = reply[:0]
	w.counters.add(localReplies, 1)
	w.deliverFrame(&frame{data: reply}, request.origin.SourcePortID)
	return true
}
