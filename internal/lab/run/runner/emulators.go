package runner

import (
	"context"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

const (
	// emulatorDrainInterval bounds the records that an emulator buffers. Each has its own time.
	emulatorDrainInterval = 250 * time.Millisecond
	// standbyQuietPeriod exceeds the delay between a switch's resync and its standby connection.
	standbyQuietPeriod = 2500 * time.Millisecond
	standbyTimeout     = 15 * time.Second
)

// recordEmulators records which of this shard's hosts are emulated, and what they observe.
func (r *run) recordEmulators(ctx context.Context) error {
	for _, s := range r.cluster.Switches {
		if s.Emulated != nil {
			r.manifest.EmulatedHosts = append(r.manifest.EmulatedHosts, s.Index)
		}
	}
	r.addCleanup(func() error {
		return parallel.ForEach(len(r.cluster.Emulators), func(index int) error { return r.recordResyncs(r.cluster.Emulators[index]) })
	})
	for _, emulator := range r.cluster.Emulators {
		r.startPeriodicTask(ctx, emulatorDrainInterval, func() error { return r.drainEmulator(emulator) })
	}
	return nil
}

func (r *run) drainEmulator(emulator *cluster.Emulator) error {
	records, err := emulator.TakeRecords()
	if err != nil {
		return emulator.DescribeFailure(err)
	}
	r.writer.AddApplied(records.Applied...)
	for index := range records.Handshakes {
		r.lastHandshakeTime.Store(int64(clock.Now()))
		r.writer.AddRecord(history.Record{Handshake: &records.Handshakes[index]})
	}
	return nil
}

func (r *run) recordResyncs(emulator *cluster.Emulator) error {
	resyncs, err := emulator.TakeResyncs()
	for index := range resyncs {
		r.writer.AddRecord(history.Record{Resync: &resyncs[index]})
	}
	return err
}

// waitForStandbys keeps the handshakes of the start-up out of the measured period. It returns once this shard's emulated hosts
// have completed none for standbyQuietPeriod, or after standbyTimeout.
func (r *run) waitForStandbys(ctx context.Context) error {
	startTime := clock.Now()
	for len(r.cluster.Emulators) > 0 && clock.Now()-startTime < standbyTimeout {
		quietTime := max(startTime, time.Duration(r.lastHandshakeTime.Load())) + standbyQuietPeriod
		if clock.Now() >= quietTime {
			break
		}
		if err := clock.SleepUntil(ctx, quietTime); err != nil {
			return err
		}
	}
	return nil
}

// collectEmulatorGarbage takes one emulator at a time, so that the replicas keep their CPUs.
func (r *run) collectEmulatorGarbage(ctx context.Context) error {
	for _, emulator := range r.cluster.Emulators {
		if err := emulator.CollectGarbage(ctx); err != nil {
			return err
		}
	}
	return nil
}
