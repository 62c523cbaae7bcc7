package agreement

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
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

	sampleDeadline atomic.Pointer[time.Time]
	offsets        clockOffsets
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

// getMedianTimes returns both medians of localTime and the known clocks of voters, and whether those are a majority.
func (c *peerClocks) getMedianTimes(localTime time.Time, voters []consensus.Member) (lower, upper time.Time, hasMajority bool) {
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
	return times[(len(times)-1)/2], times[len(times)/2], len(voters) > 0 && 2*sampleCount > len(voters)
}

// waitForSamples waits until hasMajority, but only for clockSampleTimeout after the first quorum that it sees.
// Peers of the first release never send a sample.
func (c *peerClocks) waitForSamples(hasMajority func() bool, waitCurrent func() error) error {
	const pollInterval = stateSummaryInterval / 10
	for ; !hasMajority(); time.Sleep(pollInterval) {
		if deadline := c.sampleDeadline.Load(); deadline != nil && time.Now().After(*deadline) {
			break
		}
		if err := waitCurrent(); err != nil {
			return err
		}
		c.sampleDeadline.CompareAndSwap(nil, new(time.Now().Add(clockSampleTimeout)))
	}
	return nil
}

// selectTime decides between two medians. The earlier one expires nothing too soon, but is wrong if it precedes the latest version.
func (m *Monitor) selectTime(localTime, lower, upper time.Time) time.Time {
	selected := lower
	if upper.Sub(lower) > maxIgnoredClockOffset && m.config.GetLastCommitTime().Sub(lower) > maxIgnoredClockOffset {
		selected = upper
	}
	if selected.Sub(localTime).Abs() <= maxIgnoredClockOffset {
		return localTime
	}
	return selected
}

// GetCommandTime returns the time for a command that this replica proposes at localTime.
func (m *Monitor) GetCommandTime(ctx context.Context, localTime time.Time) (time.Time, error) {
	var lower, upper time.Time
	err := m.clocks.waitForSamples(func() (hasMajority bool) {
		lower, upper, hasMajority = m.clocks.getMedianTimes(localTime, m.node.GetMembership().ListVoters())
		return hasMajority
	}, func() error { return m.node.WaitCurrent(ctx) })
	return m.selectTime(localTime, lower, upper), err
}
