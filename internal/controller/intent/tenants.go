package intent

import (
	"cmp"
	"fmt"
	"math"

	"norvale.example/fabric/client"
)

func (t *transaction) createTenant(operation *client.Operation) *Error {
	tenant := &Tenant{ID: t.allocateID(), Version: t.version, Name: operation.Tenant}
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
	writeRecord(t, (*State).replaceTenant, nil, tenant)
	t.tenant = t.tenantsByID[tenant.ID]
	for index := range operation.Networks {
		if err := t.addNetwork(fmt.Sprintf("networks[%d]", index), &operation.Networks[index]); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) checkTenant(operation *client.Operation) *Error {
	return checkPreconditions(operation, "tenant", t.tenant.Name, t.tenant.ID, t.tenant.Version)
}

func (t *transaction) updateTenant(operation *client.Operation) *Error {
	if err := cmp.Or(t.checkTenant(operation), validateQuota(*operation.Quota)); err != nil {
		return err
	}
	next := *t.tenant.Tenant
	next.Quota = *operation.Quota
	writeRecord(t, (*State).replaceTenant, t.tenant.Tenant, &next)
	return nil
}

func (t *transaction) deleteTenant(operation *client.Operation) *Error {
	if err := t.checkTenant(operation); err != nil {
		return err
	}
	for _, port := range t.tenant.ports.Values() {
		t.writePort(port, nil)
	}
	for _, network := range t.tenant.networks.Values() {
		t.removeNetwork(network)
	}
	for _, token := range t.tenant.tokens.Values() {
		writeRecord(t, (*State).replaceToken, token, nil)
	}
	writeRecord(t, (*State).replaceTenant, t.tenant.Tenant, nil)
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

type quotaUsage struct {
	resource     string
	count, limit int
}

// getActorUsage returns nil unless the actor is a tenant: quotas do not limit administrators.
func (t *transaction) getActorUsage() []quotaUsage {
	if !t.actor.isTenant() {
		return nil
	}
	tenant := t.tenantsByID[t.actor.TenantID]
	quota := tenant.getEffectiveQuota()
	return []quotaUsage{
		{"networks", tenant.networks.Len(), quota.MaxNetworks},
		{"ports", tenant.ports.Len(), quota.MaxPorts},
		{"rules", tenant.rules.Len(), quota.MaxRules},
		{"peerings", tenant.initiatedPeeringCount, quota.MaxPeerings},
	}
}

// checkQuota rejects only growth, so a tenant above a lowered quota can still edit and delete.
func (t *transaction) checkQuota(previousUsage []quotaUsage) *Error {
	for index, usage := range t.getActorUsage() {
		if usage.count > usage.limit && usage.count > previousUsage[index].count {
			return newError(CodeQuotaExceeded, "", "tenant %q would have %d %s, but its quota max_%s is %d",
				t.actor.TenantName, usage.count, usage.resource, usage.resource, usage.limit)
		}
	}
	return nil
}
