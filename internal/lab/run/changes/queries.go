package changes

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/plan"
)

const (
	// Above maxQueriedChangeRate changes per second, only a sample of the changes is queried.
	maxQueriedChangeRate = 400
	enforcementWait      = 2 * time.Second
	maxReadBackCount     = 2000
)

// A querySet selects the calls that accompany one change.
type querySet struct {
	waitsForEnforcement, pollsEnforcement, waitsForHost bool
	readsConcurrently, readsAfterwards, repeatsRequest  bool
}

// A sampler selects the same queries in every run of a workload.
type sampler struct {
	limiter *rate.Limiter
	random  *rand.Rand
}

func newSampler() sampler {
	return sampler{rate.NewLimiter(maxQueriedChangeRate, maxQueriedChangeRate/10), rand.New(rand.NewPCG(1, 1))}
}

func (s sampler) selectQueries(at time.Duration) querySet {
	if !s.limiter.AllowN(time.Unix(0, int64(at)), 1) {
		return querySet{}
	}
	isOneIn := func(count int) bool { return s.random.IntN(count) == 0 }
	return querySet{
		waitsForEnforcement: true, pollsEnforcement: isOneIn(20), waitsForHost: isOneIn(20),
		readsConcurrently: isOneIn(20), readsAfterwards: isOneIn(10), repeatsRequest: isOneIn(50),
	}
}

// startQueries starts the calls that follow the commit of tx. A call that fails is not recorded,
// because it states nothing.
func (driver *Driver) startQueries(ctx context.Context, calls *sync.WaitGroup, queries querySet, step *plan.Step, tx *transaction) {
	commit := tx.Attempts[len(tx.Attempts)-1]
	if queries.waitsForEnforcement {
		calls.Go(func() { driver.queryEnforcement(ctx, commit.Version, enforcementWait, nil) })
	}
	if queries.pollsEnforcement {
		calls.Go(func() { driver.queryEnforcement(ctx, commit.Version, 0, nil) })
	}
	if queries.waitsForHost {
		if hosts := step.ListAffectedHosts(); len(hosts) > 0 {
			calls.Go(func() { driver.queryEnforcement(ctx, commit.Version, enforcementWait, &hosts[rand.IntN(len(hosts))]) })
		}
	}
	if queries.readsAfterwards {
		calls.Go(func() { driver.readFirstKey(ctx, step, driver.replicas.selectReplica(commit.Replica)) })
	}
	if queries.repeatsRequest {
		calls.Go(func() { driver.repeatRequest(ctx, tx, driver.replicas.selectReplica(commit.Replica)) })
	}
}

func (driver *Driver) queryEnforcement(ctx context.Context, version uint64, wait time.Duration, host *int) {
	options := client.EnforcementOptions{Wait: wait}
	if host != nil {
		options.Host = driver.config.Cluster.Switches[*host].Name
	}
	replica, start := driver.replicas.selectReplica(noReplica), clock.Now()
	reply, err := driver.replicas.clients[replica].GetEnforcement(ctx, version, options)
	if err != nil {
		return
	}
	record := history.Enforcement{Interval: getIntervalSince(start), Replica: replica, Version: version, Host: host}
	record.Enforced = cluster.IsClaimedEnforced(reply)
	for _, pending := range reply.Pending {
		record.Pending = append(record.Pending, history.HostVersion{Host: driver.hostIndexes[pending.Host], Version: pending.AppliedVersion})
	}
	driver.config.Writer.AddRecord(history.Record{Enforcement: &record})
}

// readFirstKey reads the first port or rule that step writes or deletes, if there is one.
func (driver *Driver) readFirstKey(ctx context.Context, step *plan.Step, replica int) {
	if len(step.Keys) == 0 {
		return
	}
	key, start := step.Keys[0], clock.Now()
	record := history.Read{Replica: replica, Kind: key.Kind, Tenant: key.Tenant, Name: key.Name}
	var err error
	if key.Kind == history.KindPort {
		record.Port = &client.Port{}
		*record.Port, err = driver.replicas.clients[replica].GetPort(ctx, key.Tenant, key.Name)
	} else {
		record.Rule = &client.Rule{}
		*record.Rule, err = driver.replicas.clients[replica].GetRule(ctx, key.Tenant, key.Name)
	}
	if client.HasStatus(err, http.StatusNotFound) {
		record.Port, record.Rule = nil, nil
	} else if err != nil {
		return
	}
	record.Interval = getIntervalSince(start)
	driver.config.Writer.AddRecord(history.Record{Read: &record})
}

// ReadBackChanges reads the final state of a sample of the ports and rules that changed.
func (driver *Driver) ReadBackChanges(ctx context.Context) error {
	steps := driver.config.Plan.Steps
	count := min(len(steps), maxReadBackCount)
	return readConcurrently(ctx, count, func(ctx context.Context, index int) error {
		driver.readFirstKey(ctx, &steps[index*len(steps)/count], driver.replicas.selectReplica(noReplica))
		return context.Cause(ctx)
	})
}
