package admission

import (
	"math"
	"time"
)

// A Class is a kind of work. A tenant has one account per class, so its reads never delay its changes.
type Class int

const (
	// ClassWrite is the work for which other tenants' changes wait: that of the applier and of shared switches.
	ClassWrite Class = iota
	// ClassRead is the work of the handlers that read the state.
	ClassRead
	// ClassPreparation is the work on a transaction that runs in parallel with the applier, such as decoding its body.
	ClassPreparation
	classCount
)

func (c Class) String() string { return [classCount]string{"write", "read", "preparation"}[c] }

// An AccountKey identifies the account that pays for work.
type AccountKey struct {
	Tenant string
	Class  Class
	// IsTrusted selects the account of the operators' work on Tenant, so that the tenant's own requests cannot delay that work.
	IsTrusted bool
	// IsReadOnly selects the trusted account of read-only tokens, whose reads must not delay those of administrators.
	IsReadOnly bool
	// IsForNotices selects the account of the work that other tenants' peering requests cause in Tenant's watches. It never makes
	// Tenant flood, and uses the queues of flooding accounts while it is heavy.
	IsForNotices bool
}

// Costs are counted work in units of nominal CPU time. Measured time would charge a tenant for a pause of the
// garbage collector or of the machine.
const (
	// freeCost is the part of each request's cost that is not load. RateLimiter and Scheduler bound that part.
	freeCost = 40 * time.Microsecond
	// LargeCost separates small requests from large ones.
	LargeCost = 2 * time.Millisecond

	// An account is heavy above heavyLoad, which a steady 0.5% of one core reaches, and idle below idleLoad.
	heavyLoad         = 10 * time.Millisecond
	idleLoad          = time.Millisecond
	costTimeConstant  = 2 * time.Second
	usageTimeConstant = time.Minute
	// meanCostWeight is the inverse of the weight that the latest request has in account.meanCost.
	meanCostWeight = 4
)

type account struct {
	key        AccountKey
	updateTime time.Time
	// load is the sum and meanCost the moving average of the results of getLoadCost. Both decay with costTimeConstant.
	load, meanCost time.Duration
	// meanBulkCost replaces meanCost for bulk transactions, whose cost says nothing about the account's other requests.
	meanBulkCost time.Duration
	// usage is the sum of all costs. It and refusalCount decay with usageTimeConstant.
	usage        time.Duration
	refusalCount float64
	// requestCount decays with costTimeConstant.
	requestCount float64
	// stallCost is the part of usage that RecordApplierCost found in stalls.
	stallCost time.Duration
	// These decay with costTimeConstant. See tryAdmitExempt.
	exemptAttemptCount, exemptionCount float64
	// exemptionStartTime ends the suspension of exemptions that follows a stall during an exempt request.
	exemptionStartTime time.Time

	// activeCost is the predicted cost of the activeCount requests in progress.
	activeCount    int
	activeCost     time.Duration
	waitingTickets []*Ticket
	// activeExemptCount is a part of activeCount.
	activeExemptCount int
	// isFlooding is the tenant's state at updateTime. It is false for a trusted account. See also IsForNotices.
	isFlooding bool
}

func getExcessCost(cost time.Duration) time.Duration { return max(cost-freeCost, 0) }

// getDecayFactor returns the fraction of an exponentially decaying value that remains after elapsed.
func getDecayFactor(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

func (a *account) applyDecay(now time.Time) {
	elapsed := now.Sub(a.updateTime)
	costDecay, usageDecay := getDecayFactor(elapsed, costTimeConstant), getDecayFactor(elapsed, usageTimeConstant)
	a.load = time.Duration(float64(a.load) * costDecay)
	meanDecay := 1.0
	if a.isFlooding { // Neither refusals nor waiting make a request cheaper.
		meanDecay = usageDecay
	} else if len(a.waitingTickets) == 0 {
		meanDecay = costDecay
	}
	a.meanCost, a.meanBulkCost = time.Duration(float64(a.meanCost)*meanDecay), time.Duration(float64(a.meanBulkCost)*meanDecay)
	a.usage = time.Duration(float64(a.usage) * usageDecay)
	a.stallCost = time.Duration(float64(a.stallCost) * usageDecay)
	a.requestCount *= costDecay
	a.exemptAttemptCount *= costDecay
	a.exemptionCount *= costDecay
	a.refusalCount *= usageDecay
	a.updateTime = now
}

// getLoadCost returns the part of one request's cost that is paced. No request of a flooding account is free.
func (a *account) getLoadCost(cost time.Duration) time.Duration {
	if a.isFlooding {
		return max(cost, freeCost)
	}
	return getExcessCost(cost)
}

func (a *account) addCost(cost time.Duration, isBulk bool) {
	a.usage += cost
	a.load += a.getLoadCost(cost)
	mean := &a.meanCost
	if isBulk {
		mean = &a.meanBulkCost
	}
	*mean += (a.getLoadCost(cost) - *mean) / meanCostWeight
}

// predictCost corrects an estimate that is below what the account's recent requests cost.
func (a *account) predictCost(request Request) time.Duration {
	cost := max(a.getLoadCost(request.Estimate), a.meanCost)
	if request.IsBulk {
		return max(cost, a.meanBulkCost)
	}
	return cost
}
