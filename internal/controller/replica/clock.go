package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
)

const (
	// maxIgnoredClockOffset exceeds the delay of a sample, so that a replica with a correct clock uses its own.
	maxIgnoredClockOffset = 5 * time.Second
	// clockSampleTimeout bounds the wait of a replica that has a quorum for its peers' first samples.
	clockSampleTimeout = 10 * stateSummaryInterval
)

// peerClocks holds the latest wall time that each peer has reported. The time of a command expires the sessions and idempotency
// keys of all replicas, so it must not depend on one clock. A sample outlasts its connection, so a peer's outage moves no median.
type peerClocks struct {
	mutex   sync.Mutex
	samples map[string]clockSample
}

type clockSample struct {
	unixMilliseconds int64 // 0 from a release that reports no time.
	receiveTime      time.Time
}

func (c *peerClocks) recordSample(replicaName string, unixMilliseconds int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples[replicaName] = clockSample{unixMilliseconds, time.Now()}
}

// getMedianTime returns the lower median of localTime and the known clocks of voters, and whether those are a majority.
func (c *peerClocks) getMedianTime(localTime time.Time, voters []consensus.Member) (median time.Time, hasMajority bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	times, sampleCount := []time.Time{localTime}, 1
	for _, voter := range voters {
		sample, exists := c.samples[voter.Name]
		if exists {
			sampleCount++
		}
		if sample.unixMilliseconds != 0 {
			times = append(times, time.UnixMilli(sample.unixMilliseconds).Add(time.Since(sample.receiveTime)))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if median = times[(len(times)-1)/2]; median.Sub(localTime).Abs() <= maxIgnoredClockOffset {
		median = localTime
	}
	return median, len(voters) > 0 && 2*sampleCount > len(voters)
}

// getCommandTime returns the time for a command that this replica proposes at localTime.
func (r *Replica) getCommandTime(ctx context.Context, localTime time.Time) (time.Time, error) {
	const pollInterval = stateSummaryInterval / 10
	for delay := time.Duration(0); ; delay += pollInterval {
		median, hasMajority := r.agreement.clocks.getMedianTime(localTime, r.node.GetMembership().ListVoters())
		if hasMajority || delay >= clockSampleTimeout {
			return median, nil
		}
		if err := r.node.WaitCurrent(ctx); err != nil {
			return localTime, err
		}
		time.Sleep(pollInterval)
	}
}
