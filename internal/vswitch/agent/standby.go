package agent

import (
	"context"
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// A standby is opened about minStandbyDelay after a resync, so that its handshake does not compete with those of other
	// switches that have no stream yet. The delay doubles with each failure, and is also the timeout of an attempt.
	minStandbyDelay = 1500 * time.Millisecond
	maxStandbyDelay = 30 * time.Second
	// heartbeatRequestTimeout is the time in which a replica must answer after another one has reported it as stalled.
	heartbeatRequestTimeout = 100 * time.Millisecond
)

// standbyState is the part of a replicaSet that keeps an idle connection to a second replica.
type standbyState struct {
	// standby has sent no Hello, and is not its replica's stream. It may be nil.
	standby        *stream
	standbyTimer   *time.Timer
	standbyBackoff backoff.ExponentialBackOff
}

func newStandbyState() standbyState {
	timer := time.NewTimer(maxStandbyDelay)
	timer.Stop()
	return standbyState{standbyTimer: timer, standbyBackoff: backoff.ExponentialBackOff{
		InitialInterval: minStandbyDelay, MaxInterval: maxStandbyDelay, Multiplier: 2, RandomizationFactor: 0.5,
	}}
}

func (s *standbyState) scheduleStandby() { s.standbyTimer.Reset(s.standbyBackoff.NextBackOff()) }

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

// selectStandbyReplica returns the member without a stream that has had no connection for longest, or nil.
func (s *replicaSet) selectStandbyReplica() (selected *replica) {
	for _, candidate := range s.replicas {
		if candidate.isMember && candidate.stream == nil && (selected == nil || candidate.lastContactTime.Before(selected.lastContactTime)) {
			selected = candidate
		}
	}
	return selected
}

// openStandby replaces a standby that is missing or has not become ready.
func (a *Agent) openStandby(ctx context.Context) {
	a.mutex.Lock()
	defer a.unlock()
	replicas := &a.replicas
	if replicas.standby != nil && replicas.standby.isStandbyReady {
		return
	}
	replicas.closeStandby()
	current, target := replicas.getSynchronizedStream(), replicas.selectStandbyReplica()
	if current == nil || !current.isExtended || target == nil {
		return
	}
	opened := newStream(ctx, target)
	replicas.standby = opened
	target.lastContactTime = time.Now()
	a.goroutines.Go(func() { a.runStream(opened, (*stream).sendStandby) })
}

func (s *stream) sendStandby() error {
	return s.sendMessage(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
}

// handleStandbyStatus treats a reported stall as a suspicion, which any fresh message on the current stream ends.
func (a *Agent) handleStandbyStatus(s *stream, status *protocol.StandbyStatus) error {
	replicas := &a.replicas
	if status == nil {
		return errors.New("expected only standby statuses before the Hello")
	}
	if s != replicas.standby { // The status has crossed the Hello.
		return nil
	}
	s.isStandbyReady = true
	replicas.standbyTimer.Stop()
	replicas.standbyBackoff.Reset()
	current, hedgeTime := replicas.getSynchronizedStream(), time.Now().Add(heartbeatRequestTimeout)
	if status.IsStreamStalled && current != nil && current.isExtended && hedgeTime.Before(replicas.hedgeTime) {
		replicas.hedgeTime = hedgeTime
		replicas.scheduleAttempt(0)
		a.goroutines.Go(func() { _ = current.sendMessage(new(protocol.SwitchMessage)) }) // A write error reaches the stream's reader too.
	}
	return nil
}
