package admission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// ErrThrottled means that a request was refused before any of its work was done.
var ErrThrottled = errors.New("the requests of this tenant exceed its share of the controller's time")

const (
	// queueTimeout is the longest time that a request waits.
	queueTimeout = 2 * time.Second
	// maxActiveCount bounds the requests that a tenant can start before the cost of the first is known.
	maxActiveCount = 32
	// accountLifetime is the least time for which an unused account is kept.
	accountLifetime = 3 * usageTimeConstant
	// A flooding tenant's small requests are urgent while it attempts at most one in urgentInterval. If it attempts more, only
	// that many revocations are.
	urgentInterval = 250 * time.Millisecond
	maxUrgentCount = float64(rateWindow / urgentInterval)
)

// A FairQueue admits the small requests of light accounts at once. Any other request waits in a bucket of its class, which bounds
// the share of time of all such requests together, and admits the account with the lowest virtual time first. A request is admitted
// by its estimate, and its charge corrects that. The zero value is ready to use.
type FairQueue struct {
	// ReportFlooding, if set before the first use, is called about once a second for each tenant that floods this replica.
	ReportFlooding func(tenant string)

	mutex     sync.Mutex
	startTime time.Time
	accounts  recentTable[AccountKey, account]
	// busiestAccounts has at least the accounts whose usage exceeds MinBusyShare.
	busiestAccounts map[AccountKey]*account
	buckets         map[bucketKey]*bucket
	flooding        floodingSet
	// totalShare meters the paced work of all tenants that do not flood.
	totalShare meter
	// batchShare is the share of flooding tenants' small writes, without the limit of maxPause, which one batch can exceed.
	batchShare         meter
	totalCosts         [classCount]time.Duration
	lastLightWriteTime instant
	sequence           uint64
}

// A Request describes work before it is done.
type Request struct {
	AccountKey
	// Estimate is the expected cost.
	Estimate time.Duration
	// MustNotWait refuses the request unless it can start at once.
	MustNotWait bool
	// IsBulk must equal that of the request's Charge.
	IsBulk bool
	// IsEstimateReliable means that Estimate omits no large cost, except that of the hosts that a change reaches.
	IsEstimateReliable bool
	// IsRevocation means that the request only deletes rules, peerings or ports.
	IsRevocation bool

	isBatch bool
}

// MaxEstimate is an estimate above which a request is certain to run alone in its bucket.
const MaxEstimate = 2 * bucketWindow

// AddEstimate makes r stand for one more transaction. An operator's batch of ordinary transactions is small at any length.
func (r *Request) AddEstimate(estimate time.Duration) {
	r.isBatch = r.isBatch || estimate > 0
	if r.Origin.IsOperator() {
		r.Estimate, estimate = max(r.Estimate, freeCost), max(estimate-freeCost, 0)
	}
	r.Estimate += estimate
}

// A Ticket is the permission to do the work of one Request.
type Ticket struct {
	request Request
	queue   *FairQueue
	owner   *account
	// cost is the prediction, and bucket is nil for a small request of a light account.
	cost      time.Duration
	bucket    *bucket
	startTag  time.Duration
	sequence  uint64
	queueTime instant
	// isUrgent means that the request may use an urgent bucket.
	isUrgent bool
	state    ticketState
	// decided is closed when a ticket that had to wait is admitted or refused.
	decided chan struct{}
}

type ticketState uint8

const (
	ticketBlocked ticketState = iota // By maxActiveCount.
	ticketWaiting                    // In its bucket.
	ticketAdmitted
	ticketRefused
)

