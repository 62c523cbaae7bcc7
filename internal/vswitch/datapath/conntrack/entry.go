package conntrack

import (
	"cmp"

	"norvale.example/fabric/internal/wire/flowtable"
)

// ageTolerance is the error of a comparison between two hosts' ages, each of which is a difference of whole seconds.
const ageTolerance = 2

// An Entry is a connection without its TCP windows. The source of its Key is the initiator.
type Entry struct {
	Key
	ExpiresIn, Age Seconds
	// OpenedAt refines Age for other protocols than TCP. That of an imported entry is late by the time in transit.
	OpenedAt         Microseconds
	IsReplied, IsCut bool
	// These mean that the initiator may really be the responder, or that a TCP connection may have closed: see isProvisional and isUnverified.
	IsProvisional, IsUnverified bool
	TCPState                    TCPState
	// TCPOptions are those of the initiator and of the responder.
	TCPOptions [2]TCPOptions
	// If HasSYN, SYNEnd is the sequence number that follows the initiator's SYN. Entries of format 1 have none.
	HasSYN bool
	SYNEnd uint32
	// HasFIN says whether the initiator and the responder are known to have sent a FIN.
	HasFIN [2]bool
	// WasReversed is wasReversed. It is false for TCP.
	WasReversed bool
	// PublicPort replaces the initiator's transport port if the responder is behind a shared address. Otherwise it is 0.
	PublicPort uint16
}

// IsValid reports whether the state is possible for the protocol, and the initiator is not behind a shared address.
func (e *Entry) IsValid() bool {
	return isValidState(e.Protocol, e.TCPState) && !flowtable.IsSharedID(e.SourcePortID)
}

// IsClosed reports whether a TCP connection has had two FINs or a reset.
func (e *Entry) IsClosed() bool { return e.TCPState.isClosed() }

// IsRefused reports whether a reset preceded any other segment of the responder. The same SYN may then still open a connection.
func (e *Entry) IsRefused() bool { return e.TCPState == TCPClosed && !e.IsReplied }

// getMergeRank orders the copies of a connection by their progress. A refused one follows only its SYN.
func getMergeRank(state TCPState, isReplied bool) int {
	switch {
	case isReplied:
		return 3*int(state) + 1
	case state == TCPClosed:
		return 3*int(TCPSYNSent) + 2
	default:
		return 3 * int(state)
	}
}

// GetState returns "unreplied", "established", "unconfirmed", "cut" or "closed".
func (e *Entry) GetState() string {
	switch {
	case e.TCPState.isClosed():
		return "closed"
	case e.IsCut:
		return "cut"
	case e.TCPState >= TCPEstablished && e.IsUnverified:
		return "unconfirmed"
	case e.IsReplied:
		return "established"
	default:
		return "unreplied"
	}
}

func (r *record) export(now Seconds) Entry {
	return Entry{
		Key: r.key, ExpiresIn: r.getExpiry() - now, Age: r.getAge(now), OpenedAt: r.openedAt, IsUnverified: r.flags.has(isUnverified),
		IsReplied: r.flags.has(isReplied), IsCut: r.flags.has(isCut), IsProvisional: r.flags.has(isProvisional),
		TCPState: r.tcpState, TCPOptions: [2]TCPOptions{r.sides[initiator].options, r.sides[responder].options},
		HasSYN: r.flags.has(hasSYN), SYNEnd: r.synEnd, HasFIN: [2]bool{r.flags.has(hasInitiatorFIN), r.flags.has(hasResponderFIN)},
		WasReversed: r.isReversed(), PublicPort: r.publicPort,
	}
}

// HasConfirmedCopy reports whether the table has the TCP connection of entry, and it is neither closed nor unconfirmed.
func (t *Table) HasConfirmedCopy(entry *Entry, now Seconds) (isConfirmed bool) {
	s, hash := t.findShard(&entry.Key)
	s.accessRecords(func() {
		index, sender := s.find(&entry.Key, hash, now)
		if current := &s.records[index]; index != noRecord {
			isConfirmed = current.isSameConnection(entry, sender) && !current.tcpState.isClosed() && !current.flags.has(isUnverified)
		}
	})
	return isConfirmed
}

