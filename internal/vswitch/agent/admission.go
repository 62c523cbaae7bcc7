package agent

import (
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

// This file has the switch's side of admission (package acceptor). While a replica still answers, the switch says so to the
// others. Those defer it, at no cost to themselves, until they are current.

// admissionState is the part of a stream that precedes its Hello.
type admissionState struct {
	// claimsStream is set from a request with has_stream until its admission.
	claimsStream bool
	// isEarly is that field of the request.
	isEarly bool
	// isDeferred is set from the replica's deferral until the admission. On the standby it is set from the request until that is
	// admitted or no longer needed.
	isDeferred bool
	// isWaiting is set from a status until the admission. hasWaited stays set, and shows that the replica is busy but answers.
	isWaiting, hasWaited bool
	// acceptsRequest and admissionEndTime apply to the standby, which may send a Hello without a request until that time.
	acceptsRequest   bool
	admissionEndTime time.Time
	// answered is nil unless the Hello, sent at helloTime, awaits the replica's first message. That closes it.
	answered  chan struct{}
	helloTime time.Time
}

// getClaimEndTime returns until when the switch can claim to have a stream besides the one to target.
func (s *replicaSet) getClaimEndTime(target *replica) (endTime time.Time) {
	for _, known := range s.replicas {
		if other := known.stream; other != nil && known != target && other.isConnected && !other.claimsStream {
			endTime = getLaterTime(endTime, other.progressTime.Add(outageThreshold))
			if other.isWaiting { // No further status precedes the admission.
				endTime = getLaterTime(endTime, other.deadline)
			}
		}
	}
	return endTime
}

// getDeadline returns when an attempt is given up. A deferred one is renewed as soon as its claim is false.
func (s *replicaSet) getDeadline(attempt *stream) time.Time {
	if claimEndTime := s.getClaimEndTime(attempt.replica); attempt.isDeferred && attempt.claimsStream && claimEndTime.Before(attempt.deadline) {
		return claimEndTime
	}
	return attempt.deadline
}

// buildRequest describes the switch to the replica of s. The caller holds the mutex.
func (a *Agent) buildRequest(s *stream, isStandby bool) *protocol.AdmissionRequest {
	request := protocol.NewAdmissionRequest(a.state.Table, a.state.CommitProof, a.config.TunnelPort)
	request.IsStandby, request.IsEarly = isStandby, s.isEarly
	s.claimsStream = !isStandby && time.Now().Before(a.replicas.getClaimEndTime(s.replica))
	request.HasStream = s.claimsStream
	if request.HasStream && a.replicas.findStream(func(candidate *stream) bool { return candidate.hasMessage }) != nil {
		request.StalenessMilliseconds = 1 + uint32(min(time.Since(a.replicas.confirmedTime), time.Hour).Milliseconds())
	}
	return request
}

func (a *Agent) completeHandshake(s *stream, isStandby bool) error {
	a.mutex.Lock()
	request := a.buildRequest(s, isStandby)
	a.mutex.Unlock()
	return s.connection.CompleteHandshake(request, func(status *protocol.AdmissionStatus) error {
		a.updateReplicas(s, func(*stream) { a.replicas.recordStatus(s, status) })
		return s.ctx.Err()
	})
}

// recordStatus gives a current replica that has queued the switch busyHedgeDelay. Any other must be followed by the next at once,
// because each replica without a leader needs the switch's commit proof. No replica can rely on that of a switch that has just started.
func (s *replicaSet) recordStatus(current *stream, status *protocol.AdmissionStatus) {
	now := time.Now()
	current.recordAnswer(now)
	s.recordDecline(current)
	current.isDeferred, current.isWaiting, current.hasWaited = status.IsDeferred, !status.IsAdmitted, true
	current.deadline = now.Add(protocol.DeferralTimeout)
	switch {
	case status.IsAdmitted:
		current.claimsStream = false
		s.closeWaitingAttempts(current)
		s.recordProgress(current)
	case status.IsDeferred:
		s.identifyReplica(current, string(status.ReplicaId))
		if s.confirmedTime.IsZero() {
			s.scheduleAttempt(status.GetRetryDelay())
		} else {
			s.scheduleAttempt(0)
		}
	case status.IsClusterLagging:
		current.isClusterLagging, s.hedgeTime = true, now.Add(busyHedgeDelay)
		s.closeWaitingAttempts(current)
		s.scheduleAttempt(0)
	case !status.IsFresh():
		s.scheduleAttempt(0)
	default:
		s.scheduleAttempt(busyHedgeDelay)
	}
}

// closeWaitingAttempts leaves only current, because other replicas may admit the switch at the same instant.
func (s *replicaSet) closeWaitingAttempts(current *stream) {
	for _, known := range s.replicas {
		if other := known.stream; other != nil && other != current && other.isWaiting {
			s.closeStream(other, errReplaced)
		}
	}
}

// recordHello follows the handshake of current.
func (s *replicaSet) recordHello(current *stream, replicaID string) {
	current.admissionState = admissionState{hasWaited: current.hasWaited, answered: make(chan struct{}), helloTime: time.Now()}
	if s.identifyReplica(current, replicaID); current.ctx.Err() == nil {
		s.closeWaitingAttempts(current)
		s.recordProgress(current)
	}
}

// findPendingHello returns a stream whose Hello is unanswered and less than hedgeDelay old, or nil.
func (s *replicaSet) findPendingHello() *stream {
	return s.findStream(func(candidate *stream) bool {
		return candidate.answered != nil && time.Since(candidate.helloTime) < hedgeDelay
	})
}

// waitForPendingHello precedes a delta of a stale replica. Applying it would outdate the Hello that another replica is answering,
// and the switch would need a further handshake and resync to leave.
func (a *Agent) waitForPendingHello(s *stream) {
	a.mutex.Lock()
	pending := a.replicas.findPendingHello()
	if pending == nil || !s.isSynchronized {
		a.mutex.Unlock()
		return
	}
	answered, timeout := pending.answered, time.After(time.Until(pending.helloTime.Add(hedgeDelay)))
	a.mutex.Unlock()
	select {
	case <-answered:
	case <-pending.ctx.Done():
	case <-timeout:
	}
}

// deferStandby reports whether the standby to target must be admitted before its Hello, and if so waits for that.
func (s *replicaSet) deferStandby(target *replica, now time.Time) bool {
	standby := s.standby
	if !s.hasReadyStandby(target) || !standby.acceptsRequest || now.Before(standby.admissionEndTime) || !now.Before(s.getClaimEndTime(target)) {
		return false
	}
	standby.isDeferred, standby.deadline = true, now.Add(protocol.DeferralTimeout)
	return true
}

// recordStandbyAnswer notes what a status says about the admission of the standby.
func (s *replicaSet) recordStandbyAnswer(status *protocol.StandbyStatus) {
	standby := s.standby
	wasDeferred := standby.isDeferred
	standby.acceptsRequest = status.AcceptsAdmissionRequest
	if status.IsAdmitted {
		standby.isDeferred, standby.admissionEndTime = false, time.Now().Add(hedgeDelay)
	}
	if wasDeferred && s.findPendingHello() == nil {
		s.scheduleAttempt(0)
	}
}
