package reconciler

import (
	"context"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// One scan serves all sessions, so a delta resets no timer.
	scanInterval = 20 * time.Millisecond
	// A session that was sent no delta for emptyDeltaInterval gets an empty one, which advances
	// its version and shows that the switch still answers. A held session gets a probe instead.
	emptyDeltaInterval = 2500 * time.Millisecond
	emptyDeltaJitter   = 500 * time.Millisecond
	// unresponsiveAge is the time without progress of a delta after which a switch counts as not connected.
	unresponsiveAge = 2 * time.Second
)

// processStart is the origin of the times that are kept in atomic integers.
var processStart = time.Now()

func (r *Reconciler) runMaintenance(ctx context.Context) {
	scanTicks, balanceTicks, decayTicks := time.Tick(scanInterval), time.Tick(balanceInterval), time.Tick(loadTimeConstant)
	stallTicks := time.Tick(stallCheckInterval)
	var announced *protocol.ReplicaList
	for {
		select {
		case <-ctx.Done():
			return
		case <-scanTicks:
			heartbeatSessions, probeSessions := r.scanSessions()
			broadcastMessage(heartbeatSessions, new(protocol.ReplicaMessage))
			broadcastMessage(probeSessions, newProbe())
		case <-stallTicks:
			r.reportStalledStreams()
		case now := <-decayTicks:
			r.mutex.Lock()
			r.loads.deleteDecayed(now)
			r.mutex.Unlock()
		case <-balanceTicks:
			announced = r.announceReplicas(announced)
			r.rebalance()
		}
	}
}

// newProbe returns a request that every running switch answers.
func newProbe() *protocol.ReplicaMessage {
	return &protocol.ReplicaMessage{DiagnosticRequest: &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS}}
}

// scanSessions applies the timeouts of all sessions, and returns those that need a heartbeat or a probe.
func (r *Reconciler) scanSessions() (heartbeatSessions, probeSessions []*session) {
	isNewlyIsolated, supersessionErr := r.updateIsolation(), r.config.Source.CheckSupersession()
	offset, staleness := r.getStaleness()
	now, wallTime := processStart.Add(offset), wallclock.Now()
	hasCompleteReports := r.hasCompleteReports || r.config.Source.HasCompleteReports() // Only this goroutine writes the field.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expireRejections(now)
	r.hasCompleteReports = hasCompleteReports
	for s := range r.sessions {
		if isNewlyIsolated || s.needsHeartbeat(offset, staleness) {
			heartbeatSessions = append(heartbeatSessions, s)
		}
		switch isAdmitted := !s.sentTime.IsZero(); {
		case supersessionErr != nil:
			r.closeSession(s, supersessionErr)
		case !isAdmitted:
		case wallTime.After(*s.expiryTime.Load()) && (s.isHeld || r.attached[s.host.ID] == s):
			r.closeSession(s, errStreamExpired)
		case s.isUnverified && hasCompleteReports && r.attached[s.host.ID] == s:
			r.verifyInstallation(s)
		case s.isInFlight:
			r.checkDeltaAge(s, now)
		case now.Sub(s.sentTime) <= emptyDeltaInterval+s.timerJitter:
		case s.isHeld:
			s.sentTime, s.isInFlight = now, true
			probeSessions = append(probeSessions, s)
		default:
			r.scheduler.requestDelta(s, classWide, now)
		}
	}
	r.scheduler.wakeSender(now)
	return heartbeatSessions, probeSessions
}

// startLivenessChecks follows the admission of a session, which is then either held or sent a delta.
func (s *session) startLivenessChecks() {
	r, now := s.reconciler, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s.sentTime, s.replyTime, s.isInFlight = now, now, !s.isHeld
	r.reportProgress(s)
}

// handleDiagnosticResponse also takes the response as the answer to the probe of a held session.
func (s *session) handleDiagnosticResponse(response *protocol.DiagnosticResponse) {
	r := s.reconciler
	r.mutex.Lock()
	if s.isHeld {
		s.replyTime, s.isInFlight = time.Now(), false
		r.reportProgress(s)
	}
	r.mutex.Unlock()
	s.diagnostics.deliverResponse(response)
}

// checkDeltaAge applies the timeouts of the delta or probe in flight. They count from its last progress.
func (r *Reconciler) checkDeltaAge(s *session, now time.Time) {
	age := min(now.Sub(s.sentTime), now.Sub(processStart)-time.Duration(s.lastChunkOffset.Load()))
	idleDuration := min(age, s.socket.getIdleDuration(now))
	switch isWriting := now.Sub(s.pendingWriteTime) < unresponsiveAge; {
	case isWriting && age > unresponsiveAge:
		r.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE, diskState: s.diskState})
	case idleDuration <= unresponsiveAge:
		r.reportProgress(s)
	case idleDuration <= responseTimeout:
		r.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE})
	default:
		r.closeSession(s, fmt.Errorf("the switch did not answer for %s", responseTimeout))
	}
}
