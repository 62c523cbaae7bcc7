package faults

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/workload"
)

const noReplica = -1

// A selection is the replica that an event acts on, and the leader at that time. Shard 0 makes it,
// so that all shards agree.
type selection struct{ Target, Leader int }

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
	index = injector.resolveName(name, leader)
	return index, index != noReplica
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
		injector.aliases[event.Alias] = selected.Target
		injector.selectionMutex.Unlock()
	}
	var group errgroup.Group
	for index, replica := range injector.replicas {
		if index == selected.Target || event.Type == workload.EventRestartAll || event.Type == workload.EventLimitDescriptors {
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
		if err := injector.config.Cluster.WaitForVoters(ctx, injector.config.Cluster.Replicas...); err != nil {
			message := fmt.Sprintf("the replicas had not recovered %s after at_ms=%v: %v", injector.config.LeaderTimeout, event.At, err)
			injector.config.Writer.AddRecord(history.Record{Failure: &history.Failure{Message: message}})
		}
		return selection{Target: noReplica}, nil
	case workload.EventAwaitSnapshot:
		ctx, cancel := context.WithTimeout(ctx, (injector.config.Workload.Traffic.Duration - event.At).Duration())
		defer cancel()
		return selection{Target: noReplica}, injector.config.Cluster.WaitForSnapshot(ctx)
	case workload.EventLimitDescriptors:
		return selection{Target: noReplica, Leader: noReplica}, nil
	case workload.EventRestartAll:
		return selection{Target: noReplica, Leader: getIndex(injector.config.Cluster.FindLeader(ctx))}, nil
	}
	name := cmp.Or(event.Replica, workload.ReplicaLeader)
	leader := injector.findLeader(ctx, event.At, isRole(name))
	selected := selection{Target: injector.resolveName(name, leader), Leader: leader}
	if selected.Target == noReplica {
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

// resolveName returns the replica that has a role or an alias, or noReplica.
func (injector *Injector) resolveName(name string, leader int) int {
	if name == workload.ReplicaLeader {
		return leader
	}
	injector.selectionMutex.Lock()
	defer injector.selectionMutex.Unlock()
	if name == workload.ReplicaFollower {
		for range injector.replicas {
			injector.lastFollower = (injector.lastFollower + 1) % len(injector.replicas)
			if index := injector.lastFollower; index != leader && injector.replicas[index].getState() == (state{}) {
				return index
			}
		}
	} else if index, exists := injector.aliases[name]; exists {
		return index
	}
	return noReplica
}

func isRole(name string) bool {
	return name == workload.ReplicaLeader || name == workload.ReplicaFollower
}

func getIndex(replica *cluster.Replica) int {
	if replica == nil {
		return noReplica
	}
	return replica.Index
}
