package datapath

import (
	"cmp"
	"errors"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/fragment"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/wire/flowtable"
)

var (
	dropUnexpectedControl   = newDropCounter("unexpected_control")
	dropOrphanFragment      = newDropCounter("orphan_fragment")
	dropInvalidReply        = newDropCounter("invalid_reply")
	dropConnectionRateLimit = newDropCounter("connection_rate_limit")
	dropConnectionLimit     = newDropCounter("connection_limit")
)

// workerTracking is the part of a worker that tracking uses.
type workerTracking struct {
	now     conntrack.Seconds
	sendRun sendRun
	// If hasJoinedSegment, joinedSegment is the last one that was joined to a tracked one, and is not yet recorded.
	hasJoinedSegment bool
	joinedKey        conntrack.Key
	joinedSegment    packet.TCPSegment
	// These are reused, because clearing them for each packet is measurable.
	trackedPacket conntrack.Packet
	changedEntry  conntrack.Entry
}

// beginTracking runs at the start of each batch.
func (w *worker) beginTracking() {
	w.now = conntrack.Now()
}

// handleControlMessage handles a message about portID from the switch at source.
func (w *worker) handleControlMessage(source netio.Address, portID uint64, message []byte) {
	sender := migration.Source{IP: source.IP, IsPortPrivileged: underlay.IsPrivilegedPort(source.Port)}
	err := w.datapath.replicator.HandleMessage(sender, portID, message)
	if errors.Is(err, migration.ErrUnprivileged) {
		w.counters.addTableDrop(flowtable.DropUnprivilegedTunnelPort)
	} else if err != nil {
		w.counters.add(dropUnexpectedControl, 1)
	}
}

// trackFrame is the policy stage of a frame that has a path. It calls outputFrame for each frame that passes.
func (w *worker) trackFrame(f *frame, result *flowcache.Result) {
	switch {
	case f.header.FragmentOffset > 0:
		w.trackLaterFragment(f, result)
	case f.header.MoreFragments:
		w.trackFirstFragment(f, result)
	case result.Drop != flowtable.DropNone && f.header.IsICMPError():
		saved := *result // The next lookup may evict the entry.
		w.applyVerdict(f, &saved, w.evaluateICMPError(f))
	case f.header.Protocol == packet.ProtocolTCP && f.direction == packet.DirectionReply:
		w.trackTunneledReset(f, result)
	default:
		verdict := w.trackConnection(f, result)
		if verdict == conntrack.Allowed && w.trackedPacket.IsInWindow {
			w.sendRun.startRun(f, result)
		} else if verdict == conntrack.Denied && w.isResetOfUnknownConnection(f, result) {
			verdict, f.direction = conntrack.AllowedAsReply, packet.DirectionReply
		}
		w.applyVerdict(f, result, verdict)
	}
}

// isResetOfUnknownConnection reports whether f, which trackConnection has just denied, may answer a connection that this host has lost,
// as in a reboot. Such a reset is only tunneled, for trackTunneledReset. It must have no data, because release 0.3.0 lacks that check.
func (w *worker) isResetOfUnknownConnection(f *frame, result *flowcache.Result) bool {
	return f.header.TCPFlags&(packet.FlagRST|packet.FlagSYN) == packet.FlagRST && w.trackedPacket.RecordHint == 0 &&
		w.trackedPacket.TCP.PayloadLength == 0 && result.IsReverseAllowed && result.IsOnlyTunneled()
}

// trackTunneledReset passes f only as a valid reply. The sender's table denies its direction, which this host's may still allow.
func (w *worker) trackTunneledReset(f *frame, result *flowcache.Result) {
	denied := *result
	denied.Drop = cmp.Or(result.Drop, flowtable.DropIngressDenied)
	w.applyVerdict(f, &denied, w.trackConnection(f, &denied))
}

