package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
)

// readInput calls read with the content of the file at path, or of standard input if path is "-".
func (i *invocation) readInput(path string, read func(fileName string, content io.Reader) error) error {
	if path == "-" {
		return read("stdin", i.input)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(path, file)
}

// planFlags are the flags that apply and diff share.
type planFlags struct {
	paths   []string
	options policyfile.Options
}

func (f *planFlags) addTo(command *cobra.Command) {
	command.Flags().StringArrayVarP(&f.paths, "file", "f", nil, "`path` of a YAML or JSON policy file, or - for standard input; repeatable")
	command.Flags().BoolVar(&f.options.Prune, "prune", false, "delete resources that are missing from a list that the files declare")
	markFlagsRequired(command, "file")
}

func (i *invocation) buildPlan(flags planFlags) (*policyfile.Plan, error) {
	set := policyfile.Set{GetDefaultTenant: sync.OnceValues(i.resolveTenant)}
	for _, path := range flags.paths {
		if err := i.readInput(path, set.AddFile); err != nil {
			return nil, err
		}
	}
	identity, err := i.client.GetIdentity(i.ctx)
	if err != nil {
		return nil, err
	}
	flags.options.IsAdministrator = identity.Role != client.RoleTenant // A read-only diff shows an administrator's plan.
	plan := &policyfile.Plan{Options: flags.options, Changes: []policyfile.Change{}}
	for _, desired := range set.Policies {
		if i.flags.Changed("tenant") && desired.Tenant != i.tenantFlag {
			return nil, fmt.Errorf("the files describe tenant %q, but --tenant is %q", desired.Tenant, i.tenantFlag)
		}
		current, err := i.client.GetPolicy(i.ctx, desired.Tenant)
		if err != nil && (!client.HasStatus(err, http.StatusNotFound) || !flags.options.IsAdministrator) {
			return nil, err
		}
		if err := plan.AddPolicy(desired, current); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// planOutput is the JSON output of apply and diff. It has no transaction if nothing was sent.
type planOutput struct {
	*client.TransactionResult
	Changes []policyfile.Change `json:"changes"`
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

func (a *application) newApplyCommand() *cobra.Command {
	var flags planFlags
	var options client.CommitOptions
	command := a.newCommand("apply", "Make tenants equal to policy files, in one transaction", func(i *invocation) error {
		plan, err := i.buildPlan(flags)
		if err != nil {
			return err
		}
		if len(plan.Changes) == 0 {
			return i.reportEmptyPlan(plan)
		}
		result, err := i.commitOperations(plan.Operations, options)
		if err != nil {
			return plan.LocateError(err)
		}
		return i.reportPlan(plan, result)
	})
	command.Example = "  fabricctl export -t acme > acme.yaml\n  fabricctl apply -f acme.yaml --prune --wait"
	flags.addTo(command)
	command.Flags().BoolVar(&flags.options.Force, "force", false, "ignore the expected_version of the files")
	addCommitFlags(command, &options)
	return command
}

// reportEmptyPlan applies --wait to the last change of each tenant, so that repeating an apply whose wait timed
// out does not succeed while that change is still pending.
func (i *invocation) reportEmptyPlan(plan *policyfile.Plan) error {
	if i.getWaitDuration() == 0 {
		return i.printResult(planOutput{Changes: plan.Changes}, func() { i.printChanges(nil) })
	}
	var result client.TransactionResult
	for _, version := range plan.TenantVersions {
		enforcement, err := i.client.GetEnforcement(i.ctx, version, client.EnforcementOptions{Wait: i.getWaitDuration()})
		if err != nil {
			return err
		}
		if result.Version, result.Enforcement = version, &enforcement; !enforcement.Enforced {
			break
		}
	}
	return i.reportPlan(plan, result)
}

func (i *invocation) reportPlan(plan *policyfile.Plan, result client.TransactionResult) error {
	if !i.isJSON() {
		i.printChanges(plan.Changes)
	}
	return i.reportCommit(result, planOutput{&result, plan.Changes})
}

func (a *application) newDiffCommand() *cobra.Command {
	var flags planFlags
	command := a.newCommand("diff", "Show what apply would change; exits with code 2 if there are differences", func(i *invocation) error {
		plan, err := i.buildPlan(flags)
		if err != nil {
			return err
		}
		if len(plan.Changes) > 0 {
			err = exitError{fmt.Errorf("resources that differ: %d", len(plan.Changes)), exitCodeDifferences}
		}
		return errors.Join(i.printResult(planOutput{Changes: plan.Changes}, func() { i.printChanges(plan.Changes) }), err)
	})
	flags.addTo(command)
	return command
}

func (a *application) newExportCommand() *cobra.Command {
	return a.newCommand("export", "Print a tenant's policy file as YAML, or as JSON with -o json", func(i *invocation) error {
		current, err := readByTenant((*client.Client).GetPolicy)(i)
		if err != nil {
			return err
		}
		document := policyfile.Export(current)
		if i.isJSON() {
			return i.printJSON(document)
		}
		return document.WriteYAML(i.output)
	})
}

func (a *application) newTransactionCommand() *cobra.Command {
	var path string
	var options client.CommitOptions
	command := a.newCommand("transaction", "Commit a JSON file of API operations atomically", func(i *invocation) error {
		var transaction client.Transaction
		if err := i.readInput(path, func(_ string, content io.Reader) error {
			text, err := io.ReadAll(content)
			if err != nil {
				return err
			}
			return json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &transaction, client.StrictDecoding)
		}); err != nil {
			return fmt.Errorf("read transaction from %q: %w", path, err)
		}
		result, err := i.commitOperations(transaction.Operations, options)
		if err != nil {
			return err
		}
		return i.reportCommit(result, result)
	})
	command.Flags().StringVarP(&path, "file", "f", "", "`path` of a file with {\"operations\": [...]}, or - for standard input")
	markFlagsRequired(command, "file")
	addCommitFlags(command, &options)
	return command
}
