package admission

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"
)

// ErrThrottled means that a request was refused before any of its work was done.
var ErrThrottled = errors.New("the requests of this tenant exceed its share of the controller's time")

const (
	// throttleTimeout is the longest time that a request waits.
	throttleTimeout = 2 * time.Second
	// dispatchInterval is the time between attempts to admit waiting requests.
	dispatchInterval = 2 * time.Millisecond
	// maxActiveCount bounds the requests that a tenant can start before the cost of the first is known.
	maxActiveCount = 32
	// contentionPeriod is the time after a light tenant's transaction during which other transactions are paced.
	contentionPeriod = 2 * time.Second
	// Every sweepInterval, the accounts with a usage below minUsage are removed.
	sweepInterval = 10 * time.Second
	minUsage      = 10 * time.Microsecond
)

// A Throttle admits the small requests of light accounts at once. All other requests pass through a queue, which
// bounds their share of time and the work ahead of a light request. The account with the lowest usage goes first.
// The zero value is ready to use.
type Throttle struct {
	// ReportFlooding, if set before the first use, is called about once a second for each tenant that floods this replica.
	ReportFlooding func(tenant string)

	mutex    sync.Mutex
	accounts map[AccountKey]*account
	// waitingAccounts holds the accounts that have waiting tickets.
	waitingAccounts     []*account
	queues              map[queueKey]*queue
	exemptQueue         queue
	revocationQueue     queue
	floodingEndTimes    map[string]time.Time
	totalCosts          [classCount]time.Duration
	lastLightWriteTime  time.Time
	stallPause          stallPause
	totalOpenTime       time.Time
	nextSweepTime       time.Time
	isDispatchScheduled bool
}

// A Request describes work before it is done.
type Request struct {
	AccountKey
	// Estimate is the expected cost.
	Estimate time.Duration
	// MustNotWait refuses the request unless it can start at once.
	MustNotWait bool
	// IsBulk means that the work will be charged with ChargeBulk.
	IsBulk bool
	// IsEstimateReliable means that Estimate omits no large cost, except that of the hosts that a change reaches.
	IsEstimateReliable bool
	// IsRevocation means that the request only deletes rules, peerings or ports.
	IsRevocation bool
}

// MaxEstimate is an estimate above which a request is certain to run alone in its queue.
const MaxEstimate = 2 * queueWindow

// AddEstimate makes r stand for one more transaction. A trusted batch of ordinary transactions is small at any length.
func (r *Request) AddEstimate(estimate time.Duration) {
	if r.IsTrusted {
		r.Estimate, estimate = max(r.Estimate, freeCost), getExcessCost(estimate)
	}
	r.Estimate += estimate
}

// A Ticket is the permission to do the work of one Request.
type Ticket struct {
	request  Request
	throttle *Throttle
	owner    *account
	// queue is nil for a small request of a light account.
	queue                                        *queue
	cost, previousMeanCost, previousMeanBulkCost time.Duration
	// admitted is closed when a ticket that waited is admitted.
	admitted chan struct{}
	isExempt bool
}

// Acquire waits until request may start. It returns ErrThrottled at once if the pause of its queue or the account's earlier
// requests would outlast throttleTimeout. The caller must release the ticket after the work has been charged.
func (t *Throttle) Acquire(ctx context.Context, request Request) (*Ticket, error) {
	ticket, err := t.admitOrEnqueue(request)
	if err != nil || ticket.admitted == nil {
		return ticket, err
	}
	select {
	case <-ticket.admitted:
		return ticket, nil
	case <-ctx.Done():
	case <-time.After(throttleTimeout):
		// After a pause of the process, this timer may fire before that of scheduleDispatch although the queue is open.
		t.mutex.Lock()
		t.dispatchTickets()
		t.mutex.Unlock()
	}
	if t.removeWaitingTicket(ticket) {
		return nil, ErrThrottled
	}
	return ticket, nil
}

// Release ends the request. It must be called once.
func (ticket *Ticket) Release() {
	t := ticket.throttle
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ticket.owner.activeCount--
	if ticket.isExempt {
		ticket.owner.activeExemptCount--
	}
	ticket.owner.activeCost -= ticket.cost
	if ticket.request.Estimate > LargeCost {
		// The estimate foresaw a high cost, so that cost says nothing about the account's small requests.
		ticket.owner.meanCost = min(ticket.owner.meanCost, ticket.previousMeanCost)
		ticket.owner.meanBulkCost = min(ticket.owner.meanBulkCost, ticket.previousMeanBulkCost)
	}
	if ticket.queue != nil {
		ticket.queue.activeCost -= ticket.cost
	}
	if ticket.queue != nil || len(ticket.owner.waitingTickets) > 0 {
		t.dispatchTickets()
	}
}