// trackConnection combines the stateless verdicts with connection state.
func (w *worker) trackConnection(f *frame, result *flowcache.Result) conntrack.Verdict {
	tracked := &w.trackedPacket
	tracked.Set(f.origin.SourcePortID, result.DestinationPortID, &f.header.Tuple)
	tracked.PreviousHint = result.RecordHint
	tracked.SourceTenantID, tracked.ICMPType = result.SourceTenantID, f.header.ICMPType
	tracked.IsAllowed, tracked.IsReverseAllowed = result.Drop == flowtable.DropNone, result.IsReverseAllowed
	tracked.IsToService, tracked.IsSourceLocal, tracked.IsMigrating = result.IsToService, !f.origin.IsTunnel, result.IsMigrating
	tracked.PeerDirection, tracked.Block = f.direction, getPortBlock(&result.Translation.NAT)
	if f.header.Protocol == packet.ProtocolTCP {
		f.header.ParseTCP(f.data, &tracked.TCP)
	}
	verdict, isChanged := w.datapath.connections.Track(tracked, w.now, &w.changedEntry)
	f.direction, f.publicPort = tracked.Direction, tracked.PublicPort
	if result.RecordHint != tracked.RecordHint { // A store would dirty the cache line.
		result.RecordHint = tracked.RecordHint
	}
	if isChanged && f.origin.IsTunnel {
		w.datapath.replicator.Replicate(&w.changedEntry, 0)
	} else if isChanged {
		w.datapath.replicator.Replicate(&w.changedEntry, f.origin.SourcePortID)
	}
	return verdict
}

// trackUndeliverableFrame lets a local port reset a connection that has no path, which would otherwise count against its limit again.
func (w *worker) trackUndeliverableFrame(f *frame) {
	if f.origin.IsTunnel || f.header.Protocol != packet.ProtocolTCP || f.header.IsFragment() {
		return
	}
	source, _ := w.state.table.GetLocalEndpoint(f.origin.SourcePortID)
	destination, _ := w.state.table.FindEndpoint(source.NetworkID, f.header.DestinationIP.ToAddr())
	key := conntrack.NewKey(source.ID, destination.ID, &f.header.Tuple)
	f.header.ParseTCP(f.data, &w.trackedPacket.TCP)
	if w.datapath.connections.TrackUndeliverableSegment(key, &w.trackedPacket.TCP, w.now, &w.changedEntry) {
		w.datapath.replicator.Replicate(&w.changedEntry, source.ID)
	}
}

func (w *worker) applyVerdict(f *frame, result *flowcache.Result, verdict conntrack.Verdict) {
	switch verdict {
	case conntrack.Allowed, conntrack.AllowedAsReply:
		w.outputFrame(f, result)
	case conntrack.Denied:
		f.charge = newCharge(result, accounting.Denied)
		w.countFrame(f)
		w.countTableDrop(f, result.Drop)
	case conntrack.InvalidReply:
		w.countDrop(f, dropInvalidReply)
	case conntrack.OverRateLimit:
		w.countDrop(f, dropConnectionRateLimit)
	case conntrack.OverConnectionLimit:
		w.countDrop(f, dropConnectionLimit)
		daemon.SendSignal(w.datapath.pathsChanged) // Entries may have been imported since the last table.
	case conntrack.PortsExhausted:
		w.countDrop(f, dropPortsExhausted)
	case conntrack.Untranslatable:
		w.countDrop(f, dropUntranslatable)
	}
}

// evaluateICMPError passes f if it quotes a packet that its destination sent to
// its source on a tracked connection that the current table allows.
func (w *worker) evaluateICMPError(f *frame) conntrack.Verdict {
	quoted, ok := f.header.ParseQuoted(f.data)
	if !ok || quoted.SourceIP != f.header.DestinationIP {
		return conntrack.Denied
	}
	// A next hop, and any router behind it, may report on the packets that it took.
	tuple := quoted.Reverse()
	if quoted.DestinationIP != f.header.SourceIP && !w.lookUpFlow(f, &tuple).IsSourceRouted {
		return conntrack.Denied
	}
	return w.evaluateQuotedPacket(f, &tuple, quoted.ICMPType)
}

