package conntrack

import (
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxExtension is the largest distance between the ends of two parts of one segment.
const maxExtension = 1 << 16

// A Packet is the input of Track. Of a fragmented datagram, only the first fragment is one.
type Packet struct {
	Key
	// TCP is set for TCP, and ICMPType for ICMP.
	TCP            packet.TCPSegment
	SourceTenantID uint64
	ICMPType       uint8
	// IsAllowed and IsReverseAllowed are the stateless verdicts of the current flow table.
	IsAllowed, IsReverseAllowed bool
	// IsToService means that the ingress rule that allows the packet names destination ports.
	IsToService   bool
	IsSourceLocal bool
	// IsMigrating means that either port has two bindings.
	IsMigrating bool
	// Direction is set by Track. PeerDirection is the Direction on the host that tunneled the packet. It affects no verdict, and
	// only decides between the entry that the packet creates and an opposite one that is imported.
	Direction, PeerDirection packet.Direction
	// PreviousHint is 0, or the RecordHint of an earlier packet with the same Key. It saves the read of the hash bucket.
	PreviousHint uint32
	// RecordHint is set by Track, for Prefetch. It is 0 if the packet found no entry.
	RecordHint uint32
	// IsInWindow is set by Track for an accepted segment of an established TCP connection.
	IsInWindow bool
	// Block is that of the source, if the destination is a shared address. Track then sets PublicPort for a packet that passes.
	Block      PortBlock
	PublicPort uint16
}

// A Verdict says why a packet passes or is dropped.
type Verdict uint8

// The verdicts. The first two pass.
const (
	Allowed             Verdict = iota // The rules allow the packet's own direction.
	AllowedAsReply                     // They allow only the direction of the connection's initiator.
	Denied                             // They allow neither, or there is no connection.
	InvalidReply                       // It would be a reply, but for its TCP flags or sequence numbers.
	OverRateLimit                      // It would exceed Limits.NewConnectionsPerSecond.
	OverConnectionLimit                // It would exceed Limits.ConcurrentConnections.
	PortsExhausted                     // It needs a public port, and its block has none left toward its destination.
	Untranslatable                     // It needs a public port, and neither has a connection nor can open one.
)

// IsRefusal reports whether the rules allow the packet, and it is dropped nevertheless.
func (v Verdict) IsRefusal() bool { return v >= OverRateLimit }

// Passes reports whether the packet is forwarded.
func (v Verdict) Passes() bool { return v <= AllowedAsReply }

// getVerdict returns Allowed if the rules allow p's own direction, and otherwise ifDenied.
func (p *Packet) getVerdict(ifDenied Verdict) Verdict {
	if p.IsAllowed {
		return Allowed
	}
	return ifDenied
}

func (p *Packet) canInitiate() bool {
	switch p.Protocol {
	case packet.ProtocolTCP:
		return getSegmentKind(p.TCP.Flags) == kindSYN
	case packet.ProtocolICMP:
		return p.ICMPType == packet.ICMPEchoRequest
	default:
		return true
	}
}

// Track evaluates p and updates its connection. If p.IsMigrating, and p creates an entry or changes
// what the port's other host must know of it, Track stores the entry in *changed and sets isChanged.
// It also does so if p closes an entry of which another host may have a copy.
func (t *Table) Track(p *Packet, now Seconds, changed *Entry) (verdict Verdict, isChanged bool) {
	s, hash := t.findShard(&p.Key)
	for {
		s.accessRecords(func() {
			var changedIndex recordIndex
			if flowtable.IsSharedID(p.DestinationPortID) {
				verdict, changedIndex = s.trackShared(p, hash, now)
			} else {
				verdict, changedIndex = s.track(p, hash, now)
			}
			current := &s.records[changedIndex]
			isChanged = changedIndex != noRecord && (p.IsMigrating || current.tcpState.isClosed() && t.mayHaveCopy(current))
			if isChanged {
				*changed = current.export(now)
			}
		})
		if verdict != OverConnectionLimit || !t.reclaimExpired(p.SourcePortID, now) {
			return verdict, isChanged
		}
	}
}

// mayHaveCopy reports whether another host may have an entry of r's connection.
func (t *Table) mayHaveCopy(r *record) bool {
	return r.flags.has(isReplicated) || r.flags.has(isReplied) && t.histories.awaitsCopy(&r.key, r.createdAt)
}

func (s *shard) track(p *Packet, hash uint32, now Seconds) (verdict Verdict, changedIndex recordIndex) {
	index, sender := s.findForPacket(p, hash, now)
	p.RecordHint, p.IsInWindow, p.Direction = uint32(index), false, packet.DirectionUnknown
	if index == noRecord {
		s.table.histories.recordUntrackedClose(p)
		return s.beginConnection(p, hash, now)
	}
	current := &s.records[index]
	isConnectionAllowed := sender == initiator && p.IsAllowed || sender == responder && p.IsReverseAllowed
	if current.isReplacedBy(p, sender, isConnectionAllowed) {
		return s.replaceConnection(index, p, hash, now)
	}
	if p.IsMigrating {
		current.flags |= isReplicated
	}
	if current.isTCP() {
		current.recordOrigin(sender, p)
	}
	previous := current.getProgress(sender) // After a switch-over it has no window, so the port's other host gets an update.
	if previous.isProvisional && sender == responder && s.table.knowsAllEntriesOfSource(p, now) {
		current.flags &^= isProvisional // The guest runs here and has sent no request, whatever its peer's host says.
	}
	p.Direction = current.getDirection(sender)
	switch {
	case !isConnectionAllowed:
		verdict = s.trackCutPacket(index, p, sender, now)
	case current.isTCP():
		verdict = s.trackTCPPacket(index, p, sender, now)
	default:
		current.recordSender(sender)
		current.flags &^= isCut
		s.refresh(index, now)
		verdict = p.getVerdict(AllowedAsReply)
	}
	if current.getProgress(sender) == previous {
		return verdict, noRecord
	}
	if current.synEnd != previous.synEnd {
		current.createdAt = now
	}
	return verdict, index
}

func (s *shard) findForPacket(p *Packet, hash uint32, now Seconds) (recordIndex, role) {
	// The same key selects the same shard, which never gives up a record. The record may have been reused.
	if index := recordIndex(p.PreviousHint); index != noRecord && p.Protocol != packet.ProtocolICMP && s.records[index].getExpiry() > now {
		if key := &s.records[index].key; key.isEqualTo(&p.Key) {
			return index, initiator
		} else if key.isReverseOf(&p.Key) {
			return index, responder
		}
	}
	switch {
	case p.Protocol != packet.ProtocolICMP || p.ICMPType == packet.ICMPEchoRequest:
		return s.find(&p.Key, hash, now)
	case p.ICMPType == packet.ICMPEchoReply:
		request := p.Reverse()
		index, _ := s.find(&request, hash, now)
		return index, responder
	default:
		return noRecord, initiator
	}
}

// isReplacedBy reports whether p begins another connection between the same ports.
func (r *record) isReplacedBy(p *Packet, sender role, isConnectionAllowed bool) bool {
	canReverse := sender == responder && p.IsAllowed && (!isConnectionAllowed || r.tcpState.isClosed())
	if r.isTCP() {
		return p.TCP.Flags&packet.FlagSYN != 0 && p.canInitiate() && (canReverse || r.isReopenedBy(sender))
	}
	// A datagram does not say whether it is a request. One to a client's port is taken as a reply, because the
	// revoked direction would otherwise pass as replies to it.
	return canReverse && p.canInitiate() && (p.SourcePort == p.DestinationPort || p.IsToService)
}

func (s *shard) beginConnection(p *Packet, hash uint32, now Seconds) (Verdict, recordIndex) {
	if !p.IsAllowed || !p.canInitiate() {
		return p.getVerdict(Denied), noRecord
	}
	if verdict := s.admitConnection(p); verdict != Allowed {
		return verdict, noRecord
	}
	return s.createEntry(p, hash, now)
}

// createEntry inserts the entry of a connection that admitConnection has admitted.
func (s *shard) createEntry(p *Packet, hash uint32, now Seconds) (Verdict, recordIndex) {
	var publicPort uint16
	if flowtable.IsSharedID(p.DestinationPortID) {
		var verdict Verdict
		if publicPort, verdict = s.acquirePublicPort(p, now); verdict != Allowed {
			return verdict, noRecord
		}
	}
	index := s.insert(&p.Key, hash, p.SourceTenantID, now)
	if index == noRecord {
		return Allowed, noRecord
	}
	p.PublicPort = publicPort
	s.setPublicPort(index, publicPort)
	if created := &s.records[index]; created.isTCP() {
		created.beginTCP(&p.TCP)
	} else {
		created.openedAt = GetPreciseTime()
		if p.PeerDirection == packet.DirectionReply {
			created.flags |= isProvisional
		}
		if p.PeerDirection != packet.DirectionRequest && !s.table.knowsAllEntriesOfSource(p, now) {
			created.flags |= isUnverified
		}
		p.Direction = created.getDirection(initiator)
	}
	s.refresh(index, now)
	return Allowed, index
}

// replaceConnection passes the age and isUnverified of a reversed exchange on, so that copies of the former entry do not outrank the new one.
func (s *shard) replaceConnection(former recordIndex, p *Packet, hash uint32, now Seconds) (Verdict, recordIndex) {
	if s.records[former].isTCP() {
		s.remove(former)
		return s.beginConnection(p, hash, now)
	}
	if verdict := s.admitConnection(p); verdict != Allowed {
		s.trackCutPacket(former, p, responder, now) // Without the entry, the next answer would create a counted one.
		return verdict, noRecord
	}
	createdAt, inheritedFlags := s.records[former].createdAt, s.records[former].flags&isUnverified
	s.remove(former)
	verdict, index := s.createEntry(p, hash, now)
	if created := &s.records[index]; index != noRecord {
		created.createdAt, created.openedAt, created.flags = createdAt, 0, created.flags&^isUnverified|inheritedFlags
		s.markReversed(created)
		p.Direction = created.getDirection(initiator)
	}
	return verdict, index
}

// trackCutPacket keeps the entry of a connection that the rules no longer allow, for as long as either end sends.
func (s *shard) trackCutPacket(index recordIndex, p *Packet, sender role, now Seconds) Verdict {
	current := &s.records[index]
	if p.IsAllowed && current.isTCP() {
		current.trackSegment(sender, &p.TCP) // The windows must be current if the rule returns.
	} else if current.isTCP() && sender == initiator && p.IsSourceLocal {
		s.trackDroppedSegment(index, &p.TCP, now)
	}
	if current.class != classClosed {
		current.flags |= isCut
		s.refresh(index, now)
	}
	return p.getVerdict(Denied)
}

func (s *shard) trackTCPPacket(index recordIndex, p *Packet, sender role, now Seconds) Verdict {
	current := &s.records[index]
	if !current.class.isCounted() && sender == initiator && p.canInitiate() {
		// The SYN-ACK will reopen the entry.
		if verdict := s.admitConnection(p); verdict != Allowed {
			return verdict
		}
	}
	result := current.trackSegment(sender, &p.TCP)
	switch {
	case result == invalid:
		return p.getVerdict(InvalidReply)
	case result == ignored:
		if p.TCP.Flags&packet.FlagRST == 0 {
			current.recordSender(sender)
		}
	case current.tcpState == TCPClosed && !current.flags.has(isReplied|isReplicated):
		s.remove(index) // The connection was refused.
	default:
		p.IsInWindow = current.tcpState == TCPEstablished
		current.recordSender(sender)
		current.flags &^= isCut | isUnverified
		s.refresh(index, now)
	}
	return p.getVerdict(AllowedAsReply)
}

func (r *record) getDirection(sender role) packet.Direction {
	switch {
	case r.isTCP() || r.flags.has(isProvisional) || sender == initiator && r.flags.has(isUnverified):
		return packet.DirectionUnknown
	case sender == initiator:
		return packet.DirectionRequest
	default:
		return packet.DirectionReply
	}
}

func (r *record) recordSender(sender role) {
	if sender == responder && r.tcpState != TCPClosed { // See Entry.IsRefused.
		r.flags |= isReplied
	}
}

// progress has the fields of a record whose changes are replicated.
type progress struct {
	synEnd                              uint32
	tcpState                            TCPState
	isReplied, hasWindow, isProvisional bool
}

func (r *record) getProgress(sender role) progress {
	if !r.isTCP() {
		// synEnd is in a cache line that Prefetch does not load.
		return progress{isReplied: r.flags.has(isReplied), isProvisional: r.flags.has(isProvisional)}
	}
	return progress{r.synEnd, r.tcpState, r.flags.has(isReplied), r.sides[sender].maxWindow != 0, false}
}

// ExtendSegment records that the last TCP segment in the direction of key continues up to sequence number end,
// in later fragments or in segments that were joined to it. It must precede their delivery.
func (t *Table) ExtendSegment(key *Key, end uint32, now Seconds) {
	s, hash := t.findShard(key)
	s.accessRecords(func() { s.extendSegment(key, hash, end, now) })
}

func (s *shard) extendSegment(key *Key, hash, end uint32, now Seconds) {
	index, sender := s.find(key, hash, now)
	if index == noRecord {
		return
	}
	current := &s.records[index]
	current.extendSide(sender, end)
	if last := &current.last; last.kind == kindACK && last.sender == sender && end-last.end <= maxExtension {
		last.end = end
	}
}

func (r *record) extendSide(sender role, end uint32) {
	// A greater distance means that the start of the segment was not accepted.
	if side := &r.sides[sender]; side.maxWindow != 0 && end-side.end <= maxExtension {
		side.recordEnd(end, &r.sides[sender.getOpposite()])
	}
}

// Contains reports whether the source of key initiated a live connection.
func (t *Table) Contains(key Key, now Seconds) (isFound bool) {
	s, hash := t.findShard(&key)
	s.accessRecords(func() {
		index, sender := s.find(&key, hash, now)
		isFound = index != noRecord && sender == initiator
	})
	return isFound
}
