package api

import (
	"cmp"
	"time"

	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// The costs of a handler's work, from BenchmarkRoutes.
const (
	costPerRequest      = 30 * time.Microsecond
	costPerReadResource = 500 * time.Nanosecond
	costPerHistoryEntry = time.Microsecond
	// costPerHistoryStep is that of the longest scan that one call of ListHistory makes.
	costPerHistoryStep  = time.Millisecond
	costPerResponseByte = 4 * time.Nanosecond
	costPerBodyByte     = 12 * time.Nanosecond
)

// getReadAccount returns the account that pays for the work of r's handler. Its tenant is empty if r concerns none.
func (r *request) getReadAccount() admission.AccountKey {
	return admission.AccountKey{Tenant: cmp.Or(r.actor.TenantName, r.pathTenant), Class: admission.ClassRead}
}

// beginRead waits until r may do work of the given cost. The work lasts until finishRead, which must precede any wait
// for the client or for a switch.
func (s *server) beginRead(r *request, cost time.Duration) error {
	err := s.acquireRead(r, cost)
	if err == nil {
		r.readCost += cost
	}
	return err
}

// acquireRead is beginRead for work that finishRead charges by the size of its response.
func (s *server) acquireRead(r *request, estimate time.Duration) (err error) {
	r.releaseRead, err = s.acquireThrottle(r.Context(), admission.Request{AccountKey: r.getReadAccount(), Estimate: estimate})
	return err
}

// beginResourceRead is beginRead for a read of at most limit resources of the tenant in r's path.
func (s *server) beginResourceRead(r *request, limit int) error {
	s.Replica.ReadLocal(func(state *intent.State) {
		if tenant, err := state.GetTenant(r.actor, r.PathValue("tenant")); err == nil {
			r.pathTenant, r.resourceCount = tenant.Name, min(state.CountResources(tenant.Name), limit)
		}
	})
	return s.beginRead(r, time.Duration(r.resourceCount)*costPerReadResource)
}

// finishRead charges the work of r since the last call, which includes encoding responseSize bytes.
func (s *server) finishRead(r *request, responseSize int) {
	cost := r.readCost + time.Duration(responseSize)*costPerResponseByte
	if account := r.getReadAccount(); cost > 0 && account.Tenant != "" {
		s.throttle.Charge(account, cost)
	}
	if r.releaseRead != nil {
		r.releaseRead()
	}
	r.readCost, r.releaseRead = 0, nil
}
