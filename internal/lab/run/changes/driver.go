// Package changes is the lab's API client. It loads the topology, replays the changes open loop,
// queries the API about them, and records every call with its result. It judges nothing.
package changes

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	operationsPerLoadTransaction = 2000
	// maxConcurrentReads bounds the bulk reads before and after the measured period.
	maxConcurrentReads = 24
)

// Config describes a Driver.
type Config struct {
	Plan    *plan.Plan
	Cluster *cluster.Cluster
	Writer  *history.Writer
	// TopicLog receives the port identities; see ReceiveIdentities. It is nil on a single machine.
	TopicLog *topiclog.Log
	// TimeBoundFactor multiplies the request timeouts.
	TimeBoundFactor float64
	// SendsOneAtATime gives each change a request of its own, instead of submitting it to a client.Queue.
	SendsOneAtATime bool
}

// A Driver makes all recorded API calls of a run. It runs on shard 0.
type Driver struct {
	config       Config
	transport    *http.Transport
	replicas     *replicaPool
	queues       *queuePool
	hostIndexes  map[string]int
	noisyTenants []*noisyTenant
	// steps is parallel to Plan.Steps.
	steps []stepState

	finishedCount, identityBatchCount atomic.Int64
	versionMutex                      sync.Mutex
	lastVersion                       uint64
}

type stepState struct {
	// hasResult is closed when the transaction is committed or rejected, and isIdentified when the
	// ports that it created have been read.
	hasResult, isIdentified chan struct{}
	// isOrdered is closed when the transaction is in queue. Both are unused if it is sent in a request of its own.
	isOrdered chan struct{}
	queue     *changeQueue
}

// NewDriver returns a Driver that the caller must close.
func NewDriver(config Config) (*Driver, error) {
	transport, err := newTransport(config.Cluster.CAFile)
	if err != nil {
		return nil, err
	}
	replicas, err := newReplicaPool(config.Cluster, transport)
	if err != nil {
		return nil, err
	}
	driver := &Driver{config: config, transport: transport, replicas: replicas, hostIndexes: config.Plan.Workload.Topology.IndexHosts()}
	for range config.Plan.Steps {
		driver.steps = append(driver.steps, stepState{
			hasResult: make(chan struct{}), isIdentified: make(chan struct{}), isOrdered: make(chan struct{}),
		})
	}
	driver.queues, err = newQueuePool(driver)
	if err != nil {
		return nil, err
	}
	return driver, nil
}

// Close ends the health checks and closes the queues and the connections.
func (driver *Driver) Close() error {
	driver.queues.closeQueues()
	driver.replicas.stopHealthChecks()
	driver.transport.CloseIdleConnections()
	return nil
}

// GetLastVersion returns the highest version that a transaction has returned.
func (driver *Driver) GetLastVersion() uint64 {
	driver.versionMutex.Lock()
	defer driver.versionMutex.Unlock()
	return driver.lastVersion
}

// GetFinishedCount returns the number of changes that have a result.
func (driver *Driver) GetFinishedCount() int { return int(driver.finishedCount.Load()) }

// LoadTopology commits the topology and reads the identities of its ports.
func (driver *Driver) LoadTopology(ctx context.Context) error {
	creationVersions := map[portName]uint64{}
	for operations := range slices.Chunk(driver.config.Plan.Workload.Topology.ListOperations(), operationsPerLoadTransaction) {
		version, err := driver.commitRequired(ctx, history.NoEvent, operations)
		if err != nil {
			return fmt.Errorf("load topology: %w", err)
		}
		for _, operation := range operations {
			if operation.Type == client.OperationPortCreate {
				creationVersions[portName{operation.Tenant, operation.Port.Name}] = version
			}
		}
	}
	if err := driver.createNoisyTenants(ctx); err != nil {
		return fmt.Errorf("create the tokens of noisy tenants: %w", err)
	}
	return driver.identifyTopology(ctx, creationVersions)
}

// CommitHostOperation commits the operation of a fault event after all changes that precede the event.
func (driver *Driver) CommitHostOperation(ctx context.Context, eventIndex int, operation client.Operation) error {
	p := driver.config.Plan
	for index := range p.CountSteps(p.Workload.Events[eventIndex].At.Duration()) {
		if err := waitForClose(ctx, driver.steps[index].hasResult); err != nil {
			return err
		}
	}
	_, err := driver.commitRequired(ctx, eventIndex, []client.Operation{operation})
	return err
}

