package admission

import (
	"cmp"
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

// ListTopUsage returns at most limit tenants, in descending order of their total share. limit must be positive.
func (t *Throttle) ListTopUsage(limit int) []Usage {
	var accounts []accountUsage
	t.visitAccounts(func(owner *account, now time.Time) {
		if !owner.key.IsForNotices {
			perSecond := getDecayFactor(now.Sub(owner.updateTime), usageTimeConstant) / usageTimeConstant.Seconds()
			accounts = append(accounts, accountUsage{owner.key.Tenant, owner.key.Class, owner.usage.Seconds() * perSecond, owner.refusalCount * perSecond})
		}
	})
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
	var top []Usage // Sorting all of a region's tenants would take most of a scrape.
	for _, usage := range usages {
		if len(top) < limit || usage.getTotalShare() >= top[limit-1].getTotalShare() {
			index, _ := slices.BinarySearchFunc(top, usage, compareUsages)
			top = slices.Insert(top, index, usage)[:min(limit, len(top)+1)]
		}
	}
	return top
}

// visitAccounts calls visit with the mutex held. It releases that regularly, because the applier's charges wait for it.
func (t *Throttle) visitAccounts(visit func(owner *account, now time.Time)) {
	const accountsPerLock = 1024
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, visitCount := time.Now(), 0
	for _, owner := range t.accounts {
		visit(owner, now)
		if visitCount++; visitCount%accountsPerLock == 0 {
			t.mutex.Unlock()
			runtime.Gosched()
			t.mutex.Lock()
			now = time.Now()
		}
	}
}

func (t *Throttle) deleteIdleAccounts() {
	t.visitAccounts(func(owner *account, now time.Time) {
		if owner.applyDecay(now); owner.usage < minUsage && owner.activeCount == 0 && len(owner.waitingTickets) == 0 {
			delete(t.accounts, owner.key)
		}
	})
}

// GetTotalCost returns the sum of all charges of a class.
func (t *Throttle) GetTotalCost(class Class) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totalCosts[class]
}
