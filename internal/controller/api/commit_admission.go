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
	"norvale.example/fabric/internal/controller/replica"
)

// maxApplyDelay bounds the time for which a proposal with an unknown outcome keeps its slot.
const maxApplyDelay = time.Minute

// operatorBatchTimeout bounds the wait of an administrator's batch for its queue. The sender's fences and other tenants wait behind it.
const operatorBatchTimeout = 20 * time.Millisecond

// admitTransaction waits until operations may be committed or tried. The caller must call release afterwards.
func (s *server) admitTransaction(r *request, operations []client.Operation) (accountName string, release func(), err error) {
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
			work.Estimate = 0 // The fair queue predicts the applier's part from the tenant's earlier charges.
		}
	}
	release, err = s.acquireTicket(r.Context(), work)
	return work.Tenant, release, err
}

func isPeeringOperation(operation client.Operation) bool { return operation.A != "" }

// mayActivatePeering reports whether the cost of operation may include a network whose size the estimate hides.
func mayActivatePeering(operation client.Operation) bool {
	return isPeeringOperation(operation) && operation.Type != client.OperationPeeringDelete
}

// estimateOperations only selects a bucket: the applier charges what it has counted.
func (r *request) estimateOperations(state *intent.State, operations []client.Operation) admission.Request {
	estimate, isBulk := replica.EstimateTransaction(state, r.actor, operations)
	return admission.Request{
		AccountKey: admission.AccountKey{Tenant: state.GetPayer(r.actor, operations), Class: admission.ClassWrite, Origin: replica.GetOrigin(r.actor)},
		Estimate:   estimate, IsBulk: isBulk,

		IsEstimateReliable: !slices.ContainsFunc(operations, mayActivatePeering),
		IsRevocation:       intent.IsRevocation(operations),
	}
}

// getSchedulerKey returns the name under which the scheduler counts the load of accountName. Work that concerns no tenant counts for its token,
// so that no other sender's load delays a fence.
func (r *request) getSchedulerKey(accountName string) string {
	if key := cmp.Or(r.actor.TenantName, accountName); key != "" {
		return key
	}
	return "/token/" + r.actor.Name
}

// getSlotCost returns the part of the scheduler's CostWindow that a transaction holds. A large one holds it throughout its preparation,
// when it is not in the commit pipeline, so it must leave room for other senders. The fair queue bounds how many are in progress.
func getSlotCost(accountName string, operations []client.Operation) int {
	const largeTransactionsPerWindow = 8
	cost := getTransactionCost(operations)
	if accountName == "" { // The fair queue does not pace it.
		return cost
	}
	return min(cost, schedulerConfig.CostWindow/largeTransactionsPerWindow)
}

// acquireTicket never delays work that concerns no tenant, such as fencing a host.
func (s *server) acquireTicket(ctx context.Context, work admission.Request) (release func(), err error) {
	if work.Tenant == "" {
		return func() {}, nil
	}
	ticket, err := s.fairQueue.Acquire(ctx, work)
	if err != nil {
		return nil, newProblem(codeOverloaded, "tenant %.253q: %v", work.Tenant, err)
	}
	return ticket.Release, nil
}

// commitCommand admits and commits a command of r.
func (s *server) commitCommand(r *request, command intent.Command) (result replica.RequestResult, err error) {
	defer s.finishPreparation(r)
	if err := s.waitForCongestion(r, command.Operations); err != nil {
		return result, err
	}
	accountName, releaseTicket, err := s.admitTransaction(r, command.Operations)
	if err != nil {
		return result, err
	}
	release, err := s.acquireSlot(r.Context(), r.getSchedulerKey(accountName), getSlotCost(accountName, command.Operations), releaseTicket)
	if err != nil {
		return result, err
	}
	defer func() { release(err) }()
	if command.IdempotencyKey != "" {
		// The sequence covers a stall after checkRequestAge, so it is read first.
		s.Replica.ReadLocal(func(state *intent.State) { command.NextKeySequence = state.GetNextKeySequence() })
		if err := cmp.Or(s.checkRequestAge(r), r.checkKeySequence(command.NextKeySequence)); err != nil {
			s.setKeySequenceHeader(r) // The replica may have caught up since the request arrived.
			return result, err
		}
	}
	// A client that disconnects cannot withdraw its proposal, so it must not free its slot.
	ctx := context.WithoutCancel(r.Context())
	result, err = runCommit(ctx, &s.commitTimeout, s.Replica.IsLarge(&command), func(ctx context.Context) (replica.RequestResult, error) {
		return s.Replica.CommitRequest(ctx, command)
	})
	r.hasCommitted = err == nil
	return result, err
}

// finishPreparation releases what r needs only until its commit, because the wait for enforcement can take minutes.
func (s *server) finishPreparation(r *request) {
	s.finishWork(r, 0)
	r.reduceMemory(requestMemorySize)
}

