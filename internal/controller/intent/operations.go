package intent

import (
	"fmt"

	"norvale.example/fabric/client"
)

type operationDefinition struct {
	execute            func(*transaction, *client.Operation) *Error
	role               string // The role that may execute the operation in addition to administrators.
	required, optional fieldSet
}

var operationDefinitions = func() map[string]operationDefinition {
	const administrator, tenant, join = client.RoleAdministrator, client.RoleTenant, client.RoleJoin
	type t = *transaction
	return map[string]operationDefinition{
		client.OperationTenantCreate: {t.createTenant, administrator, fieldTenant, preconditionFields | fieldNetworks | fieldQuota},
		client.OperationTenantUpdate: {t.updateTenant, administrator, fieldTenant | fieldQuota, preconditionFields},
		client.OperationTenantCheck:  {t.checkTenant, tenant, fieldTenant, preconditionFields},
		client.OperationTenantDelete: {t.deleteTenant, administrator, fieldTenant, preconditionFields},

		client.OperationNetworkCreate: {t.createNetwork, tenant, fieldTenant | fieldNetwork, preconditionFields},
		client.OperationNetworkUpdate: {t.updateNetwork, tenant, fieldTenant | fieldNetwork, preconditionFields},
		client.OperationNetworkDelete: {t.deleteNetwork, tenant, resourceFields, preconditionFields},

		client.OperationPortCreate:  {t.createPort, tenant, fieldTenant | fieldPort, preconditionFields | fieldPortLimits},
		client.OperationPortDelete:  {t.deletePort, tenant, resourceFields, preconditionFields},
		client.OperationPortRegroup: {editPort(t.regroupPort), tenant, resourceFields, preconditionFields | fieldGroups},
		client.OperationPortUpdate: {
			editPort(t.updatePort), tenant, resourceFields,
			preconditionFields | fieldMAC | fieldIP | fieldAdditionalIPs | fieldDisabled | fieldLimits,
		},
		client.OperationPortMove:          {editPort(t.movePort), administrator, resourceFields | fieldHost, preconditionFields},
		client.OperationPortUnbind:        {editPort(t.movePort), administrator, resourceFields, preconditionFields},
		client.OperationMigrationBegin:    {editPort(t.beginMigration), administrator, resourceFields | fieldHost, preconditionFields},
		client.OperationMigrationComplete: {editPort(t.endMigration), administrator, resourceFields, preconditionFields},
		client.OperationMigrationAbort:    {editPort(t.endMigration), administrator, resourceFields, preconditionFields},

		client.OperationRulePut:    {t.putRule, tenant, fieldTenant | fieldRule, preconditionFields | fieldRemoteNetworkName},
		client.OperationRuleDelete: {t.deleteRule, tenant, resourceFields, preconditionFields},

		client.OperationPeeringCreate:  {t.createPeering, tenant, peeringFields, preconditionFields},
		client.OperationPeeringRequest: {t.requestPeering, tenant, peeringFields, preconditionFields},
		client.OperationPeeringAccept:  {t.acceptPeering, tenant, peeringFields, preconditionFields},
		client.OperationPeeringDelete:  {t.deletePeering, tenant, peeringFields, preconditionFields},

		client.OperationHostCreate:       {t.createHost, administrator, fieldName | fieldTunnelAddress, preconditionFields | fieldRack},
		client.OperationHostEnroll:       {t.enrollHost, join, fieldName, fieldRack | fieldTunnelAddress},
		client.OperationHostUpdate:       {t.updateHost, administrator, fieldName, preconditionFields | fieldRack | fieldTunnelAddress | fieldFormerMachineStopped | fieldPrivilegedTunnelPort | fieldTunnelMTU},
		client.OperationHostFence:        {t.setHostFence, administrator, fieldName, preconditionFields},
		client.OperationHostUnfence:      {t.setHostFence, administrator, fieldName, preconditionFields},
		client.OperationHostDecommission: {t.decommissionHost, administrator, fieldName, preconditionFields | fieldTunnelAddress},

		client.OperationTokenCreate: {t.createToken, administrator, fieldToken, 0},
		client.OperationTokenDelete: {t.deleteToken, administrator, fieldName, preconditionFields},

		client.OperationFeatureLevelSet: {t.setFeatureLevel, administrator, fieldFeatureLevel, 0},
		client.OperationRestoreConfirm:  {t.releaseRestore, administrator, 0, fieldDisconnectPorts},
		client.OperationRestoreRelease:  {t.releaseRestore, administrator, 0, fieldDisconnectPorts},
	}
}()

// executeOperation authorizes an operation, checks its set of fields, resolves its tenant and executes it.
func (t *transaction) executeOperation(operation *client.Operation) *Error {
	definition, exists := operationDefinitions[operation.Type]
	if !exists {
		return newError(CodeInvalid, "type", "unknown operation type %.256q", operation.Type)
	}
	if t.actor.Role != client.RoleAdministrator && t.actor.Role != definition.role {
		return newError(CodeForbidden, "type", "role %q may not execute %s", t.actor.Role, operation.Type)
	}
	present := listPresentFields(operation)
	if missing := definition.required &^ present; missing != 0 {
		return newError(CodeInvalid, missing.getFirstName(), "%s requires the field %q", operation.Type, missing.getFirstName())
	}
	accepted := definition.required | definition.optional
	if operation.Type == client.OperationHostDecommission && !t.HasLevel(Level2) {
		accepted &^= fieldTunnelAddress
	}
	if unused := present &^ accepted; unused != 0 {
		return newError(CodeInvalid, unused.getFirstName(), "%s does not take the field %q", operation.Type, unused.getFirstName())
	}
	t.tenant = nil
	if operation.Tenant != "" && operation.Type != client.OperationTenantCreate {
		var err *Error
		if t.tenant, err = t.resolveTenant(t.actor, operation.Tenant); err != nil {
			return err
		}
	}
	if err := definition.execute(t, operation); err != nil {
		return err
	}
	t.addSummary(t.tenant, operationSummary{operationType: operation.Type, name: getResourceName(operation)})
	if t.tenant != nil && operation.Type != client.OperationTenantCheck {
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

func (t *transaction) setFeatureLevel(operation *client.Operation) *Error {
	if level := operation.FeatureLevel; level < t.FeatureLevel() || level > MaxFeatureLevel {
		return newInvalidError("feature_level", level, fmt.Sprintf("%d to %d", t.FeatureLevel(), MaxFeatureLevel))
	}
	t.metadata.FeatureLevel = operation.FeatureLevel
	return nil
}
