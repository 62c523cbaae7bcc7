package cli

import (
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var virtualIPKind = resourceKind[client.VirtualIP]{
	name: "virtual-ip", summary: "Manage a tenant's virtual IPs, which fail over between ports",
	list: client.ListResources[client.VirtualIP], get: client.GetResource[client.VirtualIP],
	deletionType: client.OperationVirtualIPDelete, deletionSummary: "Delete a virtual IP",
	getNetwork: func(virtualIP client.VirtualIP) string { return virtualIP.Network },
	table: newTable([]column[client.VirtualIP]{
		{"NAME", func(virtualIP client.VirtualIP) any { return virtualIP.Name }},
		{"VERSION", func(virtualIP client.VirtualIP) any { return virtualIP.Version }},
		{"NETWORK", func(virtualIP client.VirtualIP) any { return virtualIP.Network }},
		{"IP", func(virtualIP client.VirtualIP) any { return virtualIP.IP }},
		{"PORTS", func(virtualIP client.VirtualIP) any { return virtualIP.Ports }},
	}),
}

func (a *application) newVirtualIPPutCommand() *cobra.Command {
	virtualIP := new(client.VirtualIP)
	command := a.newCommitCommand("put NAME", "Create or replace a virtual IP",
		&client.Operation{Type: client.OperationVirtualIPPut, VirtualIP: virtualIP},
		(*invocation).commitOperation, []operationStep{setTenant, bindArguments(&virtualIP.Name)})
	command.Example = "  fabricctl virtual-ip put proxy -t acme --network web --ip 10.0.0.100 --ports proxy-1,proxy-2 --wait"
	flags := command.Flags()
	flags.StringVar(&virtualIP.Network, "network", "", "`name` of the network")
	flags.StringVar(&virtualIP.IP, "ip", "", "the `address` (default: the current one, or a free one)")
	flags.StringSliceVar(&virtualIP.Ports, "ports", nil, "`names` of up to 8 ports that may claim the address")
	markFlagsRequired(command, "network", "ports")
	return command
}
