package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// dialInterval separates TCP connection attempts while none is answered. It
	// bounds the delay after a silent partition heals, which would otherwise be
	// the kernel's SYN retransmission timeout of 1 s or more.
	dialInterval = 250 * time.Millisecond
	dialTimeout  = 400 * time.Millisecond
	// hedgeDelay is how long a TLS handshake or a Hello may go unanswered before
	// another replica is tried too. The slow attempt continues, so an overloaded
	// replica never repeats work because of this timeout.
	hedgeDelay = 500 * time.Millisecond
	// rejoinHedgeDelay replaces hedgeDelay after an outage, when many switches may
	// return at once and the bound is 5 s instead of 2 s.
	rejoinHedgeDelay = 1500 * time.Millisecond
	// busyHedgeDelay replaces hedgeDelay once a replica has queued the switch, and again once it has admitted it.
	busyHedgeDelay = 2500 * time.Millisecond
	// transferHedgeDelay replaces hedgeDelay during a transfer, because a hedge that wins discards it.
	transferHedgeDelay = time.Second
	// silenceTimeout closes a stream whose replica is reachable but silent. It is
	// long because a new handshake would only add to that replica's load.
	silenceTimeout = 30 * time.Second
	// A timer that is served more than stallThreshold late shows that this process
	// was stalled. The streams then get the same time to read what has arrived.
	stallThreshold = 20 * time.Millisecond
	// outageThreshold is how long a failover may last before it counts as an outage.
	// Former members are dialed only then.
	outageThreshold = 3 * time.Second

	minRetryInterval = 100 * time.Millisecond
	maxRetryInterval = 600 * time.Millisecond // Jitter adds up to half.
)

var (
	errSilent   = errors.New("timeout waiting for the replica")
	errReplaced = errors.New("another replica answered first")
	errOutdated = errors.New("the Hello is outdated")
)

type replica struct {
	address  string
	isMember bool
	// isFallback marks a voter of a cluster with relays.
	isFallback bool
	stream     *stream // nil while there is none.
	// lastUseTime is when the latest stream ended.
	lastUseTime time.Time
	retryTime   time.Time
	backoff     backoff.ExponentialBackOff
	// lastContactTime is when the latest standby was opened or the latest stream ended.
	lastContactTime time.Time
	// lastFailure suppresses repeated log lines.
	lastFailure string
	attemptState
}

// A replicaSet decides when to open a stream, and to which replica. The agent's mutex guards it.
type replicaSet struct {
	replicas []*replica
	// preferred, if set, is the next replica to dial.
	preferred *replica
	// timer expires at attemptTime. Fresh messages keep postponing both.
	timer       Timer
	attemptTime time.Time
	// isPostponed is set if the previous expiry was skipped because of a stall.
	isPostponed bool
	// freshUntil is when the latest fresh message expires.
	freshUntil time.Time
	startTime  time.Time
	// confirmedTime is the latest confirmation by a quorum that any replica has reported.
	confirmedTime time.Time
	// synchronizedAddress is that of the replica that sent the latest resync, unless that has redirected the switch.
	synchronizedAddress string
	// hedgeTime is the earliest time to open another stream. It exceeds freshUntil only while all replicas lag.
	hedgeTime time.Time
	// earlyTime is the latest value of hedgeTime that planEarlyAttempt has set.
	earlyTime time.Time
	// extendedHedgeDelay replaces transferHedgeDelay from a discarded transfer until the next delta. Otherwise it is 0.
	extendedHedgeDelay time.Duration
	isStatic           bool
	memberCount        int // 0 until a replica has listed the members.
	pacingState
	standbyState
	redirectState
}

func newReplica(address string) *replica {
	return &replica{address: address, isMember: true, backoff: backoff.ExponentialBackOff{
		InitialInterval: minRetryInterval, MaxInterval: maxRetryInterval, Multiplier: 2, RandomizationFactor: 0.5,
	}}
}

// findReplica returns nil for an unknown address.
func (s *replicaSet) findReplica(address string) *replica {
	if index := slices.IndexFunc(s.replicas, func(known *replica) bool { return known.address == address }); index >= 0 {
		return s.replicas[index]
	}
	return nil
}

// addReplica returns the replica at address. A new one gets a random index,
// which spreads the switches evenly.
func (s *replicaSet) addReplica(address string) *replica {
	if known := s.findReplica(address); known != nil {
		return known
	}
	added := newReplica(address)
	s.replicas = slices.Insert(s.replicas, rand.N(len(s.replicas)+1), added)
	return added
}