// Acquire waits until request may start. It returns ErrThrottled at once if the wait is expected to exceed queueTimeout.
// The caller must release the ticket after the work has been charged.
func (q *FairQueue) Acquire(ctx context.Context, request Request) (*Ticket, error) {
	ticket := &Ticket{request: request, queue: q}
	if q.submitTicket(ticket) {
		timeout := time.NewTimer(queueTimeout)
		defer timeout.Stop()
		select {
		case <-ticket.decided:
		case <-ctx.Done():
		case <-timeout.C:
		}
		q.endWait(ticket)
	}
	if ticket.state != ticketAdmitted {
		return nil, ErrThrottled
	}
	return ticket, nil
}

// Release ends the request. It must be called once.
func (t *Ticket) Release() {
	q := t.queue
	now := q.lock()
	defer q.mutex.Unlock()
	if b := t.bucket; b != nil {
		b.activeCost -= t.cost
		if b.kind.isUrgent() {
			t.owner.paced.activeUrgentCount--
		}
		// Its charge may have gone to another bucket: a batch is charged in small parts, and a tenant may begin to flood meanwhile.
		if b.kind == bucketLarge && b.origin == OriginTenant && q.isPaced(t.request.AccountKey, false, now) {
			*b.share = max(*b.share, meter(now+min(t.cost*bucketSlowdown-tenantBurst, maxTenantPause)))
		}
	}
	q.withdrawTicket(t, now)
}

// lock locks the mutex and returns the time. The first instant leaves room for every meter's burst.
func (q *FairQueue) lock() (now instant) {
	q.mutex.Lock()
	if q.startTime.IsZero() {
		q.startTime, q.buckets, q.busiestAccounts = time.Now().Add(-time.Minute), map[bucketKey]*bucket{}, map[AccountKey]*account{}
	}
	return time.Since(q.startTime)
}

// getAccount returns the account with its values decayed to now, and whether it counts as flooding.
func (q *FairQueue) getAccount(key AccountKey, now instant) (owner *account, isFlooding bool) {
	owner = q.accounts.getOrAdd(key, accountLifetime, q.startTime.Add(now))
	isFlooding = q.isAccountFlooding(key, owner, now)
	owner.applyDecay(isFlooding, now)
	return owner, isFlooding
}

func (q *FairQueue) isAccountFlooding(key AccountKey, owner *account, now instant) bool {
	return key.Origin == OriginTenant && q.flooding.contains(key.Tenant, now) || key.Origin == OriginNotices && !owner.isLight(0, now)
}

func (q *FairQueue) getBucket(key AccountKey, kind bucketKind) *bucket {
	id := bucketKey{key.Class, key.Origin, kind}
	if id.origin == OriginNotices {
		id.origin = OriginTenant
	}
	if q.buckets[id] == nil {
		b := newBucket(id)
		switch kind {
		case bucketUrgent:
			b.share = q.getBucket(key, bucketFloodingSmall).share
		case bucketFloodingLarge:
			b.superior = q.getBucket(key, bucketLarge)
			b.superior.inferior = b
		}
		q.buckets[id] = b
	}
	return q.buckets[id]
}

func selectBucketKind(cost time.Duration, isFlooding bool) bucketKind {
	switch {
	case isFlooding && cost > LargeCost:
		return bucketFloodingLarge
	case isFlooding:
		return bucketFloodingSmall
	case cost > LargeCost:
		return bucketLarge
	default:
		return bucketSmall
	}
}

// submitTicket reports whether the ticket has to wait.
func (q *FairQueue) submitTicket(t *Ticket) (mustWait bool) {
	now := q.lock()
	defer q.mutex.Unlock()
	var isFlooding bool
	t.owner, isFlooding = q.getAccount(t.request.AccountKey, now)
	t.isUrgent = isFlooding && t.countUrgentAttempt(now)
	switch {
	case t.owner.activeCount < maxActiveCount || t.request.Origin.IsOperator():
		q.placeTicket(t, now)
	case t.request.MustNotWait:
		t.refuse()
	default:
		t.owner.getPaced().blocked = append(t.owner.getPaced().blocked, t)
	}
	if t.state == ticketAdmitted || t.state == ticketRefused {
		return false
	}
	t.decided = make(chan struct{})
	return true
}

