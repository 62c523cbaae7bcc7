package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var usageTable = newTable([]column[client.TenantUsage]{
	{"TENANT", func(usage client.TenantUsage) any { return usage.Tenant }},
	{"WRITE_CPU", func(usage client.TenantUsage) any { return fmt.Sprintf("%.2f%%", 100*usage.WriteShare) }},
	{"READ_CPU", func(usage client.TenantUsage) any { return fmt.Sprintf("%.2f%%", 100*usage.ReadShare) }},
	{"REFUSALS_PER_SECOND", func(usage client.TenantUsage) any { return fmt.Sprintf("%.2f", usage.RefusalsPerSecond) }},
})

func (a *application) newTopCommand() *cobra.Command {
	var limit int
	command := usageTable.newListCommand(a, "top", "List the tenants that caused the controller the most work in the last minute",
		func(i *invocation) ([]client.TenantUsage, error) { return i.client.ListTenantUsage(i.ctx, limit) })
	command.Flags().IntVar(&limit, "limit", 20, "most tenants to list")
	return command
}
