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
	redirectDivisor = 16
	// At most maxPendingRedirectCount switches are moving at a time, each for at most redirectTimeout. So the rate follows that at
	// which the target admits them.
	maxPendingRedirectCount = 128
	redirectTimeout         = 5 * time.Second
	// minImbalance keeps a small fabric from moving switches at all.
	minImbalance     = 8
	toleranceDivisor = 8
	// failureDetectionDelay bounds the time between a switch's failover and the stream counts' showing the failure, in either order.
	failureDetectionDelay = 3 * time.Second
)

func (r *Reconciler) getReplicaList() *protocol.ReplicaList {
	return &protocol.ReplicaList{
		Addresses:                slices.Sorted(maps.Values(r.config.Source.ListSwitchAddresses())),
		StandbyDelayMilliseconds: uint32(r.acceptor.GetStandbyDelay().Milliseconds()),
	}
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

// balanceState holds what rebalance has last seen. Only the maintenance goroutine uses it.
type balanceState struct {
	balancedTimes map[string]time.Time
	// replicaCount is that of the running replicas, which last decreased at failureTime.
	replicaCount int
	failureTime  time.Time
	// redirectTimes has the sessions that were told to move, and have not.
	redirectTimes map[*session]time.Time
}

// rebalance redirects a few switches to the replica that has the fewest, unless any replica lags.
func (r *Reconciler) rebalance() {
	streamCounts, addresses := map[string]int{}, r.config.Source.ListSwitchAddresses()
	_, staleness := r.getStaleness()
	isBusy := staleness > heartbeatInterval
	for name, load := range r.config.Tracker.ListLoads(time.Now()) {
		streamCounts[name], isBusy = load.StreamCount, isBusy || load.IsLagging
	}
	if len(streamCounts) < r.balance.replicaCount {
		r.balance.failureTime = time.Now()
	}
	r.balance.replicaCount, r.balance.balancedTimes = len(streamCounts), updateBalancedTimes(r.balance.balancedTimes, streamCounts, addresses)
	// Right after a failure, the counts lack the switches that have yet to fail over.
	if isBusy || time.Since(r.balance.failureTime) < failureDetectionDelay {
		return
	}
	maps.DeleteFunc(r.balance.redirectTimes, func(s *session, redirectTime time.Time) bool {
		return s.ctx.Err() != nil || time.Since(redirectTime) > redirectTimeout
	})
	address, count := planRedirects(streamCounts, addresses)
	if count = min(count, maxPendingRedirectCount-len(r.balance.redirectTimes)); count > 0 {
		r.redirectSwitches(count, getMaxResidentCount(streamCounts), address)
	}
}

// updateBalancedTimes returns, by the address of each other replica, when it last ran with about as many streams as this one, or more.
func updateBalancedTimes(previous map[string]time.Time, streamCounts map[string]int, addresses map[string]string) map[string]time.Time {
	times, ownCount := map[string]time.Time{}, streamCounts[enforcement.LocalReplica]
	for name, address := range addresses {
		if count, isRunning := streamCounts[name]; isRunning && ownCount-count <= getTolerance(ownCount) {
			times[address] = time.Now()
		} else {
			times[address] = previous[address]
		}
	}
	delete(times, addresses[enforcement.LocalReplica])
	return times
}

// isDisplaced reports whether the switch has left another replica since that last had its share of the switches.
func (r *Reconciler) isDisplaced(s *session) bool {
	balancedTime, isMember := r.balance.balancedTimes[s.previousAddress]
	return isMember && s.helloTime.After(balancedTime.Add(-failureDetectionDelay))
}

// redirectSwitches returns displaced switches to address, so that a replica's failure and recovery move no others. Without any,
// it takes from the switches that are not displaced, while those exceed maxResidentCount. Each switch keeps its stream until the
// replica at address can take over.
func (r *Reconciler) redirectSwitches(maxCount, maxResidentCount int, address string) {
	residentCount := 0
	advised := r.selectSessions(maxCount, func(s *session) bool {
		if !r.isDisplaced(s) {
			residentCount++
			return false
		}
		return s.previousAddress == address && r.balance.redirectTimes[s].IsZero()
	})
	if excessCount := residentCount - maxResidentCount - len(r.balance.redirectTimes); len(advised) == 0 && excessCount > 0 {
		advised = r.selectSessions(min(maxCount, excessCount), func(s *session) bool { return !r.isDisplaced(s) && r.balance.redirectTimes[s].IsZero() })
	}
	for _, s := range advised {
		r.balance.redirectTimes[s] = time.Now()
	}
	r.metrics.redirects.Add(float64(len(advised)))
	broadcastMessage(advised, &protocol.ReplicaMessage{PreferredAddress: address})
}

// getMaxResidentCount returns the most streams that a replica can have while none differs from it by more than the tolerance.
func getMaxResidentCount(streamCounts map[string]int) int {
	totalCount, replicaCount := 0, len(streamCounts)
	for _, count := range streamCounts {
		totalCount += count
	}
	otherCount := replicaCount - 1
	return max((totalCount+otherCount*minImbalance)/replicaCount, toleranceDivisor*totalCount/(toleranceDivisor*replicaCount-otherCount))
}

// getTolerance returns the difference from ownCount that moves no switch, so that host churn moves no other.
func getTolerance(ownCount int) int { return max(minImbalance, ownCount/toleranceDivisor) }

func planRedirects(streamCounts map[string]int, addresses map[string]string) (address string, count int) {
	ownCount := streamCounts[enforcement.LocalReplica]
	lowestCount := ownCount
	for name, streamCount := range streamCounts {
		if streamCount < lowestCount && addresses[name] != "" {
			lowestCount, address = streamCount, addresses[name]
		}
	}
	difference := ownCount - lowestCount
	if difference <= getTolerance(ownCount) {
		return "", 0
	}
	return address, 1 + difference/redirectDivisor
}
