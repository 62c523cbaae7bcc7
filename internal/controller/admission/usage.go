package admission

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"
)

// Usage holds the averages of one tenant over about the last minute.
type Usage struct {
	Tenant string
	// Shares is the cost per unit of time, by Class. 1 is one core.
	Shares            [classCount]float64
	RefusalsPerSecond float64
}

// GetWriteShare returns the share of all work on transactions.
func (u Usage) GetWriteShare() float64 { return u.Shares[ClassWrite] + u.Shares[ClassPreparation] }

func (u Usage) getTotalShare() float64 { return u.GetWriteShare() + u.Shares[ClassRead] }

type accountUsage struct {
	tenant                   string
	class                    Class
	share, refusalsPerSecond float64
}

// MinBusyShare is the share of a core above which ListBusiestUsage includes an account.
const MinBusyShare = 0.001

const minBusyUsage = time.Duration(MinBusyShare * float64(usageTimeConstant))

// ListTopUsage returns at most limit tenants, in descending order of their total share. limit must be positive.
func (q *FairQueue) ListTopUsage(limit int) []Usage {
	const accountsPerLock = 1024 // The applier's charges wait for the lock.
	var accounts []accountUsage
	isListed := map[*account]bool{}
	now := q.lock()
	for key, owner := range q.accounts.iterate() {
		if !isListed[owner] {
			accounts, isListed[owner] = appendUsage(accounts, key, owner, now), true
		}
		if len(isListed)%accountsPerLock == 0 {
			q.mutex.Unlock()
			runtime.Gosched()
			now = q.lock()
		}
	}
	q.mutex.Unlock()
	return selectTopUsage(accounts, limit)
}

// ListBusiestUsage is ListTopUsage for the accounts above MinBusyShare. Its time does not depend on the number of tenants.
func (q *FairQueue) ListBusiestUsage(limit int) []Usage {
	var accounts []accountUsage
	now := q.lock()
	q.pruneBusiestAccounts(now)
	for key, owner := range q.busiestAccounts {
		accounts = appendUsage(accounts, key, owner, now)
	}
	q.mutex.Unlock()
	return selectTopUsage(accounts, limit)
}

func (q *FairQueue) pruneBusiestAccounts(now instant) {
	maps.DeleteFunc(q.busiestAccounts, func(_ AccountKey, owner *account) bool {
		return float64(owner.usage)*getDecayFactor(now-owner.updateTime, usageTimeConstant) < float64(minBusyUsage)
	})
}

func appendUsage(accounts []accountUsage, key AccountKey, owner *account, now instant) []accountUsage {
	if key.Origin == OriginNotices {
		return accounts
	}
	perSecond := getDecayFactor(now-owner.updateTime, usageTimeConstant) / usageTimeConstant.Seconds()
	return append(accounts, accountUsage{key.Tenant, key.Class, owner.usage.Seconds() * perSecond, owner.refusalCount * perSecond})
}

func selectTopUsage(accounts []accountUsage, limit int) []Usage {
	usages, indexes := make([]Usage, 0, len(accounts)), make(map[string]int, len(accounts))
	for _, account := range accounts {
		index, exists := indexes[account.tenant]
		if !exists {
			index, indexes[account.tenant], usages = len(usages), len(usages), append(usages, Usage{Tenant: account.tenant})
		}
		usages[index].Shares[account.class] += account.share
		usages[index].RefusalsPerSecond += account.refusalsPerSecond
	}
	compareUsages := func(a, b Usage) int {
		return cmp.Or(cmp.Compare(b.getTotalShare(), a.getTotalShare()), cmp.Compare(a.Tenant, b.Tenant))
	}
	var top []Usage // Sorting all of a region's tenants would take most of the request.
	for _, usage := range usages {
		if len(top) < limit || usage.getTotalShare() >= top[limit-1].getTotalShare() {
			index, _ := slices.BinarySearchFunc(top, usage, compareUsages)
			top = slices.Insert(top, index, usage)[:min(limit, len(top)+1)]
		}
	}
	return top
}

// GetTotalCost returns the sum of all charges of a class.
func (q *FairQueue) GetTotalCost(class Class) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totalCosts[class]
}
