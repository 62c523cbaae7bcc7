package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var pendingHostTable = table[client.PendingHost]{"HOST APPLIED_VERSION REASON", func(host client.PendingHost) []any {
	return []any{host.Host, host.AppliedVersion, host.Reason}
}}

// An operationStep fills in part of an operation from the arguments and flags.
type operationStep func(*invocation, *client.Operation) error

func setTenant(i *invocation, operation *client.Operation) (err error) {
	operation.Tenant, err = i.resolveTenant()
	return err
}

// bindArguments returns a step that stores the positional arguments in targets.
func bindArguments(targets ...*string) operationStep {
	return func(i *invocation, _ *client.Operation) error {
		for index, target := range targets {
			*target = i.arguments[index]
		}
		return nil
	}
}

func setName(i *invocation, operation *client.Operation) error {
	operation.Name = i.arguments[0]
	return nil
}

// newOperationCommand returns a command that completes operation with steps and commits it. The caller may
// bind further flags to the fields of operation.
func (a *application) newOperationCommand(use, short string, operation *client.Operation, steps ...operationStep) *cobra.Command {
	return a.newCommitCommand(use, short, operation, (*invocation).commitOperation, steps)
}

// A commitFunc commits the operation of a command.
type commitFunc func(*invocation, client.Operation, client.CommitOptions) (client.TransactionResult, error)

func (a *application) newCommitCommand(
	use, short string, operation *client.Operation, commit commitFunc, steps []operationStep,
) *cobra.Command {
	var options client.CommitOptions
	var expectedID, expectedVersion uint64
	command := a.newCommand(use, short, func(i *invocation) error {
		operation.ExpectedID = getIfSet(i.flags, "expected-id", &expectedID)
		operation.ExpectedVersion = getIfSet(i.flags, "expected-version", &expectedVersion)
		for _, step := range steps {
			if err := step(i, operation); err != nil {
				return err
			}
		}
		result, err := commit(i, *operation, options)
		if err != nil {
			return err
		}
		return i.reportCommit(result, result)
	})
	addCommitFlags(command, &options)
	command.Flags().Uint64Var(&expectedID, "expected-id", 0,
		"fail unless the resource has this `id` (for a new network, port, public IP or peering: the tenant)")
	command.Flags().Uint64Var(&expectedVersion, "expected-version", 0, "fail unless the same resource has this `version`")
	return command
}

// newNamedOperationCommand returns a command for an operation that takes only a tenant and a name.
func (a *application) newNamedOperationCommand(use, short, operationType string) *cobra.Command {
	return a.newOperationCommand(use, short, &client.Operation{Type: operationType}, setTenant, setName)
}

func addCommitFlags(command *cobra.Command, options *client.CommitOptions) {
	addWaitFlag(command)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false,
		"validate on the controller and list the affected switches, but change nothing")
	command.Flags().StringVar(&options.IdempotencyKey, "idempotency-key", "", "`key` that makes a repeated request return the first result")
	command.MarkFlagsMutuallyExclusive("wait", "dry-run")
}

func (i *invocation) commitOperation(operation client.Operation, options client.CommitOptions) (client.TransactionResult, error) {
	return i.commitOperations([]client.Operation{operation}, options)
}

func (i *invocation) commitOperations(operations []client.Operation, options client.CommitOptions) (client.TransactionResult, error) {
	options.Wait = i.getWaitDuration()
	result, err := i.client.CommitWithOptions(i.ctx, operations, options)
	if err != nil {
		return result, err
	}
	return result, i.waitForDevices(operations, result)
}

func (i *invocation) recordTransaction(result client.TransactionResult) {
	if !result.DryRun {
		i.recordCommit(fmt.Sprint("version ", result.Version))
	}
}

// reportCommit prints result as text or jsonValue as JSON, and returns an error if a wait timed out.
func (i *invocation) reportCommit(result client.TransactionResult, jsonValue any) error {
	i.recordTransaction(result)
	if result.Enforcement != nil {
		return i.reportEnforcement(fmt.Sprint("version ", result.Version), *result.Enforcement, jsonValue)
	}
	return i.printResult(jsonValue, func() {
		if !result.DryRun {
			i.printLine("version %d committed", result.Version)
			return
		}
		i.printLine("dry run: valid at version %d", result.Version)
		if len(result.AffectedHosts) > 0 { // Always empty for a tenant token.
			i.printLine("affected switches (%d): %s", len(result.AffectedHosts), strings.Join(result.AffectedHosts, " "))
		}
	})
}

// reportEnforcement returns an error if subject, such as "version 7", is pending.
func (i *invocation) reportEnforcement(subject string, enforcement client.Enforcement, jsonValue any) error {
	if enforcement.Enforced {
		return i.printResult(jsonValue, func() { i.printLine("%s enforced", subject) })
	}
	if enforcement.Local {
		i.printWarning(client.ErrLocalAnswer.Error())
	}
	if err := i.printResult(jsonValue, func() { pendingHostTable.printRows(i, enforcement.Pending...) }); err != nil {
		return err
	}
	err := fmt.Errorf("%s is committed but not enforced, pending switches: %d", subject, len(enforcement.Pending))
	if len(enforcement.Pending) == 1 && enforcement.Pending[0].Reason == client.ReasonNoQuorum {
		err = fmt.Errorf("%s is committed, but only a replica with a quorum can confirm that it is enforced", subject)
	}
	return exitError{err, exitCodePending}
}
