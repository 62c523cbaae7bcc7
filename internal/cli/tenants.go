package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var tenantTable = table[client.Tenant]{"NAME ID VERSION NETWORKS PORTS RULES PEERINGS CHANGES_PER_SECOND", func(tenant client.Tenant) []any {
	formatUsage := func(count, limit int) string { return fmt.Sprintf("%d/%d", count, limit) }
	quota := tenant.Quota
	return []any{
		tenant.Name, tenant.ID, tenant.Version, formatUsage(tenant.NetworkCount, quota.MaxNetworks), formatUsage(tenant.PortCount, quota.MaxPorts),
		formatUsage(tenant.RuleCount, quota.MaxRules), formatUsage(tenant.PeeringCount, quota.MaxPeerings), omitZero(quota.ChangesPerSecond),
	}
}}

func (a *application) newTenantCommand() *cobra.Command {
	deletion := &client.Operation{Type: client.OperationTenantDelete}
	return newParentCommand("tenant", "Manage tenants and their quotas",
		tenantTable.newListCommand(a, "list", "List tenants with their usage and quotas", readCluster((*client.Client).ListTenants)),
		tenantTable.newGetCommand(a, "get NAME", "Show a tenant", readByName((*client.Client).GetTenant)),
		a.newTenantCreateCommand(),
		a.newQuotaCommand(),
		a.newOperationCommand("delete NAME", "Delete a tenant and everything that it owns", deletion, bindArguments(&deletion.Tenant)),
	)
}

func (a *application) newTenantCreateCommand() *cobra.Command {
	var networks []string
	command := a.newOperationCommand("create NAME", "Create a tenant", &client.Operation{Type: client.OperationTenantCreate},
		func(i *invocation, operation *client.Operation) error {
			operation.Tenant = i.arguments[0]
			for _, network := range networks {
				name, cidr, ok := strings.Cut(network, "=")
				if !ok {
					return fmt.Errorf("invalid --network %q: expected NAME=CIDR", network)
				}
				operation.Networks = append(operation.Networks, client.Network{Name: name, CIDR: cidr})
			}
			return nil
		})
	command.Example = "  fabricctl tenant create acme --network web=10.0.0.0/24 --network db=10.0.1.0/24"
	command.Flags().StringSliceVar(&networks, "network", nil, "also create the network `NAME=CIDR` (repeatable)")
	return command
}

// mapQuotaFlags returns the field of quota for each flag name.
func mapQuotaFlags(quota *client.Quota) map[string]*int {
	return map[string]*int{
		"max-networks": &quota.MaxNetworks, "max-ports": &quota.MaxPorts, "max-rules": &quota.MaxRules,
		"max-peerings": &quota.MaxPeerings, "changes-per-second": &quota.ChangesPerSecond,
	}
}

func (a *application) newQuotaCommand() *cobra.Command {
	flagValues := mapQuotaFlags(&client.Quota{})
	command := a.newOperationCommand("set-quota NAME", "Change the given limits of a tenant", &client.Operation{Type: client.OperationTenantUpdate},
		func(i *invocation, operation *client.Operation) error {
			tenant, err := i.client.GetTenant(i.ctx, i.arguments[0])
			for name, limit := range mapQuotaFlags(&tenant.Quota) {
				if i.flags.Changed(name) {
					*limit = *flagValues[name]
				}
			}
			operation.Tenant, operation.Quota, operation.ExpectedID = tenant.Name, &tenant.Quota, cmp.Or(operation.ExpectedID, &tenant.ID)
			return err
		})
	for name, limit := range flagValues {
		command.Flags().IntVar(limit, name, 0, "new `limit`; 0 selects the default")
	}
	return command
}
