package intent

import (
	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// An operationDescriptor defines one type of operation.
type operationDescriptor struct {
	level              int // The feature level that introduced it.
	execute            func(*transaction, *apitypes.Operation) *Error
	role               string // A role that may execute it in addition to administrators.
	required, optional fieldSet
	hasNoPreconditions bool // Otherwise preconditionFields are optional.
	// validate, if set, refuses input before the proposal. It may rely on the required fields. Apply never calls it.
	validate func(*apitypes.Operation) *Error
}

var operationDescriptors = func() map[string]operationDescriptor {
	const tenant = apitypes.RoleTenant
	type t = *transaction
	return map[string]operationDescriptor{
		apitypes.OperationTenantCreate: {
			level: Level1, execute: t.createTenant, required: fieldTenant, optional: fieldNetworks | fieldQuota | fieldMaxTableBytes,
			validate: validateTenantCreation,
		},
		apitypes.OperationTenantUpdate: {
			level: Level1, execute: t.updateTenant, required: fieldTenant | fieldQuota, optional: fieldMaxTableBytes | fieldUpdateFields,
		},
		apitypes.OperationTenantCheck:  {level: Level1, execute: t.checkTenant, role: tenant, required: fieldTenant},
		apitypes.OperationTenantDelete: {level: Level1, execute: t.deleteTenant, required: fieldTenant},

		apitypes.OperationNetworkCreate: {
			level: Level1, execute: t.createNetwork, role: tenant, required: fieldTenant | fieldNetwork, validate: validateNetworkCreation,
		},
		apitypes.OperationNetworkUpdate: {
			level: Level1, execute: t.updateNetwork, role: tenant, required: fieldTenant | fieldNetwork, optional: fieldUpdateFields,
			validate: validateNetworkUpdate,
		},
		apitypes.OperationNetworkDelete: {level: Level1, execute: t.deleteNetwork, role: tenant, required: resourceFields},

		apitypes.OperationPortCreate: {
			level: Level1, execute: t.createPort, role: tenant, required: fieldTenant | fieldPort, optional: fieldPortLimits,
			validate: validatePortCreation,
		},
		apitypes.OperationPortDelete: {level: Level1, execute: t.deletePort, role: tenant, required: resourceFields},
		apitypes.OperationPortRegroup: {
			level: Level1, execute: editPort(t.regroupPort), role: tenant, required: resourceFields,
			validate: validateGroupsPresent,
			optional: fieldGroups,
		},
		apitypes.OperationPortUpdate: {
			level: Level1, execute: editPort(t.updatePort), role: tenant, required: resourceFields,
			optional: fieldMAC | fieldIP | fieldAdditionalIPs | fieldDisabled | fieldLimits | fieldUpdateFields,
			validate: validatePortUpdate,
		},
		apitypes.OperationPortMove:          {level: Level1, execute: editPort(t.movePort), required: resourceFields | fieldHost},
		apitypes.OperationPortUnbind:        {level: Level1, execute: editPort(t.movePort), required: resourceFields},
		apitypes.OperationMigrationBegin:    {level: Level1, execute: editPort(t.beginMigration), required: resourceFields | fieldHost},
		apitypes.OperationMigrationComplete: {level: Level1, execute: editPort(t.endMigration), required: resourceFields},
		apitypes.OperationMigrationAbort:    {level: Level1, execute: editPort(t.endMigration), required: resourceFields},

		apitypes.OperationRulePut: {
			level: Level1, execute: t.putRule, role: tenant, required: fieldTenant | fieldRule, validate: validateRule,
			optional: fieldRemoteNetworkName,
		},
		apitypes.OperationRuleDelete: {level: Level1, execute: t.deleteRule, role: tenant, required: resourceFields},

		apitypes.OperationPeeringCreate:  {level: Level1, execute: t.createPeering, role: tenant, required: peeringFields},
		apitypes.OperationPeeringRequest: {level: Level1, execute: t.requestPeering, role: tenant, required: peeringFields},
		apitypes.OperationPeeringAccept:  {level: Level1, execute: t.acceptPeering, role: tenant, required: peeringFields},
		apitypes.OperationPeeringDelete:  {level: Level1, execute: t.deletePeering, role: tenant, required: peeringFields},

		apitypes.OperationHostCreate: {
			level: Level1, execute: t.createHost, required: fieldName | fieldTunnelAddress, validate: validateTunnel,
			optional: fieldRack,
		},
		apitypes.OperationHostEnroll: {
			level: Level1, execute: t.enrollHost, role: apitypes.RoleJoin, required: fieldName, hasNoPreconditions: true,
			validate: validateTunnel,
			optional: fieldRack | fieldTunnelAddress,
		},
		apitypes.OperationHostUpdate: {
			level: Level1, execute: t.updateHost, required: fieldName, validate: validateTunnel,
			optional: fieldRack | fieldTunnelAddress | fieldFormerMachineStopped | fieldPrivilegedTunnelPort | fieldTunnelMTU,
		},
		apitypes.OperationHostFence:   {level: Level1, execute: t.setHostFence, required: fieldName},
		apitypes.OperationHostUnfence: {level: Level1, execute: t.setHostFence, required: fieldName},
		apitypes.OperationHostDecommission: {
			level: Level1, execute: t.decommissionHost, required: fieldName, optional: fieldTunnelAddress,
		},

		apitypes.OperationTokenCreate: {
			level: Level1, execute: t.createToken, required: fieldToken, hasNoPreconditions: true, validate: validateTokenExpiry,
		},
		apitypes.OperationTokenDelete: {level: Level1, execute: t.deleteToken, required: fieldName},

		apitypes.OperationFeatureLevelSet: {
			level: Level1, execute: t.setFeatureLevel, required: fieldFeatureLevel, hasNoPreconditions: true,
		},
		apitypes.OperationRestoreConfirm: {
			level: Level1, execute: t.releaseRestore, optional: fieldDisconnectPorts, hasNoPreconditions: true,
		},
		apitypes.OperationRestoreRelease: {
			level: Level2, execute: t.releaseRestore, optional: fieldDisconnectPorts, hasNoPreconditions: true,
		},
	}
}()

// checkUse authorizes an operation and checks its set of fields.
func (descriptor *operationDescriptor) checkUse(actor Actor, operation *apitypes.Operation, featureLevel int) *Error {
	if actor.Role != apitypes.RoleAdministrator && (descriptor.role == "" || actor.Role != descriptor.role) {
		return syntax.NewError(CodeForbidden, "type", "role %q may not execute %s", actor.Role, operation.Type)
	}
	present := listPresentFields(operation)
	if missing := descriptor.required &^ present; missing != 0 {
		return syntax.NewError(CodeInvalid, missing.getFirstName(), "%s requires the field %q", operation.Type, missing.getFirstName())
	}
	accepted := getAcceptedFields(operation.Type, descriptor.required|descriptor.optional, featureLevel)
	if !descriptor.hasNoPreconditions {
		accepted |= preconditionFields
	}
	if unused := present &^ accepted; unused != 0 {
		return syntax.NewError(CodeInvalid, unused.getFirstName(), "%s does not take the field %q", operation.Type, unused.getFirstName())
	}
	return nil
}

// executeOperation checks an operation, resolves its tenant and executes it.
func (t *transaction) executeOperation(operation *apitypes.Operation) *Error {
	descriptor, exists := operationDescriptors[operation.Type]
	if !exists || descriptor.level > max(t.FeatureLevel(), Level3) { // An earlier release has logged it as an unknown type.
		return syntax.NewError(CodeInvalid, "type", "unknown operation type %.256q", operation.Type)
	}
	if err := descriptor.checkUse(t.actor, operation, t.FeatureLevel()); err != nil {
		return err
	}
	t.tenant = nil
	if operation.Tenant != "" && operation.Type != apitypes.OperationTenantCreate {
		tenant, err := t.resolveTenant(t.actor, operation.Tenant)
		if err != nil {
			return err
		}
		t.tenant = tenant
	}
	if err := descriptor.execute(t, operation); err != nil {
		return err
	}
	if t.checksInput() && level2Checks[operation.Type] != nil {
		if err := level2Checks[operation.Type](operation); err != nil {
			return err
		}
	}
	t.addSummary(t.tenant, history.Summary{OperationType: operation.Type, Name: getResourceName(operation)})
	switch {
	case t.tenant == nil:
	case operation.Type == apitypes.OperationTenantCheck:
		t.notifiedTenantIDs = append(t.notifiedTenantIDs, t.tenant.ID)
	default:
		t.writtenTenantIDs = append(t.writtenTenantIDs, t.tenant.ID)
	}
	return nil
}

func getResourceName(operation *apitypes.Operation) string {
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
