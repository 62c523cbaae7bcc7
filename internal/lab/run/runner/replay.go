package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/machineusage"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/vswitch/tablestore"
)

const (
	// The start is announced this long ahead, so that every shard hears of it in time.
	startDelay         = 200 * time.Millisecond
	startDelayPerShard = 10 * time.Millisecond

	replayGCPercent = 500

	progressInterval = 5 * time.Second
	sampleInterval   = time.Second
	drainInterval    = 2 * time.Millisecond
	// lastSampleTimeout bounds the delay of a kill by reading the replica's metrics.
	lastSampleTimeout = 20 * time.Millisecond

	// After the last fault has ended, changes must finish within changeTimeout, and then all
	// switches must reach the last version within convergenceTimeout.
	changeTimeout      = time.Minute
	convergenceTimeout = 15 * time.Second
	// deliveryTimeout is the least time that the last packet gets to arrive.
	deliveryTimeout = 200 * time.Millisecond
)

// replayWorkload runs the traffic, the faults and the changes from one origin.
func (r *run) replayWorkload(ctx context.Context) error {
	// A collection in the lab takes several cores from the daemons for about 200 ms, so collect
	// before the measured period and rarely within it.
	if r.config.ShardIndex == 0 {
		defer debug.SetGCPercent(debug.SetGCPercent(replayGCPercent))
	}
	runtime.GC()
	// The start-up ends last on shard 0, and is not a part of any shard's measured period.
	if _, err := topiclog.Share(ctx, r.shard.topicLog, "started", func() (bool, error) { return true, nil }); err != nil {
		return err
	}
	r.hasStarted.Store(true)
	r.usage.startPeriod()
	initialSample, err := machineusage.TakeSample()
	if err != nil {
		return err
	}
	r.endMeasurement = sync.OnceFunc(func() {
		r.usage.endPeriod()
		if sample, err := machineusage.TakeSample(); err != nil {
			r.recordFailure(err)
		} else {
			r.manifest.Machine = sample.Subtract(initialSample)
		}
	})
	r.addCleanup(func() error { // An aborted run needs these figures most.
		r.endMeasurement()
		return nil
	})
	if err := r.agreeOnOrigin(ctx); err != nil {
		return err
	}
	origin := r.manifest.Origin
	r.printProgress("replaying %d events and %s of traffic", len(r.workload.Events), r.workload.Traffic.Duration.Duration())
	r.startPeriodicTask(ctx, sampleInterval, r.overflows.recordOverflows)
	r.monitorReplicas(ctx)
	r.monitorMemory(ctx)
	r.startTask(ctx, func(ctx context.Context) error { return r.usage.recordSamples(ctx, origin) })
	if err := r.startProfiles(ctx); err != nil {
		return err
	}

	group, groupContext := errgroup.WithContext(ctx)
	if r.changes != nil {
		r.startTask(ctx, r.changes.PollHosts)
		group.Go(func() error { return r.rotateAuthority(groupContext, origin) })
		group.Go(func() (err error) {
			r.manifest.NoisyRequestCounts, err = r.changes.SendNoise(groupContext, origin)
			return err
		})
		group.Go(func() error { return r.changes.SendUnrecordedChanges(groupContext, origin) })
		group.Go(func() error { return r.changes.ReplayChanges(groupContext, origin, r.injector.FindReplica) })
	}
	var changeTimer *time.Timer
	group.Go(func() error {
		err := r.runTrafficAndFaults(groupContext)
		timeout := r.config.scaleTimeout(changeTimeout)
		changeTimer = time.AfterFunc(timeout, func() { r.abort(fmt.Errorf("no result within %s after the last fault", timeout)) })
		return err
	})
	err = group.Wait()
	changeTimer.Stop()
	return cmp.Or(context.Cause(ctx), err, r.recordBackgroundWork())
}

