package cli

import (
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var portKind = resourceKind[client.Port]{
	name: "port", summary: "Manage a tenant's ports",
	list: (*client.Client).ListPorts, get: (*client.Client).GetPort,
	deletionType: client.OperationPortDelete, deletionSummary: "Delete a port",
	getNetwork: func(port client.Port) string { return port.Network },
	table:      portTable,
}

var portTable = newTable([]column[client.Port]{
	{"NAME", func(port client.Port) any { return port.Name }},
	{"ID", func(port client.Port) any { return port.ID }},
	{"VERSION", func(port client.Port) any { return port.Version }},
	{"NETWORK", func(port client.Port) any { return port.Network }},
	{"HOST", formatPortHosts},
	{"MAC", func(port client.Port) any { return port.MAC }},
	{"ADDRESSES", func(port client.Port) any { return append([]string{port.IP}, port.AdditionalIPs...) }},
	{"GROUPS", func(port client.Port) any { return port.Groups }},
	{"STATE", formatPortState},
	{"LIMITS", func(port client.Port) any { return formatPortLimits(port.Limits) }},
	{"OUTSIDE", formatPortOutside},
	{"DNS_NAME", func(port client.Port) any { return port.DNSName }},
	{"LABELS", func(port client.Port) any { return formatLabels(port.Labels) }},
})

func formatPortHosts(port client.Port) any {
	if port.MigrationHost == "" {
		return port.Host
	}
	return port.Host + "->" + port.MigrationHost
}

func formatPortState(port client.Port) any {
	switch {
	case port.Suspended:
		return "suspended"
	case port.TenantSuspended:
		return "tenant-suspended"
	case port.Disabled:
		return "disabled"
	default:
		return "enabled"
	}
}

var groupKind = resourceKind[client.Group]{
	name: "group", summary: "List the groups that a tenant's ports and rules name",
	list:       (*client.Client).ListGroups,
	getNetwork: func(group client.Group) string { return group.Network },
	table: newTable([]column[client.Group]{
		{"NAME", func(group client.Group) any { return group.Name }},
		{"NETWORK", func(group client.Group) any { return group.Network }},
		{"PORTS", func(group client.Group) any { return group.PortCount }},
	}),
}

func (a *application) newPortCommand() *cobra.Command {
	return portKind.newCommand(a,
		a.newPortCreateCommand(),
		a.newPortUpdateCommand(),
		a.newPortRegroupCommand(),
		a.newPortLimitsCommand(),
		a.newPortStatusCommand(),
		a.newPortGrantCommand(),
		a.newPortLabelCommand(),
		a.newNamedOperationCommand("suspend NAME", "Stop all traffic of a port, such that its tenant cannot undo it", client.OperationPortSuspend),
		a.newNamedOperationCommand("resume NAME", "End the suspension of a port", client.OperationPortResume),
		a.newPortXMLCommand(),
		a.newOperationCommand("move NAME HOST", "Bind a port to a host, keeping its id and addresses",
			&client.Operation{Type: client.OperationPortMove}, setTenant, setName, setHost),
		a.newNamedOperationCommand("unbind NAME", "Detach a port from its host", client.OperationPortUnbind),
		a.newOperationCommand("disable NAME", "Stop all traffic of a port",
			&client.Operation{Type: client.OperationPortUpdate, Disabled: new(true)}, setTenant, setName),
		a.newOperationCommand("enable NAME", "Enable a disabled port",
			&client.Operation{Type: client.OperationPortUpdate, Disabled: new(false)}, setTenant, setName),
	)
}

func (a *application) newPortRegroupCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationPortRegroup}
	command := a.newOperationCommand("regroup NAME", "Replace the groups of a port", operation, setTenant, setName)
	command.Flags().StringSliceVar(&operation.Groups, "groups", nil, "comma-separated group `names`; \"\" for none")
	markFlagsRequired(command, "groups")
	return command
}

func setHost(i *invocation, operation *client.Operation) error {
	operation.Host = i.arguments[1]
	return nil
}

func (a *application) newPortCreateCommand() *cobra.Command {
	port := &client.Port{}
	command := a.newOperationCommand("create NAME", "Create a port; an omitted address is allocated",
		&client.Operation{Type: client.OperationPortCreate, Port: port}, setTenant, bindArguments(&port.Name), setInitialLimits, setInitialLabels)
	command.Example = "  fabricctl port create web-1 -t acme --network web --host host-0001 --groups frontend --wait"
	flags := command.Flags()
	flags.StringVar(&port.Network, "network", "", "`name` of the network")
	flags.StringVar(&port.Host, "host", "", "`name` of the host (administrators and orchestrators only); without it the port is unbound")
	flags.StringSliceVar(&port.Groups, "groups", nil, "comma-separated group `names`")
	flags.BoolVar(&port.Disabled, "disabled", false, "create the port disabled")
	flags.StringVar(&port.DNSName, "dns-name", "", "`label` by which the network's guests resolve the port")
	flags.StringArray("label", nil, "label as `KEY=VALUE`; repeatable")
	addAddressFlags(command, &port.MAC, &port.IP, &port.AdditionalIPs)
	addLimitFlags[client.PortLimits](command, "traffic `limit` (administrators and orchestrators only)")
	markFlagsRequired(command, "network")
	return command
}

func (a *application) newPortUpdateCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationPortUpdate}
	command := a.newOperationCommand("update NAME", "Change the given addresses or the DNS name of a port", operation, setTenant, setName)
	addAddressFlags(command, &operation.MAC, &operation.IP, &operation.AdditionalIPs)
	command.Flags().Func("dns-name", "`label` by which the network's guests resolve the port; \"\" for none", func(name string) error {
		operation.DNSName = &name
		return nil
	})
	command.MarkFlagsOneRequired("mac", "ip", "additional-ips", "dns-name")
	return command
}

func addAddressFlags(command *cobra.Command, mac, ip *string, additionalIPs *[]string) {
	command.Flags().StringVar(mac, "mac", "", "MAC `address`")
	command.Flags().StringVar(ip, "ip", "", "primary IPv4 `address`")
	command.Flags().StringSliceVar(additionalIPs, "additional-ips", nil, "comma-separated additional `addresses`; \"\" for none")
}

func (a *application) newMigrationCommand() *cobra.Command {
	return newParentCommand("migration", "Move a port without interrupting its connections",
		a.newOperationCommand("begin PORT HOST", "Bind a port to a second host",
			&client.Operation{Type: client.OperationMigrationBegin}, setTenant, setName, setHost),
		a.newNamedOperationCommand("offer PORT", "Let one of the port's grantees begin a migration", client.OperationMigrationOffer),
		a.newNamedOperationCommand("withdraw PORT", "End an offer that no grantee has used", client.OperationMigrationWithdraw),
		a.newNamedOperationCommand("complete PORT", "Leave the port on its new host", client.OperationMigrationComplete),
		a.newNamedOperationCommand("abort PORT", "Leave the port on its old host", client.OperationMigrationAbort),
	)
}
