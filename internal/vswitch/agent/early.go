package agent

import (
	"errors"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

// No replica can report a stall to a switch without a standby, and replicas with many switches lack the descriptors for all standbys.
// Such a switch makes one early attempt instead, which the other replica judges like a stall report (journal/standby-connections.md).

const (
	// heartbeatTimeout is protocol.HeartbeatInterval plus a margin for the replica's timers.
	heartbeatTimeout = protocol.HeartbeatInterval + 150*time.Millisecond
	// A replica below earlyAttemptLevel would admit every early attempt.
	earlyAttemptLevel = 4
)

func (s *standbyState) hasAnyReadyStandby() bool { return s.standby != nil && s.standby.isStandbyReady }

// planEarlyAttempt follows a fresh message on current, which has set hedgeTime.
func (s *replicaSet) planEarlyAttempt(current *stream, message *protocol.ReplicaMessage, now time.Time) {
	earlyTime := now.Add(heartbeatTimeout)
	if current.isSynchronized && !s.hasAnyReadyStandby() && message.FeatureLevel >= earlyAttemptLevel && earlyTime.Before(s.hedgeTime) {
		s.hedgeTime, s.earlyTime = earlyTime, earlyTime
	}
}

// takeEarlyAttempt reports whether the attempt that is due is the early one, and if so postpones all later ones until the
// stream is no longer fresh.
func (s *replicaSet) takeEarlyAttempt(now time.Time) bool {
	isEarly := s.hedgeTime.Equal(s.earlyTime) && now.Before(s.freshUntil)
	if isEarly {
		s.hedgeTime = s.freshUntil
	}
	return isEarly
}

// recordEarlyFailure lets another replica be asked, unless this one has answered that none has stalled.
func (s *replicaSet) recordEarlyFailure(failed *stream, cause error, now time.Time) {
	if refusal, isRefused := errors.AsType[*protocol.RefusalError](cause); !isRefused || refusal.Reason != protocol.RefusalNoStall {
		failed.replica.retryTime, s.hedgeTime, s.earlyTime = s.freshUntil, now, now
	}
	s.scheduleAttempt(0)
}
