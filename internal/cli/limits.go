package cli

import (
	"cmp"
	"fmt"
	"reflect"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// client.Quota and client.PortLimits are structs of integers. Each field has a flag, named after its JSON field.

func getJSONName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}

func getFlagName(field reflect.StructField) string {
	return strings.ReplaceAll(getJSONName(field), "_", "-")
}

func addLimitFlags[Limits any](command *cobra.Command, usage string) (flagNames []string) {
	for field := range reflect.TypeFor[Limits]().Fields() {
		command.Flags().String(getFlagName(field), "", usage)
		flagNames = append(flagNames, getFlagName(field))
	}
	return flagNames
}

// applyLimitFlags overwrites the fields of limits whose flags are set.
func applyLimitFlags[Limits any](i *invocation, limits *Limits) error {
	for field, value := range reflect.ValueOf(limits).Elem().Fields() {
		flag := i.flags.Lookup(getFlagName(field))
		if !flag.Changed {
			continue
		}
		limit, err := parseNumber("--"+flag.Name, flag.Value.String())
		if err != nil {
			return err
		}
		value.Set(reflect.ValueOf(limit).Convert(field.Type))
	}
	return nil
}

// formatPortLimits returns "name=value" for each limit that is set. limits may be nil.
func formatPortLimits(limits *client.PortLimits) (settings []string) {
	for field, value := range reflect.ValueOf(*cmp.Or(limits, &client.PortLimits{})).Fields() {
		if !value.IsZero() {
			settings = append(settings, fmt.Sprint(getJSONName(field), "=", value))
		}
	}
	return settings
}

func (a *application) newQuotaCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationTenantUpdate, Quota: &client.Quota{}}
	update := &partialUpdate{}
	command := a.newUpdateCommand("set-quota NAME", "Change the given limits of a tenant", operation, update,
		bindArguments(&operation.Tenant), bindLimitFlags(operation.Quota))
	update.flagNames = addLimitFlags[client.Quota](command, "new `limit`; 0 selects the default")
	command.MarkFlagsOneRequired(update.flagNames...)
	return command
}

func bindLimitFlags[Limits any](limits *Limits) operationStep {
	return func(i *invocation, _ *client.Operation) error { return applyLimitFlags(i, limits) }
}

func (a *application) newPortLimitsCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationPortUpdate, Limits: &client.PortLimits{}}
	update := &partialUpdate{}
	command := a.newUpdateCommand("set-limits NAME", "Change the given traffic limits of a port (administrators and orchestrators only)",
		operation, update, setTenant, setName, bindLimitFlags(operation.Limits))
	command.Example = "  fabricctl port set-limits web-1 -t acme --bits-per-second 100000000 --concurrent-connections 10000"
	update.flagNames = addLimitFlags[client.PortLimits](command, "new `limit`; 0 removes it")
	command.MarkFlagsOneRequired(update.flagNames...)
	return command
}

// setInitialLimits leaves the field absent unless a limit is set.
func setInitialLimits(i *invocation, operation *client.Operation) error {
	var limits client.PortLimits
	err := applyLimitFlags(i, &limits)
	if limits != (client.PortLimits{}) {
		operation.Port.Limits = &limits
	}
	return err
}
