package changes

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	queuesPerReplica = 2
	// retryTimeout outlasts every outage of a workload, because the checker needs the outcome of each change.
	retryTimeout = 48 * time.Hour
)

// A changeQueue is a queue of the public client whose requests are recorded.
type changeQueue struct {
	*client.Queue
	recorder     *batchRecorder
	pendingCount atomic.Int64
}

// A queuePool spreads changes over several sessions on each replica.
type queuePool struct {
	queues []*changeQueue
	// tenantQueues have the tokens of busy tenants.
	tenantQueues   []*changeQueue
	selectionCount atomic.Int64
}

// newFailoverClient returns a client that retries and hedges. It uses the replica with index firstReplica until that fails.
func newFailoverClient(c *cluster.Cluster, token string, firstReplica int, transport http.RoundTripper) (*client.Client, error) {
	urls := c.GetURLs()
	return client.New(client.Config{
		URLs: slices.Concat(urls[firstReplica:], urls[:firstReplica]), Token: token, Transport: transport, RetryTimeout: retryTimeout,
	})
}

func newChangeQueue(driver *Driver, token string, firstReplica int) (*changeQueue, error) {
	recorder := newBatchRecorder(driver)
	queueClient, err := newFailoverClient(driver.config.Cluster, token, firstReplica, recorder)
	if err != nil {
		return nil, err
	}
	return &changeQueue{Queue: queueClient.NewQueue(client.QueueOptions{}), recorder: recorder}, nil
}

func newQueuePool(driver *Driver) (*queuePool, error) {
	pool, replicaCount := &queuePool{}, len(driver.config.Cluster.Replicas)
	for index := range queuesPerReplica * replicaCount {
		queue, err := newChangeQueue(driver, driver.config.Cluster.Token, index%replicaCount)
		if err != nil {
			pool.closeQueues()
			return nil, err
		}
		pool.queues = append(pool.queues, queue)
	}
	return pool, nil
}

func (pool *queuePool) closeQueues() {
	for _, queue := range slices.Concat(pool.queues, pool.tenantQueues) {
		queue.Close()
	}
}

// selectQueue returns the queue with the fewest pending changes, and breaks ties round-robin.
func (pool *queuePool) selectQueue() (selected *changeQueue) {
	firstIndex := int(pool.selectionCount.Add(1))
	for offset := range pool.queues {
		queue := pool.queues[(firstIndex+offset)%len(pool.queues)]
		if selected == nil || queue.pendingCount.Load() < selected.pendingCount.Load() {
			selected = queue
		}
	}
	return selected
}

// submitTransaction must be followed by waitForResult, unless it fails.
func (queue *changeQueue) submitTransaction(ctx context.Context, tx *transaction, encoding string) (*client.Submission, error) {
	queue.pendingCount.Add(1)
	queue.recorder.expectTransaction(tx, encoding)
	tx.submissionTime = clock.Now()
	return queue.Submit(ctx, tx.Operations...)
}

// waitForResult returns when tx is committed or rejected, or the queue is closed.
func (queue *changeQueue) waitForResult(ctx context.Context, tx *transaction, submission *client.Submission) (history.Attempt, error) {
	defer queue.pendingCount.Add(-1)
	// The recorder writes tx.Attempts until the submission has a result.
	version, err := submission.WaitForVersion(context.WithoutCancel(ctx))
	result := describeResult(err)
	result.Version = version
	if !result.Outcome.IsFinal() {
		return result, err
	}
	if count := len(tx.Attempts); count == 0 || tx.Attempts[count-1].Version != version || tx.Attempts[count-1].Error != result.Error {
		return result, fmt.Errorf("the queue returned version=%d and error=%q, which no response to the transaction had", version, result.Error)
	}
	tx.QueueDelay = tx.Attempts[0].Start - tx.submissionTime
	return result, nil
}