// runTrafficAndFaults returns after the time of the last event, with no fault in force.
func (r *run) runTrafficAndFaults(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injector.InjectFaults(ctx, r.manifest.Origin) })
	group.Go(func() error { return r.printReplayProgress(ctx) })
	group.Go(func() error {
		if err := r.traffic.SendPackets(ctx, r.manifest.Origin); err != nil {
			return err
		}
		r.trafficEnd = clock.Now()
		r.startPeriodicTask(context.WithoutCancel(ctx), drainInterval, r.traffic.ReceivePackets)
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return r.injector.EndFaults()
}

// printReplayProgress returns after the traffic's duration and the time of the last event.
func (r *run) printReplayProgress(ctx context.Context) error {
	duration := r.workload.Traffic.Duration.Duration()
	for index := range r.workload.Events {
		duration = max(duration, r.workload.Events[index].At.Duration())
	}
	for elapsed := time.Duration(0); elapsed < duration; {
		elapsed = min(elapsed+progressInterval, duration)
		if err := clock.SleepUntil(ctx, r.manifest.Origin+elapsed); err != nil {
			return err
		}
		injected, delivered := r.traffic.GetPacketCounts()
		line := fmt.Sprintf("%3.0f%%: %d packets injected, %d delivered", 100*elapsed.Seconds()/duration.Seconds(), injected, delivered)
		if r.changes != nil {
			line += fmt.Sprintf(", %d of %d changes", r.changes.GetFinishedCount(), len(r.plan.Steps))
		}
		r.printProgress("%s", line)
	}
	return nil
}

// recordFinalState keeps every shard's nodes running until shard 0 has read their tables.
func (r *run) recordFinalState(ctx context.Context) error {
	// Sampling all processes is expensive, so it must not coincide with the last changes.
	if err := clock.Sleep(ctx, deliveryTimeout); err != nil {
		return err
	}
	r.endMeasurement()
	r.printProgress("reading the final tables")
	if _, err := topiclog.Share(ctx, r.shard.topicLog, "finished", func() (bool, error) { return true, r.readFinalState(ctx) }); err != nil {
		return err
	}
	if err := r.cluster.RecordEmulatedTables(ctx, r.injector.ListPresentSwitches(), r.writer); err != nil {
		return err
	}
	if err := waitForEmptyQueues(ctx, backlogTimeout, r.sampleBacklog); err != nil {
		r.printProgress("packets that are still queued count as undelivered: %v", err)
	}
	if r.changes != nil {
		// Other shards may have stopped their switches. A missing count exempts no loss.
		local := slices.DeleteFunc(cluster.ListRealSwitches(r.injector.ListPresentSwitches()), func(s *cluster.Switch) bool { return !s.IsLocal })
		if err := r.changes.RecordOverloadDrops(ctx, local); err != nil {
			r.printProgress("cannot read the drop counters of all switches: %v", err)
		}
	}
	if err := errors.Join(r.cluster.CheckExits(), r.checkStoresExist()); err != nil {
		r.recordFailure(err)
	}
	return clock.SleepUntil(ctx, r.trafficEnd+r.config.scaleTimeout(deliveryTimeout))
}

// checkStoresExist does not rely on what the switches report about their stores.
func (r *run) checkStoresExist() error {
	for _, s := range cluster.ListRealSwitches(r.injector.ListPresentSwitches()) {
		if _, err := os.Stat(filepath.Join(s.StoreDirectory, tablestore.FileName)); s.IsLocal && err != nil {
			return fmt.Errorf("%s has stored no table: %w", s.Name, err)
		}
	}
	return nil
}

func (r *run) readFinalState(ctx context.Context) error {
	switches := r.injector.ListPresentSwitches()
	waitContext, cancel := context.WithTimeout(ctx, r.config.scaleTimeout(convergenceTimeout))
	defer cancel()
	if err := r.cluster.WaitForVersion(waitContext, switches, r.changes.GetLastVersion()); err != nil {
		r.recordFailure(err)
	}
	if err := r.changes.ReadBackChanges(ctx); err != nil {
		return err
	}
	switches = cluster.ListRealSwitches(switches)
	return r.changes.RecordTables(ctx, slices.DeleteFunc(switches, r.newTableFilter(len(switches))))
}

// newTableFilter returns a predicate for the real switches whose final table is not read. It records each of those.
func (r *run) newTableFilter(switchCount int) func(*cluster.Switch) bool {
	stride, hasFault := 1, map[string]bool{}
	if r.config.FinalTableCount > 0 {
		stride = max(1, switchCount/r.config.FinalTableCount)
	}
	for index := range r.workload.Events {
		if event := &r.workload.Events[index]; !event.IsChange() {
			hasFault[cmp.Or(event.Host, event.Rack)] = true
		}
	}
	return func(s *cluster.Switch) bool {
		isSkipped := s.Index%stride != 0 && !hasFault[s.Name] && !hasFault[s.Rack]
		if isSkipped {
			r.writer.AddRecord(history.Record{Table: &history.Table{Host: s.Index, IsSkipped: true}})
		}
		return isSkipped
	}
}

func (r *run) commitHostOperation(ctx context.Context, eventIndex int, operation client.Operation) error {
	// The injector has killed a switch that gets a new address.
	operation.FormerMachineStopped = operation.TunnelAddress != ""
	_, err := topiclog.Share(ctx, r.shard.topicLog, fmt.Sprintf("commit of event %d", eventIndex), func() (bool, error) {
		return true, r.changes.CommitHostOperation(ctx, eventIndex, operation)
	})
	return err
}

// sampleNode records the counters that are lost when node is killed.
func (r *run) sampleNode(node *cluster.Node) {
	r.usage.saveCounters(node)
	err := r.overflows.recordOverflows()
	if monitor := r.metrics[node]; monitor != nil && err == nil {
		ctx, cancel := context.WithTimeout(context.Background(), lastSampleTimeout)
		defer cancel()
		err = monitor.takeSample(ctx)
	}
	if err != nil {
		r.abort(err)
	}
}