// setMembers keeps former members as a last resort: a restored cluster can reuse their addresses.
func (s *replicaSet) setMembers(addresses []string) {
	for _, known := range s.replicas {
		known.isMember = false
	}
	for _, address := range addresses {
		s.addReplica(address).isMember = true
	}
}

func (s *replicaSet) setFallbacks(addresses []string) {
	for _, known := range s.replicas {
		known.isFallback = slices.Contains(addresses, known.address)
	}
}

// isUntriedRelay reports whether candidate is no fallback, and has had no stream since the switch was last current.
func (s *replicaSet) isUntriedRelay(candidate *replica) bool {
	return !candidate.isFallback && candidate.isMember && candidate.lastUseTime.Before(getLaterTime(s.freshUntil, s.startTime))
}

// isBetterCandidate puts a fallback after each untried relay, and otherwise prefers the least recently used replica.
func (s *replicaSet) isBetterCandidate(candidate, selected *replica) bool {
	if candidate.isFallback && s.isUntriedRelay(selected) || selected.isFallback && s.isUntriedRelay(candidate) {
		return selected.isFallback
	}
	return candidate.lastUseTime.Before(selected.lastUseTime)
}

// scheduleAttempt opens another stream after delay, but not before hedgeTime.
func (s *replicaSet) scheduleAttempt(delay time.Duration) {
	now := time.Now()
	delay = max(delay, s.hedgeTime.Sub(now))
	s.attemptTime = now.Add(delay)
	s.timer.Reset(delay)
}

// openStream returns a new stream or the ready standby for the caller to start, or nil if none is due. If the result is still
// s.standby, the caller sends an admission request on it.
func (s *replicaSet) openStream(ctx context.Context) *stream {
	now := time.Now()
	if now.Before(s.attemptTime) {
		return nil // A message arrived after the timer expired.
	}
	s.isPostponed = !s.isPostponed && now.Sub(s.attemptTime) > stallThreshold
	if s.isPostponed {
		s.scheduleAttempt(stallThreshold)
		return nil
	}
	if stallTime := s.pollTransfers(); now.Before(stallTime) {
		s.scheduleAttempt(stallTime.Sub(now))
		return nil
	}
	s.expireStreams(now)
	s.addSpares()
	s.addRedialSpares()
	selected, isEarly := s.selectReplica(now), s.takeEarlyAttempt(now)
	if selected == nil || isEarly && s.hasAnyReadyStandby() {
		s.scheduleAttempt(s.getIdleDuration(now))
		return nil
	}
	if s.deferStandby(selected, now) {
		s.scheduleAttempt(2 * s.getDialInterval(now))
		return s.standby
	}
	selected.stream = s.takeStandby(selected)
	if selected.stream == nil {
		selected.stream = newStream(ctx, selected)
	}
	selected.stream.deadline, selected.stream.isEarly = now.Add(dialTimeout), isEarly
	s.preferred = nil
	s.scheduleAttempt(s.getDialInterval(now))
	return selected.stream
}

// getAvailableTime returns when target may be dialed, unless its stream makes progress first.
func (s *replicaSet) getAvailableTime(target *replica) time.Time {
	formerMemberTime := getLaterTime(s.freshUntil, s.startTime).Add(outageThreshold)
	switch {
	case target.isRedial:
		return getLaterTime(s.getRedialTime(target), target.getRetryTime())
	case target.stream != nil:
		return s.getDeadline(target.stream)
	case s.hasReadyStandby(target) && s.standby.isDeferred:
		return s.getDeadline(s.standby)
	case !target.isMember && target != s.preferred && formerMemberTime.After(target.getRetryTime()):
		return formerMemberTime
	default:
		return getLaterTime(target.getRetryTime(), s.getPacedTime(target))
	}
}

// getIdleDuration returns the time until any replica may be dialed.
func (s *replicaSet) getIdleDuration(now time.Time) time.Duration {
	duration := silenceTimeout
	for _, known := range s.replicas {
		duration = min(duration, s.getAvailableTime(known).Sub(now))
	}
	return duration
}

// selectReplica returns an available replica: the preferred one, that of the standby, or else the best candidate.
func (s *replicaSet) selectReplica(now time.Time) (selected *replica) {
	for _, candidate := range s.replicas {
		switch {
		case candidate.stream != nil || now.Before(s.getAvailableTime(candidate)):
		case candidate == s.preferred:
			return candidate
		case s.hasReadyStandby(selected):
		case selected == nil || s.hasReadyStandby(candidate) || s.isBetterCandidate(candidate, selected):
			selected = candidate
		}
	}
	return selected
}

