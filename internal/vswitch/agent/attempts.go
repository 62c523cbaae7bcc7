package agent

import (
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// maxProxiedStreamCount exceeds a minority of the largest cluster.
	maxProxiedStreamCount = 4
	// maxProxyRetryInterval separates the attempts to get another replica from a static address.
	maxProxyRetryInterval = 3 * time.Second
	// redialTimeout is how long all streams to a static address may be silent before it is dialed again. A proxy answers the
	// keepalives, so no TCP timeout ends a stream whose other half has backed off.
	redialTimeout = 3 * time.Second
)

// attemptState is the part of a replica for addresses that are slow to dial, or that lead to a replica with a stream.
type attemptState struct {
	// slowAttempt has exceeded dialTimeout, and continues beside the later attempts. It may be nil.
	slowAttempt *stream
	// isSpare marks a further entry for a static address, which may be that of a proxy for several replicas.
	isSpare bool
	// isRedial marks a spare whose stream is replaced at each redialTimeout. The other entries keep theirs, which may only be slow.
	isRedial bool
	// The latest attempt reached the replica of duplicated. While that answers, the next is due at duplicateRetryTime.
	duplicated         *stream
	duplicateRetryTime time.Time
}

// expireStreams keeps one dial per address beyond its timeout, because a round trip or a DNS lookup may take longer.
func (s *replicaSet) expireStreams(now time.Time) {
	for _, known := range s.replicas {
		if known.slowAttempt != nil && !now.Before(known.slowAttempt.deadline) {
			known.cancelSlowAttempt(errSilent)
		}
		switch expired := known.stream; {
		case expired != nil && known.isRedial && !now.Before(s.getRedialTime(known)):
			s.closeStream(expired, errSilent)
		case expired == nil || now.Before(s.getDeadline(expired)):
		case expired.isWaiting:
			s.closeStream(expired, errReplaced)
		case expired.isConnected || known.slowAttempt != nil:
			s.closeStream(expired, errSilent)
		default:
			expired.deadline = now.Add(silenceTimeout)
			known.slowAttempt, known.stream, known.lastUseTime = expired, nil, now
		}
	}
}

func (s *attemptState) cancelSlowAttempt(cause error) {
	if s.slowAttempt != nil {
		s.slowAttempt.cancel(cause)
		s.slowAttempt = nil
	}
}

// recordConnection follows a successful dial. A slow attempt replaces a later one that is still dialing.
func (s *replicaSet) recordConnection(current *stream) {
	target := current.replica
	current.isConnected = true
	current.recordAnswer(time.Now())
	switch {
	case current != target.slowAttempt:
	case target.stream != nil && target.stream.isConnected:
		target.cancelSlowAttempt(errReplaced)
	default:
		if target.stream != nil {
			s.closeStream(target.stream, errReplaced)
		}
		target.stream, target.slowAttempt = current, nil
	}
}

// addSpares lets a switch that has fewer static addresses than replicas dial an address that already has a stream.
func (s *replicaSet) addSpares() {
	addressCount, connectedCount := 0, 0
	hasFreeEntry := map[string]bool{}
	for _, known := range s.replicas {
		if known.isRedial {
			continue
		}
		if !known.isSpare {
			addressCount++
		}
		if known.stream != nil && known.stream.isConnected {
			connectedCount++
		} else {
			hasFreeEntry[known.address] = true
		}
	}
	if !s.isStatic || max(addressCount, connectedCount) >= min(cmp.Or(s.memberCount, maxProxiedStreamCount), maxProxiedStreamCount) {
		return
	}
	for _, known := range s.replicas {
		if !known.isSpare && !hasFreeEntry[known.address] {
			s.addSpare(known.address)
		}
	}
}

func (s *replicaSet) addSpare(address string) *replica {
	spare := newReplica(address)
	spare.isSpare, spare.lastUseTime = true, time.Now()
	s.replicas = append(s.replicas, spare)
	return spare
}

// addRedialSpares gives each static address one spare with isRedial.
func (s *replicaSet) addRedialSpares() {
	for _, known := range s.replicas {
		if s.isStatic && !slices.ContainsFunc(s.replicas, func(other *replica) bool { return other.isRedial && other.address == known.address }) {
			s.addSpare(known.address).isRedial = true
		}
	}
}

// getRedialTime returns when all streams to the address of spare have been silent for redialTimeout. That is in the future for as
// long as another entry can dial the address.
func (s *replicaSet) getRedialTime(spare *replica) time.Time {
	var progressTime time.Time
	for _, known := range s.replicas {
		switch current := known.stream; {
		case known.address != spare.address:
		case current != nil && current.isConnected:
			receiveTime, acknowledgmentTime := current.connection.GetProgressTimes()
			progressTime = slices.MaxFunc([]time.Time{progressTime, current.progressTime, receiveTime, acknowledgmentTime}, time.Time.Compare)
		case known != spare || current != nil:
			return time.Now().Add(redialTimeout)
		}
	}
	return progressTime.Add(redialTimeout)
}

// closeOtherStreams follows a fresh message. It leaves one entry per address.
func (s *replicaSet) closeOtherStreams(current *stream) {
	current.replica.isSpare, current.replica.isRedial = false, false
	if s.standby != nil {
		s.standby.isDeferred = false
	}
	s.replicas = slices.DeleteFunc(s.replicas, func(known *replica) bool {
		known.cancelSlowAttempt(errReplaced)
		known.duplicated = nil
		if known == current.replica {
			return false
		}
		if known.stream != nil {
			s.closeReplacedStream(known.stream)
		}
		return known.isSpare || known.address == current.replica.address
	})
}

// identifyReplica closes current if its replica answers on another stream, which a Hello would end, or has deferred two attempts.
func (s *replicaSet) identifyReplica(current *stream, replicaID string) {
	now := time.Now()
	for _, known := range s.replicas {
		other := known.stream
		if other == nil || other == current || other.replicaID != replicaID || other.isWaiting && !current.isWaiting {
			continue
		}
		isRedialed := current.replica.isRedial && current.progressTime.Sub(other.progressTime) >= redialTimeout
		if now.Before(other.getSilenceTime()) && !isRedialed {
			delay := silenceTimeout
			if s.isStatic {
				delay = min(max(now.Sub(s.freshUntil)/2, dialInterval), maxProxyRetryInterval)
			}
			current.replica.duplicated, current.replica.duplicateRetryTime = other, now.Add(delay)
			s.closeStream(current, errReplaced)
			s.scheduleAttempt(0)
			return
		}
	}
	current.replicaID = replicaID
}

// getSilenceTime returns when another address of the stream's replica may replace it.
func (s *stream) getSilenceTime() time.Time {
	switch {
	case s.ctx.Err() != nil:
		return time.Time{}
	case s.hasMessage:
		return s.progressTime.Add(protocol.StalenessLimit)
	default:
		return s.deadline
	}
}

func (r *replica) getRetryTime() time.Time {
	if r.duplicated == nil {
		return r.retryTime
	}
	return getLaterTime(r.retryTime, slices.MinFunc([]time.Time{r.duplicateRetryTime, r.duplicated.getSilenceTime()}, time.Time.Compare))
}
