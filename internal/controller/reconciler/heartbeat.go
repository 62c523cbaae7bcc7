package reconciler

import (
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// A session that was sent nothing for the heartbeat interval gets a heartbeat.
	minHeartbeatInterval = 100 * time.Millisecond
	maxHeartbeatInterval = 500 * time.Millisecond
	// maxHeartbeatRate, per second, lengthens the interval of a replica that has many sessions.
	maxHeartbeatRate = 10_000
	// A switch dials another replica after hedgeIntervalCount silent intervals. TCP repairs a lost heartbeat one round
	// trip after the next one, so two would not suffice.
	hedgeIntervalCount = 3
	// A scan that is late by starvationDelay shows that the replica lacks CPU. It then uses maxHeartbeatInterval
	// for starvationDuration, because handshakes would add to its load.
	starvationDelay    = 100 * time.Millisecond
	starvationDuration = 2 * time.Second
	// The switches lack CPU if more than maxLateShare of about the last lateShareSampleCount acknowledgments took
	// starvationDelay. The reaction is the same, because each heartbeat wakes a switch.
	maxLateShare         = 0.15
	lateShareSampleCount = 128
	// A replica that has heard from no majority for isolationTimeout reports itself as stale. An election or a lagging
	// applier does not count, because no other replica would serve the switches better.
	isolationTimeout = 250 * time.Millisecond
	// refreshAge is the age at which the confirmation known to a switch is replaced at once.
	refreshAge           = protocol.StalenessLimit - maxHeartbeatInterval
	maxReportedStaleness = time.Hour
)

// A heartbeatPolicy holds what each message tells a switch about the replica. Reconciler.mutex guards the fields
// that are not atomic.
type heartbeatPolicy struct {
	interval                   atomic.Int64
	isIsolated                 atomic.Bool
	lastScanTime, starvedUntil time.Time
	lateShare                  float64
}

func (p *heartbeatPolicy) recordRoundTrip(roundTrip time.Duration) {
	p.lateShare -= p.lateShare / lateShareSampleCount
	if roundTrip > starvationDelay {
		p.lateShare += 1.0 / lateShareSampleCount
	}
}

func (p *heartbeatPolicy) getInterval() time.Duration {
	return min(max(time.Duration(p.interval.Load()), minHeartbeatInterval), maxHeartbeatInterval)
}

func (p *heartbeatPolicy) updateInterval(sessionCount int, now time.Time) {
	if !p.lastScanTime.IsZero() && now.Sub(p.lastScanTime) > scanInterval+starvationDelay {
		p.starvedUntil = now.Add(starvationDuration)
	}
	p.lastScanTime = now
	interval := time.Duration(sessionCount) * time.Second / maxHeartbeatRate
	if now.Before(p.starvedUntil) || p.lateShare > maxLateShare {
		interval = maxHeartbeatInterval
	}
	p.interval.Store(int64(interval))
}

// updateIsolation reports whether the replica has just become isolated.
func (r *Reconciler) updateIsolation() bool {
	source := r.config.Source
	isIsolated := time.Since(source.GetConfirmedTime()) > isolationTimeout && time.Since(source.GetQuorumContactTime()) > isolationTimeout
	wasIsolated := r.heartbeats.isIsolated.Swap(isIsolated)
	return isIsolated && !wasIsolated
}

// getStaleness returns the current time since processStart, and the age of the last confirmation to report.
func (r *Reconciler) getStaleness() (offset, staleness time.Duration) {
	confirmedTime := r.config.Source.GetConfirmedTime()
	now := time.Now()
	staleness = min(now.Sub(confirmedTime), maxReportedStaleness)
	if r.heartbeats.isIsolated.Load() && staleness > isolationTimeout {
		staleness = max(staleness, protocol.StalenessLimit)
	}
	return now.Sub(processStart), staleness
}

// stampLiveness sets the fields that every message has, and schedules the heartbeat that they promise.
func (s *session) stampLiveness(message *protocol.ReplicaMessage) {
	offset, staleness := s.reconciler.getStaleness()
	interval := s.reconciler.heartbeats.getInterval()
	if !s.acceptsHedgeTimeout || staleness >= protocol.StalenessLimit {
		interval = maxHeartbeatInterval
	}
	message.StalenessMilliseconds = uint32(staleness.Milliseconds())
	message.HedgeTimeoutMilliseconds = uint32((hedgeIntervalCount * interval).Milliseconds())
	s.heartbeatOffset.Store(int64(offset + interval - scanInterval/2))
	s.lastConfirmedOffset.Store(int64(offset - staleness))
}

// needsHeartbeat takes the results of getStaleness. It is true for a session that has been sent nothing.
func (s *session) needsHeartbeat(offset, staleness time.Duration) bool {
	knownStaleness := offset - time.Duration(s.lastConfirmedOffset.Load())
	return offset >= time.Duration(s.heartbeatOffset.Load()) || knownStaleness > refreshAge && staleness < maxHeartbeatInterval
}
