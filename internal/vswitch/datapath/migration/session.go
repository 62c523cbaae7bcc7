package migration

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

const (
	maxQueuedUpdateCount    = 4096
	acknowledgmentQueueSize = 16
)

// A session exchanges one port's entries with one other host. The methods in this file require Replicator.mutex.
type session struct {
	replicator *Replicator
	portID     uint64
	peer       netio.Address
	done       <-chan struct{}
	cancel     context.CancelFunc
	// These wake the goroutine that runs the session, which owns lastSequence, chunkEntryCount and hasStalled.
	mirroringStarted, transferNeeded, updatesQueued signal
	acknowledgments                                 chan uint64
	lastSequence                                    uint32
	chunkEntryCount                                 int
	// hasStalled means that a message has been unacknowledged for over maxImportDelay.
	hasStalled bool

	// grantArrived wakes requestEntries.
	grantArrived signal

	// The remaining fields are guarded by Replicator.mutex.
	endTimer *time.Timer
	endDelay time.Duration
	updates  []update
	// isMirroring means that the port is bound to both hosts.
	isMirroring bool
	// isPulling means that this host awaits all entries, and hasPullProgress that some came since its last request.
	isPulling, hasPullProgress bool
	// isRequested means that the peer started the last pull.
	isRequested bool
	// Unless importsEntries is set, the peer's entries are discarded.
	importsEntries bool
	// isPeerEarlier means that the peer had the port before this host.
	isPeerEarlier    bool
	isPeerPrivileged bool
	// peerHasEntries means that a transfer of all entries was completed.
	peerHasEntries bool
	// hasLostMirroredPort means that a migration ended without the port on this host.
	hasLostMirroredPort bool
	// hasPeerEndedMigration means that the peer has requested the entries under a later table, which binds the port only to it.
	hasPeerEndedMigration bool
	// hasReceivedAll means that the peer has completed a transfer of all entries since the last pull began.
	hasReceivedAll bool
	// isFallback means that this host's pull is only for entries that no host has pulled yet.
	isFallback bool
	// withholdsEntries means that the peer's pull is such a one, and that there are none.
	withholdsEntries bool
	// deliveredAt, unless it is 0, is when an earlier session gave the peer all entries. Only later ones are sent.
	deliveredAt conntrack.Seconds
	// pullID identifies this host's last pull, and peerPullID the peer's.
	pullID, peerPullID uint16
	// moveCount and peerMoveCount are the port's move counts at the start of those pulls.
	moveCount, peerMoveCount uint64
	// requestTime is when this host last asked for entries of a pull, by a request or an acknowledgment.
	requestTime time.Time
	// lateTime, which may be zero, is when imports become late. Each earlier one postpones it.
	lateTime time.Time
	// grant is the latest for this host's pull. The next request for one is due at nextGrantTime.
	grant         pki.Grant
	nextGrantTime time.Time
}

// A signal is raised at most once until it is received.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func startSession(replicator *Replicator, portID uint64, peer netio.Address) *session {
	ctx, cancel := context.WithCancel(context.Background())
	started := &session{
		replicator: replicator, portID: portID, peer: peer, done: ctx.Done(), cancel: cancel,
		mirroringStarted: make(signal, 1), transferNeeded: make(signal, 1), updatesQueued: make(signal, 1),
		acknowledgments: make(chan uint64, acknowledgmentQueueSize), grantArrived: make(signal, 1),
		lastSequence: rand.Uint32(), // A late acknowledgment of an earlier session must not match.
		peerPullID:   noPullID, chunkEntryCount: maxEntryCount,
	}
	replicator.sessions[portID] = append(replicator.sessions[portID], started)
	replicator.running.Go(started.run)
	return started
}

func (s *session) end() {
	s.cancel()
	s.cancelEndTimer()
	sessions := s.replicator.sessions
	sessions[s.portID] = slices.DeleteFunc(sessions[s.portID], func(other *session) bool { return other == s })
	for _, other := range sessions[s.portID] {
		if s.isPulling && other.isRequested {
			other.transferNeeded.raise() // Its handover has waited for this pull.
		}
	}
	if len(sessions[s.portID]) == 0 {
		delete(sessions, s.portID)
		s.replicator.removeUnusedTombstones(s.portID)
		s.replicator.config.Connections.ForgetUntrackedCloses(s.portID)
	}
}

func (s *session) cancelEndTimer() {
	if s.endTimer != nil {
		s.endTimer.Stop()
		s.endTimer = nil
	}
}

