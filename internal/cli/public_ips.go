package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var publicIPKind = resourceKind[client.PublicIP]{
	name: "public-ip", summary: "Manage a tenant's public addresses",
	list: (*client.Client).ListPublicIPs, get: (*client.Client).GetPublicIP,
	deletionType: client.OperationPublicIPDelete, deletionSummary: "Release a public IP",
	table: newTable([]column[client.PublicIP]{
		{"NAME", func(publicIP client.PublicIP) any { return publicIP.Name }},
		{"ID", func(publicIP client.PublicIP) any { return publicIP.ID }},
		{"VERSION", func(publicIP client.PublicIP) any { return publicIP.Version }},
		{"ADDRESS", func(publicIP client.PublicIP) any { return publicIP.Address }},
		{"POOL", func(publicIP client.PublicIP) any { return publicIP.Pool }},
		{"TARGET", formatPublicIPTarget},
		{"STATE", formatPublicIPState},
	}),
}

func formatPublicIPTarget(publicIP client.PublicIP) any {
	switch target := publicIP.Target; {
	case target == nil:
		return ""
	case target.Port != "":
		return "port/" + target.Port
	case target.VirtualIP != "":
		return "virtual-ip/" + target.VirtualIP
	default:
		return "network/" + target.Network
	}
}

func formatPublicIPState(publicIP client.PublicIP) any {
	switch usage := publicIP.SharedUsage; {
	case publicIP.Disabled:
		return "disabled by a restore"
	case usage == nil:
		return "enabled"
	case usage.WaitingPortCount > 0:
		return fmt.Sprintf("full, %d ports of the network lack a block", usage.WaitingPortCount)
	default:
		return "enabled, " + formatUsage(usage.UsedBlockCount, usage.UsedBlockCount+usage.FreeBlockCount) + " blocks used"
	}
}

func formatPortOutside(port client.Port) any {
	switch outside := port.Outside; {
	case outside == nil:
		return ""
	case outside.Status != client.OutsideActive:
		return outside.Status
	case outside.FirstPort == 0:
		return outside.Address
	default:
		return fmt.Sprintf("%s:%d-%d", outside.Address, outside.FirstPort, outside.LastPort)
	}
}

var addressPoolTable = table[client.AddressPool]{"NAME ID VERSION CIDR ALLOCATED QUARANTINED FREE", func(pool client.AddressPool) []any {
	cells := []any{pool.Name, pool.ID, pool.Version, pool.CIDR}
	if usage := pool.Usage; usage != nil {
		return append(cells, usage.AllocatedCount, usage.QuarantinedCount, usage.FreeCount)
	}
	return append(cells, "", "", "")
}}

func (a *application) newPublicIPCommand() *cobra.Command {
	publicIP, target := &client.PublicIP{}, &client.PublicIPTarget{}
	create := a.newOperationCommand("create NAME", "Allocate a public IP, and optionally attach it",
		&client.Operation{Type: client.OperationPublicIPCreate, PublicIP: publicIP}, setTenant, bindArguments(&publicIP.Name),
		func(*invocation, *client.Operation) error {
			if *target != (client.PublicIPTarget{}) {
				publicIP.Target = target
			}
			return nil
		})
	create.Example = "  fabricctl public-ip create www -t acme --pool public --port web-1 --wait"
	create.Flags().StringVar(&publicIP.Pool, "pool", "", "`name` of the address pool, if there are several")
	create.Flags().StringVar(&publicIP.Address, "address", "", "IPv4 `address`; without it, one is allocated")
	addTargetFlags(create, target)

	attach := a.newOperationCommand("attach NAME", "Attach a public IP to a target, in place of its current one",
		&client.Operation{Type: client.OperationPublicIPAttach, Target: target}, setTenant, setName)
	attach.MarkFlagsOneRequired(addTargetFlags(attach, target)...)
	return publicIPKind.newCommand(a, create, attach,
		a.newNamedOperationCommand("detach NAME", "Detach a public IP, and keep its address", client.OperationPublicIPDetach),
		a.newNamedOperationCommand("enable NAME", "Enable a public IP that a restore has disabled (administrators only)", client.OperationPublicIPEnable),
	)
}

func addTargetFlags(command *cobra.Command, target *client.PublicIPTarget) (flagNames []string) {
	command.Flags().StringVar(&target.Port, "port", "", "`name` of a port, for one-to-one NAT")
	command.Flags().StringVar(&target.Network, "network", "", "`name` of a network, for shared outbound NAT")
	command.Flags().StringVar(&target.VirtualIP, "virtual-ip", "", "`name` of a virtual IP, for one-to-one NAT")
	flagNames = []string{"port", "network", "virtual-ip"}
	command.MarkFlagsMutuallyExclusive(flagNames...)
	return flagNames
}

func (a *application) newAddressPoolCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationAddressPoolCreate}
	create := a.newOperationCommand("create NAME", "Add a prefix of public addresses, which the gateways then announce", operation, setName)
	create.Example = "  fabricctl address-pool create public --cidr 203.0.113.0/24"
	create.Flags().StringVar(&operation.CIDR, "cidr", "", "IPv4 `prefix`")
	markFlagsRequired(create, "cidr")
	return newParentCommand("address-pool", "Manage the pools of public addresses", create,
		addressPoolTable.newListCommand(a, "list", "List address pools with their usage", readCluster((*client.Client).ListAddressPools)),
		a.newOperationCommand("delete NAME", "Delete a pool whose addresses are all free",
			&client.Operation{Type: client.OperationAddressPoolDelete}, setName),
	)
}

func printRestoredAddresses(i *invocation, report client.RestoreReport) {
	for _, lost := range report.LostPublicIPs {
		i.printLine("- public IP %s of tenant %s was allocated after the backup", lost.Address, formatCell(lost.Tenant))
	}
	for _, disabled := range report.DisabledPublicIPs {
		i.printLine("! public IP %s/%s (%s) is not confirmed by a gateway: it is disabled until public-ip enable",
			disabled.Tenant, disabled.Name, disabled.Address)
	}
}
