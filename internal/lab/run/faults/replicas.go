package faults

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	noReplica = -1
	zoneCount = 3
)

// A selection is the replicas that an event acts on, and the leader at that time. Shard 0 makes it,
// so that all shards agree.
type selection struct {
	Targets []int
	Leader  int
}

// FindReplica resolves the Event.Replica of a change, after the replica events that precede it in the
// file have run. It may be called concurrently.
func (injector *Injector) FindReplica(ctx context.Context, eventIndex int) (index int, ok bool) {
	for earlierIndex, hasRun := range injector.replicaEventRuns {
		if earlierIndex > eventIndex {
			continue
		}
		select {
		case <-hasRun:
		case <-ctx.Done():
			return noReplica, false
		}
	}
	name, leader := injector.config.Workload.Events[eventIndex].Replica, noReplica
	if isRole(name) {
		leader = getIndex(injector.config.Cluster.FindLeader(ctx))
	}
	// The load uses the voters.
	if indexes := injector.resolveName(name, leader); len(indexes) > 0 && indexes[0] < len(injector.config.Cluster.Replicas) {
		return indexes[0], true
	}
	return noReplica, false
}

func (injector *Injector) runReplicaEvent(ctx context.Context, eventIndex int) error {
	defer close(injector.replicaEventRuns[eventIndex])
	event := &injector.config.Workload.Events[eventIndex]
	selected, err := topiclog.Share(ctx, injector.config.TopicLog, fmt.Sprintf("replica of event %d", eventIndex),
		func() (selection, error) { return injector.selectReplica(ctx, event) })
	if err != nil {
		return err
	}
	if event.Alias != "" {
		injector.selectionMutex.Lock()
		injector.aliases[event.Alias] = selected.Targets
		injector.selectionMutex.Unlock()
	}
	var group errgroup.Group
	for index, replica := range injector.replicas {
		if slices.Contains(selected.Targets, index) || event.Type == workload.EventRestartAll || event.Type == workload.EventLimitDescriptors {
			replica.mutex.Lock()
			replica.wasLeader = index == selected.Leader
			replica.mutex.Unlock()
			group.Go(func() error { return injector.runNodeEvent(ctx, replica, event) })
		}
	}
	return group.Wait()
}

func (injector *Injector) selectReplica(ctx context.Context, event *workload.Event) (selection, error) {
	switch event.Type {
	case workload.EventAwaitRecovery:
		ctx, cancel := context.WithTimeout(ctx, injector.config.LeaderTimeout)
		defer cancel()
		// The run fails, but goes on, so that its report shows whether the cluster recovers later.
		if err := injector.config.Cluster.WaitForVoters(ctx, injector.config.Cluster.ListMembers()...); err != nil {
			message := fmt.Sprintf("the replicas had not recovered %s after at_ms=%v: %v", injector.config.LeaderTimeout, event.At, err)
			injector.config.Writer.AddRecord(history.Record{Failure: &history.Failure{Message: message}})
		}
		return selection{}, nil
	case workload.EventAwaitSnapshot:
		ctx, cancel := context.WithTimeout(ctx, (injector.config.Workload.Traffic.Duration - event.At).Duration())
		defer cancel()
		return selection{}, injector.config.Cluster.WaitForSnapshot(ctx)
	case workload.EventLimitDescriptors:
		return selection{Leader: noReplica}, nil
	case workload.EventRestartAll:
		return selection{Leader: getIndex(injector.config.Cluster.FindLeader(ctx))}, nil
	}
	name := cmp.Or(event.Replica, workload.ReplicaLeader)
	leader := injector.findLeader(ctx, event.At, isRole(name))
	selected := selection{Targets: injector.resolveName(name, leader), Leader: leader}
	if len(selected.Targets) == 0 && isRole(name) {
		return selected, fmt.Errorf("no replica matches replica=%q", name)
	}
	return selected, nil
}

// findLeader returns the leader or noReplica. All events with time at get the same answer, so
// their roles resolve to different replicas.
func (injector *Injector) findLeader(ctx context.Context, at workload.Milliseconds, waitsForElection bool) int {
	if known, isKnown := injector.leaders[at]; isKnown {
		if !waitsForElection || known != noReplica && !injector.replicas[known].getState().isDown() {
			return known
		}
	}
	leader := injector.config.Cluster.FindLeader(ctx)
	if leader == nil && waitsForElection {
		ctx, cancel := context.WithTimeout(ctx, injector.config.LeaderTimeout)
		defer cancel()
		// Without a leader, every replica is a follower.
		leader, _ = injector.config.Cluster.WaitForLeader(ctx)
	}
	injector.leaders[at] = getIndex(leader)
	return injector.leaders[at]
}

// resolveName returns the replicas that have a role or an alias.
func (injector *Injector) resolveName(name string, leader int) (indexes []int) {
	injector.selectionMutex.Lock()
	defer injector.selectionMutex.Unlock()
	voterCount := len(injector.config.Cluster.Replicas)
	voters, relays := injector.replicas[:voterCount], injector.replicas[voterCount:]
	switch {
	case name == workload.ReplicaLeader && leader != noReplica:
		return []int{leader}
	case name == workload.ReplicaRelay && len(relays) > 0:
		return selectNextNode(relays, &injector.lastRelay, leader)
	case name == workload.ReplicaFollower || name == workload.ReplicaRelay:
		return selectNextNode(voters, &injector.lastFollower, leader)
	case name == workload.ReplicaZoneRelays:
		for offset := zoneCount - 1; offset < len(relays); offset += zoneCount {
			indexes = append(indexes, relays[offset].index)
		}
		return indexes
	default:
		return injector.aliases[name]
	}
}

// selectNextNode advances lastOffset to the next of nodes that has no fault and is not the leader, and returns its index, if any.
func selectNextNode(nodes []*node, lastOffset *int, leader int) []int {
	for range nodes {
		*lastOffset = (*lastOffset + 1) % len(nodes)
		if n := nodes[*lastOffset]; n.index != leader && n.getState() == (state{}) {
			return []int{n.index}
		}
	}
	return nil
}

// isRole reports whether name selects exactly one replica, by the current leader.
func isRole(name string) bool {
	return name == workload.ReplicaLeader || name == workload.ReplicaFollower || name == workload.ReplicaRelay
}

func getIndex(replica *cluster.Replica) int {
	if replica == nil {
		return noReplica
	}
	return replica.Index
}