// getAge uses modular arithmetic, because an imported connection can be older than this host's boot.
func (r *record) getAge(now Seconds) Seconds { return Seconds(max(0, int32(now-r.createdAt))) }

// An ImportSource describes where an imported entry comes from.
type ImportSource struct {
	// TenantID is the initiator's.
	TenantID uint64
	// IsEarlierHost means that the sender had the port before this host, and so saw the first packets.
	IsEarlierHost bool
	// HasUnseenPackets means that the guest sends through the other host, so that the windows here are stale.
	HasUnseenPackets bool
	// IsLate means that the guest may have closed connections of which neither host has a record.
	IsLate bool
	// IsResponderCopy means that the sender held the entry for its responder, and so may have missed the initiator's reset.
	IsResponderCopy bool
}

// Import merges a valid entry from another host. A connection's state only advances, so that
// copies converge in any order of arrival. A new TCP entry learns its windows from the next segments.
// A closed entry with ExpiresIn 0 only closes an existing copy.
func (t *Table) Import(entry *Entry, source ImportSource, now Seconds) {
	s, hash := t.findShard(&entry.Key)
	s.accessRecords(func() { s.importEntry(entry, hash, source, now) })
}

func (s *shard) importEntry(entry *Entry, hash uint32, source ImportSource, now Seconds) {
	index, sender := s.find(&entry.Key, hash, now)
	hasCopy := index != noRecord && s.records[index].isSameConnection(entry, sender)
	if !hasCopy && entry.ExpiresIn == 0 && entry.IsClosed() || !s.releasePublicPortFor(entry, hasCopy, now) {
		return
	}
	// The initiator's host has a copy of each open connection, or gets one from the initiator's former host.
	mayBeClosed := source.IsLate || source.IsResponderCopy && s.table.heldPorts.containsPort(entry.SourcePortID)
	if source.IsEarlierHost {
		mayBeReset, hasBothFINs := s.table.histories.getUntrackedClose(entry)
		mayBeClosed = mayBeClosed || mayBeReset
		if index == noRecord && hasBothFINs { // Acknowledgments and retransmissions still need the entry.
			closed := *entry
			closed.TCPState, closed.HasFIN = TCPLastACK, [2]bool{true, true}
			entry = &closed
		}
	}
	if index != noRecord && !hasCopy {
		if !s.records[index].isSupersededBy(entry, source, now) {
			return
		}
		s.remove(index)
		index = noRecord
	}
	if index == noRecord {
		index = s.insert(&entry.Key, hash, source.TenantID, now)
	}
	if index == noRecord {
		return
	}
	current := &s.records[index]
	current.flags |= isReplicated
	for sender, hasSent := range entry.HasFIN {
		if hasSent {
			current.flags |= getFINFlag(role(sender))
		}
	}
	current.mergeAge(entry, now)
	current.mergeUncertainty(isProvisional, entry.IsProvisional)
	current.mergeUncertainty(isUnverified, entry.IsUnverified || entry.IsProvisional || mayBeClosed && entry.TCPState >= TCPEstablished)
	isAdvanced := current.getExpiry() == 0 ||
		getMergeRank(entry.TCPState, entry.IsReplied) > getMergeRank(current.tcpState, current.flags.has(isReplied))
	if isAdvanced {
		s.setPublicPort(index, cmp.Or(entry.PublicPort, current.publicPort)) // The remote end has answered the imported one.
		current.adoptEntry(entry, now)
	} else if source.HasUnseenPackets && current.isTCP() {
		current.forgetWindows()
	}
	expiresAt := now + max(1, min(entry.ExpiresIn, current.getTimeout(current.getClass())))
	if isAdvanced || entry.TCPState == current.tcpState && expiresAt > current.getExpiry() {
		s.setExpiry(index, expiresAt)
		s.checkExpiryOrder(current)
	}
	s.updateClass(index)
	if entry.WasReversed {
		s.markReversed(current)
	}
}

// updateClass moves an entry to the class that its state gives, and keeps its expiry.
func (s *shard) updateClass(index recordIndex) {
	if current := &s.records[index]; current.class != current.getClass() {
		s.setExpiry(index, current.getExpiry())
		s.checkExpiryOrder(current)
	}
}

