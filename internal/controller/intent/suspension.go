package intent

import (
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A suspended port has the table entry of a disabled one, so a switch of any release enforces a suspension on every path.

func init() {
	defineOperations(portKind, map[string]operationDescriptor{
		apitypes.OperationPortSuspend: {
			level: Level4, effect: effectRevoke, execute: editPort(setPortSuspension), estimateCost: countOwnItems, required: resourceFields,
		},
		apitypes.OperationPortResume: {
			level: Level4, effect: effectUpdate, execute: editPort(setPortSuspension), estimateCost: countOwnItems, required: resourceFields,
		},
	})
	onTenant := operationDescriptor{
		level: Level4, effect: effectUpdate, execute: (*transaction).setTenantSuspension, estimateCost: countTenantRecords, required: fieldTenant,
	}
	defineOperations(tenantKind, map[string]operationDescriptor{apitypes.OperationTenantSuspend: onTenant, apitypes.OperationTenantResume: onTenant})
	defineNestedField("port.suspended", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.Suspended })
	defineNestedField("port.tenant_suspended", Level4, func(o *apitypes.Operation) bool { return o.Port != nil && o.Port.TenantSuspended })
}

// IsPortSuspended reports whether an administrator has suspended port or its tenant.
func (s *State) IsPortSuspended(port *Port) bool {
	return port.IsSuspended || s.networksByID[port.NetworkID].tenant.IsSuspended
}

// IsPortBlocked reports whether port is disabled or suspended.
func (s *State) IsPortBlocked(port *Port) bool { return port.Disabled || s.IsPortSuspended(port) }

func setPortSuspension(_ *transaction, operation *apitypes.Operation, port *Port) *Error {
	port.IsSuspended = operation.Type == apitypes.OperationPortSuspend
	return nil
}

// setTenantSuspension writes no port. A repetition affects the same hosts, so it is enforced only when the first one is.
func (t *transaction) setTenantSuspension(operation *apitypes.Operation) *Error {
	if err := t.checkTenant(operation); err != nil {
		return err
	}
	next := *t.tenant.Tenant
	next.IsSuspended = operation.Type == apitypes.OperationTenantSuspend
	tenantKind.write(t, t.tenant.Tenant, &next)
	t.addWork(workPerAddress, t.tenant.ports.Len())
	for port := range t.tenant.ports.Iterate {
		t.markPortChanged(port.NetworkID, port.ID)
		t.markPortMappingsChanged(port)
	}
	// A host that lacks the deletion of a port still forwards for it.
	t.awaitTenantVersions(t.version)
	return nil
}

// checkSuspensionsKept takes the writes of the current operation. Only an administrator may delete what is suspended, or free
// its addresses for another port.
func (t *transaction) checkSuspensionsKept(writes []recordWrite) *Error {
	if t.tenant == nil || t.actor.Role == apitypes.RoleAdministrator {
		return nil
	}
	for _, write := range writes {
		if write.id == t.tenant.ID && write.next.(*Tenant) == nil && t.tenant.IsSuspended {
			return syntax.NewError(CodeForbidden, "tenant", "tenant %q is suspended, so only an administrator may delete it", t.tenant.Name)
		}
		previous, _ := write.previous.(*Port)
		if previous == nil || !previous.IsSuspended && !t.tenant.IsSuspended {
			continue
		}
		if next := write.next.(*Port); next == nil || next.MAC != previous.MAC || !slices.Equal(next.Addresses, previous.Addresses) ||
			next.Outside.OneToOne != previous.Outside.OneToOne {
			return syntax.NewError(CodeForbidden, "name",
				"port %q is suspended, so only an administrator may delete it, or change its addresses or its public IP", previous.Name)
		}
	}
	return nil
}
