package api

import (
	"cmp"
	"time"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
)

// The costs of a handler's work, from BenchmarkRoutes.
const (
	costPerRequest       = 30 * time.Microsecond
	costPerReadResource  = 500 * time.Nanosecond
	costPerHistoryEntry  = time.Microsecond
	costPerHistoryLookup = 20 * time.Microsecond
	costPerVersionQuery  = 5 * time.Microsecond
	// costPerSession covers a log entry on every replica.
	costPerSession = time.Millisecond
	// costPerTrace covers the queries to two switches, which may pass through other replicas.
	costPerTrace = time.Millisecond
	// costPerHistoryStep is that of the longest scan that one call of ListHistory makes.
	costPerHistoryStep  = time.Millisecond
	costPerResponseByte = 4 * time.Nanosecond
	costPerBodyByte     = 8 * time.Nanosecond
	costPerBodyObject   = time.Microsecond
)

// getHandlerAccount returns the account that pays for the work of r's handler. Its tenant is empty if r concerns none.
func (r *request) getHandlerAccount() admission.AccountKey {
	return admission.AccountKey{Tenant: cmp.Or(r.actor.TenantName, r.pathTenant), Class: r.class, Origin: replica.GetOrigin(r.actor)}
}

// beginWork waits until r may do work of the given cost. The work lasts until finishWork, which must precede any wait
// for the client or for a switch.
func (s *server) beginWork(r *request, cost time.Duration) error {
	err := s.acquireWork(r, cost)
	if err == nil {
		r.workCost += cost
	}
	return err
}

// acquireWork is beginWork for work that finishWork charges by the size of its response.
func (s *server) acquireWork(r *request, estimate time.Duration) (err error) {
	r.isBulkWork = estimate > admission.LargeCost || r.class == admission.ClassPreparation && estimate > smallBodySize*costPerBodyByte
	r.releaseWork, err = s.acquireTicket(r.Context(), admission.Request{AccountKey: r.getHandlerAccount(), Estimate: estimate, IsBulk: r.isBulkWork})
	return err
}

// beginResourceRead is beginWork for a read of at most limit resources of the tenant in r's path.
func (s *server) beginResourceRead(r *request, limit int) error {
	s.Replica.ReadLocal(func(state *intent.State) {
		if tenant, err := state.GetTenant(r.actor, r.PathValue("tenant")); err == nil {
			r.pathTenant, r.resourceCount = tenant.Name, min(state.CountResources(tenant.Name), limit)
		}
	})
	return s.beginWork(r, time.Duration(r.resourceCount)*costPerReadResource)
}

// admitVersionQueries charges a query for the enforcement of many versions in advance, because it waits for switches.
func (s *server) admitVersionQueries(r *request, versionCount int) error {
	defer s.finishWork(r, 0)
	return s.beginWork(r, time.Duration(versionCount)*costPerVersionQuery)
}

func (r *request) getUnchargedCost(responseSize int) time.Duration {
	return r.workCost + time.Duration(responseSize)*costPerResponseByte
}

// finishWork charges the work of r since the last call, which includes encoding responseSize bytes.
func (s *server) finishWork(r *request, responseSize int) {
	cost := r.getUnchargedCost(responseSize)
	if account := r.getHandlerAccount(); cost > 0 && account.Tenant != "" {
		s.fairQueue.AddCharge(admission.Charge{AccountKey: account, Cost: cost, IsBulk: r.isBulkWork})
	}
	if r.releaseWork != nil {
		r.releaseWork()
	}
	r.workCost, r.releaseWork, r.isBulkWork = 0, nil, false
}