// countUrgentAttempt reports whether the request of a flooding tenant may precede the others. Without that, the tenant's mean
// cost could send a revocation to a bucket that any flooding tenant can close for minutes.
func (t *Ticket) countUrgentAttempt(now instant) bool {
	request, owner := t.request, t.owner.getPaced()
	if !request.IsEstimateReliable || request.IsBulk || request.Estimate > LargeCost {
		return false
	}
	owner.urgentAttemptCount = min(owner.urgentAttemptCount+1, 2*maxUrgentCount)
	return now >= owner.urgentStartTime && (!owner.hasFrequentAttempts() || request.IsRevocation && owner.urgentCount+1 <= maxUrgentCount)
}

// selectUrgentBucket denies bucketReserved to the other changes of a heavy account, which could use that share on every replica.
func (q *FairQueue) selectUrgentBucket(t *Ticket, now instant) *bucket {
	owner, urgent, reserved := t.owner.paced, q.getBucket(t.request.AccountKey, bucketUrgent), q.getBucket(t.request.AccountKey, bucketReserved)
	switch {
	case owner.hasFrequentAttempts():
		return q.getBucket(t.request.AccountKey, bucketFrequent)
	case (t.request.IsRevocation || !owner.isHeavy(now)) && urgent.getDelay(owner, now) > max(reserved.getDelay(owner, now), 0):
		return reserved
	default:
		return urgent
	}
}

// placeTicket admits a ticket, refuses it, or adds it to the queue of its bucket.
func (q *FairQueue) placeTicket(t *Ticket, now instant) {
	request, owner := &t.request, t.owner
	isFlooding := q.isAccountFlooding(request.AccountKey, owner, now)
	t.cost = max(getPacedCost(request.AccountKey, request.Estimate, isFlooding), *owner.getMeanCost(request.IsBulk))
	if !isFlooding && t.cost <= LargeCost && owner.isLight(owner.activeSmallCost+t.cost, now) {
		t.reserve(nil)
		t.decide(ticketAdmitted)
		return
	}
	paced, b := owner.getPaced(), q.getBucket(request.AccountKey, selectBucketKind(t.cost, isFlooding))
	isOpen := func() bool { return b.waiting.Len() == 0 && b.getDelay(paced, now) <= 0 && b.hasWindow(t.cost) }
	if t.isUrgent && !isOpen() {
		b, t.cost = q.selectUrgentBucket(t, now), min(t.cost, minStallCost)
	}
	if !isOpen() && q.detectFlooding(t, b, isFlooding, now) {
		q.placeTicket(t, now)
		return
	}
	ownDelay := paced.pendingCosts[b.kind]
	if q.isPaced(request.AccountKey, isFlooding, now) {
		ownDelay *= b.getSlowdown(t.cost, q.flooding.count(now))
	}
	if !isOpen() && (request.MustNotWait || b.getDelay(paced, now) > queueTimeout || b.waiting.Len() > 0 && ownDelay > queueTimeout) {
		t.refuse()
		return
	}
	if b.kind.isUrgent() {
		paced.urgentCount++
	}
	q.sequence++
	paced.finishTags[b.kind] = max(paced.finishTags[b.kind], b.virtualTime)
	t.startTag, t.sequence, t.state, t.queueTime = paced.finishTags[b.kind], q.sequence, ticketWaiting, now
	t.reserve(b)
	b.waiting.Set(t)
	q.dispatchTickets(b, now)
}

// reserve counts the ticket toward its account until withdrawTicket.
func (t *Ticket) reserve(b *bucket) {
	t.bucket = b
	t.addToAccount(1)
}

func (t *Ticket) addToAccount(sign int) {
	cost := time.Duration(sign) * t.cost
	t.owner.activeCount += sign
	if t.cost <= LargeCost {
		t.owner.activeSmallCost += cost
	}
	if t.bucket != nil {
		t.owner.paced.pendingCosts[t.bucket.kind] += cost
		t.owner.paced.finishTags[t.bucket.kind] += cost
	}
}

