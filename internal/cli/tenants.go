package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var tenantTable = newTable([]column[client.Tenant]{
	{"NAME", func(tenant client.Tenant) any { return tenant.Name }},
	{"ID", func(tenant client.Tenant) any { return tenant.ID }},
	{"VERSION", func(tenant client.Tenant) any { return tenant.Version }},
	{"NETWORKS", func(tenant client.Tenant) any { return formatUsage(tenant.NetworkCount, tenant.Quota.MaxNetworks) }},
	{"PORTS", func(tenant client.Tenant) any { return formatUsage(tenant.PortCount, tenant.Quota.MaxPorts) }},
	{"RULES", func(tenant client.Tenant) any { return formatUsage(tenant.RuleCount, tenant.Quota.MaxRules) }},
	{"PEERINGS", func(tenant client.Tenant) any { return formatUsage(tenant.PeeringCount, tenant.Quota.MaxPeerings) }},
	{"CHANGES_PER_SECOND", func(tenant client.Tenant) any { return omitZero(tenant.Quota.ChangesPerSecond) }},
	{"PUBLIC_IPS", func(tenant client.Tenant) any { return formatUsage(tenant.PublicIPCount, tenant.Quota.MaxPublicIPs) }},
	{"SUSPENDED", func(tenant client.Tenant) any { return tenant.Suspended }},
})

func formatUsage(count, limit int) string { return fmt.Sprintf("%d/%d", count, limit) }

func (a *application) newTenantCommand() *cobra.Command {
	newSubcommand := func(use, short, operationType string, steps ...operationStep) *cobra.Command {
		operation := &client.Operation{Type: operationType}
		return a.newOperationCommand(use, short, operation, append([]operationStep{bindArguments(&operation.Tenant)}, steps...)...)
	}
	return newParentCommand("tenant", "Manage tenants and their quotas",
		tenantTable.newListCommand(a, "list", "List tenants with their usage and quotas", readCluster((*client.Client).ListTenants)),
		tenantTable.newGetCommand(a, "get NAME", "Show a tenant", readByName((*client.Client).GetTenant)),
		a.newTenantCreateCommand(),
		a.newQuotaCommand(),
		a.newRevertCommand(),
		newSubcommand("suspend NAME", "Stop the traffic of all present and future ports of a tenant", client.OperationTenantSuspend),
		newSubcommand("resume NAME", "End the suspension of a tenant", client.OperationTenantResume),
		addConfirmationFlag(newSubcommand("delete NAME", "Delete a tenant and everything that it owns", client.OperationTenantDelete,
			confirmTenantDeletion)),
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
