package intent

import (
	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// An operationDescriptor defines one type of operation.
type operationDescriptor struct {
	level              int // The feature level that introduced it.
	execute            func(*transaction, *client.Operation) *Error
	role               string // A role that may execute it in addition to administrators.
	required, optional fieldSet
	hasNoPreconditions bool // Otherwise preconditionFields are optional.
	// validateFromLevel2, if set, rejects input that feature level 1 accepts.
	validateFromLevel2 func(*client.Operation) *Error
}

var operationDescriptors = func() map[string]operationDescriptor {
	const tenant = client.RoleTenant
	type t = *transaction
	return map[string]operationDescriptor{
		client.OperationTenantCreate: {
			level: Level1, execute: t.createTenant, required: fieldTenant, optional: fieldNetworks | fieldQuota | fieldMaxTableBytes,
		},
		client.OperationTenantUpdate: {
			level: Level1, execute: t.updateTenant, required: fieldTenant | fieldQuota, optional: fieldMaxTableBytes | fieldUpdateFields,
		},
		client.OperationTenantCheck:  {level: Level1, execute: t.checkTenant, role: tenant, required: fieldTenant},
		client.OperationTenantDelete: {level: Level1, execute: t.deleteTenant, required: fieldTenant},

		client.OperationNetworkCreate: {level: Level1, execute: t.createNetwork, role: tenant, required: fieldTenant | fieldNetwork},
		client.OperationNetworkUpdate: {
			level: Level1, execute: t.updateNetwork, role: tenant, required: fieldTenant | fieldNetwork, optional: fieldUpdateFields,
		},
		client.OperationNetworkDelete: {level: Level1, execute: t.deleteNetwork, role: tenant, required: resourceFields},

		client.OperationPortCreate: {
			level: Level1, execute: t.createPort, role: tenant, required: fieldTenant | fieldPort, optional: fieldPortLimits,
		},
		client.OperationPortDelete: {level: Level1, execute: t.deletePort, role: tenant, required: resourceFields},
		client.OperationPortRegroup: {
			level: Level1, execute: editPort(t.regroupPort), role: tenant, required: resourceFields,
			validateFromLevel2: validateGroupsPresent,
			optional:           fieldGroups,
		},
		client.OperationPortUpdate: {
			level: Level1, execute: editPort(t.updatePort), role: tenant, required: resourceFields,
			optional: fieldMAC | fieldIP | fieldAdditionalIPs | fieldDisabled | fieldLimits | fieldUpdateFields,
		},
		client.OperationPortMove:          {level: Level1, execute: editPort(t.movePort), required: resourceFields | fieldHost},
		client.OperationPortUnbind:        {level: Level1, execute: editPort(t.movePort), required: resourceFields},
		client.OperationMigrationBegin:    {level: Level1, execute: editPort(t.beginMigration), required: resourceFields | fieldHost},
		client.OperationMigrationComplete: {level: Level1, execute: editPort(t.endMigration), required: resourceFields},
		client.OperationMigrationAbort:    {level: Level1, execute: editPort(t.endMigration), required: resourceFields},

		client.OperationRulePut: {
			level: Level1, execute: t.putRule, role: tenant, required: fieldTenant | fieldRule, validateFromLevel2: validatePortBounds,
			optional: fieldRemoteNetworkName,
		},
		client.OperationRuleDelete: {level: Level1, execute: t.deleteRule, role: tenant, required: resourceFields},

		client.OperationPeeringCreate:  {level: Level1, execute: t.createPeering, role: tenant, required: peeringFields},
		client.OperationPeeringRequest: {level: Level1, execute: t.requestPeering, role: tenant, required: peeringFields},
		client.OperationPeeringAccept:  {level: Level1, execute: t.acceptPeering, role: tenant, required: peeringFields},
		client.OperationPeeringDelete:  {level: Level1, execute: t.deletePeering, role: tenant, required: peeringFields},

		client.OperationHostCreate: {
			level: Level1, execute: t.createHost, required: fieldName | fieldTunnelAddress, validateFromLevel2: validateTunnel,
			optional: fieldRack,
		},
		client.OperationHostEnroll: {
			level: Level1, execute: t.enrollHost, role: client.RoleJoin, required: fieldName, hasNoPreconditions: true,
			validateFromLevel2: validateTunnel,
			optional:           fieldRack | fieldTunnelAddress,
		},
		client.OperationHostUpdate: {
			level: Level1, execute: t.updateHost, required: fieldName, validateFromLevel2: validateTunnel,
			optional: fieldRack | fieldTunnelAddress | fieldFormerMachineStopped | fieldPrivilegedTunnelPort | fieldTunnelMTU,
		},
		client.OperationHostFence:   {level: Level1, execute: t.setHostFence, required: fieldName},
		client.OperationHostUnfence: {level: Level1, execute: t.setHostFence, required: fieldName},
		client.OperationHostDecommission: {
			level: Level1, execute: t.decommissionHost, required: fieldName, optional: fieldTunnelAddress,
		},

		client.OperationTokenCreate: {level: Level1, execute: t.createToken, required: fieldToken, hasNoPreconditions: true},
		client.OperationTokenDelete: {level: Level1, execute: t.deleteToken, required: fieldName},

		client.OperationFeatureLevelSet: {
			level: Level1, execute: t.setFeatureLevel, required: fieldFeatureLevel, hasNoPreconditions: true,
		},
		client.OperationRestoreConfirm: {
			level: Level1, execute: t.releaseRestore, optional: fieldDisconnectPorts, hasNoPreconditions: true,
		},
		client.OperationRestoreRelease: {
			level: Level2, execute: t.releaseRestore, optional: fieldDisconnectPorts, hasNoPreconditions: true,
		},
	}
}()

// checkOperation authorizes an operation and checks its set of fields.
func (t *transaction) checkOperation(operation *client.Operation, descriptor *operationDescriptor) *Error {
	if t.actor.Role != client.RoleAdministrator && (descriptor.role == "" || t.actor.Role != descriptor.role) {
		return syntax.NewError(CodeForbidden, "type", "role %q may not execute %s", t.actor.Role, operation.Type)
	}
	present := listPresentFields(operation)
	if missing := descriptor.required &^ present; missing != 0 {
		return syntax.NewError(CodeInvalid, missing.getFirstName(), "%s requires the field %q", operation.Type, missing.getFirstName())
	}
	accepted := t.getAcceptedFields(operation.Type, descriptor.required|descriptor.optional)
	if !descriptor.hasNoPreconditions {
		accepted |= preconditionFields
	}
	if unused := present &^ accepted; unused != 0 {
		return syntax.NewError(CodeInvalid, unused.getFirstName(), "%s does not take the field %q", operation.Type, unused.getFirstName())
	}
	return nil
}

// executeOperation checks an operation, resolves its tenant and executes it.
func (t *transaction) executeOperation(operation *client.Operation) *Error {
	descriptor, exists := operationDescriptors[operation.Type]
	if !exists {
		return syntax.NewError(CodeInvalid, "type", "unknown operation type %.256q", operation.Type)
	}
	if err := t.checkOperation(operation, &descriptor); err != nil {
		return err
	}
	t.tenant = nil
	if operation.Tenant != "" && operation.Type != client.OperationTenantCreate {
		tenant, err := t.resolveTenant(t.actor, operation.Tenant)
		if err != nil {
			return err
		}
		t.tenant = tenant
	}
	if err := descriptor.execute(t, operation); err != nil {
		return err
	}
	if descriptor.validateFromLevel2 != nil { // It runs last, so both levels report other errors equally.
		if err := t.ignoreAtLevel1(descriptor.validateFromLevel2(operation)); err != nil {
			return err
		}
	}
	t.addSummary(t.tenant, history.Summary{OperationType: operation.Type, Name: getResourceName(operation)})
	switch {
	case t.tenant == nil:
	case operation.Type == client.OperationTenantCheck:
		t.notifiedTenantIDs = append(t.notifiedTenantIDs, t.tenant.ID)
	default:
		t.writtenTenantIDs = append(t.writtenTenantIDs, t.tenant.ID)
	}
	return nil
}

func getResourceName(operation *client.Operation) string {
	switch {
	case operation.Network != nil:
		return operation.Network.Name
	case operation.Port != nil:
		return operation.Port.Name
	case operation.Rule != nil:
		return operation.Rule.Name
	case operation.Token != nil:
		return operation.Token.Name
	case operation.A != "":
		return formatPeeringName(operation.A, operation.B)
	default:
		return operation.Name
	}
}