func (t *Ticket) refuse() {
	t.owner.refusalCount++
	t.decide(ticketRefused)
}

func (t *Ticket) decide(state ticketState) {
	if t.state = state; t.decided != nil {
		close(t.decided)
	}
}

// dispatchTickets admits waiting tickets while the bucket is open, and then sets its timer.
func (q *FairQueue) dispatchTickets(b *bucket, now instant) {
	for b.waiting.Len() > 0 {
		t, _ := b.waiting.Min()
		if b.kind <= bucketLarge && q.isAccountFlooding(t.request.AccountKey, t.owner, now) { // It began to flood while it waited.
			b.waiting.PopMin()
			t.addToAccount(-1)
			q.placeTicket(t, now)
			continue
		}
		if q.exceedsBatchShare(t, now) {
			q.refuseWaitingTicket(t, now)
			return
		}
		if delay := b.getDelay(t.owner.paced, now); delay > 0 {
			q.setTimer(b, delay)
			return
		}
		if !b.hasWindow(t.cost) {
			return
		}
		b.waiting.PopMin()
		b.virtualTime, b.activeCost = max(b.virtualTime, t.startTag), b.activeCost+t.cost
		paced := t.owner.paced
		paced.waits.addDelay((now-t.queueTime)*waitSlowdown, 0, 2*rateWindow, now)
		if b.kind.isUrgent() { // Its charge goes to the tag and the share of another bucket.
			paced.activeUrgentCount++
			paced.finishTags[b.kind] += t.cost
			for kind := max(b.kind, bucketReserved); kind <= bucketFrequent; kind++ {
				q.getBucket(t.request.AccountKey, kind).consumeShare(t.cost, q.flooding.count(now), now)
			}
		}
		t.decide(ticketAdmitted)
	}
}

func (q *FairQueue) setTimer(b *bucket, delay time.Duration) {
	if b.timer != nil {
		b.timer.Reset(delay)
		return
	}
	b.timer = time.AfterFunc(delay, func() {
		now := q.lock()
		defer q.mutex.Unlock()
		q.dispatchTickets(b, now)
	})
}

// endWait refuses a ticket unless it has been decided.
func (q *FairQueue) endWait(t *Ticket) {
	now := q.lock()
	defer q.mutex.Unlock()
	if t.state == ticketWaiting { // After a pause of the process, the bucket's timer may be overdue.
		q.dispatchTickets(t.bucket, now)
	}
	switch t.state {
	case ticketBlocked:
		t.owner.paced.blocked = slices.DeleteFunc(t.owner.paced.blocked, func(other *Ticket) bool { return other == t })
		t.refuse()
	case ticketWaiting:
		q.refuseWaitingTicket(t, now)
	case ticketAdmitted, ticketRefused:
	}
}

// refuseWaitingTicket also dispatches the other tickets of the bucket.
func (q *FairQueue) refuseWaitingTicket(t *Ticket, now instant) {
	t.bucket.waiting.Delete(t)
	t.refuse()
	q.withdrawTicket(t, now)
}

// withdrawTicket undoes reserve, and lets the tickets proceed that waited for t.
func (q *FairQueue) withdrawTicket(t *Ticket, now instant) {
	t.addToAccount(-1)
	if t.bucket != nil {
		q.dispatchTickets(t.bucket, now)
		if t.bucket.inferior != nil {
			q.dispatchTickets(t.bucket.inferior, now)
		}
	}
	for paced := t.owner.paced; paced != nil && len(paced.blocked) > 0 && t.owner.activeCount < maxActiveCount; {
		next := paced.blocked[0]
		paced.blocked = paced.blocked[1:]
		q.placeTicket(next, now)
	}
}