// scheduleEnd replaces the time at which the session ends. A mirroring session has none.
func (s *session) scheduleEnd(delay time.Duration) {
	s.cancelEndTimer()
	if s.isMirroring {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(delay, func() {
		s.replicator.mutex.Lock()
		defer s.replicator.mutex.Unlock()
		if s.endTimer == timer {
			s.end()
		}
	})
	s.endTimer, s.endDelay = timer, delay
}

// recordProgress restarts the end timer, so that a long transfer finishes. A relay gets no more time, because its peer may be fenced.
func (s *session) recordProgress() {
	if s.endTimer != nil && s.endDelay != relayPeriod {
		s.endTimer.Reset(s.endDelay)
	}
}

// selectFormerBinding returns the peer's binding if that is among earlier, and otherwise previous.
func (s *session) selectFormerBinding(previous flowtable.Binding, earlier []flowtable.Binding) flowtable.Binding {
	for _, binding := range earlier {
		if s.peer == netio.NewAddress(binding.TunnelAddress) {
			return binding
		}
	}
	return previous
}

// updatePeer applies the other and the previous binding of a local port. Either may be zero.
func (s *session) updatePeer(other, previous flowtable.Binding) {
	binding := other
	if s.peer != netio.NewAddress(other.TunnelAddress) {
		binding = previous
		s.stopMirroring()
	}
	switch {
	case s.peer != netio.NewAddress(binding.TunnelAddress):
		s.importsEntries, s.isPulling = false, false
	case binding.Fenced:
		s.end()
	default:
		s.isPeerPrivileged = binding.HasPrivilegedTunnelPort
	}
}

func (s *session) startMirroring(isTarget bool) {
	s.importsEntries, s.isPeerEarlier, s.hasLostMirroredPort = true, isTarget, false
	s.hasPeerEndedMigration, s.withholdsEntries, s.deliveredAt = false, false, 0
	if !s.isMirroring {
		s.isMirroring, s.isRequested, s.lateTime = true, false, time.Time{}
		if !s.isPulling { // The peer of an unanswered pull still has its outdated copies.
			s.lateTime = time.Now().Add(maxImportDelay)
		}
		s.cancelEndTimer()
		s.mirroringStarted.raise()
	}
}

func (s *session) stopMirroring() {
	if s.isMirroring {
		s.isMirroring = false
		s.scheduleEnd(gracePeriod)
	}
}

func (s *session) startPull(isPeerEarlier bool) {
	if !s.isMirroring { // The two hosts of a migration must agree on which is earlier.
		s.isPeerEarlier = isPeerEarlier
	}
	s.importsEntries, s.isPulling = true, true
	s.hasPullProgress, s.isRequested, s.hasLostMirroredPort = false, false, false
	s.hasReceivedAll, s.isFallback, s.withholdsEntries, s.deliveredAt = false, false, false, 0
	s.hasPeerEndedMigration, s.grant, s.nextGrantTime = false, nil, time.Time{}
	s.pullID, s.requestTime = minPullID+rand.N[uint16](math.MaxUint16-minPullID), time.Now()
	s.moveCount = s.replicator.arrivals[s.portID].moveCount
	s.scheduleEnd(pullTimeout)
	s.replicator.running.Go(s.requestEntries)
}

// handleDeparture runs when the port is no longer bound to this host.
func (s *session) handleDeparture() {
	s.hasLostMirroredPort = s.isMirroring
	s.stopMirroring()
	s.importsEntries = s.isPulling
	if s.isPulling && !s.isRequested {
		s.scheduleEnd(relayPeriod)
	}
	if s.isRequested || s.hasLostMirroredPort {
		s.peerHasEntries = false
		s.transferNeeded.raise() // The peer got its copy before this host stopped changing the entries.
	}
}

// hasHandedOverMirroredPort reports whether a migration ended with the port and all its entries on the peer.
func (s *session) hasHandedOverMirroredPort() bool {
	if !s.hasLostMirroredPort || !s.peerHasEntries {
		return false
	}
	result, _ := s.replicator.authorizeRequester(s.portID, s.peer, false)
	return result == requesterConfirmed
}

// isPulledByPeer reports whether the peer has requested the entries as the port's next host.
func (s *session) isPulledByPeer() bool {
	return s.isRequested && (!s.isMirroring || s.hasPeerEndedMigration)
}

// hasDeliveredMirroredPort reports whether the port has left, and the peer pulled all its entries before this host knew that.
func (s *session) hasDeliveredMirroredPort() bool {
	return s.hasLostMirroredPort && s.hasPeerEndedMigration && s.replicator.deliveries[s.portID].recipient == s.peer
}

func (s *session) queueUpdate(queued update) {
	if len(s.updates) == maxQueuedUpdateCount {
		s.transferNeeded.raise()
		return
	}
	s.updates = append(s.updates, queued)
	s.updatesQueued.raise()
}
