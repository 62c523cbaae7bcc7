// Package faults injects a workload's fault events into a cluster and records them.
//
// Every shard runs all events and tracks the state of all nodes, but acts only on its own
// processes. The events of one host run in file order, as do all replica events together.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/vswitch/tablestore"
)

// Config describes an Injector.
type Config struct {
	Workload *workload.Workload
	Cluster  *cluster.Cluster
	Writer   *history.Writer
	TopicLog *topiclog.Log
	// LeaderTimeout bounds the wait of an event that needs a leader, recovered replicas or an exit after SIGTERM.
	LeaderTimeout time.Duration
	// CommitOperation commits the host operation of an event.
	CommitOperation func(ctx context.Context, eventIndex int, operation client.Operation) error
	// BeforeKill is called while the counters of a local process can still be read.
	BeforeKill func(*cluster.Node)
}

// An Injector runs the fault events of one run.
type Injector struct {
	config          Config
	hosts, replicas []*node
	// tasks runs the event queues and the ends of timed faults.
	tasks *errgroup.Group

	// queues holds the indexes of each host's events. Those of the replicas have the key nil.
	queues map[*node][]int
	// replicaEventRuns has a channel for each replica event, which is closed once the event has run.
	replicaEventRuns map[int]chan struct{}
	// leaders holds the leader that the replica events of each time have found.
	leaders map[workload.Milliseconds]int

	selectionMutex          sync.Mutex
	aliases                 map[string][]int
	lastFollower, lastRelay int
}

// NewInjector returns an Injector for a cluster whose joining hosts have not been started.
func NewInjector(config Config) *Injector {
	injector := &Injector{
		config: config, aliases: map[string][]int{},
		replicaEventRuns: map[int]chan struct{}{}, leaders: map[workload.Milliseconds]int{},
	}
	isJoining := FindHosts(config.Workload, workload.EventHostJoin)
	for _, s := range config.Cluster.Switches {
		injector.hosts = append(injector.hosts, &node{
			Node: s.Node, config: &injector.config, index: s.Index, target: newHostTarget(s), state: state{isAbsent: isJoining[s.Name]},
		})
		if isJoining[s.Name] && s.IsLocal {
			config.Writer.AddRecord(history.Record{Fault: &history.Fault{Node: s.Index, Condition: history.ConditionDown, Active: true}})
		}
	}
	for _, replica := range config.Cluster.ListMembers() {
		injector.replicas = append(injector.replicas, &node{
			Node: replica.Node, config: &injector.config, isReplica: true, index: replica.Index, target: processTarget{
				Node: replica.Node, diskDirectory: replica.LogDirectory, controllerEndpoint: replica.PeerEndpoint, otherEndpoint: replica.StreamEndpoint,
			},
		})
	}
	injector.queues = injector.groupEvents()
	for _, index := range injector.queues[nil] {
		injector.replicaEventRuns[index] = make(chan struct{})
	}
	return injector
}

func newHostTarget(s *cluster.Switch) target {
	if s.IsEmulated {
		return emulatedTarget{s}
	}
	return processTarget{
		Node: s.Node, diskDirectory: s.StoreDirectory, unsyncedPaths: []string{filepath.Join(s.CredentialsDirectory, tablestore.MarkFileName)},
		controllerEndpoint: s.StreamEndpoint, otherEndpoint: s.TunnelEndpoint,
	}
}

// FindHosts returns the names of the hosts that have an event of eventType.
func FindHosts(w *workload.Workload, eventType string) map[string]bool {
	names := map[string]bool{}
	for index := range w.Events {
		if event := &w.Events[index]; event.Type == eventType {
			names[event.Host] = true
		}
	}
	return names
}

// ListPresentSwitches returns the switches whose hosts have joined and are not decommissioned.
func (injector *Injector) ListPresentSwitches() []*cluster.Switch {
	var switches []*cluster.Switch
	for index, host := range injector.hosts {
		if !host.getState().isAbsent {
			switches = append(switches, injector.config.Cluster.Switches[index])
		}
	}
	return switches
}

