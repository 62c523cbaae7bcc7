package admission

import (
	"math"
	"time"
)

// A Class is a resource that has a fair queue. A tenant has one account per class, so its reads never delay its changes.
type Class uint8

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

// An Origin separates the accounts of one tenant, so that none can delay another.
type Origin uint8

const (
	// OriginTenant is the work of the tenant's own tokens.
	OriginTenant Origin = iota
	// OriginAdministrator is the work of administrators on the tenant.
	OriginAdministrator
	// OriginReadOnly is the work of read-only tokens on the tenant.
	OriginReadOnly
	// OriginNotices is the work that other tenants' peering requests cause in the tenant's watches. It never makes the tenant flood.
	OriginNotices
	originCount
)

// IsOperator reports whether the work is that of an administrator or of a read-only token.
func (o Origin) IsOperator() bool { return o == OriginAdministrator || o == OriginReadOnly }

// An AccountKey identifies the account that pays for work.
type AccountKey struct {
	Tenant string
	Class  Class
	Origin Origin
}

// Costs are counted work in units of nominal CPU time. Measured time would charge a tenant for a pause of the
// garbage collector or of the machine.
const (
	// freeCost is the part of each request's cost that an ordinary change takes. RateLimiter and Scheduler bound that part.
	freeCost = 40 * time.Microsecond
	// minRequestCost is the least that a tenant's HTTP request counts, so that 1,000 a second are not light.
	minRequestCost = 5 * time.Microsecond
	// LargeCost separates small requests from large ones.
	LargeCost = 2 * time.Millisecond

	// An account is light while its small requests take under 1/lightSlowdown of a core, on average over rateWindow.
	lightSlowdown = 200
	rateWindow    = 2 * time.Second

	usageTimeConstant = time.Minute
	// meanCostWeight is the inverse of the weight that the latest request has in a mean cost.
	meanCostWeight = 4
)

// An instant is a time since the first use of a FairQueue. Unlike a time.Time, it is no work for the garbage collector.
type instant = time.Duration

// A meter is a leaky bucket: the instant at which the costs so far are within a share of time.
type meter instant

// addDelay credits no time that has passed unused, except for burst. It keeps the meter within maxDelay of now.
func (m *meter) addDelay(delay, burst, maxDelay time.Duration, now instant) {
	*m = meter(min(max(instant(*m), now-burst)+delay, now+maxDelay))
}

func (m meter) getDelay(now instant) time.Duration { return instant(m) - now }

type account struct {
	updateTime instant
	// usage is the sum of all costs. It and refusalCount decay with usageTimeConstant.
	usage        time.Duration
	refusalCount float64
	// smallLoad meters the small requests against the share of a light account.
	smallLoad meter
	// meanCosts corrects estimates that are too low. Index 1 is for bulk requests, whose cost says nothing about the others.
	meanCosts [2]time.Duration
	// activeSmallCost is the predicted cost of the small ones among the activeCount requests that are waiting or in progress.
	activeCount     int
	activeSmallCost time.Duration
	// paced is nil until the account needs a queue. Most never do.
	paced *pacedAccount
}

type pacedAccount struct {
	// finishTags holds, for each bucket, the virtual time at which the account's work ends. They include pendingCosts, the predictions
	// of the tickets that have not been released.
	finishTags, pendingCosts [bucketKindCount]time.Duration
	// These meter the paced requests, their waits, and the stalls of the applier.
	load, waits, stalls meter
	// These count the attempts to send an urgent request, and those that entered an urgent bucket. Both decay with rateWindow.
	urgentAttemptCount, urgentCount float64
	// urgentStartTime ends the suspension of urgent requests that follows a stall during one of them.
	urgentStartTime   instant
	activeUrgentCount int
	// blocked holds the tickets beyond maxActiveCount, in the order of their arrival.
	blocked []*Ticket
}

// isHeavy reports whether the paced requests alone exceed the share of a light account.
func (a *pacedAccount) isHeavy(now instant) bool { return a.load.getDelay(now) > rateWindow }

// hasFrequentAttempts reports whether the account attempts more than one urgent request in urgentInterval.
func (a *pacedAccount) hasFrequentAttempts() bool { return a.urgentAttemptCount > maxUrgentCount }

func (a *account) getPaced() *pacedAccount {
	if a.paced == nil {
		a.paced = new(pacedAccount)
	}
	return a.paced
}

// getDecayFactor returns the fraction of an exponentially decaying value that remains after elapsed.
func getDecayFactor(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(timeConstant))
}

func (a *account) applyDecay(isFlooding bool, now instant) {
	elapsed := now - a.updateTime
	decay := getDecayFactor(elapsed, usageTimeConstant)
	a.usage, a.refusalCount, a.updateTime = time.Duration(float64(a.usage)*decay), a.refusalCount*decay, now
	if paced := a.paced; paced != nil && paced.urgentAttemptCount > 0 {
		urgentDecay := getDecayFactor(elapsed, rateWindow)
		paced.urgentAttemptCount, paced.urgentCount = paced.urgentAttemptCount*urgentDecay, paced.urgentCount*urgentDecay
	}
	if a.meanCosts == [2]time.Duration{} {
		return
	}
	if !isFlooding { // Neither refusals nor waiting make a flooding account's requests cheaper.
		decay = getDecayFactor(elapsed, rateWindow)
	}
	for index, cost := range a.meanCosts {
		a.meanCosts[index] = time.Duration(float64(cost) * decay)
	}
}

func (a *account) getMeanCost(isBulk bool) *time.Duration {
	if isBulk {
		return &a.meanCosts[1]
	}
	return &a.meanCosts[0]
}

// isLight reports whether a further small cost leaves the account light.
func (a *account) isLight(cost time.Duration, now instant) bool {
	return max(a.smallLoad.getDelay(now), 0)+cost*lightSlowdown <= rateWindow
}

// getPacedCost returns the part of one request's cost that counts. No request of a flooding tenant is free.
func getPacedCost(key AccountKey, cost time.Duration, isFlooding bool) time.Duration {
	switch {
	case isFlooding:
		return max(cost, freeCost)
	case key.Origin == OriginTenant && key.Class != ClassWrite:
		return max(cost-freeCost, minRequestCost)
	default:
		return max(cost-freeCost, 0)
	}
}
