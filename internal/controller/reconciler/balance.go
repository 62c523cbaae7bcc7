package reconciler

import (
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	balanceInterval = 250 * time.Millisecond
	// Each interval moves one in redirectDivisor of the difference between two replicas.
	redirectDivisor = 32
	// minImbalance keeps a small fabric from moving switches at all.
	minImbalance = 8
)

func (r *Reconciler) getReplicaList() *protocol.ReplicaList {
	return &protocol.ReplicaList{Addresses: slices.Sorted(maps.Values(r.config.Source.ListSwitchAddresses()))}
}

// sendReplicaList sends the current list, unless it equals the last one that the session was sent.
func (s *session) sendReplicaList() {
	s.replicaListMutex.Lock()
	defer s.replicaListMutex.Unlock()
	current := s.reconciler.getReplicaList()
	if previous := s.sentReplicaList.Swap(current); previous == nil || !slices.Equal(current.Addresses, previous.Addresses) {
		s.send(&protocol.ReplicaMessage{ReplicaList: current})
	}
}

// announceReplicas sends the replica list to every switch if it differs from announced.
func (r *Reconciler) announceReplicas(announced *protocol.ReplicaList) *protocol.ReplicaList {
	current := r.getReplicaList()
	if announced == nil || !slices.Equal(current.Addresses, announced.Addresses) {
		var sessions []*session
		for d := range r.lockEachShard() {
			sessions = slices.AppendSeq(slices.AppendSeq(sessions, maps.Values(d.attached)), maps.Values(d.forgotten))
		}
		for _, s := range sessions {
			s.sendReplicaList()
		}
	}
	return current
}

// rebalance redirects a few switches to the replica that has the fewest.
func (r *Reconciler) rebalance() {
	if _, staleness := r.getStaleness(); staleness > heartbeatInterval {
		return
	}
	streamCounts := r.config.Tracker.CountStreams()
	for _, replicaName := range r.config.Tracker.ListSilentReplicas(time.Now()) {
		delete(streamCounts, replicaName)
	}
	address, count := planRedirects(streamCounts, r.config.Source.ListSwitchAddresses())
	r.redirectSwitches(count, countExcess(streamCounts), address)
}

// redirectSwitches first returns the switches that came from address, so that a replica's failure and recovery move no others.
// Without any, it takes at most excessCount others. Each switch keeps its stream until the replica at address can take over.
func (r *Reconciler) redirectSwitches(maxCount, excessCount int, address string) {
	advised := r.selectSessions(maxCount, func(s *session) bool { return s.previousAddress == address })
	if len(advised) == 0 {
		advised = r.selectSessions(min(maxCount, excessCount), func(*session) bool { return true })
	}
	r.metrics.redirects.Add(float64(len(advised)))
	broadcastMessage(advised, &protocol.ReplicaMessage{PreferredAddress: address})
}

// countExcess returns by how much this replica's streams exceed the mean and its random variation.
func countExcess(streamCounts map[string]int) int {
	totalCount := 0
	for _, count := range streamCounts {
		totalCount += count
	}
	meanCount := totalCount / max(1, len(streamCounts))
	return max(0, streamCounts[enforcement.LocalReplica]-meanCount-meanCount/32)
}

// planRedirects tolerates a difference of an eighth, so that host churn moves no other switch.
func planRedirects(streamCounts map[string]int, addresses map[string]string) (address string, count int) {
	ownCount := streamCounts[enforcement.LocalReplica]
	lowestCount := ownCount
	for name, streamCount := range streamCounts {
		if streamCount < lowestCount && addresses[name] != "" {
			lowestCount, address = streamCount, addresses[name]
		}
	}
	difference := ownCount - lowestCount
	if difference <= max(minImbalance, ownCount/8) {
		return "", 0
	}
	return address, 1 + difference/redirectDivisor
}
