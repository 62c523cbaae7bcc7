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

// ListTopUsage returns at most limit tenants, in descending order of their total share.
func (t *Throttle) ListTopUsage(limit int) []Usage {
	usageByTenant := map[string]Usage{}
	t.visitAccounts(func(owner *account, now time.Time) {
		if owner.key.IsForNotices {
			return
		}
		owner.applyDecay(now)
		usage := usageByTenant[owner.key.Tenant]
		usage.Tenant = owner.key.Tenant
		usage.Shares[owner.key.Class] += owner.usage.Seconds() / usageTimeConstant.Seconds()
		usage.RefusalsPerSecond += owner.refusalCount / usageTimeConstant.Seconds()
		usageByTenant[usage.Tenant] = usage
	})
	sorted := slices.SortedFunc(maps.Values(usageByTenant), func(a, b Usage) int {
		return cmp.Or(cmp.Compare(b.getTotalShare(), a.getTotalShare()), cmp.Compare(a.Tenant, b.Tenant))
	})
	return sorted[:min(limit, len(sorted))]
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
