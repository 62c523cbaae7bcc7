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
			r.updateIsolation()
			if !r.hasCompleteReports.Load() {
				r.hasCompleteReports.Store(r.config.Source.HasCompleteReports())
			}
		case <-stallTicks:
			r.reportStalledStreams()
		case now := <-decayTicks:
			r.store.mutex.Lock()
			r.store.loads.deleteDecayed(now)
			r.store.mutex.Unlock()
		case <-balanceTicks:
			announced = r.announceReplicas(announced)
			r.rebalance()
		}
	}
}

func (d *shard) runTimers(ctx context.Context) {
	wasIsolated := false
	for ticks := time.Tick(scanInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		isIsolated := d.reconciler.isIsolated.Load()
		heartbeatSessions, probeSessions := d.scanSessions(isIsolated && !wasIsolated)
		wasIsolated = isIsolated
		broadcastMessage(heartbeatSessions, new(protocol.ReplicaMessage))
		broadcastMessage(probeSessions, newProbe())
	}
}

// newProbe returns a request that every running switch answers.
func newProbe() *protocol.ReplicaMessage {
	return &protocol.ReplicaMessage{DiagnosticRequest: &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS}}
}

// scanSessions applies the timeouts of all sessions, and returns those that need a heartbeat or a probe.
func (d *shard) scanSessions(isNewlyIsolated bool) (heartbeatSessions, probeSessions []*session) {
	r := d.reconciler
	supersessionErr, hasCompleteReports := r.config.Source.CheckSupersession(), r.hasCompleteReports.Load()
	offset, staleness := r.getStaleness()
	now, wallTime := processStart.Add(offset), wallclock.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.expireRejections(now)
	for s := range d.sessions {
		if isNewlyIsolated || s.needsHeartbeat(offset, staleness) {
			heartbeatSessions = append(heartbeatSessions, s)
		}
		switch isAdmitted := !s.sentTime.IsZero(); {
		case supersessionErr != nil:
			d.closeSession(s, supersessionErr)
		case !isAdmitted:
		case wallTime.After(*s.expiryTime.Load()) && (s.isHeld || d.attached[s.host.ID] == s):
			d.closeSession(s, errStreamExpired)
		case s.isUnverified && hasCompleteReports && d.attached[s.host.ID] == s:
			d.verifyInstallation(s)
		case s.isInFlight:
			d.checkDeltaAge(s, now)
		case now.Sub(s.sentTime) <= emptyDeltaInterval+s.timerJitter:
		case s.isHeld:
			s.sentTime, s.isInFlight = now, true
			probeSessions = append(probeSessions, s)
		default:
			d.scheduler.requestDelta(s, classWide, now)
		}
	}
	d.scheduler.wakeSender(now)
	return heartbeatSessions, probeSessions
}

// startLivenessChecks follows the admission of a session, which is then either held or sent a delta.
func (s *session) startLivenessChecks() {
	d, now := s.shard, time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.sentTime, s.replyTime, s.isInFlight = now, now, !s.isHeld
	d.reportProgress(s)
}

// handleDiagnosticResponse also takes the response as the answer to the probe of a held session.
func (s *session) handleDiagnosticResponse(response *protocol.DiagnosticResponse) {
	d := s.shard
	d.mutex.Lock()
	if s.isHeld {
		s.replyTime, s.isInFlight = time.Now(), false
		d.reportProgress(s)
	}
	d.mutex.Unlock()
	s.diagnostics.deliverResponse(response)
}

// checkDeltaAge applies the timeouts of the delta or probe in flight. They count from its last progress.
func (d *shard) checkDeltaAge(s *session, now time.Time) {
	age := min(now.Sub(s.sentTime), now.Sub(processStart)-time.Duration(s.lastChunkOffset.Load()))
	idleDuration := min(age, s.socket.getIdleDuration(now))
	switch isWriting := now.Sub(s.pendingWriteTime) < unresponsiveAge; {
	case isWriting && age > unresponsiveAge:
		d.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE, diskState: s.diskState})
	case idleDuration <= unresponsiveAge:
		d.reportProgress(s)
	case idleDuration <= responseTimeout:
		d.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE})
	default:
		d.closeSession(s, fmt.Errorf("the switch did not answer for %s", responseTimeout))
	}
}
