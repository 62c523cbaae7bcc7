package intent

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client"
)

var tenantKind = &recordKind[Tenant]{
	name:     "tenant",
	section:  getSectionNumber("tenants"),
	getTable: func(s *State) *btree.Map[uint64, *Tenant] { return &s.tenants },
	identify: func(_ *State, tenant *Tenant) recordIdentity {
		return recordIdentity{tenant.ID, tenant.Version, tenant.ID, tenant.Name}
	},
	replace: (*State).replaceTenant,
	codec:   newRecordCodec(encodeTenant, decodeTenant),
	addToPolicy: func(_ *State, _ Actor, tenant *tenantIndex, policy *client.Policy) {
		policy.Tenant = formatTenant(tenant)
	},
}

func (t *transaction) createTenant(operation *client.Operation) *Error {
	tenant := &Tenant{ID: t.allocateID(), Version: t.version, Name: operation.Tenant, CreatedVersion: t.zeroAtLevel1(t.version)}
	if operation.Quota != nil {
		tenant.Quota = *operation.Quota
	}
	if err := cmp.Or(validateName("tenant", tenant.Name), validateQuota(tenant.Quota)); err != nil {
		return err
	}
	if _, exists := t.tenantsByName.Get(tenant.Name); exists {
		return newAlreadyExistsError("tenant", "tenant", tenant.Name)
	}
	if err := checkPreconditions(operation, "tenant", tenant.Name, 0, 0); err != nil {
		return err
	}
	tenantKind.write(t, nil, tenant)
	t.tenant = t.tenantsByID[tenant.ID]
	for index := range operation.Networks {
		if err := t.addNetwork(fmt.Sprintf("networks[%d]", index), &operation.Networks[index]); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) checkTenant(operation *client.Operation) *Error {
	return tenantKind.checkPreconditions(t, operation, t.tenant.Tenant)
}

func (t *transaction) updateTenant(operation *client.Operation) *Error {
	if err := cmp.Or(t.checkTenant(operation), validateQuota(*operation.Quota)); err != nil {
		return err
	}
	next := *t.tenant.Tenant
	next.Quota = *operation.Quota
	tenantKind.write(t, t.tenant.Tenant, &next)
	return nil
}

func (t *transaction) deleteTenant(operation *client.Operation) *Error {
	if err := t.checkTenant(operation); err != nil {
		return err
	}
	for _, kind := range slices.Backward(recordKinds) {
		kind.deleteOwned(t)
	}
	for _, network := range t.tenant.networks.Values() {
		t.removeNetwork(network)
	}
	t.awaitTenantVersions(t.version)
	tenantKind.write(t, t.tenant.Tenant, nil)
	return nil
}

func validateQuota(quota client.Quota) *Error {
	return cmp.Or(
		validateRange("quota.max_networks", quota.MaxNetworks, 0, math.MaxInt32),
		validateRange("quota.max_ports", quota.MaxPorts, 0, math.MaxInt32),
		validateRange("quota.max_rules", quota.MaxRules, 0, math.MaxInt32),
		validateRange("quota.max_peerings", quota.MaxPeerings, 0, math.MaxInt32),
		validateRange("quota.changes_per_second", quota.ChangesPerSecond, 0, math.MaxInt32),
	)
}

// getEffectiveQuota fills in the defaults, except that of ChangesPerSecond, which the API server configures.
func (t *Tenant) getEffectiveQuota() client.Quota {
	return client.Quota{
		MaxNetworks:      cmp.Or(t.Quota.MaxNetworks, 100),
		MaxPorts:         cmp.Or(t.Quota.MaxPorts, 20_000),
		MaxRules:         cmp.Or(t.Quota.MaxRules, 10_000),
		MaxPeerings:      cmp.Or(t.Quota.MaxPeerings, 1000),
		ChangesPerSecond: t.Quota.ChangesPerSecond,
	}
}

// getActorUsage returns the count of each of recordKinds, or nil unless the actor is a tenant: quotas do not limit
// administrators.
func (t *transaction) getActorUsage() []int {
	if !t.actor.isTenant() {
		return nil
	}
	return mapSlice(recordKinds, func(kind kindDescriptor) int {
		count, _ := kind.getQuotaUsage(t.tenantsByID[t.actor.TenantID])
		return count
	})
}

// checkQuota rejects only growth, so a tenant above a lowered quota can still edit and delete.
func (t *transaction) checkQuota(previousUsage []int) *Error {
	for index, previousCount := range previousUsage {
		kind := recordKinds[index]
		if count, limit := kind.getQuotaUsage(t.tenantsByID[t.actor.TenantID]); count > limit && count > previousCount {
			return newError(CodeQuotaExceeded, "", "tenant %q would have %d %ss, but its quota max_%ss is %d",
				t.actor.TenantName, count, kind.getName(), kind.getName(), limit)
		}
	}
	return nil
}
