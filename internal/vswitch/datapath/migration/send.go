package migration

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
)

const (
	// The retransmission timeout doubles from the first value to the second.
	minRetransmissionTimeout = 10 * time.Millisecond
	maxRetransmissionTimeout = 500 * time.Millisecond
	// fullTransferInterval refreshes expiry times during a migration, and recovers from a peer that lost its entries.
	fullTransferInterval = 10 * time.Second
	// An acknowledgment of startSequence says that a host is ready. A peer that was ready earlier then retransmits at once.
	startSequence = 0
	// firstEntrySequence keeps the sequence numbers of entries apart from startSequence and departureSequence.
	firstEntrySequence = 1 << 32
)

// run sends entries until the session ends.
func (s *session) run() {
	ticker := time.NewTicker(fullTransferInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.done:
			if s.evaluateLocked(s.hasHandedOverMirroredPort) {
				s.replicator.releaseEntries(s.portID)
			} else if s.evaluateLocked(s.hasDeliveredMirroredPort) {
				s.replicator.finishHandover(s.portID, s.peer)
			}
			return
		case <-s.mirroringStarted:
			s.sendMessage(message{sequence: startSequence})
			s.transferAll()
		case <-ticker.C:
			if s.evaluateLocked(func() bool { return s.isMirroring }) {
				s.transferAll()
			}
		case <-s.transferNeeded:
			s.transferAll()
		case <-s.updatesQueued:
			s.transferQueued()
		}
	}
}

func (s *session) evaluateLocked(evaluate func() bool) bool {
	s.replicator.mutex.Lock()
	defer s.replicator.mutex.Unlock()
	return evaluate()
}

func (s *session) sendMessage(sent message) {
	s.replicator.config.Send(s.peer, s.portID, sent.encode())
}

// buildRequest requires Replicator.mutex.
func (s *session) buildRequest() message {
	r := s.replicator
	return message{
		kind: kindRequest, sequence: r.config.ClusterID, tunnelPort: r.config.TunnelAddress.Port, tableVersion: r.table.Version(),
		grant: s.grant, pullID: s.pullID, moveCount: s.moveCount, isFallback: s.isFallback, isNotMirroring: !s.isMirroring,
	}
}

// requestEntries repeats the request, while no entries arrive, until the pull or the session ends.
func (s *session) requestEntries() {
	for timeout := minRetransmissionTimeout; ; timeout = min(2*timeout, maxRetransmissionTimeout) {
		s.replicator.mutex.Lock()
		isPulling, hasProgress, sent := s.isPulling, s.hasPullProgress, s.buildRequest()
		s.hasPullProgress = false
		if isPulling && !hasProgress {
			s.requestGrant()
			s.requestTime = time.Now()
		}
		s.replicator.mutex.Unlock()
		if !isPulling {
			return
		}
		if !hasProgress || timeout == minRetransmissionTimeout {
			s.sendMessage(sent)
		}
		select {
		case <-s.done:
			return
		case <-s.grantArrived:
		case <-time.After(timeout):
		}
	}
}

// transferAll sends every entry of the port. If the peer pulled them and the port has left, it then removes them.
func (s *session) transferAll() {
	r := s.replicator
	r.mutex.Lock()
	isPulled, isHandover := s.isPulledByPeer(), s.isRequested && !r.isLocal(s.portID)
	isWithheld, deliveredAt, startedAt := isPulled && s.withholdsEntries, s.deliveredAt, r.config.GetTime()
	isCrossed := s.isPulling // The peer may release these entries to this host's own pull.
	last := message{kind: kindLastEntries, pullID: s.peerPullID}
	r.mutex.Unlock()
	if isWithheld {
		s.transferChunk(last)
		return
	}
	s.chunkEntryCount = maxEntryCount
	var chunk []update
	var scannedAt conntrack.Seconds
	getScanTime := func() conntrack.Seconds {
		scannedAt = r.config.GetTime()
		return scannedAt
	}
	for entry := range r.scanEntries(s.portID, s.peer.IP, getScanTime) {
		if deliveredAt != 0 && entry.Age > scannedAt-deliveredAt+1 {
			continue
		}
		if len(chunk) >= s.chunkEntryCount {
			if !s.transferChunk(message{kind: kindEntries, updates: chunk}) {
				return
			}
			chunk = chunk[:0]
			s.transferQueued()
		}
		chunk = append(chunk, update{Entry: entry, agedAt: scannedAt})
	}
	var tombstones []update
	if isPulled {
		r.mutex.Lock()
		tombstones = r.listTombstones(s.portID)
		r.mutex.Unlock()
	}
	if last.updates = chunk; !s.transferUpdates(tombstones) || !s.transferChunk(last) {
		return
	}
	r.mutex.Lock()
	s.peerHasEntries = true
	if isPulled && !isCrossed && s.isPulledByPeer() && (r.isLocal(s.portID) || r.departures[s.portID] != nil) {
		r.deliveries[s.portID] = delivery{s.peer, startedAt}
		if s.isMirroring {
			s.deliveredAt = startedAt // This session lasts until the host learns of the migration's end.
		}
	}
	// Entries that this host's own pull has delivered since the scan, or will deliver, need another transfer.
	isLastTransfer := len(s.transferNeeded) == 0 &&
		!slices.ContainsFunc(r.sessions[s.portID], func(other *session) bool { return other != s && other.isPulling })
	r.mutex.Unlock()
	if isHandover && isLastTransfer {
		r.finishHandover(s.portID, s.peer)
	}
}

