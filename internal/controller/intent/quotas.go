package intent

import (
	"cmp"
	"math"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// getEffectiveQuota fills in the defaults, except that of ChangesPerSecond, which the API server configures, and
// that of MaxTableBytes. Below Level4 it omits those of later kinds, which a client could not write back.
func (s *State) getEffectiveQuota(tenant *Tenant) apitypes.Quota {
	quota := tenant.Quota
	for _, kind := range recordKinds {
		if s.HasLevel(Level4) || kind.getSectionNumber() <= lastLevel3Section {
			kind.setDefaultLimit(&quota)
		}
	}
	return quota
}

func hasLaterLimit(operation *apitypes.Operation) bool {
	if operation.Quota != nil {
		for _, limit := range record.ListLaterLimits(operation.Quota) {
			if limit != 0 {
				return true
			}
		}
	}
	return false
}

func validateQuota(quota apitypes.Quota) *Error {
	for name, limit := range record.ListLaterLimits(&quota) {
		if err := syntax.ValidateRange("quota."+name, limit, 0, math.MaxInt32); err != nil {
			return err
		}
	}
	return cmp.Or(
		syntax.ValidateRange("quota.max_networks", quota.MaxNetworks, 0, math.MaxInt32),
		syntax.ValidateRange("quota.max_ports", quota.MaxPorts, 0, math.MaxInt32),
		syntax.ValidateRange("quota.max_rules", quota.MaxRules, 0, math.MaxInt32),
		syntax.ValidateRange("quota.max_peerings", quota.MaxPeerings, 0, math.MaxInt32),
		syntax.ValidateRange("quota.max_table_bytes", quota.MaxTableBytes, 0, math.MaxInt32),
		syntax.ValidateRange("quota.changes_per_second", quota.ChangesPerSecond, 0, math.MaxInt32),
	)
}

// quotaUsage is what a tenant uses of its quotas.
type quotaUsage struct {
	counts    []int // Of each of recordKinds.
	tableSize int
}

// getActorUsage returns the zero value unless the actor is a tenant.
func (t *transaction) getActorUsage() quotaUsage {
	if !t.actor.IsTenant() {
		return quotaUsage{}
	}
	tenant := t.tenantsByID[t.actor.TenantID]
	counts := collection.MapSlice(recordKinds, func(kind kindDescriptor) int {
		count, _ := kind.getQuotaUsage(tenant)
		return count
	})
	return quotaUsage{counts, tenant.tableSize}
}

// checkQuota checks the final state of the transaction. Quotas do not limit administrators.
func (t *transaction) checkQuota(previousUsage quotaUsage) *Error {
	if !t.actor.IsTenant() {
		return nil
	}
	for index, previousCount := range previousUsage.counts {
		kind := recordKinds[index]
		count, limit := kind.getQuotaUsage(t.tenantsByID[t.actor.TenantID])
		if err := t.checkCount(kind.getName(), previousCount, count, limit); err != nil {
			return err
		}
	}
	return t.checkTableQuota(previousUsage.tableSize)
}

// checkCount rejects only growth, so a tenant above a lowered quota can still edit and delete.
func (t *transaction) checkCount(kind string, previousCount, count, limit int) *Error {
	if count > limit && count > previousCount {
		return syntax.NewError(CodeQuotaExceeded, "", "tenant %q would have %d %ss, but its quota max_%ss is %d",
			t.actor.TenantName, count, kind, kind, limit)
	}
	return nil
}

// checkPredictedQuota rejects, before any operation runs, a transaction that would exceed a quota if all its operations
// succeeded. It leaves to checkQuota the counts that names do not determine: peerings, and rules if a network is deleted.
func (t *transaction) checkPredictedQuota() *Error {
	if !t.actor.IsTenant() || !t.HasLevel(Level2) || len(t.command.Operations) == 1 {
		return nil
	}
	tenant := t.tenantsByID[t.actor.TenantID]
	deletesNetwork := false
	for index := range t.command.Operations {
		deletesNetwork = deletesNetwork || t.command.Operations[index].Type == apitypes.OperationNetworkDelete
	}
	err := cmp.Or(
		checkPredictedCount(t, networkKind, &tenant.networks, apitypes.OperationNetworkCreate, apitypes.OperationNetworkDelete),
		checkPredictedCount(t, portKind, &tenant.ports, apitypes.OperationPortCreate, apitypes.OperationPortDelete),
	)
	if err != nil || deletesNetwork {
		return err
	}
	return checkPredictedCount(t, ruleKind, &tenant.rules, apitypes.OperationRulePut, apitypes.OperationRuleDelete)
}

func checkPredictedCount[V any](t *transaction, kind kindDescriptor, byName nameTable[V], putType, deleteType string) *Error {
	previousCount, limit := kind.getQuotaUsage(t.tenantsByID[t.actor.TenantID])
	if previousCount+len(t.command.Operations) <= limit {
		return nil
	}
	willExist := map[string]bool{}
	for index := range t.command.Operations {
		operation := &t.command.Operations[index]
		if operation.Tenant == t.actor.TenantName && (operation.Type == putType || operation.Type == deleteType) {
			willExist[getResourceName(operation)] = operation.Type == putType
		}
	}
	t.addWork(workPerSortedItem, len(willExist))
	count := previousCount
	for name, isPut := range willExist {
		if _, exists := byName.Get(name); isPut && !exists {
			count++
		} else if !isPut && exists {
			count--
		}
	}
	return t.checkCount(kind.getName(), previousCount, count, limit)
}
