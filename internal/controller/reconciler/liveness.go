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
	scanInterval = 20 * time.Millisecond
	// A session that was sent no delta for emptyDeltaInterval gets an empty one, which advances
	// its version and shows that the switch still answers.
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
			broadcastMessage(r.scanSessions(), new(protocol.ReplicaMessage))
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

// scanSessions applies the timeouts of all sessions, and returns those that need a heartbeat.
func (r *Reconciler) scanSessions() (heartbeatSessions []*session) {
	isNewlyIsolated := r.updateIsolation()
	offset, staleness := r.getStaleness()
	now := processStart.Add(offset)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s := range r.sessions {
		if isNewlyIsolated || s.needsHeartbeat(offset, staleness) {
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
	age := now.Sub(s.sentTime)
	if !s.isInFlight {
		if age > emptyDeltaInterval+s.timerJitter {
			r.scheduler.requestDelta(s, classWide, now)
		}
		return
	}
	age = min(age, now.Sub(processStart)-time.Duration(s.lastChunkOffset.Load()))
	switch isWriting := now.Sub(s.pendingWriteTime) < unresponsiveAge; {
	case age <= unresponsiveAge:
	case isWriting:
		r.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE, diskState: s.diskState})
	case age <= responseTimeout:
		r.setStatus(s, streamStatus{state: enforcement.StreamState_UNRESPONSIVE})
	default:
		r.closeSession(s, fmt.Errorf("version %d was not acknowledged within %s", s.sentVersion, responseTimeout))
	}
}