// mergeAge keeps the greater age. That of a provisional copy is almost its request's, and must not strengthen another copy.
func (r *record) mergeAge(entry *Entry, now Seconds) {
	switch {
	case r.getExpiry() == 0 || r.flags.has(isProvisional) && !entry.IsProvisional:
		r.createdAt, r.openedAt = now-entry.Age, entry.OpenedAt
	case r.flags.has(isProvisional) == entry.IsProvisional:
		if entry.OpenedAt == 0 || r.openedAt != 0 && entry.OpenedAt.isBefore(r.openedAt) {
			r.openedAt = entry.OpenedAt
		}
		r.createdAt = now - max(entry.Age, r.getAge(now))
	}
}

// mergeUncertainty keeps flag only while every copy of the entry has it.
func (r *record) mergeUncertainty(flag recordFlags, isSetInCopy bool) {
	if !isSetInCopy {
		r.flags &^= flag
	} else if r.getExpiry() == 0 {
		r.flags |= flag
	}
}

// isCreatedByReply reports whether r, rather than the opposite entry, has the wrong initiator. Neither has a SYN.
func (r *record) isCreatedByReply(entry *Entry, source ImportSource, age Seconds) bool {
	switch {
	case entry.Age+ageTolerance < age:
		// An entry that was delayed in transit seems younger than it is, so an unverified r still yields to a verified one.
		return source.IsEarlierHost && r.flags.has(isUnverified) && !entry.IsUnverified
	case age+ageTolerance < entry.Age:
		return source.IsEarlierHost || r.flags.has(isUnverified)
	case entry.IsUnverified != r.flags.has(isUnverified):
		return !entry.IsUnverified
	case entry.OpenedAt != 0 && r.openedAt != 0 && entry.OpenedAt != r.openedAt:
		return entry.OpenedAt.isBefore(r.openedAt)
	default:
		return source.IsEarlierHost
	}
}

func (r *record) isSameConnection(entry *Entry, sender role) bool {
	if entry.HasSYN && r.flags.has(hasSYN) {
		return sender == initiator && entry.SYNEnd == r.synEnd
	}
	return sender == initiator && !r.isReopenedAs(entry)
}

func (r *record) isReopenedAs(entry *Entry) bool {
	return r.tcpState.isClosed() && entry.TCPState == TCPSYNSent && r.key == entry.Key
}

// isSupersededBy chooses between two different connections that have the same ports.
func (r *record) isSupersededBy(entry *Entry, source ImportSource, now Seconds) bool {
	age := r.getAge(now)
	switch {
	case !entry.HasSYN && r.isReopenedAs(entry):
		return true
	case entry.HasSYN != r.flags.has(hasSYN):
		return entry.HasSYN // The other entry may have been created by a reply.
	// A reply is no older than its request.
	case r.flags.has(isProvisional) && !entry.IsProvisional && age <= entry.Age+ageTolerance:
		return true
	case entry.IsProvisional && !r.flags.has(isProvisional) && entry.Age <= age+ageTolerance:
		return false
	case !r.isTCP():
		return r.isCreatedByReply(entry, source, age)
	case !entry.HasSYN:
		return source.IsEarlierHost
	case max(age, entry.Age)-min(age, entry.Age) > ageTolerance:
		return entry.Age < age
	case entry.TCPState.isClosed() != r.tcpState.isClosed():
		return r.tcpState.isClosed()
	default:
		return source.IsEarlierHost
	}
}

// adoptEntry sets the state of r, which has entry's key.
func (r *record) adoptEntry(entry *Entry, now Seconds) {
	if entry.IsReplied {
		r.flags |= isReplied
	}
	if entry.IsCut {
		r.flags |= isCut
	}
	if !r.isTCP() {
		return
	}
	if entry.HasSYN {
		r.flags |= hasSYN
		r.synEnd = entry.SYNEnd
	}
	r.setTCPState(entry.TCPState)
	if entry.TCPState > TCPFINWait && entry.TCPState <= TCPTimeWait {
		r.flags |= hasFIN
	}
	r.sides[initiator].options, r.sides[responder].options = entry.TCPOptions[initiator], entry.TCPOptions[responder]
	r.forgetWindows()
}