// InjectFaults runs each fault event at its time after origin, and returns when all timed faults have ended.
func (injector *Injector) InjectFaults(ctx context.Context, origin time.Duration) error {
	injector.tasks, ctx = errgroup.WithContext(ctx)
	for host, eventIndexes := range injector.queues {
		injector.tasks.Go(func() error {
			for _, index := range eventIndexes {
				event := &injector.config.Workload.Events[index]
				if err := injector.runEvent(ctx, host, index, origin); err != nil {
					return fmt.Errorf("event %d (%s): %w", index+1, event.Type, err)
				}
			}
			return nil
		})
	}
	return injector.tasks.Wait()
}

// EndFaults ends the faults that the workload left in force.
func (injector *Injector) EndFaults() error {
	var group errgroup.Group
	for _, n := range slices.Concat(injector.replicas, injector.hosts) {
		group.Go(func() error {
			return errors.Join(n.freeDisk(), n.updateState(func(s *state) { *s = state{isAbsent: s.isAbsent} }))
		})
	}
	return group.Wait()
}

func (injector *Injector) groupEvents() map[*node][]int {
	w := injector.config.Workload
	queues, hostIndexes := map[*node][]int{}, w.Topology.IndexHosts()
	for index := range w.Events {
		switch event := &w.Events[index]; {
		case event.IsChange():
		case event.Type == workload.EventRackRestart:
			for hostIndex, host := range injector.hosts {
				if w.Topology.Hosts[hostIndex].Rack == event.Rack {
					queues[host] = append(queues[host], index)
				}
			}
		case strings.HasPrefix(event.Type, "host_"):
			host := injector.hosts[hostIndexes[event.Host]]
			queues[host] = append(queues[host], index)
		default:
			queues[nil] = append(queues[nil], index)
		}
	}
	return queues
}

func (injector *Injector) runEvent(ctx context.Context, host *node, eventIndex int, origin time.Duration) error {
	at := injector.config.Workload.Events[eventIndex].At
	if err := clock.SleepUntil(ctx, origin+at.Duration()); err != nil {
		return err
	}
	if host == nil {
		waitForTimedFaults(at, injector.replicas...)
		return injector.runReplicaEvent(ctx, eventIndex)
	}
	waitForTimedFaults(at, host)
	return injector.runHostEvent(ctx, host, eventIndex)
}

// waitForTimedFaults waits for the faults that were scheduled to end by time at, so that a delay of
// the lab never makes faults overlap.
func waitForTimedFaults(at workload.Milliseconds, nodes ...*node) {
	for _, n := range nodes {
		for _, fault := range n.timedFaults {
			if fault.scheduledEnd <= at {
				<-fault.hasEnded
			}
		}
	}
}

func (injector *Injector) runHostEvent(ctx context.Context, host *node, eventIndex int) error {
	event := &injector.config.Workload.Events[eventIndex]
	commit := func(operationType, tunnelAddress string) error {
		return injector.config.CommitOperation(ctx, eventIndex, client.Operation{Type: operationType, Name: host.Name, TunnelAddress: tunnelAddress})
	}
	switch event.Type {
	case workload.EventHostJoin:
		return host.updateState(func(s *state) { s.isAbsent, s.isKilled = false, false })
	case workload.EventHostFence:
		return commit(client.OperationHostFence, "")
	case workload.EventHostUnfence:
		return commit(client.OperationHostUnfence, "")
	case workload.EventHostGateway:
		return injector.config.CommitOperation(ctx, eventIndex, client.Operation{Type: client.OperationHostUpdate, Name: host.Name, Gateway: event.Gateway})
	case workload.EventHostDecommission:
		return errors.Join(host.updateState(func(s *state) { s.isAbsent = true }), commit(client.OperationHostDecommission, ""))
	case workload.EventHostReaddress:
		target := injector.config.Cluster.Switches[host.index]
		if err := errors.Join(host.updateState(func(s *state) { s.isKilled = true }), injector.config.Cluster.ChangeTunnelAddress(target)); err != nil {
			return err
		}
		return errors.Join(commit(client.OperationHostUpdate, target.TunnelAddress.String()), host.restartProcess(workload.DiskKept))
	}
	return injector.runNodeEvent(ctx, host, event)
}

