package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
)

// revertOutput is the JSON output of a revert. It has no transaction if nothing was sent.
type revertOutput struct {
	*client.TransactionResult
	// TenantVersion is the version of the tenant that the changes apply to.
	TenantVersion uint64                 `json:"tenant_version"`
	Changes       []policyfile.Change    `json:"changes"`
	Exclusions    []policyfile.Exclusion `json:"not_reverted"`
}

type revertRequest struct {
	version, expectedVersion uint64
	options                  client.CommitOptions
}

func (a *application) newRevertCommand() *cobra.Command {
	var request revertRequest
	command := a.newCommand("revert NAME", "Restore the policy of an earlier version, in one new transaction", func(i *invocation) error {
		return i.revertTenant(i.arguments[0], request)
	})
	command.Example = "  fabricctl history -t acme --changes\n  fabricctl tenant revert acme --to-version 41 --dry-run"
	command.Flags().Uint64Var(&request.version, "to-version", 0, "`version` whose policy to restore")
	command.Flags().Uint64Var(&request.expectedVersion, "expected-version", 0, "fail unless the tenant still has this `version`, as a dry run printed it")
	markFlagsRequired(command, "to-version")
	addCommitFlags(command, &request.options)
	return command
}

func (i *invocation) revertTenant(tenant string, request revertRequest) error {
	options := request.options
	if options.IdempotencyKey != "" && !options.DryRun {
		options.Fingerprint = fmt.Sprintf("revert %d %.200s", request.version, tenant)
		if result, isRepeated, err := i.findFirstResult(tenant, options); err != nil {
			return err
		} else if isRepeated {
			return i.finishRevert(tenant, revertOutput{TransactionResult: &result, Changes: []policyfile.Change{}})
		}
	}
	plan, tenantVersion, err := i.planRevert(tenant, request)
	if err != nil {
		return describeRevertError(tenant, err)
	}
	output := revertOutput{TenantVersion: tenantVersion, Changes: plan.Changes, Exclusions: plan.Exclusions}
	if len(plan.Operations) > 0 {
		result, err := i.client.CommitWithOptions(i.ctx, plan.Operations, options)
		if err != nil {
			return describeRevertError(tenant, err)
		}
		i.recordTransaction(result)
		output.TransactionResult = &result
	}
	if !i.isJSON() {
		i.printChanges(plan.Changes)
		for _, exclusion := range plan.Exclusions {
			i.printLine("! %s %s: %s", exclusion.Kind, qualifyName(tenant, exclusion.Name), exclusion.Reason)
		}
		if options.DryRun && len(plan.Changes) > 0 {
			i.printLine("to commit exactly these changes, add --expected-version %d", tenantVersion)
		}
	}
	return i.finishRevert(tenant, output)
}

func (i *invocation) planRevert(tenant string, request revertRequest) (_ *policyfile.RevertPlan, tenantVersion uint64, _ error) {
	identity, err := i.client.GetIdentity(i.ctx)
	if err != nil {
		return nil, 0, err
	}
	var past client.Policy
	var reading errgroup.Group
	reading.Go(func() (err error) {
		past, err = i.client.GetPastPolicy(i.ctx, tenant, request.version)
		return err
	})
	current, err := i.client.GetPolicy(i.ctx, tenant)
	if err = cmp.Or(reading.Wait(), err); err != nil {
		return nil, 0, err
	}
	if i.flags.Changed("expected-version") && current.Tenant.Version != request.expectedVersion {
		return nil, 0, fmt.Errorf("the tenant has version %d, but --expected-version is %d", current.Tenant.Version, request.expectedVersion)
	}
	plan, err := policyfile.BuildRevertPlan(past, current, policyfile.RevertOptions{Role: identity.Role, DryRun: func(operations []client.Operation) error {
		_, err := i.client.CommitWithOptions(i.ctx, operations, client.CommitOptions{DryRun: true})
		return err
	}})
	return plan, current.Tenant.Version, err
}

func describeRevertError(tenant string, err error) error {
	switch {
	case client.HasStatus(err, http.StatusPreconditionFailed):
		return fmt.Errorf("nothing was reverted, because tenant %q changed meanwhile: %w", tenant, err)
	case client.IsOutcomeUnknown(err), errors.Is(err, context.Canceled):
		return err
	default:
		return fmt.Errorf("nothing was reverted: %w", err)
	}
}

// finishRevert also waits for the tenant's earlier changes, because the restored policy is in force only when those are.
func (i *invocation) finishRevert(tenant string, output revertOutput) (err error) {
	if wait := i.getWaitDuration(); wait > 0 {
		output.TransactionResult = cmp.Or(output.TransactionResult, &client.TransactionResult{Version: output.TenantVersion})
		if output.Enforcement, err = i.waitForTenants([]*policyfile.Policy{{Tenant: tenant}}, output.Version, wait); err != nil {
			return fmt.Errorf("version %d is committed, but its wait ended: %w", output.Version, err)
		}
	}
	if output.TransactionResult == nil {
		return i.printResult(output, func() {})
	}
	return i.reportCommit(*output.TransactionResult, output)
}