// ReplayChanges sends each change at its time after origin, or as soon afterwards as its
// predecessors allow. It returns when all have a result. findReplica resolves Event.Replica.
func (driver *Driver) ReplayChanges(ctx context.Context, origin time.Duration, findReplica func(ctx context.Context, eventIndex int) (int, bool)) error {
	timer, err := clock.NewPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, driver.queues.closeQueues)
	group.Go(func() error {
		sampler := newSampler()
		for index := range driver.config.Plan.Steps {
			step := &driver.config.Plan.Steps[index]
			if err := timer.SleepUntil(ctx, origin+step.At); err != nil {
				return err
			}
			queries := sampler.selectQueries(step.At)
			group.Go(func() error { return driver.runStep(ctx, index, queries, findReplica) })
		}
		return nil
	})
	return group.Wait()
}

func (driver *Driver) runStep(ctx context.Context, index int, queries querySet, findReplica func(context.Context, int) (int, bool)) error {
	step, state := &driver.config.Plan.Steps[index], &driver.steps[index]
	event := driver.getEvent(index)
	tenantQueue, err := driver.waitForPredecessors(ctx, step, event)
	if err != nil {
		return err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	if queries.readsConcurrently {
		calls.Go(func() { driver.readFirstKey(ctx, step, driver.replicas.selectReplica(noReplica)) })
	}

	tx := newTransaction(step.EventIndex, event.ListOperations())
	defer driver.config.Writer.AddRecord(history.Record{Transaction: &tx.Transaction})
	var result history.Attempt
	if driver.usesQueue(event) {
		state.queue = cmp.Or(tenantQueue, driver.queues.selectQueue())
		result, err = state.queue.commitTransaction(ctx, tx, state.isOrdered)
	} else {
		replica := driver.replicas.selectReplica(noReplica)
		if event.Replica != "" {
			if selected, ok := findReplica(ctx, step.EventIndex); ok {
				replica = selected
			}
		}
		result, err = driver.commitTransaction(ctx, tx, replica)
	}
	if err != nil {
		return fmt.Errorf("event %d (%s): %w", step.EventIndex+1, event.Type, err)
	}
	close(state.hasResult)
	defer close(state.isIdentified)
	driver.finishedCount.Add(1)
	if result.Outcome != history.OutcomeCommitted {
		return nil
	}
	driver.startQueries(ctx, &calls, queries, step, tx)
	return driver.identifyPorts(ctx, step.CreatedPorts, result.Version)
}

func (driver *Driver) getEvent(stepIndex int) *workload.Event {
	return &driver.config.Plan.Workload.Events[driver.config.Plan.Steps[stepIndex].EventIndex]
}

// usesQueue is false for a change that names its replica, because a queue selects its own.
func (driver *Driver) usesQueue(event *workload.Event) bool {
	return !driver.config.SendsOneAtATime && event.Replica == ""
}

// waitForPredecessors waits until each predecessor of step has a result or is in the returned queue, which is nil if all have a
// result. It also delays the deletion of a port until its id has been read.
func (driver *Driver) waitForPredecessors(ctx context.Context, step *plan.Step, event *workload.Event) (*changeQueue, error) {
	var tenantQueue *changeQueue
	for _, index := range step.Predecessors {
		state, earlier := &driver.steps[index], driver.getEvent(index)
		required := state.hasResult
		if earlier.Tenant == event.Tenant && driver.usesQueue(earlier) && driver.usesQueue(event) {
			required = state.isOrdered
		}
		if err := waitForClose(ctx, required); err != nil {
			return nil, err
		}
		select {
		case <-state.hasResult:
		default:
			tenantQueue = cmp.Or(tenantQueue, state.queue)
		}
	}
	for _, placement := range step.Placements {
		if placement.Host == plan.NoHost && placement.Port.CreatorIndex >= 0 {
			if err := waitForClose(ctx, driver.steps[placement.Port.CreatorIndex].isIdentified); err != nil {
				return nil, err
			}
		}
	}
	return tenantQueue, nil
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// readConcurrently calls read for each index below count and returns the first error.
func readConcurrently(ctx context.Context, count int, read func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for index := range count {
		group.Go(func() error { return read(ctx, index) })
	}
	return group.Wait()
}
