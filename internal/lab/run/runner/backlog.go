package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"norvale.example/fabric/internal/lab/cluster/clock"
)

// backlogTimeout bounds the wait for the packets that the switches hold at the end of a run. It is below disconnectTimeout.
const backlogTimeout = 20 * time.Second

// A backlogSample describes where this shard's packets may be queued.
type backlogSample struct {
	// runnableHosts lists the switches with a runnable thread, which a switch has while it drains its scheduler queues.
	runnableHosts                   []int
	queuedByteCount, deliveredCount uint64
}

// sampleBacklog reads in the order in which a packet moves: switch, socket, delivery.
func (r *run) sampleBacklog() (sample backlogSample, err error) {
	for _, s := range r.cluster.Switches {
		if s.IsRunning() && hasRunnableThread(s.GetPID()) {
			sample.runnableHosts = append(sample.runnableHosts, s.Index)
		}
	}
	sample.queuedByteCount, err = r.overflows.countQueuedBytes()
	_, sample.deliveredCount = r.traffic.GetPacketCounts()
	return sample, err
}

// hasRunnableThread returns false unless process pid exists.
func hasRunnableThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		statistics, _ := thread.Stat()
		return statistics.State == "R"
	})
}

// waitForEmptyQueues returns nil after consecutive samples with empty sockets and no delivery, in one of which each switch
// was idle. Stopping a switch discards its queues, and no counter records that; see journal/uncounted-loss.md.
func waitForEmptyQueues(ctx context.Context, timeout time.Duration, takeSample func() (backlogSample, error)) error {
	deadline := time.Now().Add(timeout)
	previous, err := takeSample()
	if err != nil {
		return err
	}
	for time.Now().Before(deadline) {
		if err := clock.Sleep(ctx, deliveryTimeout); err != nil {
			return err
		}
		current, err := takeSample()
		if err != nil {
			return err
		}
		if previous.queuedByteCount == 0 && current.queuedByteCount == 0 && current.deliveredCount == previous.deliveredCount {
			wasIdle := func(host int) bool { return !slices.Contains(previous.runnableHosts, host) }
			current.runnableHosts = slices.DeleteFunc(current.runnableHosts, wasIdle)
			if len(current.runnableHosts) == 0 {
				return nil
			}
		}
		previous = current
	}
	return fmt.Errorf("timeout of %s with %d bytes in sockets and %d runnable switches",
		timeout, previous.queuedByteCount, len(previous.runnableHosts))
}
