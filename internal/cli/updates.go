package cli

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// A partialUpdate changes only the fields whose flags are set.
type partialUpdate struct {
	// flagNames are the JSON names of the fields, with hyphens.
	flagNames []string
	// readCurrent serves a cluster below feature level 3, whose operation replaces all fields. It copies the others into the
	// operation, and returns the version at which it read them.
	readCurrent func(*invocation, *client.Operation) (version uint64, _ error)
}

// newUpdateCommand is newOperationCommand for a partialUpdate.
func (a *application) newUpdateCommand(
	use, short string, operation *client.Operation, update *partialUpdate, steps ...operationStep,
) *cobra.Command {
	return a.newCommitCommand(use, short, operation, update.commitOperation, steps)
}

func (u *partialUpdate) commitOperation(
	i *invocation, operation client.Operation, options client.CommitOptions,
) (client.TransactionResult, error) {
	partial := operation
	for _, name := range u.flagNames {
		if i.flags.Changed(name) {
			partial.UpdateFields = append(partial.UpdateFields, strings.ReplaceAll(name, "-", "_"))
		}
	}
	if len(partial.UpdateFields) > 0 {
		result, err := i.commitOperation(partial, options)
		// That refusal precedes the proposal, so it does not use up the idempotency key.
		if !isFieldUnsupported(err, "update_fields") {
			return result, err
		}
	}
	if len(partial.UpdateFields) == len(u.flagNames) { // No field is copied, so none can be reverted.
		return i.commitOperation(operation, options)
	}
	return u.replaceAllFields(i, operation, options)
}

// isFieldUnsupported reports whether the cluster's feature level, or a replica of an earlier release, refused the field.
func isFieldUnsupported(err error, fieldName string) bool {
	problem, isProblem := errors.AsType[*client.Problem](err)
	return isProblem && strings.Contains(problem.Detail, fieldName) &&
		(strings.Contains(problem.Detail, "requires feature level") || strings.Contains(problem.Detail, "unknown"))
}

// replaceAllFields never writes a copied field without a precondition. It reads again if a concurrent change fails its own.
func (u *partialUpdate) replaceAllFields(
	i *invocation, operation client.Operation, options client.CommitOptions,
) (client.TransactionResult, error) {
	hasOwnPrecondition := operation.ExpectedVersion == nil
	deadline := time.Now().Add(i.getTimeout())
	for {
		version, err := u.readCurrent(i, &operation)
		if err != nil {
			return client.TransactionResult{}, err
		}
		if hasOwnPrecondition {
			operation.ExpectedVersion = &version
		}
		result, err := i.commitOperation(operation, options)
		if client.HasStatus(err, http.StatusUnprocessableEntity) {
			err = fmt.Errorf("%w; below feature level 3, that includes an equal invocation, which may have been committed", err)
		}
		problem, isProblem := errors.AsType[*client.Problem](err)
		if !hasOwnPrecondition || !isProblem || problem.Field != "expected_version" {
			return result, err
		}
		// The user's idempotency key now belongs to the rejected operation.
		if options.IdempotencyKey != "" || time.Now().After(deadline) {
			return result, fmt.Errorf("%w; below feature level 3, a concurrent change fails this command unless it has all of --%s",
				err, strings.Join(u.flagNames, ", --"))
		}
	}
}
