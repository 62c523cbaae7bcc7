package cluster

import (
	"context"
	"errors"
	"time"

	"norvale.example/fabric/client"
)

// statusTimeout bounds the wait for paused replicas in one round of status requests.
const statusTimeout = 500 * time.Millisecond

// WaitForLeader returns the replica that it itself and a majority of its voters regard as the leader.
func (cluster *Cluster) WaitForLeader(ctx context.Context) (leader *Replica, err error) {
	err = waitUntil(ctx, nil, func() error {
		if leader = cluster.FindLeader(ctx); leader == nil {
			return errors.New("no majority of the replicas agrees on a leader")
		}
		return nil
	})
	return leader, err
}

// FindLeader is one attempt of WaitForLeader. It returns nil if there is no leader.
func (cluster *Cluster) FindLeader(ctx context.Context) *Replica {
	type reply struct {
		replica *Replica
		status  client.Status
	}
	replies := make(chan reply, len(cluster.Replicas))
	for _, replica := range cluster.Replicas {
		go func() {
			// A failed request yields the zero status, which names no leader.
			status, _ := replica.statusClient.GetLocalStatus(ctx)
			replies <- reply{replica, status}
		}()
	}
	timeout := time.After(statusTimeout)
	supporterCounts, quorumSizes := map[string]int{}, map[*Replica]int{}
	for range cluster.Replicas {
		select {
		case r := <-replies:
			supporterCounts[r.status.Leader]++
			if r.status.Leader == r.replica.Name {
				quorumSizes[r.replica] = countVoters(r.status)/2 + 1
			}
		case <-timeout:
			return nil
		}
		for candidate, quorumSize := range quorumSizes {
			if supporterCounts[candidate.Name] >= quorumSize {
				return candidate
			}
		}
	}
	return nil
}

func countVoters(status client.Status) (count int) {
	for _, member := range status.Replicas {
		if member.Voter {
			count++
		}
	}
	return count
}
