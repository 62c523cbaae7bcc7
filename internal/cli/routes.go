package cli

import (
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var routeKind = resourceKind[client.Route]{
	name: "route", summary: "Manage a tenant's routes through VMs", list: client.ListResources[client.Route], get: client.GetResource[client.Route],
	deletionType: client.OperationRouteDelete, deletionSummary: "Delete a route",
	getNetwork: func(route client.Route) string { return route.Network },
	table: newTable([]column[client.Route]{
		{"NAME", func(route client.Route) any { return route.Name }},
		{"VERSION", func(route client.Route) any { return route.Version }},
		{"NETWORK", func(route client.Route) any { return route.Network }},
		{"DESTINATION", func(route client.Route) any { return route.DestinationCIDR }},
		{"NEXT_HOP", func(route client.Route) any { return formatNextHop(route.NextHop) }},
	}),
}

func formatNextHop(nextHop client.NextHop) string {
	switch {
	case nextHop.Port != "":
		return "port:" + nextHop.Port
	case nextHop.VirtualIP != "":
		return "virtual-ip:" + nextHop.VirtualIP
	default:
		return "blackhole"
	}
}

func (a *application) newRoutePutCommand() *cobra.Command {
	route := new(client.Route)
	command := a.newCommitCommand("put NAME", "Create or replace a route", &client.Operation{Type: client.OperationRoutePut, Route: route},
		(*invocation).commitOperation, []operationStep{setTenant, bindArguments(&route.Name)})
	command.Example = "  fabricctl route put office -t acme --network web --destination-cidr 192.168.0.0/16 --port vpn --wait"
	flags := command.Flags()
	flags.StringVar(&route.Network, "network", "", "`name` of the network")
	flags.StringVar(&route.DestinationCIDR, "destination-cidr", "", "destination `prefix`")
	flags.StringVar(&route.NextHop.Port, "port", "", "send the packets to the port with this `name`")
	flags.StringVar(&route.NextHop.VirtualIP, "virtual-ip", "", "send the packets to the owner of the virtual IP with this `name`")
	flags.BoolVar(&route.NextHop.Blackhole, "blackhole", false, "drop the packets")
	markFlagsRequired(command, "network", "destination-cidr")
	command.MarkFlagsOneRequired("port", "virtual-ip", "blackhole")
	command.MarkFlagsMutuallyExclusive("port", "virtual-ip", "blackhole")
	return command
}
