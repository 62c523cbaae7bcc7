package faults

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/lab/workload"
)

// A state is the set of faults that a node has.
type state struct {
	// The node is down while any of these holds.
	isAbsent    bool // Not yet joined, or decommissioned.
	isKilled    bool // Until a restart event.
	outageCount int  // Overlapping outages that end by themselves.
	// isTerminating selects SIGTERM instead of SIGKILL.
	isTerminating bool
	// disk is what happens to the node's disk before its next start.
	disk string

	isPaused, isNotReading, isDiskFull bool
	clockOffset, syncDelay             time.Duration
	// descriptorLimit ends with the process. It is not recorded, because it exempts nothing.
	descriptorLimit int

	// partition lasts until a heal event. timedPartitionCount counts those that end by themselves.
	partition           partitionKind
	timedPartitionCount int
}

// A partitionKind holds values of workload.Event. The zero value is no partition.
type partitionKind struct{ scope, direction string }

var directions = map[string]partition.Direction{
	workload.DirectionBoth: partition.Both, workload.DirectionInbound: partition.Inbound, workload.DirectionOutbound: partition.Outbound,
}

func (s state) isDown() bool { return s.isAbsent || s.isKilled || s.outageCount > 0 }

func (s state) getPartition() partitionKind {
	if s.timedPartitionCount > 0 {
		return partitionKind{cmp.Or(s.partition.scope, workload.ScopeController), workload.DirectionBoth}
	}
	return s.partition
}

// A timedFault is a fault that ends by itself.
type timedFault struct {
	scheduledEnd workload.Milliseconds
	hasEnded     <-chan struct{}
}

// A node is a replica or a switch with its faults.
type node struct {
	*cluster.Node
	config    *Config
	isReplica bool
	index     int
	target    target
	// timedFaults belongs to the goroutine that runs the node's events.
	timedFaults []timedFault

	mutex      sync.Mutex
	state      state
	wasLeader  bool
	startCount uint64
}

// updateState applies change to the node's state, and performs and records the differences.
// So a repeated event has no effect, and overlapping faults compose.
func (n *node) updateState(change func(*state)) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous, next := n.state, &n.state
	change(next)
	var errs []error
	if next.isDown() {
		next.isPaused, next.isNotReading, next.descriptorLimit = false, false, 0
		if !previous.isDown() {
			errs = append(errs, n.killProcess(previous))
		}
		previous.isPaused = false
	}
	if previous.isPaused != next.isPaused {
		errs = append(errs, n.injectFault(history.Fault{Condition: history.ConditionPaused, Active: next.isPaused},
			func() error { return n.target.setPaused(next.isPaused) }))
	}
	if previous.isNotReading != next.isNotReading {
		errs = append(errs, n.injectFault(history.Fault{Condition: history.ConditionNotReading, Active: next.isNotReading},
			func() error { return n.target.setReading(!next.isNotReading) }))
	}
	if previous.clockOffset != next.clockOffset {
		errs = append(errs, n.injectFault(history.Fault{Condition: history.ConditionClockOffset, Active: next.clockOffset != 0},
			func() error { return n.target.setClockOffset(next.clockOffset) }))
	}
	if previous.syncDelay != next.syncDelay {
		errs = append(errs, n.injectFault(history.Fault{Condition: history.ConditionDiskSlow, Active: next.syncDelay != 0},
			func() error { return n.target.setSyncDelay(next.syncDelay) }))
	}
	if previous.isDiskFull != next.isDiskFull {
		errs = append(errs, n.injectFault(history.Fault{Condition: history.ConditionDiskFull, Active: next.isDiskFull},
			func() error { return n.target.setDiskFull(next.isDiskFull) }))
	}
	if previous.descriptorLimit != next.descriptorLimit {
		errs = append(errs, n.LimitDescriptors(uint64(next.descriptorLimit)))
	}
	if previous.getPartition() != next.getPartition() {
		errs = append(errs, n.setPartitioned(previous.getPartition(), false), n.setPartitioned(next.getPartition(), true))
	}
	if previous.isDown() && !next.isDown() {
		errs = append(errs, n.startProcess())
	}
	return errors.Join(errs...)
}

// restartProcess kills the node if it is running, and starts it unless another fault keeps it down.
func (n *node) restartProcess(disk string) error {
	return errors.Join(
		n.updateState(func(s *state) { s.isKilled, s.disk = true, cmp.Or(disk, s.disk) }),
		n.updateState(func(s *state) { s.isKilled = false }))
}

// terminateProcess keeps the node down until a restart event.
func (n *node) terminateProcess() error {
	return errors.Join(
		n.updateState(func(s *state) { s.isPaused = false }),
		n.updateState(func(s *state) { s.isKilled, s.isTerminating = true, true }),
		n.updateState(func(s *state) { s.isTerminating = false }))
}

// freeDisk also restarts a replica that has exited because of its full disk.
func (n *node) freeDisk() error {
	free := func(s *state) { s.isDiskFull = false }
	if n.getState().isDiskFull && n.CheckExit() != nil {
		return errors.Join(n.updateState(func(s *state) { s.isKilled = true }), n.updateState(free), n.restartProcess(workload.DiskKept))
	}
	return n.updateState(free)
}

func (n *node) copyDisk() error {
	if !n.IsLocal {
		return nil
	}
	return n.target.copyDisk()
}

func (n *node) getState() state {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

func (n *node) killProcess(previous state) error {
	if !n.IsLocal {
		return nil
	}
	mayHaveExited := n.isReplica && previous.isDiskFull
	if err := n.CheckExit(); err != nil && !mayHaveExited {
		n.config.Writer.AddRecord(history.Record{Failure: &history.Failure{Message: err.Error()}})
	}
	if n.IsRunning() {
		n.config.BeforeKill(n.Node)
	}
	return n.injectFault(history.Fault{Condition: history.ConditionDown, Active: true}, func() error {
		if !n.state.isTerminating {
			return n.target.kill(n.state.disk)
		}
		ctx, cancel := context.WithTimeout(context.Background(), n.config.LeaderTimeout)
		defer cancel()
		return n.Terminate(ctx)
	})
}

func (n *node) startProcess() error {
	disk := cmp.Or(n.state.disk, workload.DiskKept)
	n.state.disk = ""
	n.startCount++
	return n.injectFault(history.Fault{Condition: history.ConditionDown, Disk: disk}, func() error {
		return n.target.start(disk, uint64(n.config.Workload.Traffic.Seed)<<32+uint64(n.index)<<16+n.startCount)
	})
}

func (n *node) setPartitioned(kind partitionKind, isActive bool) error {
	if kind == (partitionKind{}) {
		return nil
	}
	action := func() error { return n.target.setPartitioned(kind, isActive) }
	if !n.IsLocal {
		// The other ends of the node's connections may be on this machine.
		return action()
	}
	return n.injectFault(history.Fault{Condition: history.ConditionPartitioned, Active: isActive, Scope: kind.scope, Direction: kind.direction}, action)
}

// injectFault runs and records action if the node is on this shard.
func (n *node) injectFault(fault history.Fault, action func() error) error {
	if !n.IsLocal {
		return nil
	}
	fault.IsReplica, fault.Node, fault.WasLeader, fault.Start = n.isReplica, n.index, n.wasLeader && fault.Active, clock.Now()
	err := action()
	fault.End = clock.Now()
	n.config.Writer.AddRecord(history.Record{Fault: &fault})
	return err
}
