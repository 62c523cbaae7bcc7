package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

// Estimates of the applier's work. They only select a lane: the applier charges what it has counted.
const (
	costPerOperation     = 6 * time.Microsecond
	costPerImpliedRecord = 2 * time.Microsecond
)

// maxApplyDelay bounds the time for which a proposal with an unknown outcome keeps its slot.
const maxApplyDelay = time.Minute

// admitTransaction waits until operations may be committed or tried. The caller must call release afterwards.
func (s *server) admitTransaction(r *request, operations []client.Operation) (payer string, release func(), err error) {
	var work admission.Request
	var isPreparable bool
	s.Replica.ReadLocal(func(state *intent.State) {
		work, isPreparable = r.estimateOperations(state, operations), state.IsPreparable(r.actor, operations)
		if isPreparable { // A fork may rebuild the indexes of the whole tenant.
			work.Estimate += time.Duration(state.CountResources(work.Tenant)) * costPerReadResource
		}
	})
	if isPreparable {
		if r.workCost <= admission.LargeCost { // Otherwise the ticket of the body covers the preparation.
			s.finishWork(r, 0)
			r.pathTenant = work.Tenant
			if err := s.acquireWork(r, work.Estimate); err != nil {
				return "", nil, err
			}
		}
		if !slices.ContainsFunc(operations, isPeeringOperation) { // Spans, and records of other tenants, change on the applier.
			work.Estimate = 0 // The throttle predicts the applier's part from the tenant's earlier charges.
		}
	}
	release, err = s.acquireThrottle(r.Context(), work)
	return work.Tenant, release, err
}

func isPeeringOperation(operation client.Operation) bool { return operation.A != "" }

func (r *request) estimateOperations(state *intent.State, operations []client.Operation) admission.Request {
	work := admission.Request{Estimate: time.Duration(len(operations)) * costPerOperation}
	work.Tenant, work.Class, work.IsTrusted = state.GetPayer(r.actor, operations), admission.ClassWrite, !r.isFromTenant()
	for index := 0; index < len(operations) && work.Estimate < admission.MaxEstimate; index++ {
		work.Estimate += time.Duration(state.CountImpliedRecords(r.actor, &operations[index])) * costPerImpliedRecord
	}
	return work
}

// acquireThrottle never delays work that concerns no tenant, such as fencing a host.
func (s *server) acquireThrottle(ctx context.Context, work admission.Request) (release func(), err error) {
	if work.Tenant == "" {
		return func() {}, nil
	}
	ticket, err := s.throttle.Acquire(ctx, work)
	if err != nil {
		return nil, newProblem(codeOverloaded, "tenant %.253q: %v", work.Tenant, err)
	}
	return ticket.Release, nil
}

// commitCommand admits and commits a command of r.
func (s *server) commitCommand(r *request, command intent.Command) (version uint64, err error) {
	defer s.finishPreparation(r)
	payer, releaseThrottle, err := s.admitTransaction(r, command.Operations)
	if err != nil {
		return 0, err
	}
	release, err := s.acquireSlot(r.Context(), payer, getTransactionCost(command.Operations), releaseThrottle)
	if err != nil {
		return 0, err
	}
	defer func() { release(err) }()
	// A client that disconnects cannot withdraw its proposal, so it must not free its slot.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), quorumTimeout)
	defer cancel()
	return s.Replica.Commit(ctx, command)
}

// finishPreparation releases what r needs only until its commit, because the wait for enforcement can take minutes.
func (s *server) finishPreparation(r *request) {
	s.finishWork(r, 0)
	r.reduceMemory(requestMemorySize)
}

