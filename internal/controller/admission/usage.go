package admission

import (
	"cmp"
	"maps"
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
	for _, owner := range t.copyAccounts() {
		if owner.key.IsForNotices {
			continue
		}
		owner.applyDecay(time.Now())
		usage := usageByTenant[owner.key.Tenant]
		usage.Tenant = owner.key.Tenant
		usage.Shares[owner.key.Class] += owner.usage.Seconds() / usageTimeConstant.Seconds()
		usage.RefusalsPerSecond += owner.refusalCount / usageTimeConstant.Seconds()
		usageByTenant[usage.Tenant] = usage
	}
	sorted := slices.SortedFunc(maps.Values(usageByTenant), func(a, b Usage) int {
		return cmp.Or(cmp.Compare(b.getTotalShare(), a.getTotalShare()), cmp.Compare(a.Tenant, b.Tenant))
	})
	return sorted[:min(limit, len(sorted))]
}

func (t *Throttle) copyAccounts() []account {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	copies := make([]account, 0, len(t.accounts))
	for _, owner := range t.accounts {
		copies = append(copies, *owner)
	}
	return copies
}

// GetTotalCost returns the sum of all charges of a class.
func (t *Throttle) GetTotalCost(class Class) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.totalCosts[class]
}
