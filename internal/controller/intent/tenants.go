package intent

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

var tenantKind = &recordKind[Tenant]{
	name:        "tenant",
	codec:       record.TenantCodec,
	formatValue: formatTenantValue,
	identify: func(_ *State, tenant *Tenant) recordIdentity {
		return recordIdentity{id: tenant.ID, version: tenant.Version, tenantID: tenant.ID, name: tenant.Name}
	},
	captureRecords: func(s *State) iter.Seq[*Tenant] {
		tenants := mapTenants(s, func(tenants []*Tenant, tenant *tenantIndex) []*Tenant { return append(tenants, tenant.Tenant) })
		return collection.SortLater(tenants, func(tenant *Tenant) uint64 { return tenant.ID })
	},
	isConsistent: func(s *State, tenant *Tenant) bool {
		return s.tenantsByID[tenant.ID] == nil && s.tenantsByName.Find(tenant.Name) == nil
	},
	updateIndexes: (*State).replaceTenant,
}

func init() {
	type t = *transaction
	defineOperations(tenantKind, map[string]operationDescriptor{
		apitypes.OperationTenantCreate: {
			level: Level1, effect: effectCreate, execute: t.createTenant, validate: validateTenantCreation, estimateCost: countOwnItems,
			role: apitypes.RoleOrchestrator, required: fieldTenant, optional: fieldNetworks | fieldQuota,
		},
		apitypes.OperationTenantUpdate: {
			level: Level1, effect: effectUpdate, execute: t.updateTenant, estimateCost: countOwnItems,
			role: apitypes.RoleOrchestrator, required: fieldTenant | fieldQuota, optional: fieldUpdateFields,
		},
		apitypes.OperationTenantCheck: {
			level: Level1, effect: effectNone, execute: t.checkTenant, estimateCost: countOwnItems, role: apitypes.RoleTenant, required: fieldTenant,
		},
		apitypes.OperationTenantDelete: {
			level: Level1, effect: effectDelete, execute: t.deleteTenant, estimateCost: countTenantRecords,
			role: apitypes.RoleOrchestrator, required: fieldTenant,
		},
	})
}

func (t *transaction) createTenant(operation *apitypes.Operation) *Error {
	tenant := &Tenant{ID: t.allocateID(), Version: t.version, Name: operation.Tenant, CreatedVersion: t.zeroAtLevel1(t.version)}
	if operation.Quota != nil {
		tenant.Quota = *operation.Quota
	}
	if err := cmp.Or(syntax.ValidateName("tenant", tenant.Name), validateQuota(tenant.Quota)); err != nil {
		return err
	}
	if _, exists := t.tenantsByName.Get(tenant.Name); exists {
		return syntax.NewAlreadyExistsError("tenant", "tenant", tenant.Name)
	}
	if err := t.checkPreconditions(operation, "tenant", tenant.Name, 0, 0); err != nil {
		return err
	}
	if err := t.checkNetworksOfDeletedTenants(); err != nil {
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

func (t *transaction) checkTenant(operation *apitypes.Operation) *Error {
	return tenantKind.checkPreconditions(t, operation, t.tenant.Tenant)
}

func (t *transaction) updateTenant(operation *apitypes.Operation) *Error {
	quota, err := selectUpdatedFields(t, operation, t.tenant.Quota, operation.Quota)
	if err != nil {
		return err
	}
	if err := cmp.Or(t.checkTenant(operation), validateQuota(*quota)); err != nil {
		return err
	}
	next := *t.tenant.Tenant
	next.Quota = *quota
	tenantKind.write(t, t.tenant.Tenant, &next)
	return nil
}

func (t *transaction) deleteTenant(operation *apitypes.Operation) *Error {
	if err := t.checkTenant(operation); err != nil {
		return err
	}
	t.deleteOrphanedRules()
	t.releaseOwnedPublicIPs()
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