func (s *session) transferQueued() {
	s.replicator.mutex.Lock()
	updates := s.updates
	s.updates = nil
	s.replicator.mutex.Unlock()
	s.transferUpdates(updates)
}

// transferUpdates returns false if the session ends first.
func (s *session) transferUpdates(updates []update) bool {
	for chunk := range slices.Chunk(updates, maxEntryCount) {
		if !s.transferChunk(message{kind: kindEntries, updates: chunk}) {
			return false
		}
	}
	return true
}

// transferChunk sends one message until it is acknowledged. It returns false if the session ends first.
// It splits a message that is lost repeatedly, which may exceed the path MTU.
func (s *session) transferChunk(sent message) bool {
	s.lastSequence++
	sent.sequence = firstEntrySequence + uint64(s.lastSequence)
	chunk, startTime := sent.updates, time.Now()
	for timeout := minRetransmissionTimeout; ; timeout = min(2*timeout, maxRetransmissionTimeout) {
		select {
		case <-s.done:
			return false
		case <-s.mirroringStarted:
			s.sendMessage(message{sequence: startSequence})
			s.transferNeeded.raise()
		default:
		}
		if timeout == maxRetransmissionTimeout {
			s.chunkEntryCount = narrowPathEntryCount
		}
		if len(chunk) > s.chunkEntryCount {
			sent.updates = chunk[s.chunkEntryCount:]
			return s.transferChunk(message{kind: kindEntries, updates: chunk[:s.chunkEntryCount]}) && s.transferChunk(sent)
		}
		s.hasStalled = s.hasStalled || time.Since(startTime) > maxImportDelay
		now := s.replicator.config.GetTime()
		s.markOutdatedUpdates(chunk, now)
		for index := range chunk {
			chunk[index].Age += now - chunk[index].agedAt
			chunk[index].agedAt = now
		}
		s.sendMessage(sent)
		if s.waitForAcknowledgment(sent.sequence, timeout) {
			s.replicator.mutex.Lock()
			s.recordProgress()
			s.replicator.mutex.Unlock()
			return true
		}
	}
}

// markOutdatedUpdates sets IsUnverified in the TCP entries of chunk that may have closed on another host, or since they were read.
func (s *session) markOutdatedUpdates(chunk []update, now conntrack.Seconds) {
	r := s.replicator
	r.mutex.Lock()
	mayHaveMissedAbort := s.hasStalled && s.isMirroring && s.isPeerEarlier
	isHostOutdated := mayHaveMissedAbort || r.hasMissedMoves(s.portID, s.peerMoveCount)
	sendsRetainedEntries := s.isRequested && r.handovers[s.portID] != nil // The connection table no longer has those.
	r.mutex.Unlock()
	for index := range chunk {
		if entry := &chunk[index].Entry; entry.TCPState >= conntrack.TCPEstablished && !entry.IsClosed() && !entry.IsUnverified {
			entry.IsUnverified = isHostOutdated || !sendsRetainedEntries && !r.config.Connections.HasConfirmedCopy(entry, now)
		}
	}
}

func (s *session) waitForAcknowledgment(expected uint64, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-s.done:
			return false
		case sequence := <-s.acknowledgments:
			if sequence == expected || sequence == startSequence {
				return sequence == expected
			}
		case <-timer.C:
			return false
		}
	}
}
