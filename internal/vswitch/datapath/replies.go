package datapath

import (
	"errors"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/responder"
	"norvale.example/fabric/internal/wire/flowtable"
)

func (w *worker) handleNonIPv4(f *frame, err error) {
	switch {
	case errors.Is(err, packet.ErrARP) && !f.origin.IsTunnel:
		request := w.newGatewayRequest(f)
		if !w.recordARP(f) && !w.sendReply(f, request.AnswerARP(w.replyBuffer)) {
			w.countDrop(f, dropUnansweredARP)
		}
	case errors.Is(err, packet.ErrIPv6):
		w.countDrop(f, dropIPv6)
	case errors.Is(err, packet.ErrVLAN):
		w.countDrop(f, dropVLAN)
	case errors.Is(err, packet.ErrMalformed):
		w.countDrop(f, dropMalformedFrame)
	default:
		w.countDrop(f, dropEtherType)
	}
}

// handleUnforwardedFrame answers or drops a frame whose next hop is no endpoint.
func (w *worker) handleUnforwardedFrame(f *frame, result *flowcache.Result) {
	switch result.NextHop {
	case flowtable.NextHopVirtualIP:
		w.holdFrame(f, result.DestinationPortID, netip.Addr{})
		return
	case flowtable.NextHopCandidates:
		w.copyToCandidates(f)
		return
	}
	request := w.newGatewayRequest(f)
	if result.NextHop == flowtable.NextHopService && (w.submitToService(f, result) || w.sendReply(f, request.AnswerIPv4(w.replyBuffer, &f.header))) {
		return
	}
	w.trackUndeliverableFrame(f)
	w.countTableDrop(f, result.Drop)
	// The peer of synthetic ports has no stack that would wait, and takes each frame for a delivery.
	if result.Drop == flowtable.DropNoDestination && !f.origin.IsTunnel && w.synthetic == nil {
		w.sendReply(f, request.AnswerUnreachable(w.replyBuffer, &f.header))
	}
}

func (w *worker) newGatewayRequest(f *frame) responder.Request {
	return responder.Request{
		Table: w.state.table, PortID: f.origin.SourcePortID, Frame: f.data, MaxMTU: w.datapath.GetGuestMTU(),
		HasResolvers: len(w.datapath.config.Services.Resolvers) > 0,
	}
}

// sendReply delivers reply, which extends replyBuffer, to the sender of request. It returns false for nil.
func (w *worker) sendReply(request *frame, reply []byte) bool {
	if reply == nil {
		return false
	}
	w.replyBuffer = reply[:0]
	w.counters.add(localReplies, 1)
	w.replyFrame = frame{data: reply}
	w.ports.addFrame(&w.replyFrame, request.origin.SourcePortID)
	return true
}
