package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// A partialUpdate changes only the fields whose flags are set.
type partialUpdate struct {
	// flagNames are the JSON names of the fields, with hyphens.
	flagNames []string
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
	for _, name := range u.flagNames {
		if i.flags.Changed(name) {
			operation.UpdateFields = append(operation.UpdateFields, strings.ReplaceAll(name, "-", "_"))
		}
	}
	return i.commitOperation(operation, options)
}
