package intent

import (
	"fmt"

	"norvale.example/fabric/client"
)

// checkPreconditions compares the operation's expectations with a resource. id and version are 0 if the
// resource does not exist.
func (t *transaction) checkPreconditions(operation *client.Operation, kind, name string, id, version uint64) *Error {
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
	return newError(CodePreconditionFailed, field, "%s %.256q %s, but %s is %d", kind, name, description, field, expected)
}