// runNodeEvent runs the events that mean the same for a host and for a replica.
func (injector *Injector) runNodeEvent(ctx context.Context, n *node, event *workload.Event) error {
	switch event.Type {
	case workload.EventReplicaSelect:
		return nil
	case workload.EventHostKill, workload.EventReplicaKill:
		return n.updateState(func(s *state) { s.isKilled, s.disk = true, cmp.Or(event.Disk, s.disk) })
	case workload.EventReplicaTerminate:
		return n.terminateProcess()
	case workload.EventHostRestart, workload.EventReplicaRestart:
		return n.restartProcess(event.Disk)
	case workload.EventRackRestart, workload.EventLeaderKill, workload.EventRestartAll:
		return injector.startTimedFault(ctx, n, event.At, event.Downtime, func(s *state, increment int) {
			s.outageCount, s.disk = s.outageCount+increment, cmp.Or(event.Disk, s.disk)
		})
	case workload.EventHostPause, workload.EventReplicaPause:
		return n.updateState(func(s *state) { s.isPaused = true })
	case workload.EventHostResume, workload.EventReplicaResume:
		return n.updateState(func(s *state) { s.isPaused = false })
	case workload.EventHostPartition, workload.EventReplicaPartition:
		return n.updateState(func(s *state) {
			s.partition = partitionKind{cmp.Or(event.Scope, workload.ScopeController), cmp.Or(event.Direction, workload.DirectionBoth)}
		})
	case workload.EventHostHeal, workload.EventReplicaHeal:
		return n.updateState(func(s *state) { s.partition = partitionKind{} })
	case workload.EventLeaderPartition:
		return injector.startTimedFault(ctx, n, event.At, event.Duration, func(s *state, increment int) { s.timedPartitionCount += increment })
	case workload.EventHostStopReading, workload.EventHostResumeReading:
		return n.updateState(func(s *state) { s.isNotReading = event.Type == workload.EventHostStopReading })
	case workload.EventHostDiskFull, workload.EventReplicaDiskFull:
		return n.updateState(func(s *state) { s.isDiskFull = true })
	case workload.EventLimitDescriptors:
		return n.updateState(func(s *state) { s.descriptorLimit = event.DescriptorCount })
	case workload.EventHostDiskSlow:
		return n.updateState(func(s *state) { s.syncDelay = event.Delay.Duration() })
	case workload.EventHostDiskFree, workload.EventReplicaDiskFree:
		return n.freeDisk()
	case workload.EventHostDiskCopy, workload.EventReplicaDiskCopy:
		return n.copyDisk()
	case workload.EventHostClockJump, workload.EventReplicaClockJump:
		return n.updateState(func(s *state) { s.clockOffset = event.Offset.Duration() })
	}
	return errors.New("unknown event type")
}

// startTimedFault applies change with increment 1, and after duration with increment -1.
func (injector *Injector) startTimedFault(ctx context.Context, n *node, at, duration workload.Milliseconds, change func(s *state, increment int)) error {
	end := clock.Now() + duration.Duration()
	if err := n.updateState(func(s *state) { change(s, 1) }); err != nil {
		return err
	}
	hasEnded := make(chan struct{})
	n.timedFaults = append(n.timedFaults, timedFault{scheduledEnd: at + duration, hasEnded: hasEnded})
	injector.tasks.Go(func() error {
		defer close(hasEnded)
		if err := clock.SleepUntil(ctx, end); err != nil {
			return err
		}
		return n.updateState(func(s *state) { change(s, -1) })
	})
	return nil
}
