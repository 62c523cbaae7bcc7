package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// minFirstStandbyDelay bounds the delay that a replica asks for. Until the standby is ready, a failover needs a handshake.
	minFirstStandbyDelay = 200 * time.Millisecond
	// minStandbyDelay is the timeout of an attempt, and the delay after a failed one. It doubles with each failure.
	minStandbyDelay = 1500 * time.Millisecond
	maxStandbyDelay = 30 * time.Second
	// refusedStandbyDelay follows a refusal. Replicas that have no descriptors for standbys rarely get some soon.
	refusedStandbyDelay = time.Minute
	// heartbeatRequestTimeout is the time in which a replica must answer after another one has reported it as stalled.
	heartbeatRequestTimeout = 100 * time.Millisecond
)

// standbyState is the part of a replicaSet that keeps an idle connection to a second replica.
type standbyState struct {
	// standby has sent no Hello, and is not its replica's stream. It may be nil.
	standby        *stream
	standbyTimer   *time.Timer
	standbyBackoff backoff.ExponentialBackOff
	// firstStandbyDelay follows a resync or the loss of a ready standby. It is 0 unless a replica has asked for less than minStandbyDelay.
	firstStandbyDelay time.Duration
	// hasRetried is set if the latest failed attempt was followed by another at once.
	hasRetried bool
}

func newStandbyState() standbyState {
	timer := time.NewTimer(maxStandbyDelay)
	timer.Stop()
	return standbyState{standbyTimer: timer, standbyBackoff: backoff.ExponentialBackOff{
		InitialInterval: minStandbyDelay, MaxInterval: maxStandbyDelay, Multiplier: 2, RandomizationFactor: 0.5,
	}}
}

func (s *standbyState) scheduleStandby() { s.standbyTimer.Reset(s.standbyBackoff.NextBackOff()) }

func (s *standbyState) scheduleFirstStandby() {
	s.standbyBackoff.Reset()
	if s.firstStandbyDelay == 0 {
		s.scheduleStandby()
	} else {
		s.standbyTimer.Reset(s.firstStandbyDelay/2 + rand.N(s.firstStandbyDelay))
	}
}

// setStandbyDelay takes the delay that a replica asks for, which is 0 from release 0.3.0. It reschedules a standby that is not yet open.
func (s *replicaSet) setStandbyDelay(delay time.Duration) {
	wasShort, isShort := s.firstStandbyDelay != 0, delay > 0 && delay < minStandbyDelay
	s.standbyBackoff.InitialInterval, s.firstStandbyDelay = min(max(delay, minStandbyDelay), maxStandbyDelay), 0
	if isShort {
		s.firstStandbyDelay = max(delay, minFirstStandbyDelay)
	}
	if (delay > minStandbyDelay || isShort && !wasShort) && s.standby == nil && s.redirectTarget == nil {
		s.scheduleFirstStandby()
	}
}

func (s *standbyState) hasReadyStandby(target *replica) bool {
	return s.standby != nil && s.standby.isStandbyReady && s.standby.replica == target
}

// closeStandby also schedules the next one.
func (s *standbyState) closeStandby() {
	if s.standby != nil {
		s.standby.cancel(nil)
		s.standby = nil
	}
	s.scheduleStandby()
}

// recordStandbyFailure follows every second failed attempt with one to the next replica, so that one stopped replica
// delays no standby. A ready standby fails together with many others, which must not all be replaced at once.
func (s *standbyState) recordStandbyFailure(cause error) {
	wasReady := s.standby.isStandbyReady
	s.closeStandby()
	s.hasRetried = !wasReady && !s.hasRetried
	if _, isRefused := errors.AsType[*protocol.RefusalError](cause); s.hasRetried {
		s.standbyTimer.Reset(0)
	} else if isRefused {
		s.standbyTimer.Reset(refusedStandbyDelay/2 + rand.N(refusedStandbyDelay))
	} else if wasReady {
		s.scheduleFirstStandby()
	}
}

