// Package changes is the lab's API client. It loads the topology, replays the changes open loop,
// queries the API about them, and records every call with its result. It evaluates nothing.
package changes

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// maxConcurrentReads bounds the bulk reads before and after the measured period.
const maxConcurrentReads = 24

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
	// UsesTenantTokens sends each change that a tenant may make with its tenant's token.
	UsesTenantTokens bool
}

// A Driver makes all recorded API calls of a run. It runs on shard 0.
type Driver struct {
	config       Config
	transport    *http.Transport
	replicas     *replicaPool
	queues       *queuePool
	hostIndexes  map[string]int
	noisyTenants []*noisyTenant
	tokens       map[string]*tenantToken // By tenant. Nil without Config.UsesTenantTokens.
	// steps is parallel to Plan.Steps.
	steps []stepState

	finishedCount, identityBatchCount atomic.Int64
	versionMutex                      sync.Mutex
	lastVersion                       uint64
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
	if err := driver.prepareSteps(); err != nil {
		return nil, err
	}
	driver.queues, err = newQueuePool(driver)
	if err != nil {
		return nil, err
	}
	if config.UsesTenantTokens {
		driver.assignTokens()
		if err := driver.openTenantQueues(); err != nil {
			driver.queues.closeQueues()
			return nil, err
		}
	}
	return driver, nil
}

// prepareSteps does the work that would otherwise delay each change.
func (driver *Driver) prepareSteps() error {
	driver.steps = make([]stepState, len(driver.config.Plan.Steps))
	return parallel.ForEach(len(driver.steps), func(index int) error {
		encoded, err := json.Marshal(&client.Transaction{Operations: driver.getEvent(index).ListOperations()})
		driver.steps[index] = stepState{
			hasResult: make(chan struct{}), isIdentified: make(chan struct{}), isOrdered: make(chan struct{}), encoding: string(encoded),
		}
		return err
	})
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

// CommitHostOperation commits the operation of a fault event after all changes that precede the event. A change of
// a gateway's role does not wait, because an allocation may wait for the end of that gateway's fault.
func (driver *Driver) CommitHostOperation(ctx context.Context, eventIndex int, operation client.Operation) error {
	p := driver.config.Plan
	for index := range p.CountSteps(p.Workload.Events[eventIndex].At.Duration()) {
		if operation.Gateway != nil {
			break
		}
		if err := waitForClose(ctx, driver.steps[index].hasResult); err != nil {
			return err
		}
	}
	_, err := driver.commitRequired(ctx, eventIndex, []client.Operation{operation})
	return err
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
