package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/run/changes"
	"norvale.example/fabric/internal/lab/workload"
)

func commitInChunks(ctx context.Context, sender *client.Client, operations []client.Operation) error {
	for chunk := range slices.Chunk(operations, changes.OperationsPerLoadTransaction) {
		if _, err := sender.Commit(ctx, chunk...); err != nil {
			return err
		}
	}
	return nil
}

// loadTopology commits the hosts, tenants and peerings as the lab does, through all replicas.
func (b *benchmark) loadTopology(ctx context.Context, topology *workload.Topology) (string, error) {
	startTime, address := time.Now(), netip.MustParseAddr("127.1.0.0")
	var hosts []client.Operation
	for _, host := range topology.Hosts {
		address = address.Next()
		hosts = append(hosts, client.Operation{Type: client.OperationHostCreate, Name: host.Name, TunnelAddress: address.String()})
	}
	if err := commitInChunks(ctx, b.fabric.Client, hosts); err != nil {
		return "", err
	}
	var senders []*client.Client // A replica decodes one large body at a time.
	for _, replica := range b.fabric.Replicas {
		sender, err := b.fabric.NewClient(b.fabric.Token, replica)
		if err != nil {
			return "", err
		}
		defer sender.Close()
		senders = append(senders, sender)
	}
	loads, loadContext := errgroup.WithContext(ctx)
	loads.SetLimit(changes.MaxConcurrentLoads)
	for index, tenants := range changes.GroupTenants(topology.Tenants) {
		loads.Go(func() error {
			return commitInChunks(loadContext, senders[index%len(senders)], (&workload.Topology{Tenants: tenants}).ListOperations())
		})
	}
	if err := loads.Wait(); err != nil {
		return "", err
	}
	err := commitInChunks(ctx, b.fabric.Client, (&workload.Topology{Peerings: topology.Peerings}).ListOperations())
	*topology = workload.Topology{} // It would slow the collections of this process.
	return fmt.Sprintf("%.1f s", time.Since(startTime).Seconds()), err
}

// commitChanges sends the next count changes, each tenant's through one queue, until all are done or isFinished returns true. A rate
// of 0 sends them at once. The queues do not order the changes of different tenants, so a few that concern peerings are rejected.
func (b *benchmark) commitChanges(ctx context.Context, count, rate int, isFinished func() bool) (commitCount int64, _ error) {
	byQueue := make([][]*workload.Event, b.queueCount)
	for index := range b.changes[:count] {
		queueIndex := crc32.ChecksumIEEE([]byte(b.changes[index].ListOperations()[0].Tenant)) % uint32(b.queueCount)
		byQueue[queueIndex] = append(byQueue[queueIndex], &b.changes[index])
	}
	b.changes = b.changes[count:]
	var committed atomic.Int64
	var senders errgroup.Group
	startTime := time.Now()
	for _, events := range byQueue {
		queue, submissions := b.fabric.Client.NewQueue(client.QueueOptions{}), make(chan *client.Submission, maxPendingCount)
		defer queue.Close()
		senders.Go(func() error {
			defer close(submissions)
			for index := 0; index < len(events) && !isFinished(); index++ {
				if rate > 0 {
					time.Sleep(time.Until(startTime.Add(time.Duration(index*count/len(events)) * time.Second / time.Duration(rate))))
				}
				submission, err := queue.Submit(ctx, events[index].ListOperations()...)
				if err != nil {
					return err
				}
				submissions <- submission
			}
			return nil
		})
		senders.Go(func() (failure error) {
			for submission := range submissions {
				_, err := submission.WaitForVersion(ctx)
				if err == nil {
					committed.Add(1)
				} else if !slices.ContainsFunc(rejectionStatuses, func(status int) bool { return client.HasStatus(err, status) }) {
					failure = cmp.Or(failure, err)
				}
			}
			return failure
		})
	}
	err := senders.Wait()
	return committed.Load(), err
}

var rejectionStatuses = []int{http.StatusBadRequest, http.StatusNotFound, http.StatusConflict}

// maxPendingCount bounds the changes of one queue that have no result.
const maxPendingCount = 2000

func (b *benchmark) commitAtHighestRate(ctx context.Context) (string, error) {
	count, startTime, before := len(b.changes)*2/3, time.Now(), b.readUsage()
	commitCount, err := b.commitChanges(ctx, count, 0, func() bool { return false })
	duration, after := time.Since(startTime), b.readUsage()
	return fmt.Sprintf("%.0f commits/s, %d of %d committed; per commit and replica, %.1f µs of CPU time and %.0f bytes of snapshots",
		float64(commitCount)/duration.Seconds(), commitCount, count, 1e6*(after.cpuSeconds-before.cpuSeconds)/float64(commitCount),
		(after.snapshotByteCount-before.snapshotByteCount)/float64(commitCount)), err
}

// restartReplicas kills all replicas, and measures from their start until a write has committed.
func (b *benchmark) restartReplicas(ctx context.Context) (string, error) {
	var err error
	for _, replica := range b.fabric.Replicas {
		err = errors.Join(err, replica.Kill())
	}
	startTime := time.Now()
	for _, replica := range b.fabric.Replicas {
		err = errors.Join(err, replica.Start())
	}
	if err == nil {
		err = commitInChunks(ctx, b.fabric.Client, []client.Operation{{Type: client.OperationTenantCreate, Tenant: "after-restart"}})
	}
	return fmt.Sprintf("%.2f s until the first write", time.Since(startTime).Seconds()), err
}

// addReplicaUnderLoad measures from the start of `join` until the new replica is a voter, at the profile's rate of changes.
func (b *benchmark) addReplicaUnderLoad(ctx context.Context) (string, error) {
	const warmUpDuration = 3 * time.Second
	var duration time.Duration
	var isFinished atomic.Bool
	var joining errgroup.Group
	joining.Go(func() error {
		defer isFinished.Store(true)
		time.Sleep(warmUpDuration)
		startTime := time.Now()
		err := b.fabric.AddVoter(ctx)
		duration = time.Since(startTime)
		return err
	})
	commitCount, err := b.commitChanges(ctx, len(b.changes), b.changeRate, isFinished.Load)
	if err == nil && !isFinished.Load() {
		err = errors.New("the changes ended before the replica was a voter")
	}
	err = errors.Join(err, joining.Wait())
	return fmt.Sprintf("%.1f s, beside %.0f commits/s", duration.Seconds(), float64(commitCount)/(warmUpDuration+duration).Seconds()), err
}
