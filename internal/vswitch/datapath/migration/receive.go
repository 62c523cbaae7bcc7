package migration

import (
	"errors"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Errors of HandleMessage. They are returned unwrapped.
var (
	ErrUnexpected   = errors.New("control message is malformed, or its sender is refused")
	ErrUnprivileged = errors.New("control message has an unprivileged source port")
)

// A Source is the outer source of a control message.
type Source struct {
	IP               [4]byte
	IsPortPrivileged bool
}

// A reaction is what remains to be done about a message once Replicator.mutex is unlocked.
type reaction struct {
	// session is nil unless the message is acknowledged, and table unless its entries are imported.
	session *session
	table   *flowtable.Table
	source  conntrack.ImportSource
	// addedAge covers the entries' time in transit, so that the earlier host wins if the order of two entries is uncertain.
	addedAge time.Duration
}

// HandleMessage processes a control message about portID.
func (r *Replicator) HandleMessage(source Source, portID uint64, data []byte) error {
	received, ok := parseMessage(data)
	if !ok || portID == 0 || slices.ContainsFunc(received.updates, func(u update) bool { return !u.HasPort(portID) }) {
		return ErrUnexpected
	}
	next, err := r.updateSession(source, portID, &received)
	if next.table != nil {
		for _, current := range received.updates {
			next.source.TenantID, next.source.HasUnseenPackets = GetInitiatorTenantID(next.table, &current.Key), current.isFromGuest
			next.source.IsResponderCopy = current.SourcePortID != portID
			current.OpenedAt = current.OpenedAt.Subtract(next.addedAge)
			r.config.Connections.Import(&current.Entry, next.source, r.config.GetTime())
		}
		if received.kind == kindLastEntries {
			r.finishPull(next.session, received.pullID)
		}
	}
	if next.session != nil && received.kind == kindOffer {
		next.session.sendMessage(message{sequence: startSequence})
	} else if next.session != nil {
		next.session.sendMessage(message{sequence: received.sequence})
	}
	return err
}

func (r *Replicator) updateSession(source Source, portID uint64, received *message) (reaction, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.findSession(portID, source.IP)
	switch {
	case current != nil && current.isPeerPrivileged && !source.IsPortPrivileged:
		return reaction{}, ErrUnprivileged
	case received.kind == kindRequest && received.sequence != r.config.ClusterID:
		return reaction{}, ErrUnexpected
	case received.kind == kindRequest:
		return reaction{}, r.handleRequest(newRequest(source, portID, received), false)
	case received.kind == kindAcknowledgment && received.sequence == departureSequence:
		r.handleAnnouncement(source, portID)
		return reaction{}, nil
	case current == nil && received.kind != kindAcknowledgment && r.isFenced(portID, source.IP):
		return reaction{}, ErrUnexpected
	case current == nil:
		return reaction{}, nil // The sender may be first to apply a migration. It retransmits, so no entry is lost.
	case received.kind == kindAcknowledgment:
		select {
		case current.acknowledgments <- received.sequence:
		default: // The session retransmits and gets another one.
		}
		return reaction{}, nil
	case received.kind != kindOffer && !current.importsEntries && !r.isLocal(portID):
		return reaction{}, nil // The peer may be first to apply a migration back to this host, so it must retransmit.
	case received.kind == kindOffer || !current.importsEntries:
		return reaction{session: current}, nil
	default:
		r.applyTombstones(current, received)
		current.hasPullProgress = true
		if !current.hasReceivedAll {
			current.recordProgress()
		}
		current.hasReceivedAll = current.hasReceivedAll || received.kind == kindLastEntries
		next := reaction{session: current, table: r.table, source: conntrack.ImportSource{IsEarlierHost: current.isPeerEarlier}}
		if next.source.IsLate = time.Now().After(current.lateTime) || !r.isLocal(portID); !next.source.IsLate {
			current.lateTime = time.Now().Add(maxImportDelay)
		}
		if current.isPulling && current.isPeerEarlier {
			next.addedAge, current.requestTime = time.Since(current.requestTime), time.Now()
			if next.addedAge >= minRetransmissionTimeout {
				next.addedAge = 0 // A retransmission is no sample of the round trip.
			} else if current.isFallback {
				next.addedAge *= 2 // The peer also precedes the previous host.
			}
		}
		return next, nil
	}
}

// isFenced reports whether the table shows the host at ip as a fenced present or previous host of portID. It requires r.mutex.
func (r *Replicator) isFenced(portID uint64, ip [4]byte) bool {
	binding, _ := r.findBinding(portID, ip)
	return binding.Fenced
}

// findBinding returns the present or previous binding of portID to the host at ip. It requires r.mutex.
func (r *Replicator) findBinding(portID uint64, ip [4]byte) (binding flowtable.Binding, found bool) {
	port := r.findPort(portID)
	for _, binding := range append(port.Bindings, port.PreviousBinding) {
		if hasTunnelIP(binding, ip) {
			return binding, true
		}
	}
	return flowtable.Binding{}, false
}

// finishPull passes the entries on to the hosts that the port has moved or begun to migrate to meanwhile.
// A transfer that began before the pull's request, and was retransmitted until now, may lack later entries.
func (r *Replicator) finishPull(finished *session, pullID uint16) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !finished.isPulling || pullID != finished.pullID {
		return
	}
	finished.isPulling = false
	r.completeHistory(finished.portID)
	delete(r.deliveries, finished.portID)
	if r.isLocal(finished.portID) {
		finished.scheduleEnd(gracePeriod)
	}
	for _, other := range r.sessions[finished.portID] {
		if other != finished && (other.isRequested || other.isMirroring) {
			other.transferNeeded.raise()
		}
	}
}
