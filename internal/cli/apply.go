package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
)

// A policyInput holds the flags that apply and diff share, and the files that they name.
type policyInput struct {
	paths   []string
	options policyfile.Options
	set     policyfile.Set
	// fileHashes has the SHA-256 of each file.
	fileHashes [][]byte
}

// computeFingerprint is equal for invocations with the same files, tenants and flags, whatever the cluster's state is.
func (p *policyInput) computeFingerprint() string {
	text := fmt.Appendf(nil, "%x %t %t %t", p.fileHashes, p.options.Prune, p.options.Force, p.options.MovePorts)
	for _, policy := range p.set.Policies {
		text = fmt.Appendf(text, " %s", policy.Tenant)
	}
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

func (p *policyInput) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVarP(&p.paths, "file", "f", nil, "`path` of a YAML or JSON policy file, or - for standard input; repeatable")
	flags.BoolVar(&p.options.Prune, "prune", false, "delete resources that are missing from a list that the files declare")
	flags.BoolVar(&p.options.MovePorts, "move-ports", false,
		"move bound ports to the hosts in the files, which disconnects their running VMs")
	markFlagsRequired(command, "file")
}

func (i *invocation) readPolicies(input *policyInput) error {
	input.set.GetDefaultTenant = sync.OnceValues(i.resolveTenant)
	for _, path := range input.paths {
		hash := sha256.New()
		err := i.readInput(path, func(fileName string, content io.Reader) error {
			return input.set.AddFile(fileName, io.TeeReader(content, hash))
		})
		if err != nil {
			return err
		}
		input.fileHashes = append(input.fileHashes, hash.Sum(nil))
	}
	for _, desired := range input.set.Policies {
		if i.flags.Changed("tenant") && desired.Tenant != i.tenantFlag {
			return fmt.Errorf("the files describe tenant %q, but --tenant is %q", desired.Tenant, i.tenantFlag)
		}
	}
	return nil
}

// loadPlan builds the plan of the files that readPolicies has read, and prints its warnings.
func (i *invocation) loadPlan(input *policyInput) (*policyfile.Plan, error) {
	identity, err := i.client.GetIdentity(i.ctx)
	if err != nil {
		return nil, err
	}
	input.options.IsAdministrator = !client.IsTenantRole(identity.Role) // A read-only diff shows an administrator's plan.
	plan, err := input.set.BuildPlan(i.ctx, i.client, input.options)
	if err != nil {
		return nil, err
	}
	for _, warning := range plan.Warnings {
		i.printWarning(warning)
	}
	return plan, nil
}

// planOutput is the JSON output of apply and diff. It has no transaction if nothing was sent.
type planOutput struct {
	*client.TransactionResult
	Changes  []policyfile.Change `json:"changes"`
	Warnings []string            `json:"warnings,omitempty"`
}

func (i *invocation) printPlan(plan *policyfile.Plan) error {
	return i.printResult(planOutput{nil, plan.Changes, plan.Warnings}, func() { i.printChanges(plan.Changes) })
}

func (a *application) newDiffCommand() *cobra.Command {
	var input policyInput
	command := a.newCommand("diff", "Show what apply would change; exits with code 2 if there are differences", func(i *invocation) error {
		if err := i.readPolicies(&input); err != nil {
			return err
		}
		plan, err := i.loadPlan(&input)
		if err != nil {
			return err
		}
		if len(plan.Changes) > 0 {
			err = exitError{fmt.Errorf("resources that differ: %d", len(plan.Changes)), exitCodeDifferences}
		}
		return errors.Join(i.printPlan(plan), err)
	})
	input.addFlags(command)
	return command
}

func (a *application) newApplyCommand() *cobra.Command {
	var input policyInput
	var options client.CommitOptions
	command := a.newCommand("apply", "Make tenants equal to policy files, in one transaction", func(i *invocation) error {
		return i.applyPolicies(&input, options)
	})
	command.Example = "  fabricctl export -t acme > acme.yaml\n  fabricctl apply -f acme.yaml --prune --wait"
	input.addFlags(command)
	command.Flags().BoolVar(&input.options.Force, "force", false, "ignore the expected_version of the files")
	addCommitFlags(command, &options)
	command.Flag("wait").Usage = "wait until all changes of the tenants so far are enforced; without a duration, up to --timeout"
	return command
}