// recordResync schedules a standby. Few switches are redirected at a time, so they need no delay.
func (s *replicaSet) recordResync(current *stream) {
	s.standbyBackoff.Reset()
	s.moveTime = time.Time{}
	if current.isRedirectTarget {
		s.moveTime = time.Now()
	}
	if current.isRedirectTarget && s.standby == nil {
		s.standbyTimer.Reset(0)
	} else {
		s.scheduleFirstStandby()
	}
}

// takeStandby returns the standby if it is ready and connected to target. Otherwise it returns nil.
func (s *standbyState) takeStandby(target *replica) (taken *stream) {
	if s.standby == nil || s.standby.replica != target {
		return nil
	}
	if s.standby.isStandbyReady {
		taken, s.standby = s.standby, nil
	}
	s.closeStandby()
	return taken
}

// selectStandbyReplica returns the member without a stream that has had no connection for longest, or nil. It returns a
// fallback only if there is no other.
func (s *replicaSet) selectStandbyReplica() (selected *replica) {
	isBetter := func(candidate *replica) bool {
		if candidate.isFallback != selected.isFallback {
			return selected.isFallback
		}
		return candidate.lastContactTime.Before(selected.lastContactTime)
	}
	for _, candidate := range s.replicas {
		isEligible := candidate.isMember && !candidate.isSpare && candidate.stream == nil && (s.redirect == nil || s.redirect.replica != candidate)
		if isEligible && (selected == nil || isBetter(candidate)) {
			selected = candidate
		}
	}
	return selected
}

// openStandby starts a requested redirect, or else replaces a standby that is missing or has not become ready.
func (a *Agent) openStandby(ctx context.Context) {
	a.mutex.Lock()
	defer a.unlock()
	replicas := &a.replicas
	if target := replicas.redirectTarget; target != nil {
		replicas.redirectTarget = nil
		replicas.scheduleStandby()
		a.openRedirect(ctx, target)
		return
	}
	if replicas.standby != nil && replicas.standby.isStandbyReady {
		return
	}
	replicas.closeStandby()
	target := replicas.selectStandbyReplica()
	if replicas.getSynchronizedStream() == nil {
		replicas.standbyTimer.Stop() // Until the next resync.
		return
	}
	if target == nil {
		return
	}
	opened := newStream(ctx, target)
	replicas.standby = opened
	target.lastContactTime = time.Now()
	a.goroutines.Go(func() { a.runStream(opened, a.beginStandby) })
}

func (a *Agent) beginStandby(s *stream) error {
	if err := a.completeHandshake(s, true); err != nil {
		return err
	}
	return s.sendMessage(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
}

func (a *Agent) handleStandbyStatus(s *stream, message *protocol.ReplicaMessage) error {
	replicas := &a.replicas
	if message.StandbyStatus == nil {
		return errors.New("expected only standby statuses before the Hello")
	}
	if s == replicas.redirect {
		a.handleRedirectStatus(message)
		return nil
	}
	if s != replicas.standby { // The status has crossed the Hello.
		return nil
	}
	s.isStandbyReady = true
	replicas.hasRetried = false
	if replicas.redirectTarget == nil {
		replicas.standbyTimer.Stop()
	}
	replicas.standbyBackoff.Reset()
	replicas.recordStandbyAnswer(message.StandbyStatus)
	if current := replicas.getSynchronizedStream(); current != nil && message.StandbyStatus.IsStreamStalled {
		a.requestHeartbeat(current)
	}
	return nil
}

// requestHeartbeat schedules a hedge, which any fresh message cancels. The request follows the last message by more than
// progressResolution, because pollTransfer would otherwise miss an answer that has arrived but is not yet read.
func (a *Agent) requestHeartbeat(current *stream) {
	delay := max(0, time.Until(current.answerTime.Add(2*progressResolution)))
	hedgeTime := time.Now().Add(delay + heartbeatRequestTimeout)
	if hedgeTime.Before(a.replicas.hedgeTime) {
		a.replicas.hedgeTime = hedgeTime
		a.replicas.scheduleAttempt(0)
		a.goroutines.Go(func() {
			time.Sleep(delay)
			_ = current.sendMessage(new(protocol.SwitchMessage)) // A write error reaches the stream's reader too.
		})
	}
}