// recordProgress notes that a stream's replica has answered a step before the first message.
func (s *replicaSet) recordProgress(current *stream) {
	current.recordAnswer(time.Now())
	delay := hedgeDelay
	if !s.freshUntil.IsZero() && time.Since(s.freshUntil) > outageThreshold {
		delay = rejoinHedgeDelay
	}
	if current.hasWaited {
		delay = busyHedgeDelay
	}
	s.scheduleAttempt(delay)
}

// recordMessage postpones the next attempt. A fresh message also closes all other streams.
func (s *replicaSet) recordMessage(current *stream, message *protocol.ReplicaMessage) {
	now, staleness, freshness := time.Now(), message.GetStaleness(), message.GetRemainingFreshness()
	s.confirmedTime = getLaterTime(s.confirmedTime, now.Add(-staleness))
	if current.answered != nil {
		close(current.answered)
		current.answered = nil
	}
	wasStale := current.isStale
	current.recordAnswer(now)
	current.hasMessage, current.isStale = true, freshness <= 0
	if !current.isStale {
		s.freshUntil = now.Add(freshness)
		s.hedgeTime, s.pacingState = s.freshUntil, pacingState{}
		s.closeOtherStreams(current)
		s.planEarlyAttempt(current, message, now)
	} else if endTime := now.Add(heartbeatRequestTimeout); !wasStale && current.isSynchronized && s.hedgeTime.After(endTime) {
		// The replica has reported its isolation. One that has just resumed from a pause revokes that report within the timeout.
		s.freshUntil, s.hedgeTime = endTime, endTime
	}
	wasClusterLagging := current.isClusterLagging
	if current.isClusterLagging = message.IsClusterLagging; current.isClusterLagging {
		s.hedgeTime = now.Add(protocol.StalenessLimit)
	} else if wasClusterLagging && current.isStale {
		s.hedgeTime = s.freshUntil
	}
	if !wasStale || !current.isStale || wasClusterLagging || current.isClusterLagging {
		s.scheduleAttempt(0)
	}
}

func (s *replicaSet) closeStream(closed *stream, cause error) {
	closed.cancel(cause)
	closed.replica.stream, closed.replica.lastUseTime = nil, time.Now()
	closed.replica.lastContactTime = closed.replica.lastUseTime
}

// recordFailure closes a stream that ended by itself, and tries another replica at once.
func (s *replicaSet) recordFailure(failed *stream, cause error) {
	now := time.Now()
	s.closeStream(failed, cause)
	if failed.isEarly && now.Before(s.freshUntil) {
		s.recordEarlyFailure(failed, cause, now)
		return
	}
	delay := failed.replica.backoff.NextBackOff()
	if refusal, isRefused := errors.AsType[*protocol.RefusalError](cause); isRefused {
		delay = max(refusal.RetryDelay, minRetryInterval)
		s.recordDecline(failed)
	} else {
		s.forgetDecline(failed.replica)
	}
	failed.replica.retryTime = now.Add(delay)
	if s.preferred == failed.replica {
		failed.replica.retryTime = now
	}
	s.expireFreshness(now)
}

// expireFreshness makes an attempt due at once.
func (s *replicaSet) expireFreshness(now time.Time) {
	if s.freshUntil.After(now) {
		s.freshUntil = now
	}
	if s.hedgeTime.After(now) {
		s.hedgeTime = now
	}
	s.scheduleAttempt(0)
}

// Reconnect replaces each stream that has sent a Hello, after one of the Hello's fields has changed.
func (a *Agent) Reconnect() {
	a.mutex.Lock()
	defer a.unlock()
	for _, known := range a.replicas.replicas {
		if known.stream != nil && known.stream.table != nil {
			a.replicas.recordFailure(known.stream, errOutdated)
		}
	}
}

// describeCause tells an operator why next replaces the synchronized stream.
func (s *replicaSet) describeCause(next *stream) string {
	switch current := s.getSynchronizedStream(); {
	case next.isRedirectTarget:
		return "redirect"
	case current == nil:
		return "no_stream"
	case current.isStale:
		return "stale_replica"
	case time.Now().Before(s.freshUntil):
		return "stall_report"
	default:
		return "silent_replica"
	}
}

// getSynchronizedStream returns a stream that has completed its resync, or nil.
func (s *replicaSet) getSynchronizedStream() *stream {
	return s.findStream(func(candidate *stream) bool { return candidate.isSynchronized })
}

func (s *replicaSet) findStream(matches func(*stream) bool) *stream {
	for _, known := range s.replicas {
		if known.stream != nil && matches(known.stream) {
			return known.stream
		}
	}
	return nil
}
