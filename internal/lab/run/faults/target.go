package faults

import (
	"errors"
	"math"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/emulator"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/workload"
)

// A target is what a node's faults act on. A disk argument is a value of workload.Event.Disk, for the next start.
type target interface {
	kill(disk string) error
	start(disk string, seed uint64) error
	copyDisk() error
	setPaused(isPaused bool) error
	setReading(isReading bool) error
	setClockOffset(offset time.Duration) error
	setSyncDelay(delay time.Duration) error
	setDiskFull(isFull bool) error
	setPartitioned(kind partitionKind, isActive bool) error
}

// A processTarget is a daemon. Only setPartitioned may be called for one of another shard.
type processTarget struct {
	*cluster.Node
	diskDirectory string
	// unsyncedPaths are files outside diskDirectory that the node does not sync before it acknowledges.
	unsyncedPaths []string
	// Every partition blocks controllerEndpoint. Scope "all" also blocks otherEndpoint.
	controllerEndpoint, otherEndpoint *partition.Endpoint
}

func (t processTarget) kill(disk string) error { return injection.KillNode(t.Directory, disk, t.Kill) }

func (t processTarget) start(disk string, seed uint64) error {
	if err := injection.DamageDisk(t.Directory, t.diskDirectory, disk, seed); err != nil {
		return err
	}
	if err := injection.RemoveUnsyncedFiles(t.unsyncedPaths, disk); err != nil {
		return err
	}
	return t.Start()
}

func (t processTarget) copyDisk() error { return injection.CopyDisk(t.Directory, t.diskDirectory) }

func (t processTarget) setPaused(isPaused bool) error {
	if isPaused {
		return t.Pause()
	}
	return t.Resume()
}

func (t processTarget) setReading(isReading bool) error {
	return injection.SetReading(t.Directory, isReading)
}

func (t processTarget) setClockOffset(offset time.Duration) error {
	return injection.SetClockOffset(t.Directory, offset)
}

func (t processTarget) setSyncDelay(delay time.Duration) error {
	return injection.SetSyncDelay(t.Directory, delay)
}

func (t processTarget) setDiskFull(isFull bool) error {
	if isFull {
		return t.LimitFileSize(0)
	}
	return t.LimitFileSize(math.MaxUint64)
}

func (t processTarget) setPartitioned(kind partitionKind, isActive bool) (err error) {
	update, endpoints := (*partition.Endpoint).Block, []*partition.Endpoint{t.controllerEndpoint}
	if kind.scope == workload.ScopeAll {
		endpoints = append(endpoints, t.otherEndpoint)
	}
	if !isActive {
		// A switch regains UDP first, so that the applied report of its resync is not lost.
		update = (*partition.Endpoint).Unblock
		slices.Reverse(endpoints)
	}
	for _, endpoint := range endpoints {
		err = errors.Join(err, update(endpoint, directions[kind.direction]))
	}
	return err
}

// An emulatedTarget is an emulated host. Only setPartitioned may be called for one of another shard.
type emulatedTarget struct{ *cluster.Switch }

// kill lets a power loss interrupt a write, as injection.KillNode does.
func (t emulatedTarget) kill(disk string) error {
	var syncDelay time.Duration
	var err error
	if injection.IsPowerLoss(disk) {
		err = t.Emulated.UpdateConditions(func(c *emulator.Conditions) { syncDelay, c.SyncDelay = c.SyncDelay, math.MaxInt64 })
		time.Sleep(injection.StallDuration)
	}
	return errors.Join(err, t.Emulated.UpdateConditions(func(c *emulator.Conditions) {
		if c.IsRunning, c.IsPaused = false, false; injection.IsPowerLoss(disk) {
			c.SyncDelay = syncDelay
		}
	}))
}

// start erases a damaged or restored store, because the product's store detects either and discards its file.
func (t emulatedTarget) start(disk string, _ uint64) error {
	return t.StartEmulated(disk != workload.DiskKept && !injection.IsPowerLoss(disk))
}

func (t emulatedTarget) copyDisk() error { return nil }

func (t emulatedTarget) setPaused(isPaused bool) error {
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) { c.IsPaused = isPaused })
}

func (t emulatedTarget) setReading(isReading bool) error {
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) { c.IsNotReading = !isReading })
}

func (t emulatedTarget) setClockOffset(offset time.Duration) error {
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) { c.ClockOffset = offset })
}

func (t emulatedTarget) setSyncDelay(delay time.Duration) error {
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) { c.SyncDelay = delay })
}

func (t emulatedTarget) setDiskFull(isFull bool) error {
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) { c.IsDiskFull = isFull })
}

// setPartitioned ignores the scope, because an emulated host has no tunnels.
func (t emulatedTarget) setPartitioned(kind partitionKind, isActive bool) error {
	if !t.IsLocal {
		return nil
	}
	return t.Emulated.UpdateConditions(func(c *emulator.Conditions) {
		if c.Partition = 0; isActive {
			c.Partition = directions[kind.direction]
		}
	})
}
