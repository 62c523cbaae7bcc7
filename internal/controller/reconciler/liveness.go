package reconciler

import (
	"context"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// One scan serves all sessions, so a delta resets no timer.
	scanInterval = 25 * time.Millisecond
	// A session that was sent nothing for heartbeatInterval plus its jitter gets a heartbeat.
	heartbeatInterval = 450 * time.Millisecond
	heartbeatJitter   = 100 * time.Millisecond
	// refreshAge is the age at which the confirmation known to a switch is replaced at once.
	refreshAge = protocol.StalenessLimit - heartbeatInterval
	// A session that was sent no delta for emptyDeltaInterval gets an empty one, which advances
	// its version and shows that the switch still answers.
	emptyDeltaInterval = 2500 * time.Millisecond
	// unresponsiveAge is the age of an unacknowledged delta at which a switch counts as not connected.
	unresponsiveAge      = 2 * time.Second
	maxReportedStaleness = time.Hour
)

// processStart is the origin of the times that are kept in atomic integers.
var processStart = time.Now()

func (r *Reconciler) runMaintenance(ctx context.Context) {
	scanTicks, balanceTicks, decayTicks := time.Tick(scanInterval), time.Tick(balanceInterval), time.Tick(loadTimeConstant)
	var announced *protocol.ReplicaList
	for {
		select {
		case <-ctx.Done():
			return
		case <-scanTicks:
			var heartbeat protocol.ReplicaMessage
			var frame []byte
			for _, s := range r.scanSessions() {
				frame = s.sendFromBuffer(frame, &heartbeat)
			}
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

// getStaleness returns the current time since processStart, and the age of the last confirmation.
func (r *Reconciler) getStaleness() (offset, staleness time.Duration) {
	confirmedTime := r.config.Source.GetConfirmedTime()
	now := time.Now()
	return now.Sub(processStart), min(now.Sub(confirmedTime), maxReportedStaleness)
}

func (s *session) stampStaleness(message *protocol.ReplicaMessage) {
	offset, staleness := s.reconciler.getStaleness()
	message.StalenessMilliseconds = uint32(staleness.Milliseconds())
	s.lastSendOffset.Store(int64(offset))
	s.lastConfirmedOffset.Store(int64(offset - staleness))
}

// scanSessions applies the timeouts of all sessions, and returns those that need a heartbeat.
func (r *Reconciler) scanSessions() (heartbeatSessions []*session) {
	offset, staleness := r.getStaleness()
	now := processStart.Add(offset)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s := range r.sessions {
		silence := offset - time.Duration(s.lastSendOffset.Load())
		knownStaleness := offset - time.Duration(s.lastConfirmedOffset.Load())
		if silence > heartbeatInterval+s.timerJitter || knownStaleness > refreshAge && staleness < heartbeatInterval {
			heartbeatSessions = append(heartbeatSessions, s)
		}
		if isAttached := !s.sentTime.IsZero(); isAttached && !s.isHeld {
			r.checkDeltaAge(s, now)
		}
	}
	r.scheduler.wakeSender(now)
	return heartbeatSessions
}

func (r *Reconciler) checkDeltaAge(s *session, now time.Time) {
	switch age := now.Sub(s.sentTime); {
	case !s.isInFlight:
		if age > emptyDeltaInterval+s.timerJitter*(emptyDeltaInterval/heartbeatInterval) {
			r.scheduler.requestDelta(s, now.Add(maxDeferral))
		}
	case age > responseTimeout:
		r.closeSession(s, fmt.Errorf("version %d was not acknowledged within %s", s.sentVersion, responseTimeout))
	case age > unresponsiveAge:
		r.setState(s, enforcement.StreamState_UNRESPONSIVE, "")
	}
}
