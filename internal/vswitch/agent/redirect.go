package agent

import (
	"context"
	"errors"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// redirectTimeout is how long the target of a redirect has to prove that it is current. The stream continues meanwhile.
	redirectTimeout = 3 * time.Second
	// minMoveInterval leaves a second redirect to another switch, unless this one has lost its stream since the first.
	minMoveInterval = time.Minute
	// A replica of at least demotionLevel takes a Standby message on a stream.
	demotionLevel = 4
)

var errRebalanced = errors.New("rebalanced to another replica")

// redirectState is the part of a replicaSet that moves the stream to a replica that the current one has named.
type redirectState struct {
	// redirectTarget is set until Agent.Run has opened redirect.
	redirectTarget *replica
	// redirect is like a standby, but exists only until its replica proves to be current. It may be nil.
	redirect *stream
	// mayDemote is set if the replica that sent the latest redirect has demotionLevel.
	mayDemote bool
	// moveTime is when a redirect opened the synchronized stream, or zero.
	moveTime time.Time
	// duplicateTime is when a handshake last turned out to be unnecessary. The move is then left to another switch too.
	duplicateTime time.Time
}

// isIdleConnection reports whether current is the standby or the redirect, which are not the streams of their replicas.
func (s *replicaSet) isIdleConnection(current *stream) bool {
	return current == s.standby || current == s.redirect
}

func (s *replicaSet) startRedirect(address string) {
	s.redirectTarget = s.addReplica(address)
	s.standbyTimer.Reset(0)
}

func (s *replicaSet) closeRedirect() {
	if s.redirect != nil {
		s.redirect.cancel(nil)
		s.redirect = nil
	}
}

// openRedirect uses the standby if that leads to target, and otherwise leaves it open. So a move costs one handshake.
// The caller holds the mutex.
func (a *Agent) openRedirect(ctx context.Context, target *replica) {
	replicas := &a.replicas
	current := replicas.getSynchronizedStream()
	leavesFallback := current != nil && current.replica.isFallback && !target.isFallback // No other switch can make that move instead.
	hasMovedRecently := time.Since(getLaterTime(replicas.moveTime, replicas.duplicateTime)) < minMoveInterval
	if target.stream != nil || replicas.redirect != nil || hasMovedRecently && !leavesFallback {
		return
	}
	var opened *stream
	if standby := replicas.standby; standby != nil && standby.replica == target {
		opened, replicas.standby = standby, nil
	}
	switch {
	case opened != nil && !opened.isStandbyReady: // Its confirmation is yet to come.
	case opened != nil && opened.acceptsRequest:
		request := &protocol.SwitchMessage{AdmissionRequest: a.buildRequest(opened, false)}
		a.goroutines.Go(func() { _ = opened.sendMessage(request) }) // A write error reaches the stream's reader too.
	default:
		if opened != nil {
			opened.cancel(nil)
		}
		opened = newStream(ctx, target)
		a.goroutines.Go(func() { a.runStream(opened, a.beginRedirect) })
	}
	opened.isRedirectTarget, replicas.redirect = true, opened
	a.goroutines.Go(func() {
		select {
		case <-opened.ctx.Done():
		case <-time.After(redirectTimeout):
		}
		a.mutex.Lock()
		defer a.unlock()
		if replicas.redirect == opened {
			replicas.closeRedirect()
		}
	})
}

// demoteStream ends current, and keeps its connection as the standby. The caller holds the mutex.
func (a *Agent) demoteStream(current *stream) {
	replicas, now := &a.replicas, time.Now()
	standby := &stream{
		replica: current.replica, ctx: current.ctx, cancel: current.cancel, connection: current.connection, isConnected: true, isSuccessor: true,
	}
	standby.recordAnswer(now)
	current.successor.Store(standby)
	current.table, current.assembler = nil, deltaAssembler{}
	current.replica.stream, current.replica.lastUseTime, current.replica.lastContactTime = nil, now, now
	replicas.standby = standby
	replicas.expireFreshness(now)
	a.goroutines.Go(func() {
		current.writeMutex.Lock()
		defer current.writeMutex.Unlock()
		_ = standby.sendMessage(&protocol.SwitchMessage{Standby: new(protocol.Standby)}) // A write error reaches the stream's reader too.
	})
}

// beginRedirect requests the admission of a stream, which does not depend on the replica's budget for standbys.
func (a *Agent) beginRedirect(s *stream) error {
	if err := a.completeHandshake(s, false); err != nil {
		return err
	}
	return s.sendMessage(&protocol.SwitchMessage{Standby: new(protocol.Standby)})
}

// handleRedirectStatus moves the stream if the status confirms a new connection or admits a former standby.
func (a *Agent) handleRedirectStatus(message *protocol.ReplicaMessage) {
	replicas := &a.replicas
	next, current := replicas.redirect, replicas.getSynchronizedStream()
	if next.isStandbyReady && !message.StandbyStatus.IsAdmitted {
		return
	}
	if current == nil || next.replica.stream != nil || message.GetRemainingFreshness() <= 0 || current.pollTransfer() {
		replicas.closeRedirect()
		return
	}
	if replicas.standby != nil && replicas.standby.replica == next.replica {
		replicas.closeStandby()
	}
	// The certificate of a stream with a renewal is about to expire, and a voter is no standby for a switch on a relay.
	if replicas.mayDemote && replicas.standby == nil && current.renewal == nil && current.replica.isFallback == next.replica.isFallback {
		a.demoteStream(current)
	} else {
		replicas.recordFailure(current, errRebalanced)
	}
	next.replica.stream, replicas.redirect, replicas.synchronizedAddress = next, nil, ""
	replicas.recordProgress(next)
	a.counters[counterConnectionAttempts].Add(1)
	a.goroutines.Go(func() { _ = a.sendHello(next) })
}