// Charge records the cost of one request. It needs no ticket: a replica also applies what other replicas admitted.
// It reports whether the cost counts against the share of a queue.
func (t *Throttle) Charge(key AccountKey, cost time.Duration) (isPaced bool) {
	return t.addCharge(key, cost, false)
}

// ChargeBulk is Charge for a transaction that is known in advance to be large. It does not delay the account's small requests.
func (t *Throttle) ChargeBulk(key AccountKey, cost time.Duration) (isPaced bool) {
	return t.addCharge(key, cost, true)
}

// ResetTenant discards the charges and the flooding of a former tenant with the same name.
func (t *Throttle) ResetTenant(tenant string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.floodingEndTimes, tenant)
	for class := range classCount {
		for _, key := range []AccountKey{{}, {IsTrusted: true}, {IsTrusted: true, IsReadOnly: true}, {IsForNotices: true}} {
			key.Tenant, key.Class = tenant, class
			if a := t.accounts[key]; a != nil {
				*a = account{
					key: key, updateTime: a.updateTime, waitingTickets: a.waitingTickets,
					activeCount: a.activeCount, activeCost: a.activeCost, activeExemptCount: a.activeExemptCount,
				}
			}
		}
	}
}

func (t *Throttle) addCharge(key AccountKey, cost time.Duration, isBulk bool) (isPaced bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	owner := t.getAccount(key, now)
	owner.addCost(cost, isBulk)
	t.totalCosts[key.Class] += cost
	loadCost, floodingCount := owner.getLoadCost(cost), len(t.floodingEndTimes)
	switch paced := t.selectQueue(owner, loadCost, owner.load); {
	case paced == nil && key.Class == ClassWrite:
		t.lastLightWriteTime = now
	case paced != nil && t.isPaced(owner, now):
		paced.addCost(loadCost, floodingCount, now)
		t.stallPause.recordCost(paced, loadCost, now)
		t.addTotalCost(owner, loadCost, owner.load-loadCost > heavyLoad, now)
		// Large requests among many small ones are admitted as small, so the queue that admits them must pause too.
		if admitting := t.selectQueue(owner, owner.meanCost, owner.load); !isBulk && admitting != nil && admitting.size < paced.size {
			admitting.addCost(loadCost, floodingCount, now)
		}
		return true
	}
	return false
}

// isPaced lets a bulk load use the whole applier while no light tenant needs it.
func (t *Throttle) isPaced(owner *account, now time.Time) bool {
	return owner.key.Class == ClassRead || owner.isFlooding || now.Sub(t.lastLightWriteTime) < contentionPeriod
}

// selectQueue returns nil if a request that raises its account's load to load needs no queue.
func (t *Throttle) selectQueue(owner *account, cost, load time.Duration) *queue {
	key := queueKey{class: owner.key.Class, isFlooding: owner.isFlooding, isTrusted: owner.key.IsTrusted, isReadOnly: owner.key.IsReadOnly}
	if cost > LargeCost {
		key.size = sizeLarge
	} else if load <= idleLoad || load <= heavyLoad && !owner.isFlooding {
		return nil
	}
	if t.queues[key] == nil {
		t.queues[key] = &queue{queueKey: key}
	}
	return t.queues[key]
}

func (t *Throttle) getAccount(key AccountKey, now time.Time) *account {
	if t.accounts == nil {
		t.accounts, t.queues = map[AccountKey]*account{}, map[queueKey]*queue{}
	}
	if now.After(t.nextSweepTime) {
		t.nextSweepTime = now.Add(sweepInterval)
		maps.DeleteFunc(t.floodingEndTimes, func(_ string, endTime time.Time) bool { return !endTime.After(now) })
		go t.deleteIdleAccounts()
	}
	owner := t.accounts[key]
	if owner == nil {
		owner = &account{key: key, updateTime: now}
		t.accounts[key] = owner
	}
	t.updateAccount(owner, now)
	return owner
}

func (t *Throttle) updateAccount(owner *account, now time.Time) {
	owner.isFlooding = !owner.key.IsTrusted && t.floodingEndTimes[owner.key.Tenant].After(now)
	owner.applyDecay(now)
	owner.isFlooding = owner.isFlooding || owner.key.IsForNotices && owner.load > heavyLoad
}

