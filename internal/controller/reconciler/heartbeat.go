package reconciler

import (
	"time"

	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// A session that was sent nothing for heartbeatInterval gets a heartbeat.
	heartbeatInterval = protocol.HeartbeatInterval
	// A replica that has heard from no majority for isolationTimeout reports itself as stale. An election or a lagging
	// applier does not count, because no other replica would serve the switches better.
	isolationTimeout = 250 * time.Millisecond
	// From suspicionTimeout until then it withholds its heartbeats, because the other replicas may have reported its stall. An answer
	// would keep the switches, and a partition that reached them next would keep the report of the isolation from them.
	suspicionTimeout = 100 * time.Millisecond
	// refreshAge is the age at which the confirmation known to a switch is replaced at once.
	refreshAge           = protocol.StalenessLimit - heartbeatInterval
	maxReportedStaleness = time.Hour
)

func (r *Reconciler) updateIsolation() {
	source := r.config.Source
	silence := min(time.Since(source.GetConfirmedTime()), time.Since(source.GetQuorumContactTime())) - r.getStallDelay()
	r.isIsolated.Store(silence > isolationTimeout)
	var resumeOffset time.Duration
	if silence > suspicionTimeout && silence <= isolationTimeout {
		resumeOffset = time.Since(r.startTime) + suspicionTimeout // It expires, because the next update can be late.
	}
	r.heartbeatResumeOffset.Store(int64(resumeOffset))
}

func (r *Reconciler) withholdsHeartbeats() bool {
	return time.Since(r.startTime) < time.Duration(r.heartbeatResumeOffset.Load())
}

// getStaleness returns the current time since r.startTime, and the age of the last confirmation to report.
func (r *Reconciler) getStaleness() (offset, staleness time.Duration) {
	confirmedTime := r.config.Source.GetConfirmedTime()
	now := time.Now()
	staleness = min(now.Sub(confirmedTime), maxReportedStaleness)
	if r.isIsolated.Load() && staleness > isolationTimeout {
		staleness = max(staleness, protocol.StalenessLimit)
	}
	return now.Sub(r.startTime), staleness
}

// stampLiveness sets the fields that every message has, and schedules the next heartbeat.
func (s *session) stampLiveness(message *protocol.ReplicaMessage) {
	offset, staleness := s.reconciler.getStaleness()
	if s.isRejected.Load() {
		staleness = maxReportedStaleness
	}
	message.StalenessMilliseconds = uint32(staleness.Milliseconds())
	message.IsClusterLagging = s.reconciler.isClusterLagging.Load() && !s.isRejected.Load()
	message.FeatureLevel = protocol.FeatureLevel
	s.recordHeartbeat(offset, staleness)
}

// recordHeartbeat takes the results of getStaleness for any message, so a busy stream gets no heartbeat.
func (s *session) recordHeartbeat(offset, staleness time.Duration) {
	s.heartbeatOffset.Store(int64(offset + heartbeatInterval - tickInterval))
	s.lastConfirmedOffset.Store(int64(offset - staleness))
}

// requestHeartbeat makes the next tick send one, so the ticks bound the rate of the answers to a switch's requests.
func (s *session) requestHeartbeat() {
	d := s.shard
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s.heartbeatOffset.Store(0)
	d.scheduleCheck(s, 0)
}

// needsHeartbeat takes the results of getStaleness. It is true for a session that has been sent nothing.
func (s *session) needsHeartbeat(offset, staleness time.Duration) bool {
	knownStaleness := offset - time.Duration(s.lastConfirmedOffset.Load())
	return offset >= time.Duration(s.heartbeatOffset.Load()) || knownStaleness > refreshAge && staleness < heartbeatInterval
}

// getHeartbeatOffset returns when needsHeartbeat can next be true, unless the replica becomes current again first.
func (s *session) getHeartbeatOffset(offset time.Duration) time.Duration {
	heartbeatOffset, refreshOffset := time.Duration(s.heartbeatOffset.Load()), time.Duration(s.lastConfirmedOffset.Load())+refreshAge
	if refreshOffset >= offset {
		return min(heartbeatOffset, refreshOffset)
	}
	return heartbeatOffset
}