func (i *invocation) applyPolicies(input *policyInput, options client.CommitOptions) error {
	if err := i.readPolicies(input); err != nil {
		return err
	}
	if options.IdempotencyKey != "" && !options.DryRun {
		options.Fingerprint = input.computeFingerprint()
		if isRepeated, err := i.reportFirstResult(input, options); isRepeated || err != nil {
			return err
		}
	}
	plan, err := i.loadPlan(input)
	if err != nil {
		return err
	}
	wait := i.getWaitDuration()
	if len(plan.Operations) == 0 && wait == 0 {
		return i.printPlan(plan)
	}
	var result client.TransactionResult
	if len(plan.Operations) > 0 {
		result, err = i.commitPlan(input, plan, options)
		if err != nil {
			return err
		}
		i.recordTransaction(result)
	}
	if result.Replayed {
		// The earlier request can also be an attempt of this invocation, so the omission is reported.
		warning := fmt.Sprintf("an earlier request with this idempotency key committed version %d, so its changes are not listed", result.Version)
		i.printWarning(warning)
		plan.Changes, plan.Warnings = []policyfile.Change{}, append(plan.Warnings, warning)
	} else if !i.isJSON() {
		i.printChanges(plan.Changes)
	}
	return i.finishApply(input, plan, result)
}

// reportFirstResult precedes the plan, which a later change can have made different, empty or impossible.
func (i *invocation) reportFirstResult(input *policyInput, options client.CommitOptions) (isRepeated bool, _ error) {
	result, isRepeated, err := i.findFirstResult(input.set.Policies[0].Tenant, options)
	if !isRepeated {
		return false, err
	}
	return true, i.finishApply(input, &policyfile.Plan{Changes: []policyfile.Change{}}, result)
}

// findFirstResult returns the version of an earlier request for tenant with the idempotency key and the fingerprint of options.
func (i *invocation) findFirstResult(tenant string, options client.CommitOptions) (result client.TransactionResult, isRepeated bool, err error) {
	options.DryRun = true
	result, err = i.client.CommitWithOptions(i.ctx, []client.Operation{{Type: client.OperationTenantCheck, Tenant: tenant}}, options)
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.OperationIndex != nil {
		return result, false, nil // The check was executed, so the key has no such version.
	}
	if err != nil || result.DryRun {
		return result, false, err
	}
	i.recordTransaction(result)
	return result, true, nil
}

// finishApply takes the zero result if nothing was sent.
func (i *invocation) finishApply(input *policyInput, plan *policyfile.Plan, result client.TransactionResult) (err error) {
	committedVersion := result.Version
	result.Version = cmp.Or(result.Version, plan.LatestVersion)
	if wait := i.getWaitDuration(); wait > 0 {
		result.Enforcement, err = i.waitForTenants(input.set.Policies, committedVersion, wait)
		if err == nil && result.Enforcement.Enforced {
			err = i.checkTenantIDs(plan.TenantIDs, result.Enforcement)
		}
		if err != nil {
			return fmt.Errorf("version %d is committed, but its wait ended: %w", result.Version, err)
		}
		if err := i.waitForDevices(plan.Operations, result); err != nil {
			return err
		}
	}
	return i.reportCommit(result, planOutput{&result, plan.Changes, plan.Warnings})
}

// checkTenantIDs returns an error if a tenant was replaced, because a wait for its name then omits the former tenant's changes.
// If no replica with a quorum answers, it makes enforcement pending.
func (i *invocation) checkTenantIDs(expectedIDs map[string]uint64, enforcement *client.Enforcement) error {
	for name, expectedID := range expectedIDs {
		tenant, err := i.client.GetTenant(i.ctx, name)
		if err != nil {
			problem, isProblem := errors.AsType[*client.Problem](err)
			if isProblem && problem.Status <= http.StatusInternalServerError || i.ctx.Err() != nil {
				return err
			}
			*enforcement = client.Enforcement{Pending: []client.PendingHost{{Reason: client.ReasonNoQuorum}}, Local: true}
			return nil
		}
		if tenant.ID != expectedID {
			return fmt.Errorf("tenant %q with id %d was deleted", name, expectedID)
		}
	}
	return nil
}

