package reconciler

import (
	"math/rand/v2"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
)

// This file detects clones of a process's memory, which share its process id. One process numbers its responses from one
// counter, so a response that is requested after another has arrived has a higher sequence number, on any stream.

// maxOverlapDuration is how long a stream can count as connected after its switch has left. Failovers therefore cause no
// calls between replicas, unless the reports are late.
const maxOverlapDuration = emptyDeltaInterval + emptyDeltaJitter + unresponsiveAge

// maxProbeDelay bounds the random delay of a probe through another replica.
const maxProbeDelay = 100 * time.Millisecond

type processResponse struct {
	processID, sequenceNumber uint64
	arrivalTime               time.Time
}

// memoryCloneState is part of a processHistory.
type memoryCloneState struct {
	lastResponse processResponse
	// hasReplacedOwnStream is set from a Hello with the process id of an unclosed stream until the next probe.
	hasReplacedOwnStream bool
	// overlapStartTime is zero unless another replica has a stream with the process id of the local one.
	overlapStartTime time.Time
}

// addResponse records a response that was requested at requestTime. It reports whether that proves a clone.
func (m *memoryCloneState) addResponse(response processResponse, requestTime time.Time) (isDuplicate bool) {
	previous := m.lastResponse
	if response.sequenceNumber == 0 || requestTime.Before(previous.arrivalTime) {
		return false
	}
	m.lastResponse = response
	return response.processID == previous.processID && response.sequenceNumber <= previous.sequenceNumber
}

// findLastingOverlap returns another replica that has a stream of processID, once that has been so for maxOverlapDuration.
func (m *memoryCloneState) findLastingOverlap(processID uint64, streams map[string]*enforcement.Stream) (replicaName string, exists bool) {
	for name, stream := range streams {
		if name != enforcement.LocalReplica && stream.IsConnected() && stream.ProcessId == processID {
			if m.overlapStartTime.IsZero() {
				m.overlapStartTime = time.Now()
			}
			return name, time.Since(m.overlapStartTime) > maxOverlapDuration
		}
	}
	m.overlapStartTime = time.Time{}
	return "", false
}

// selectMemoryCloneProbe returns the host's session, with isProbing set, and the replicas to query. It returns nil if no probe is due.
func (r *Reconciler) selectMemoryCloneProbe(hostID uint64, streams map[string]*enforcement.Stream) (_ *session, replicaNames []string) {
	d := r.getShard(hostID)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s, history := d.attached[hostID], d.processes[hostID]
	if s == nil || history == nil {
		return nil, nil
	}
	if name, exists := history.findLastingOverlap(s.processID, streams); exists && r.remoteProbes.memory.Allow() {
		replicaNames = []string{enforcement.LocalReplica, name, enforcement.LocalReplica}
	} else if history.hasReplacedOwnStream {
		replicaNames = []string{enforcement.LocalReplica}
	}
	if replicaNames == nil || !s.isProbing.CompareAndSwap(false, true) {
		return nil, nil
	}
	history.hasReplacedOwnStream = false
	return s, replicaNames
}

// probeSequenceNumbers requests a response through each of replicaNames in turn.
func (r *Reconciler) probeSequenceNumbers(s *session, replicaNames []string) {
	d := s.shard
	defer s.isProbing.Store(false)
	if len(replicaNames) > 1 {
		// The other replica probes at the same interval. If both did so at once, each clone's counter would advance in step with the other's.
		time.Sleep(rand.N(maxProbeDelay))
	}
	for _, name := range replicaNames {
		requestTime := time.Now()
		message, err := s.queryProcess(name)
		if err != nil {
			return
		}
		response := processResponse{message.ProcessId, message.SequenceNumber, time.Now()}
		d.mutex.Lock()
		history := d.processes[s.host.ID]
		isDuplicate := history != nil && history.tunnelAddress == s.tunnelAddress && history.addResponse(response, requestTime)
		d.mutex.Unlock()
		if isDuplicate {
			s.logDuplicateEvidence("a sequence number did not increase", "response_process_id", response.processID,
				"sequence_number", response.sequenceNumber)
			r.config.Source.ReportMachineFault(s.newMachineFault(intent.ReasonDuplicate, 0))
		}
	}
}
