package changes

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

// A ReplicaFinder resolves the Event.Replica of a change.
type ReplicaFinder func(ctx context.Context, eventIndex int) (replica int, ok bool)

type stepState struct {
	// hasResult is closed when the transaction is committed or rejected, and isIdentified when the
	// ports that it created have been read.
	hasResult, isIdentified chan struct{}
	// isOrdered is closed when the transaction is in queue. These fields are unused if it is sent in a request of its own.
	isOrdered chan struct{}
	queue     *changeQueue
	// encoding is the transaction as it appears in a batch.
	encoding string
	token    *tenantToken // Nil for the administrator's.
}

// A change is a step in progress.
type change struct {
	*plan.Step
	*stepState
	event   *workload.Event
	tx      *transaction
	queries querySet
	// submission is nil until tx is in a queue.
	submission *client.Submission
}

// ReplayChanges sends each change at its time after origin, or as soon afterwards as its
// predecessors allow. It returns when all have a result.
func (driver *Driver) ReplayChanges(ctx context.Context, origin time.Duration, findReplica ReplicaFinder) error {
	timer, err := clock.NewPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, driver.queues.closeQueues)
	// Workers are reused, because growing a new goroutine's stack costs more than the change.
	idleWorkers := make(chan *change)
	runWorker := func(c *change) error {
		for c != nil {
			if err := driver.finishChange(ctx, c, findReplica); err != nil {
				return err
			}
			c = <-idleWorkers
		}
		return nil
	}
	group.Go(func() error {
		defer close(idleWorkers)
		sampler := newSampler()
		for index := range driver.steps {
			c := &change{Step: &driver.config.Plan.Steps[index], stepState: &driver.steps[index], event: driver.getEvent(index)}
			c.tx, c.queries = newTransaction(c.EventIndex, c.event.ListOperations()), sampler.selectQueries(c.At)
			if err := timer.SleepUntil(ctx, origin+c.At); err != nil {
				return err
			}
			if err := driver.releaseChange(ctx, c, isClosed); err != nil {
				return err
			}
			select {
			case idleWorkers <- c:
			default:
				group.Go(func() error { return runWorker(c) })
			}
		}
		return nil
	})
	return group.Wait()
}

// releaseChange submits c if it uses a queue and isReached is true for everything that it depends on.
// Each predecessor must have a result or be in the queue that c joins. A port's deletion may also need its read.
func (driver *Driver) releaseChange(ctx context.Context, c *change, isReached func(<-chan struct{}) bool) (err error) {
	var tenantQueue *changeQueue
	for _, index := range c.Predecessors {
		state, earlier := &driver.steps[index], driver.getEvent(index)
		required := state.hasResult
		if earlier.Tenant == c.event.Tenant && state.token == c.token && driver.usesQueue(earlier, state) && driver.usesQueue(c.event, c.stepState) {
			required = state.isOrdered
		}
		if !isReached(required) {
			return context.Cause(ctx)
		}
		if !isClosed(state.hasResult) {
			tenantQueue = cmp.Or(tenantQueue, state.queue)
		}
	}
	for _, placement := range c.Placements {
		port := placement.Port
		if placement.Host != plan.NoHost || port.CreatorIndex < 0 {
			continue
		}
		if port.NeedsRead && !isReached(driver.steps[port.CreatorIndex].isIdentified) {
			return context.Cause(ctx)
		}
		port.IsDeletionSent.Store(true)
	}
	if driver.usesQueue(c.event, c.stepState) {
		if c.token != nil {
			tenantQueue = c.token.queue
		}
		c.queue = cmp.Or(tenantQueue, driver.queues.selectQueue())
		c.submission, err = c.queue.submitTransaction(ctx, c.tx, c.encoding)
		close(c.isOrdered)
	}
	return err
}

// finishChange returns when c has a result and its queries have ended.
func (driver *Driver) finishChange(ctx context.Context, c *change, findReplica ReplicaFinder) error {
	if c.submission == nil {
		if err := driver.releaseChange(ctx, c, func(channel <-chan struct{}) bool { return waitForClose(ctx, channel) == nil }); err != nil {
			return err
		}
	}
	// A repeated request adds an attempt, so the record follows the queries.
	defer driver.config.Writer.AddRecord(history.Record{Transaction: &c.tx.Transaction})
	var calls sync.WaitGroup
	defer calls.Wait()
	if c.queries.readsConcurrently {
		calls.Go(func() { driver.readFirstKey(ctx, c.Step, driver.replicas.selectReplica(noReplica)) })
	}
	result, err := driver.commitChange(ctx, c, findReplica)
	if err != nil {
		return fmt.Errorf("event %d (%s): %w", c.EventIndex+1, c.event.Type, err)
	}
	close(c.hasResult)
	defer close(c.isIdentified)
	driver.finishedCount.Add(1)
	if result.Outcome != history.OutcomeCommitted {
		return nil
	}
	driver.startQueries(ctx, &calls, c.queries, c.Step, c.tx)
	return driver.identifyPorts(ctx, c.CreatedPorts, result.Version)
}

func (driver *Driver) commitChange(ctx context.Context, c *change, findReplica ReplicaFinder) (history.Attempt, error) {
	if c.submission != nil {
		return c.queue.waitForResult(ctx, c.tx, c.submission)
	}
	if c.token != nil {
		var err error
		if c.tx.clients, err = c.token.getClients(); err != nil {
			return history.Attempt{}, err
		}
	}
	replica := driver.replicas.selectReplica(noReplica)
	if c.event.Replica != "" {
		if selected, ok := findReplica(ctx, c.EventIndex); ok {
			replica = selected
		}
	}
	return driver.commitTransaction(ctx, c.tx, replica)
}

func (driver *Driver) getEvent(stepIndex int) *workload.Event {
	return &driver.config.Plan.Workload.Events[driver.config.Plan.Steps[stepIndex].EventIndex]
}

// usesQueue is false for a change that names its replica, because a queue selects its own, and for an allocation, whose
// rejection during a quarantine is retried.
func (driver *Driver) usesQueue(event *workload.Event, state *stepState) bool {
	return !driver.config.SendsOneAtATime && (state.token == nil || state.token.queue != nil) && event.Replica == "" &&
		event.PublicIP == nil && !slices.ContainsFunc(event.Operations, func(operation client.Operation) bool { return operation.PublicIP != nil })
}

func waitForClose(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
