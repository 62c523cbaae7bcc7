package intent

import (
	"fmt"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// checkPreconditions compares the operation's expectations with a resource. id and version are 0 if the
// resource does not exist.
func (t *transaction) checkPreconditions(operation *apitypes.Operation, kind, name string, id, version uint64) *Error {
	if expected := operation.ExpectedID; expected != nil && *expected != id {
		return newPreconditionError(kind, name, "id", id, *expected)
	}
	if operation.ExpectedVersion != nil && version == pendingVersion {
		return t.requireWholeState()
	}
	if expected := operation.ExpectedVersion; expected != nil && *expected != version {
		return newPreconditionError(kind, name, "version", version, *expected)
	}
	return nil
}

func newPreconditionError(kind, name, attribute string, actual, expected uint64) *Error {
	description := "does not exist"
	if actual != 0 {
		description = fmt.Sprintf("has %s %d", attribute, actual)
	}
	field := "expected_" + attribute
	return syntax.NewError(CodePreconditionFailed, field, "%s %.256q %s, but %s is %d", kind, name, description, field, expected)
}

// findPreconditionError returns the mismatch, if any, of an operation whose rejection says that its resource is absent or exists.
func (t *transaction) findPreconditionError(operation *apitypes.Operation, rejection *Error) *Error {
	isPeeringTarget := operation.Type == apitypes.OperationPeeringAccept || operation.Type == apitypes.OperationPeeringDelete
	switch field := rejection.Field; {
	case !t.HasLevel(Level3):
	case rejection.Code == CodeNotFound && field == "tenant":
		return t.checkPreconditions(operation, "tenant", operation.Tenant, 0, 0)
	case rejection.Code == CodeNotFound && (field == "name" || field == "network.name" || isPeeringTarget):
		return t.checkPreconditions(operation, getDescriptor(operation).kind.getName(), getResourceName(operation), 0, 0)
	case rejection.Code == CodeAlreadyExists && field == "tenant":
		return tenantKind.checkPreconditions(t, operation, t.tenantsByName.Find(operation.Tenant).Tenant)
	case rejection.Code == CodeAlreadyExists && operation.Type == apitypes.OperationHostCreate:
		_, err := t.resolveTargetHost(operation)
		return err
	}
	return nil
}
