package agent

import (
	"slices"
	"time"
)

// A cluster can have 29 members. A switch that asked all of them at once would multiply the load that made them defer it, and one
// that waited dialInterval for each of a lost zone's would miss the 2 s bound (journal/relay-overload.md).

const (
	// After maxUnpacedRelayCount relays have deferred, queued or refused the switch, it asks each voter, and then one replica per
	// pacedAttemptInterval.
	maxUnpacedRelayCount = 3
	pacedAttemptInterval = time.Second
	// A switch dials a third of the members, which may be in a lost zone, within dialInterval. minDialInterval exceeds a round trip.
	lostMemberDivisor = 3
	minDialInterval   = 40 * time.Millisecond
)

// pacingState describes the attempts since the latest fresh message that a replica has answered without admitting them.
type pacingState struct {
	declinedRelayCount int
	// declinedVoters omits a voter whose connection has failed since. That one may have restarted, and then needs the commit proof again.
	declinedVoters []*replica
	declineTime    time.Time
}

// recordDecline counts each attempt once.
func (s *replicaSet) recordDecline(attempt *stream) {
	switch {
	case attempt.hasWaited:
		return
	case attempt.replica.isFallback:
		s.forgetDecline(attempt.replica)
		s.declinedVoters = append(s.declinedVoters, attempt.replica)
	default:
		s.declinedRelayCount++
	}
	s.declineTime = time.Now()
}

func (s *pacingState) forgetDecline(voter *replica) {
	s.declinedVoters = slices.DeleteFunc(s.declinedVoters, func(declined *replica) bool { return declined == voter })
}

// getPacedTime returns the earliest time of an attempt to target. It is zero in a cluster without relays.
func (s *replicaSet) getPacedTime(target *replica) time.Time {
	hasRelays := slices.ContainsFunc(s.replicas, func(known *replica) bool { return known.isFallback })
	isUnaskedVoter := target.isFallback && !slices.Contains(s.declinedVoters, target)
	if !hasRelays || target == s.preferred || s.declinedRelayCount < maxUnpacedRelayCount || isUnaskedVoter {
		return time.Time{}
	}
	return s.declineTime.Add(pacedAttemptInterval)
}

// getDialInterval returns the time between connection attempts while none is answered.
func (s *replicaSet) getDialInterval(now time.Time) time.Duration {
	if now.Sub(getLaterTime(s.freshUntil, s.startTime)) > outageThreshold {
		return dialInterval
	}
	memberCount := 0
	for _, known := range s.replicas {
		if known.isMember && !known.isSpare {
			memberCount++
		}
	}
	return max(dialInterval/time.Duration(max(memberCount/lostMemberDivisor, 1)), minDialInterval)
}