// acquireSlot waits for a slot in the commit pipeline. It takes over the duty to call each of throttleReleases.
func (s *server) acquireSlot(ctx context.Context, tenant string, cost int, throttleReleases ...func()) (func(commitErr error), error) {
	err := s.scheduler.Acquire(ctx, tenant, cost)
	release := func() {
		if err == nil {
			s.scheduler.Release(cost)
		}
		for _, releaseThrottle := range throttleReleases {
			releaseThrottle()
		}
	}
	if err != nil {
		release()
		return nil, err
	}
	return func(commitErr error) {
		if errors.Is(commitErr, consensus.ErrUnknownOutcome) {
			go s.releaseWhenApplied(release) // The entry may still be queued.
		} else {
			release()
		}
	}, nil
}

// releaseWhenApplied calls release once this replica has applied all committed entries, or has no quorum.
func (s *server) releaseWhenApplied(release func()) {
	defer release()
	ctx, cancel := context.WithTimeout(context.Background(), maxApplyDelay)
	defer cancel()
	_ = s.waitUntilApplied(ctx) // The slots are released after a failure too.
}

// admitBatch returns the 429, if any, of each transaction that has operations. All later transactions of a refused
// one's tenant are refused too. An error refuses the whole batch; otherwise the caller must call release after the commit.
func (s *server) admitBatch(r *request, transactions [][]client.Operation) (
	refusals []*client.Problem, release func(commitErr error), err error,
) {
	refusals = make([]*client.Problem, len(transactions))
	var rateRefusal *client.Problem
	cost := 0
	for index, operations := range transactions {
		cost += getTransactionCost(operations)
		if len(operations) == 0 {
			continue
		}
		if rateRefusal == nil {
			rateRefusal = s.checkTransactionRate(r, operations)
		}
		refusals[index] = rateRefusal
	}
	workByTenant := s.estimateBatch(r, transactions, refusals)
	throttleReleases, refusalsByTenant := s.acquireBatchThrottles(r.Context(), workByTenant)
	for index, operations := range transactions {
		if len(operations) > 0 {
			refusals[index] = cmp.Or(refusals[index], refusalsByTenant[r.getBatchTenant(operations)])
		}
	}
	var soleTenant string
	if len(workByTenant) == 1 {
		for tenant := range workByTenant {
			soleTenant = tenant
		}
	}
	if r.isFromTenant() && (rateRefusal != nil || len(refusalsByTenant) > 0) {
		s.throttle.MarkFlooding(r.actor.TenantName)
	}
	releaseSlot, err := s.acquireSlot(r.Context(), cmp.Or(r.actor.TenantName, soleTenant), cost, throttleReleases...)
	return refusals, func(commitErr error) {
		releaseSlot(commitErr)
		s.finishWork(r, 0)
	}, err
}

// estimateBatch takes the state's lock once, because each acquisition can wait for the applier.
func (s *server) estimateBatch(r *request, transactions [][]client.Operation, refusals []*client.Problem) map[string]admission.Request {
	workByTenant := map[string]admission.Request{}
	s.Replica.ReadLocal(func(state *intent.State) {
		for index, operations := range transactions {
			if len(operations) > 0 && refusals[index] == nil {
				tenant, work := r.getBatchTenant(operations), r.estimateOperations(state, operations)
				work.AddEstimate(workByTenant[tenant].Estimate)
				workByTenant[tenant] = work
			}
		}
	})
	return workByTenant
}

// getBatchTenant returns the tenant within which a batch's transaction keeps its order.
func (r *request) getBatchTenant(operations []client.Operation) string {
	return cmp.Or(r.actor.TenantName, operations[0].Tenant)
}

// acquireBatchThrottles waits only if the batch has one tenant, so that no tenant waits for another.
func (s *server) acquireBatchThrottles(ctx context.Context, workByTenant map[string]admission.Request) (
	releases []func(), refusals map[string]*client.Problem,
) {
	refusals = map[string]*client.Problem{}
	for tenant, work := range workByTenant {
		work.MustNotWait = len(workByTenant) > 1
		release, err := s.acquireThrottle(ctx, work)
		if err != nil {
			refusals[tenant] = convertError(err)
		} else {
			releases = append(releases, release)
		}
	}
	return releases, refusals
}
