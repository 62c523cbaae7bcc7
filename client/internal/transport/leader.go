package transport

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/client/apitypes"
)

const (
	// minFollowerBatchCount keeps occasional senders spread over the replicas.
	minFollowerBatchCount = 8
	minSearchInterval     = time.Second
	maxSearchInterval     = time.Minute
)

// A leaderSearch limits how often a Sender looks for the leader. The interval doubles while the searches have no lasting effect,
// as when no URL names the leader, or it passes probes and fails batches.
type leaderSearch struct {
	mutex      sync.Mutex
	batchCount int // Through a follower, since lastTime.
	lastTime   time.Time
	interval   time.Duration
}

// recordBatch reports whether a search is due.
func (s *leaderSearch) recordBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batchCount++
	elapsed := time.Since(s.lastTime)
	if s.batchCount < minFollowerBatchCount || elapsed < s.interval {
		return false
	}
	s.batchCount, s.lastTime = 0, time.Now()
	if s.interval = min(2*s.interval, maxSearchInterval); elapsed > 2*s.interval {
		s.interval = minSearchInterval
	}
	return true
}

// recordFollowerBatch follows a batch that the follower at the endpoint with index has committed. It does not block.
func (c *Sender) recordFollowerBatch(index int64) {
	if c.Config.DisableRetry || !c.leaderSearch.recordBatch() {
		return
	}
	for otherIndex, other := range c.endpoints {
		if int64(otherIndex) == index {
			continue
		}
		go func() {
			if probe := other.newProbe(); probe.exchangeMessages(context.Background()) == nil && probe.role == apitypes.RoleHeaderLeader {
				c.endpointIndex.CompareAndSwap(index, int64(otherIndex))
			}
		}()
	}
}
