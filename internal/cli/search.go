package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var searchTable = table[client.SearchItem]{"KIND TENANT NAME MATCH", func(item client.SearchItem) []any {
	return []any{item.Kind, item.Tenant, item.Name, item.Match}
}}

func (a *application) newSearchCommand() *cobra.Command {
	var limit int
	command := newReadCommand(a, "search TEXT", "Find resources by part of a name or label, or by IP address, MAC or device name",
		func(i *invocation) (client.SearchResults, error) {
			return i.client.Search(i.ctx, i.arguments[0], client.SearchOptions{Tenant: i.getTenantFilter(), Limit: limit})
		},
		func(i *invocation, results client.SearchResults) {
			if searchTable.printRows(i, results.Items...); results.Truncated {
				i.printWarning(fmt.Sprintf("more than %d resources match: use a longer text, --tenant or --limit", len(results.Items)))
			}
		})
	command.Example = "  fabricctl search 203.0.113.7\n  fabricctl search environment=staging -t acme"
	command.Flags().IntVar(&limit, "limit", 100, "maximum `number` of resources, up to 1000")
	addAllTenantsFlag(command)
	return command
}
