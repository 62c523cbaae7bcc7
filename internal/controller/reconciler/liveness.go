package reconciler

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/placement"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// A session that was sent no delta for emptyDeltaInterval gets an empty one, which advances
	// its version and shows that the switch still answers. A held session gets a probe instead.
	emptyDeltaInterval = 2500 * time.Millisecond
	emptyDeltaJitter   = 500 * time.Millisecond
	// unresponsiveAge is the time without progress of a delta after which a switch counts as not connected.
	unresponsiveAge = 2 * time.Second
	// maxExpeditedSize keeps the transfers that can saturate a link within the scheduler's windows.
	maxExpeditedSize = 4 << 10
	// deltaCheckInterval is the period at which the age of a delta in flight is checked.
	deltaCheckInterval = 250 * time.Millisecond
)

func (r *Reconciler) runMaintenance(ctx context.Context) {
	ticks, balanceTicks, decayTicks := time.Tick(tickInterval), time.Tick(placement.Interval), time.Tick(loadTimeConstant)
	stallTicks := time.Tick(stallCheckInterval)
	var announced *protocol.ReplicaList
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			r.updateIsolation()
			r.updateLag()
			r.updateStorm()
			r.store.mutex.Lock()
			r.updateCongestion()
			r.store.mutex.Unlock()
			if !r.hasCompleteReports.Load() {
				r.hasCompleteReports.Store(r.config.Source.HasCompleteReports())
			}
		case <-stallTicks:
			r.reportStalledStreams()
		case now := <-decayTicks:
			r.store.mutex.Lock()
			r.store.loads.deleteDecayed(now)
			r.store.mutex.Unlock()
			for d := range r.lockEachShard() {
				d.expireRejections(now)
			}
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

// A replicaCondition is what all sessions depend on. When it changes, each of them is checked at once.
type replicaCondition struct{ isIsolated, isCurrent, isSuperseded, hasCompleteReports bool }

// A sessionCheck holds the input and the result of one tick of a shard.
type sessionCheck struct {
	replicaCondition
	isNewlyIsolated   bool
	supersessionErr   error
	now, wallTime     time.Time
	offset, staleness time.Duration // The results of getStaleness.

	dueSessions, heartbeatSessions, probeSessions []*session
}

func (d *shard) runTimers(ctx context.Context) {
	var check sessionCheck
	for ticks := time.Tick(tickInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if d.reconciler.withholdsHeartbeats() { // Empty deltas and probes would count as heartbeats too.
			continue
		}
		d.checkSessions(&check)
		broadcastMessage(check.heartbeatSessions, new(protocol.ReplicaMessage))
		broadcastMessage(check.probeSessions, newProbe())
		for _, sessions := range []*[]*session{&check.dueSessions, &check.heartbeatSessions, &check.probeSessions} {
			clear(*sessions)
			*sessions = (*sessions)[:0]
		}
	}
}

// checkSessions applies the timeouts of the sessions that are due. check has the condition of the previous tick.
func (d *shard) checkSessions(check *sessionCheck) {
	r, previous := d.reconciler, check.replicaCondition
	check.isIsolated, check.hasCompleteReports = r.isIsolated.Load(), r.hasCompleteReports.Load()
	check.offset, check.staleness = r.getStaleness()
	check.supersessionErr, check.now, check.wallTime = r.config.Source.CheckSupersession(), r.startTime.Add(check.offset), wallclock.Now()
	check.isCurrent, check.isSuperseded = check.staleness < heartbeatInterval, check.supersessionErr != nil
	check.isNewlyIsolated = check.isIsolated && !previous.isIsolated
	d.mutex.Lock()
	defer d.mutex.Unlock()
	check.dueSessions = d.timers.takeDueSessions(check.dueSessions, check.offset)
	if check.replicaCondition != previous {
		check.dueSessions = slices.AppendSeq(check.dueSessions[:0], maps.Keys(d.sessions))
	}
	for _, s := range check.dueSessions {
		d.checkSession(s, check)
	}
	d.scheduler.wakeSender(check.now)
}

// scheduleCheck ignores a session that has not sent its Hello, or is closed.
func (d *shard) scheduleCheck(s *session, offset time.Duration) {
	if _, isOpen := d.sessions[s]; isOpen {
		d.timers.addSession(s, offset)
	}
}

// checkSession also schedules the next check, unless it closes s.
func (d *shard) checkSession(s *session, check *sessionCheck) {
	offset, nextOffset := check.offset, s.getHeartbeatOffset(check.offset)
	if check.isNewlyIsolated || s.needsHeartbeat(offset, check.staleness) {
		if check.isNewlyIsolated || !d.replaceHeartbeat(s) {
			check.heartbeatSessions = append(check.heartbeatSessions, s)
			s.recordHeartbeat(offset, check.staleness)
		}
		nextOffset = s.getHeartbeatOffset(offset)
	}
	age, emptyDeltaAge := check.now.Sub(s.sentTime), emptyDeltaInterval+s.timerJitter
	switch isAdmitted := !s.sentTime.IsZero(); {
	case check.isSuperseded:
		d.closeSession(s, check.supersessionErr)
	case !isAdmitted:
	case check.wallTime.After(*s.expiryTime.Load()) && (s.isHeld || d.attached[s.host.ID] == s):
		d.closeSession(s, errStreamExpired)
	case s.isUnverified && check.hasCompleteReports && d.attached[s.host.ID] == s:
		d.verifyInstallation(s)
	case s.isInFlight:
		d.checkDeltaAge(s, check.now)
		nextOffset = min(nextOffset, offset+deltaCheckInterval-age%deltaCheckInterval)
	case age < emptyDeltaAge:
		nextOffset = min(nextOffset, offset+emptyDeltaAge-age)
	case s.isHeld:
		s.sentTime, s.isInFlight = check.now, true
		check.probeSessions = append(check.probeSessions, s)
	default:
		d.scheduler.requestDelta(s, classWidest, check.now)
	}
	d.scheduleCheck(s, nextOffset)
}

// replaceHeartbeat reports whether a small delta that waits in the scheduler is sent instead. A heartbeat costs half as much as
// a delta, so the heartbeats of a backlog would prolong it. The next tick sends the heartbeat if the delta has not left.
func (d *shard) replaceHeartbeat(s *session) bool {
	isReplaced := s.mayExpedite() && d.cursors.GetPendingSize(s.host.ID) <= maxExpeditedSize
	if isReplaced {
		d.scheduler.expediteDelta(s)
	}
	return isReplaced
}

// startLivenessChecks follows the admission of a session, which is then either held or sent a delta.
func (s *session) startLivenessChecks() {
	d, now := s.shard, time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.sentTime, s.replyTime, s.isInFlight = now, now, !s.isHeld
	d.reportProgress(s)
	d.scheduleCheck(s, 0)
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
	age := min(now.Sub(s.sentTime), now.Sub(d.reconciler.startTime)-time.Duration(s.lastChunkOffset.Load()))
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
