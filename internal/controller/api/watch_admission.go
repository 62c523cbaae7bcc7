package api

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"norvale.example/fabric/internal/controller/admission"
)

// watchQueues holds the steps of open watches outside the fair queue, except one for each account. The fair queue serves an
// account in order, so its other reads would otherwise wait for a step of every watch. The zero value is ready to use.
type watchQueues struct {
	mutex           sync.Mutex
	queuesByAccount map[admission.AccountKey]*watchQueue
}

type watchQueue struct {
	*semaphore.Weighted
	referenceCount int
}

// retainQueue returns the queue of account, which exists until each call has a matching releaseQueue.
func (q *watchQueues) retainQueue(account admission.AccountKey) *watchQueue {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuesByAccount == nil {
		q.queuesByAccount = map[admission.AccountKey]*watchQueue{}
	}
	queue := q.queuesByAccount[account]
	if queue == nil {
		queue = &watchQueue{Weighted: semaphore.NewWeighted(1)}
		q.queuesByAccount[account] = queue
	}
	queue.referenceCount++
	return queue
}

func (q *watchQueues) releaseQueue(account admission.AccountKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.queuesByAccount[account]
	if queue.referenceCount--; queue.referenceCount == 0 {
		delete(q.queuesByAccount, account)
	}
}

// tryBeginWatchStep is beginWork for a step of an open watch. It reports whether the step was admitted.
func (s *server) tryBeginWatchStep(r *request, cost time.Duration) bool {
	account := r.getHandlerAccount()
	queue := s.watchQueues.retainQueue(account)
	defer s.watchQueues.releaseQueue(account)
	ctx, cancel := context.WithTimeout(r.Context(), watchProgressInterval)
	defer cancel()
	if queue.Acquire(ctx, 1) != nil {
		return false
	}
	defer queue.Release(1)
	release, err := s.acquireTicket(ctx, admission.Request{AccountKey: r.getNoticeAccount()})
	if err != nil {
		return false
	}
	release() // The ticket must not occupy its queue while the step waits for the other account.
	return s.beginWork(r, cost) == nil
}

func (r *request) getNoticeAccount() admission.AccountKey {
	return admission.AccountKey{Tenant: r.actor.TenantName, Class: admission.ClassRead, Origin: admission.OriginNotices}
}

// finishStep is finishWork, but charges the work that other tenants have caused to the notice account.
func (w *watch) finishStep(responseSize int) {
	r := w.request
	noticeCost := time.Duration(w.noticeShare * float64(r.getUnchargedCost(responseSize)))
	if noticeCost > 0 && r.isFromTenant() {
		w.server.fairQueue.AddCharge(admission.Charge{AccountKey: r.getNoticeAccount(), Cost: noticeCost})
		r.workCost -= noticeCost
	}
	w.noticeShare = 0
	w.server.finishWork(r, responseSize)
}