func (t *Throttle) admitOrEnqueue(request Request) (*Ticket, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	owner := t.getAccount(request.AccountKey, now)
	ticket := &Ticket{request: request, throttle: t, owner: owner}
	ticket.countExemptAttempt()
	if len(owner.waitingTickets) == 0 && (t.tryAdmit(ticket, now) || t.tryAdmitExempt(ticket, now)) {
		return ticket, nil
	}
	t.assignQueue(ticket)
	if !request.IsForNotices && (ticket.exceedsShare(now) || t.addsToContention(ticket)) {
		t.markFlooding(request.Tenant, now.Add(floodingPeriod))
	}
	if request.MustNotWait || t.isTimeoutExpected(ticket, now) {
		owner.refusalCount++
		return nil, ErrThrottled
	}
	t.stallPause.chargeWait(ticket.queue, now)
	if len(owner.waitingTickets) == 0 {
		t.waitingAccounts = append(t.waitingAccounts, owner)
	}
	ticket.admitted = make(chan struct{})
	owner.waitingTickets = append(owner.waitingTickets, ticket)
	t.scheduleDispatch()
	return ticket, nil
}

func (t *Throttle) isTimeoutExpected(ticket *Ticket, now time.Time) bool {
	queueDelay := time.Duration(len(ticket.owner.waitingTickets)) * ticket.cost
	if t.isPaced(ticket.owner, now) {
		queueDelay *= time.Duration(queueSlowdown * len(t.waitingAccounts))
	}
	return queueDelay > throttleTimeout/2 || ticket.queue != nil && ticket.queue.getDelay(ticket.owner, now) > throttleTimeout
}

func (t *Throttle) assignQueue(ticket *Ticket) {
	owner := ticket.owner
	ticket.cost, ticket.previousMeanCost, ticket.previousMeanBulkCost = owner.predictCost(ticket.request), owner.meanCost, owner.meanBulkCost
	ticket.queue = t.selectQueue(owner, ticket.cost, owner.load+owner.activeCost+ticket.cost)
}

func (t *Throttle) tryAdmit(ticket *Ticket, now time.Time) bool {
	owner := ticket.owner
	if owner.activeCount >= maxActiveCount && !ticket.request.IsTrusted {
		return false
	}
	t.assignQueue(ticket)
	if ticket.queue != nil {
		if !ticket.queue.canAdmit(ticket, now) || t.mustYield(ticket.queue) || t.stallPause.blocksQueue(ticket.queue, now) {
			return false
		}
		ticket.queue.activeCost += ticket.cost
	}
	ticket.markActive()
	return true
}

func (ticket *Ticket) markActive() {
	ticket.owner.activeCount++
	ticket.owner.activeCost += ticket.cost
}

// mustYield keeps the large request of a flooding account from running beside that of another account.
func (t *Throttle) mustYield(q *queue) bool {
	if !q.isFlooding || q.size != sizeLarge {
		return false
	}
	return slices.ContainsFunc([]bool{false, true}, func(isTrusted bool) bool {
		other := t.queues[queueKey{class: q.class, size: sizeLarge, isTrusted: isTrusted}]
		return other != nil && other.activeCost > 0
	})
}

func (t *Throttle) dispatchTickets() {
	now := time.Now()
	for _, owner := range t.waitingAccounts {
		t.updateAccount(owner, now)
	}
	slices.SortStableFunc(t.waitingAccounts, func(a, b *account) int { return cmp.Compare(a.usage+a.activeCost, b.usage+b.activeCost) })
	for _, owner := range t.waitingAccounts {
		for len(owner.waitingTickets) > 0 && t.tryAdmit(owner.waitingTickets[0], now) {
			close(owner.waitingTickets[0].admitted)
			owner.waitingTickets = owner.waitingTickets[1:]
		}
	}
	t.removeDrainedAccounts()
	t.scheduleDispatch()
}

func (t *Throttle) removeDrainedAccounts() {
	t.waitingAccounts = slices.DeleteFunc(t.waitingAccounts, func(owner *account) bool { return len(owner.waitingTickets) == 0 })
}

// scheduleDispatch polls, because queues open and loads decay without any event.
func (t *Throttle) scheduleDispatch() {
	if t.isDispatchScheduled || len(t.waitingAccounts) == 0 {
		return
	}
	t.isDispatchScheduled = true
	time.AfterFunc(dispatchInterval, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.isDispatchScheduled = false
		t.dispatchTickets()
	})
}

// removeWaitingTicket returns false if ticket has been admitted.
func (t *Throttle) removeWaitingTicket(ticket *Ticket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := ticket.owner
	index := slices.Index(owner.waitingTickets, ticket)
	if index < 0 {
		return false
	}
	owner.waitingTickets = slices.Delete(owner.waitingTickets, index, index+1)
	owner.refusalCount++
	t.removeDrainedAccounts()
	return true
}