// evaluateQuotedPacket takes the reversed tuple of the packet that f quotes, and that packet's ICMP type.
func (w *worker) evaluateQuotedPacket(f *frame, tuple *packet.Tuple, icmpType uint8) conntrack.Verdict {
	result := w.lookUpFlow(f, tuple)
	key := conntrack.NewKey(f.origin.SourcePortID, result.DestinationPortID, tuple)
	isICMP := tuple.Protocol == packet.ProtocolICMP
	canBeRequest, canBeReply := !isICMP || icmpType == packet.ICMPEchoRequest, !isICMP || icmpType == packet.ICMPEchoReply
	if canBeRequest && result.IsReverseAllowed && w.datapath.connections.Contains(key.Reverse(), w.now) ||
		canBeReply && result.Drop == flowtable.DropNone && w.datapath.connections.Contains(key, w.now) {
		return conntrack.AllowedAsReply
	}
	return conntrack.Denied
}

func describeFragment(f *frame, result *flowcache.Result) fragment.Fragment {
	return fragment.Fragment{Origin: &f.origin, TenantID: result.SourceTenantID, Header: &f.header, Frame: f.data}
}

func newFirstFragment(f *frame, verdict conntrack.Verdict) fragment.First {
	return fragment.First{Transport: f.header.Transport, Verdict: verdict}
}

func (w *worker) trackFirstFragment(f *frame, result *flowcache.Result) {
	first := newFirstFragment(f, w.trackConnection(f, result))
	if f.header.Protocol == packet.ProtocolTCP {
		first.SequenceBase = w.trackedPacket.TCP.GetEnd() - uint32(f.header.End-f.header.TransportOffset)
	}
	heldFrames := w.datapath.fragments.AddFirst(describeFragment(f, result), first, w.now)
	w.applyVerdict(f, result, first.Verdict)
	for _, held := range heldFrames {
		w.processFrame(&frame{data: held, origin: f.origin})
	}
}

// trackLaterFragment evaluates f by the current rules, so that a revocation also stops the rest of a datagram.
func (w *worker) trackLaterFragment(f *frame, result *flowcache.Result) {
	first, found := w.datapath.fragments.AddLater(describeFragment(f, result), w.now)
	if !found {
		return
	}
	f.header.Transport = first.Transport
	if result = w.lookUpFlow(f, &f.header.Tuple); result.NextHop != flowtable.NextHopEndpoint {
		w.countTableDrop(f, result.Drop) // A virtual IP has lost its owner since the last lookup.
		return
	}
	verdict := first.Verdict
	switch {
	case verdict.IsRefusal():
	case result.Drop == flowtable.DropNone:
		verdict = conntrack.Allowed
	case verdict == conntrack.Allowed || !result.IsReverseAllowed:
		verdict = conntrack.Denied
	}
	if verdict.Passes() && f.header.Protocol == packet.ProtocolTCP {
		payloadEnd := f.header.FragmentOffset + f.header.End - f.header.TransportOffset
		key := conntrack.NewKey(f.origin.SourcePortID, result.DestinationPortID, &f.header.Tuple)
		w.datapath.connections.ExtendSegment(&key, first.SequenceBase+uint32(payloadEnd), w.now)
	}
	w.applyVerdict(f, result, verdict)
}

// noteJoinedSegment defers the tracking of a segment that continues the previous one, which passed.
func (w *worker) noteJoinedSegment(f *frame, destinationPortID uint64) {
	w.hasJoinedSegment = true
	w.joinedKey.Set(f.origin.SourcePortID, destinationPortID, &f.header.Tuple)
	f.header.ParseTCP(f.data, &w.joinedSegment)
}

// trackJoinedSegments must precede any output, or the guest could acknowledge data that its entry lacks.
func (w *worker) trackJoinedSegments() {
	w.sendRun.result = nil
	if w.hasJoinedSegment {
		w.extendToJoinedSegment()
	}
}

func (w *worker) extendToJoinedSegment() {
	w.datapath.connections.ExtendSegment(&w.joinedKey, w.joinedSegment.GetEnd(), w.now)
	w.hasJoinedSegment = false
}
