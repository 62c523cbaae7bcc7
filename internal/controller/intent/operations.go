package intent

import (
	"cmp"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// An operationDescriptor defines one type of operation. TestEveryOperationIsComplete states which fields it needs.
type operationDescriptor struct {
	kind               kindDescriptor // Of the resource that it names, or nil if it concerns the cluster.
	level              int            // The feature level that introduced it.
	effect             operationEffect
	role               string // The least role that may execute it, if that is not the administrator. See permitsRole.
	required, optional fieldSet
	hasNoPreconditions bool // Otherwise preconditionFields are optional.
	execute            func(*transaction, *apitypes.Operation) *Error
	// validate, if set, refuses input before the proposal. It may rely on the required fields. Apply never calls it.
	validate     func(*apitypes.Operation) *Error
	estimateCost costEstimate
}

// An operationEffect states what an operation does to the resource that it names.
type operationEffect int

const (
	effectNone operationEffect = iota + 1
	// effectCreate may allocate one id. It includes an operation that creates or replaces.
	effectCreate
	effectUpdate
	effectDelete
	// effectRevoke is an update or a deletion of constant cost by which a tenant ends access. Admission never holds it back.
	effectRevoke
)

var (
	operationDescriptors = map[string]*operationDescriptor{}
	// unknownOperation stands for every other type.
	unknownOperation = &operationDescriptor{effect: effectNone, estimateCost: countOwnItems}
)

// defineOperations adds the operations on kind, by type.
func defineOperations(kind kindDescriptor, descriptors map[string]operationDescriptor) {
	for operationType, descriptor := range descriptors {
		descriptor.kind = kind
		operationDescriptors[operationType] = &descriptor
	}
}

func init() {
	describe := func(level int, execute func(*transaction, *apitypes.Operation) *Error, required, optional fieldSet) operationDescriptor {
		return operationDescriptor{
			level: level, effect: effectUpdate, execute: execute, estimateCost: countOwnItems,
			required: required, optional: optional, hasNoPreconditions: true,
		}
	}
	defineOperations(nil, map[string]operationDescriptor{
		apitypes.OperationFeatureLevelSet: describe(Level1, (*transaction).setFeatureLevel, fieldFeatureLevel, 0),
		apitypes.OperationRestoreConfirm:  describe(Level1, (*transaction).releaseRestore, 0, fieldDisconnectPorts),
		apitypes.OperationRestoreRelease:  describe(Level2, (*transaction).releaseRestore, 0, fieldDisconnectPorts),
	})
}

func getDescriptor(operation *apitypes.Operation) *operationDescriptor {
	return cmp.Or(operationDescriptors[operation.Type], unknownOperation)
}

func (descriptor *operationDescriptor) addsOrRemovesTenant() bool {
	return descriptor.kind == tenantKind && (descriptor.effect == effectCreate || descriptor.effect == effectDelete)
}

// IsRevocation reports whether every operation only ends access, at a constant cost.
func IsRevocation(operations []apitypes.Operation) bool {
	for index := range operations {
		if getDescriptor(&operations[index]).effect != effectRevoke {
			return false
		}
	}
	return true
}

// permitsRole lets an orchestrator do all that a tenant may. A host's operation also needs authorizeHost.
func (descriptor *operationDescriptor) permitsRole(role, operationType string) bool {
	switch role {
	case apitypes.RoleAdministrator:
		return true
	case apitypes.RoleOrchestrator:
		return descriptor.role == role || descriptor.role == apitypes.RoleTenant
	case apitypes.RoleHost:
		return hostPermissions[operationType].isPermitted != nil
	default:
		return descriptor.role != "" && descriptor.role == role
	}
}

// checkUse authorizes an operation and checks its set of fields.
func (descriptor *operationDescriptor) checkUse(actor Actor, operation *apitypes.Operation, featureLevel int) *Error {
	if !descriptor.permitsRole(actor.Role, operation.Type) {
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
	descriptor := operationDescriptors[operation.Type]
	if descriptor == nil || descriptor.level > max(t.FeatureLevel(), Level3) { // An earlier release has logged it as an unknown type.
		return syntax.NewError(CodeInvalid, "type", "unknown operation type %.256q", operation.Type)
	}
	if err := descriptor.checkUse(t.actor, operation, t.FeatureLevel()); err != nil {
		return err
	}
	t.tenant = nil
	if operation.Tenant != "" && operation.Type != apitypes.OperationTenantCreate {
		tenant, err := t.resolveOperationTenant(operation)
		if err != nil {
			return err
		}
		t.tenant = tenant
	}
	writeCount := len(t.writes)
	if err := descriptor.execute(t, operation); err != nil {
		return err
	}
	if err := t.checkSuspensionsKept(t.writes[writeCount:]); err != nil {
		return err
	}
	if t.checksInput() && level2Checks[operation.Type] != nil {
		if err := level2Checks[operation.Type](operation); err != nil {
			return err
		}
	}
	if descriptor.kind == tokenKind && t.HasLevel(Level4) { // A token is in its tenant's history, but no part of its policy.
		t.tenant = t.tenantsByID[t.writes[writeCount].tenantID]
	}
	t.addSummary(t.tenant, history.Summary{OperationType: operation.Type, Name: getResourceName(operation)})
	switch {
	case t.tenant == nil:
	case descriptor.effect == effectNone, descriptor.kind == tokenKind:
		t.notifiedTenantIDs = append(t.notifiedTenantIDs, t.tenant.ID)
	default:
		t.writtenTenantIDs = append(t.writtenTenantIDs, t.tenant.ID)
	}
	return nil
}

func (t *transaction) resolveOperationTenant(operation *apitypes.Operation) (*tenantIndex, *Error) {
	if t.actor.IsHost() { // Each of its operations requires a tenant.
		return t.authorizeHost(operation)
	}
	return t.resolveTenant(t.actor, operation.Tenant)
}

func getResourceName(operation *apitypes.Operation) string { return describeInput(operation).name }