// acquireSlot waits for a slot in the commit pipeline. It takes over the duty to call each of ticketReleases.
func (s *server) acquireSlot(ctx context.Context, tenant string, cost int, ticketReleases ...func()) (func(commitErr error), error) {
	err := s.scheduler.Acquire(ctx, tenant, cost)
	release := func() {
		if err == nil {
			s.scheduler.Release(cost)
		}
		for _, releaseTicket := range ticketReleases {
			releaseTicket()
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

// admitBatch returns the 429, if any, of each transaction that has operations, and whether its network is congested. All later transactions of a refused
// one's tenant are refused too. An error refuses the whole batch; otherwise the caller must call release after the commit.
func (s *server) admitBatch(r *request, transactions [][]client.Operation) (
	refusals []*client.Problem, isCongested []bool, release func(commitErr error), err error,
) {
	estimates, refusals, isCongested := s.estimateBatch(r, transactions)
	var rateRefusal *client.Problem
	for index, operations := range transactions {
		if len(operations) == 0 || refusals[index] != nil {
			continue
		}
		if rateRefusal == nil {
			if rateRefusal = s.checkTransactionRate(r, operations); rateRefusal == nil {
				rateRefusal = s.checkPeeringRate(r, operations)
			}
		}
		refusals[index] = rateRefusal
	}
	workByTenant := sumEstimates(estimates, refusals)
	ticketReleases, refusalsByTenant := s.acquireBatchTickets(r.Context(), workByTenant)
	cost := 0
	for index, work := range estimates {
		refusals[index] = cmp.Or(refusals[index], refusalsByTenant[work.Tenant])
		if refusals[index] == nil {
			cost += getSlotCost(work.Tenant, transactions[index])
		} else {
			cost++ // Its operations are not logged.
		}
	}
	if r.isFromTenant() && (rateRefusal != nil || len(refusalsByTenant) > 0) {
		s.fairQueue.MarkFlooding(r.actor.TenantName)
	}
	releaseSlot, err := s.acquireSlot(r.Context(), r.getSchedulerKey(getBatchAccount(estimates)), cost, ticketReleases...)
	return refusals, isCongested, func(commitErr error) {
		releaseSlot(commitErr)
		s.finishWork(r, 0)
	}, err
}

// estimateBatch returns the work of each transaction, and refuses those beyond the budget of one log entry or the allowance of
// a congested network. It takes the state's lock once, because each acquisition can wait for the applier.
func (s *server) estimateBatch(r *request, transactions [][]client.Operation) (
	estimates []admission.Request, refusals []*client.Problem, isCongested []bool,
) {
	estimates, refusals = make([]admission.Request, len(transactions)), make([]*client.Problem, len(transactions))
	isCongested = make([]bool, len(transactions))
	s.Replica.ReadLocal(func(state *intent.State) {
		budget := state.NewBatchBudget(r.actor)
		for index, operations := range transactions {
			if len(operations) == 0 {
				continue
			}
			estimates[index] = r.estimateOperations(state, operations)
			var write admission.NetworkWrite
			if s.Replica.HasCongestion() {
				write = r.describeNetworkWrite(state, operations)
			}
			var isAdmitted bool
			if isAdmitted, isCongested[index] = s.congestion.TryAdmit(write); !isAdmitted {
				refusals[index] = newCongestionProblem()
			} else if refusal := budget.AdmitTransaction(operations); refusal != nil {
				refusals[index] = convertError(refusal)
			}
		}
	})
	return estimates, refusals, isCongested
}

// sumEstimates returns the work of the transactions without a refusal, by account name.
func sumEstimates(estimates []admission.Request, refusals []*client.Problem) map[string]admission.Request {
	workByTenant := map[string]admission.Request{}
	for index, work := range estimates {
		if work.Estimate > 0 && refusals[index] == nil {
			sum, hasSum := workByTenant[work.Tenant]
			work.IsEstimateReliable = work.IsEstimateReliable && (sum.IsEstimateReliable || !hasSum)
			work.IsRevocation = work.IsRevocation && (sum.IsRevocation || !hasSum)
			work.AddEstimate(sum.Estimate)
			work.IsBulk = work.IsBulk || sum.IsBulk
			workByTenant[work.Tenant] = work
		}
	}
	return workByTenant
}

// getBatchAccount is State.GetPayer for a whole batch.
func getBatchAccount(estimates []admission.Request) (accountName string) {
	for _, work := range estimates {
		accountName = cmp.Or(accountName, work.Tenant)
		if work.Tenant != "" && work.Tenant != accountName {
			return intent.MultipleTenants
		}
	}
	return accountName
}

// acquireBatchTickets waits only if the batch has one tenant, so that no tenant waits for another.
func (s *server) acquireBatchTickets(ctx context.Context, workByTenant map[string]admission.Request) (
	releases []func(), refusals map[string]*client.Problem,
) {
	refusals = map[string]*client.Problem{}
	for tenant, work := range workByTenant {
		work.MustNotWait = len(workByTenant) > 1
		release, err := s.acquireBatchTicket(ctx, work)
		if err != nil {
			refusals[tenant] = convertError(err)
		} else {
			releases = append(releases, release)
		}
	}
	return releases, refusals
}

func (s *server) acquireBatchTicket(ctx context.Context, work admission.Request) (release func(), err error) {
	if work.Origin.IsOperator() && !work.MustNotWait {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, operatorBatchTimeout)
		defer cancel()
	}
	return s.acquireTicket(ctx, work)
}
