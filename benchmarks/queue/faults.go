package main

import (
	"context"
	"errors"
	"time"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/partition"
)

// Each fault but the rolling restart lasts until the end of the run.
var faults = map[string]func(ctx context.Context, fabric *cluster.Cluster, leader *cluster.Replica) error{
	"none":         func(context.Context, *cluster.Cluster, *cluster.Replica) error { return nil },
	"leader-kill":  func(_ context.Context, _ *cluster.Cluster, leader *cluster.Replica) error { return leader.Kill() },
	"leader-pause": func(_ context.Context, _ *cluster.Cluster, leader *cluster.Replica) error { return leader.Pause() },
	"follower-pause": func(_ context.Context, fabric *cluster.Cluster, leader *cluster.Replica) error {
		return fabric.Replicas[(leader.Index+1)%len(fabric.Replicas)].Pause()
	},
	"leader-partition": func(_ context.Context, _ *cluster.Cluster, leader *cluster.Replica) error {
		return leader.PeerEndpoint.Block(partition.Both)
	},
	"rolling-restart": restartReplicas,
}

func injectFault(ctx context.Context, fabric *cluster.Cluster, name string) error {
	leader, err := fabric.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	return faults[name](ctx, fabric, leader)
}

func restartReplicas(ctx context.Context, fabric *cluster.Cluster, _ *cluster.Replica) error {
	for _, replica := range fabric.Replicas {
		if err := errors.Join(replica.Terminate(ctx), replica.Start()); err != nil {
			return err
		}
		if err := fabric.WaitForVoters(ctx, replica); err != nil {
			return err
		}
		time.Sleep(time.Second)
	}
	return nil
}
