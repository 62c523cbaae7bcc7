package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// A resourceKind describes one kind of a tenant's resources. Its commands list, get and delete follow from it.
type resourceKind[Resource any] struct {
	name, summary string
	table         table[Resource]
	list          func(*client.Client, context.Context, string) ([]Resource, error)

	// The remaining fields are optional.

	// listOrder completes the summary of the list command.
	listOrder string
	get       func(*client.Client, context.Context, string, string) (Resource, error)
	// getNetwork gives the list command the flag --network.
	getNetwork func(Resource) string
	// deletionType is the type of the operation that deletes a resource by name.
	deletionType, deletionSummary string
}

// newCommand returns the kind's parent command.
func (k resourceKind[Resource]) newCommand(a *application, subcommands ...*cobra.Command) *cobra.Command {
	subcommands = append(subcommands, k.newListCommand(a))
	if k.get != nil {
		subcommands = append(subcommands, k.table.newGetCommand(a, "get NAME", "Show a "+k.name, readByTenantAndName(k.get)))
	}
	if k.deletionType != "" {
		subcommands = append(subcommands, a.newNamedOperationCommand("delete NAME", k.deletionSummary, k.deletionType))
	}
	return newParentCommand(k.name, k.summary, subcommands...)
}

func (k resourceKind[Resource]) newListCommand(a *application) *cobra.Command {
	var network string
	summary := strings.TrimSpace("List " + k.name + "s " + k.listOrder)
	command := k.table.newListCommand(a, "list", summary, func(i *invocation) ([]Resource, error) {
		resources, err := readByTenant(k.list)(i)
		if err != nil || network == "" {
			return resources, err
		}
		resources = slices.DeleteFunc(resources, func(resource Resource) bool { return k.getNetwork(resource) != network })
		if len(resources) == 0 {
			err = i.checkNetworkExists(network)
		}
		return resources, err
	})
	if k.getNetwork != nil {
		command.Flags().StringVar(&network, "network", "", "list only the network with this `name`")
	}
	return command
}

func (i *invocation) checkNetworkExists(name string) error {
	tenant, err := i.resolveTenant()
	if err == nil {
		_, err = i.client.GetNetwork(i.ctx, tenant, name)
	}
	return err
}

// A column is one field of a resource in text output.
type column[Row any] struct {
	name    string
	getCell func(Row) any
}

func newTable[Row any](columns []column[Row]) table[Row] {
	var names []string
	for _, column := range columns {
		names = append(names, column.name)
	}
	return table[Row]{strings.Join(names, " "), func(row Row) []any {
		cells := make([]any, len(columns))
		for index, column := range columns {
			cells[index] = column.getCell(row)
		}
		return cells
	}}
}
