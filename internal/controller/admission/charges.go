package admission

import (
	"cmp"
	"time"
)

// contentionPeriod is the time after a light account's transaction during which other transactions are paced.
const contentionPeriod = 2 * time.Second

// A Charge is the counted work of one request.
type Charge struct {
	AccountKey
	Cost time.Duration
	// IsBulk means that the request was known to be large, so its cost does not predict that of the account's small ones.
	IsBulk bool

	// The remaining fields are for a transaction.

	// FloodingCost, unless it is 0, replaces Cost while the tenant floods.
	FloodingCost time.Duration
	// ApplierCost is the part of Cost for which all other changes waited.
	ApplierCost time.Duration
}

// AddCharge needs no ticket: a replica also applies what other replicas admitted. It reports whether the cost counts against the
// share of a bucket.
func (q *FairQueue) AddCharge(charge Charge) (isPaced bool) {
	now := q.lock()
	defer q.mutex.Unlock()
	key := charge.AccountKey
	owner, isFlooding := q.getAccount(key, now)
	if key.Origin == OriginTenant && charge.ApplierCost > minStallCost {
		isFlooding = q.recordStall(key.Tenant, owner.getPaced(), charge.ApplierCost, now) || isFlooding
	}
	if isFlooding {
		charge.Cost = cmp.Or(charge.FloodingCost, charge.Cost)
	}
	q.addUsage(key, owner, charge.Cost, now)
	cost, mean := getPacedCost(key, charge.Cost, isFlooding), owner.getMeanCost(charge.IsBulk)
	wasSmall := *mean <= LargeCost
	*mean += (cost - *mean) / meanCostWeight

	isLight := !isFlooding && cost <= LargeCost && owner.isLight(cost, now)
	if cost <= LargeCost || !charge.IsBulk {
		owner.smallLoad.addDelay(cost*lightSlowdown, 0, 2*rateWindow, now)
	}
	if isLight {
		if key.Class == ClassWrite {
			q.lastLightWriteTime = now
		}
		return false
	}
	paced, b := owner.getPaced(), q.getBucket(key, selectBucketKind(cost, isFlooding))
	if paced.pendingCosts[b.kind] == 0 {
		paced.finishTags[b.kind] = max(paced.finishTags[b.kind], b.virtualTime)
	}
	paced.finishTags[b.kind] += cost
	if !q.isPaced(key, isFlooding, now) {
		return false
	}
	if b.kind == bucketSmall && !key.Origin.IsOperator() { // Beyond the light share, each request counts in full.
		cost = charge.Cost
	}
	b.consumeShare(cost, q.flooding.count(now), now)
	if b.kind == bucketFloodingSmall && key.Class == ClassWrite {
		q.batchShare.addDelay(cost*b.getSlowdown(cost, q.flooding.count(now)), tenantBurst, maxStallPause, now)
	}
	// An urgent request, or a large one among many small ones, was admitted by the share of small requests.
	if small := selectBucketKind(0, isFlooding); !charge.IsBulk && small != b.kind && (wasSmall || isFlooding && key.Class == ClassWrite) {
		q.getBucket(key, small).consumeShare(min(cost, minStallCost), q.flooding.count(now), now)
	}
	q.recordLoad(key, paced, cost, isFlooding, now)
	return true
}

// isPaced lets a bulk load use the whole applier while no light account needs it.
func (q *FairQueue) isPaced(key AccountKey, isFlooding bool, now instant) bool {
	return key.Class == ClassRead || isFlooding || now-q.lastLightWriteTime < contentionPeriod
}

func (q *FairQueue) addUsage(key AccountKey, owner *account, cost time.Duration, now instant) {
	const pruneInterval = 256 // Of additions.
	q.totalCosts[key.Class] += cost
	if owner.usage += cost; owner.usage >= minBusyUsage && q.busiestAccounts[key] != owner {
		if q.busiestAccounts[key] = owner; len(q.busiestAccounts)%pruneInterval == 0 {
			q.pruneBusiestAccounts(now)
		}
	}
}

// ResetTenant discards the charges and the flooding of a former tenant with the same name.
func (q *FairQueue) ResetTenant(tenant string) {
	now := q.lock()
	defer q.mutex.Unlock()
	delete(q.flooding.endTimes, tenant)
	for class := range classCount {
		for origin := range originCount {
			owner := q.accounts.find(AccountKey{tenant, class, origin})
			if owner == nil {
				continue
			}
			*owner = account{updateTime: now, activeCount: owner.activeCount, activeSmallCost: owner.activeSmallCost, paced: owner.paced}
			if paced := owner.paced; paced != nil {
				*paced = pacedAccount{
					finishTags: paced.pendingCosts, pendingCosts: paced.pendingCosts, activeUrgentCount: paced.activeUrgentCount, blocked: paced.blocked,
				}
			}
		}
	}
}