// commitPlan repeats a pruning transaction that a concurrent change has outdated, as long as the changes to make stay
// the same. So it never undoes that change, and does not fail on one that the files do not cover.
func (i *invocation) commitPlan(input *policyInput, plan *policyfile.Plan, options client.CommitOptions) (client.TransactionResult, error) {
	deadline := time.Now().Add(i.getTimeout())
	for {
		result, err := i.client.CommitWithOptions(i.ctx, plan.Operations, options)
		// The user's idempotency key now belongs to the rejected operations.
		if !plan.IsOutdated(err) || options.IdempotencyKey != "" || time.Now().After(deadline) {
			return result, plan.LocateError(err)
		}
		next, planErr := input.set.BuildPlan(i.ctx, i.client, input.options)
		if planErr != nil || !next.HasSameEffect(plan) {
			return result, plan.LocateError(err)
		}
		*plan = *next
	}
}

// waitForTenants covers the tenants' earlier changes too: the files are in force only when those are. It also awaits committedVersion,
// unless that is 0, because a name may belong to another tenant by now.
func (i *invocation) waitForTenants(policies []*policyfile.Policy, committedVersion uint64, wait time.Duration) (*client.Enforcement, error) {
	var queries []func(client.EnforcementOptions) (client.Enforcement, error)
	for _, policy := range policies {
		queries = append(queries, func(options client.EnforcementOptions) (client.Enforcement, error) {
			return i.client.GetTenantEnforcement(i.ctx, policy.Tenant, options)
		})
	}
	if committedVersion != 0 {
		queries = append(queries, func(options client.EnforcementOptions) (client.Enforcement, error) {
			return i.client.GetEnforcement(i.ctx, committedVersion, options)
		})
	}
	deadline := time.Now().Add(wait)
	total := &client.Enforcement{Enforced: true, Pending: []client.PendingHost{}}
	for _, sendQuery := range queries {
		// Without a wait, a query would be retried for the whole timeout.
		enforcement, err := sendQuery(client.EnforcementOptions{Wait: max(time.Until(deadline), time.Millisecond)})
		if err != nil && (!enforcement.Local || i.ctx.Err() != nil) {
			return nil, err
		}
		total.Enforced, total.Local = total.Enforced && enforcement.Enforced, enforcement.Local
		if len(total.Pending) > 0 { // The item for a missing quorum is no switch.
			enforcement.Pending = slices.DeleteFunc(enforcement.Pending, func(host client.PendingHost) bool { return host.Reason == client.ReasonNoQuorum })
		}
		total.Pending = append(total.Pending, enforcement.Pending...)
		if total.Local { // The client returns a local answer only at the deadline.
			break
		}
	}
	slices.SortStableFunc(total.Pending, func(a, b client.PendingHost) int { return strings.Compare(a.Host, b.Host) })
	total.Pending = slices.CompactFunc(total.Pending, func(a, b client.PendingHost) bool {
		return a.Host == b.Host && a.Reason == b.Reason
	})
	return total, nil
}

func (i *invocation) printChanges(changes []policyfile.Change) {
	if len(changes) == 0 {
		i.printLine("no changes")
	}
	symbols := map[string]string{policyfile.ActionCreate: "+", policyfile.ActionUpdate: "~", policyfile.ActionDelete: "-"}
	for _, change := range changes {
		words := []string{symbols[change.Action], change.Kind, qualifyName(change.Tenant, change.Name)}
		for _, field := range change.Fields {
			if change.Action == policyfile.ActionUpdate {
				words = append(words, field.Field+"="+cmp.Or(field.Old, "(absent)")+"->"+cmp.Or(field.New, "(absent)"))
			} else if field.Field != "name" {
				words = append(words, field.Field+"="+field.New)
			}
		}
		i.printLine("%s", strings.Join(words, " "))
	}
}
