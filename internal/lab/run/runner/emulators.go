package runner

import (
	"context"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// emulatorDrainInterval bounds the records that an emulator buffers. Each has its own time.
const emulatorDrainInterval = 250 * time.Millisecond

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
