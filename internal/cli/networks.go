package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var networkKind = resourceKind[client.Network]{
	name: "network", summary: "Manage a tenant's networks",
	list: (*client.Client).ListNetworks, get: (*client.Client).GetNetwork,
	deletionType: client.OperationNetworkDelete, deletionSummary: "Delete a network that has no ports, with its rules and peerings",
	table: newTable([]column[client.Network]{
		{"NAME", func(network client.Network) any { return network.Name }},
		{"ID", func(network client.Network) any { return network.ID }},
		{"VERSION", func(network client.Network) any { return network.Version }},
		{"CIDR", func(network client.Network) any { return network.CIDR }},
		{"MTU", func(network client.Network) any { return omitZero(network.MTU) }},
		{"DNS_SERVERS", func(network client.Network) any { return network.DNSServers }},
		{"EFFECTIVE_MTU", func(network client.Network) any { return omitZero(network.EffectiveMTU) }},
		{"DNS_DOMAIN", func(network client.Network) any { return network.DNSDomain }},
		{"DEFAULT_ROUTE", func(network client.Network) any { return network.DefaultRoute == nil || *network.DefaultRoute }},
	}),
}

var peeringKind = resourceKind[client.Peering]{
	name: "peering", summary: "Connect networks",
	list: (*client.Client).ListPeerings,
	table: newTable([]column[client.Peering]{
		{"A", func(peering client.Peering) any { return peering.A }},
		{"B", func(peering client.Peering) any { return peering.B }},
		{"STATE", func(peering client.Peering) any { return peering.State }},
		{"A_ID", func(peering client.Peering) any { return peering.AID }},
		{"A_CIDR", func(peering client.Peering) any { return peering.ACIDR }},
		{"B_ID", func(peering client.Peering) any { return omitZero(peering.BID) }},
		{"B_CIDR", func(peering client.Peering) any { return peering.BCIDR }},
	}),
}

func (a *application) newNetworkCommand() *cobra.Command {
	network := &client.Network{}
	create := a.newOperationCommand("create NAME", "Create a network",
		&client.Operation{Type: client.OperationNetworkCreate, Network: network}, setTenant, bindArguments(&network.Name))
	create.Flags().StringVar(&network.CIDR, "cidr", "", "IPv4 `prefix` of the network, such as 10.0.0.0/24")
	markFlagsRequired(create, "cidr")
	optionFlags := []string{"mtu", "dns-servers", "dns-domain", "default-route"}
	update := a.newUpdateCommand("update NAME", "Change the given DHCP and DNS options of a network",
		&client.Operation{Type: client.OperationNetworkUpdate, Network: network},
		&partialUpdate{flagNames: optionFlags},
		setTenant, bindArguments(&network.Name))
	for _, command := range []*cobra.Command{create, update} {
		command.Flags().IntVar(&network.MTU, "mtu", 0, "MTU in `bytes` that DHCP announces; 0 derives it from the underlay")
		command.Flags().StringSliceVar(&network.DNSServers, "dns-servers", nil, "comma-separated `addresses` that DHCP announces")
		command.Flags().StringVar(&network.DNSDomain, "dns-domain", "", "`domain` of the ports' DNS names; \"\" for fabric.internal")
		command.Flags().BoolFunc("default-route", "let DHCP announce a default route, as it does unless this is false", func(text string) error {
			isAnnounced, err := strconv.ParseBool(text)
			network.DefaultRoute = &isAnnounced
			return err
		})
	}
	update.MarkFlagsOneRequired(optionFlags...)
	return networkKind.newCommand(a, create, update)
}

func (a *application) newPeeringCommand() *cobra.Command {
	newSubcommand := func(verb, short, operationType string) *cobra.Command {
		return a.newOperationCommand(verb+" TENANT/NETWORK PEER_TENANT/NETWORK", short, &client.Operation{Type: operationType},
			setPeeringSides)
	}
	return peeringKind.newCommand(a,
		newSubcommand("create", "Peer two networks of one tenant, or any two as an administrator or orchestrator", client.OperationPeeringCreate),
		newSubcommand("request", "Ask another tenant for a peering", client.OperationPeeringRequest),
		newSubcommand("accept", "Accept the request of the second network", client.OperationPeeringAccept),
		newSubcommand("delete", "End a peering, or withdraw or decline a request", client.OperationPeeringDelete),
	)
}

func setPeeringSides(i *invocation, operation *client.Operation) error {
	operation.A, operation.B = i.arguments[0], i.arguments[1]
	tenant, _, ok := strings.Cut(operation.A, "/")
	if !ok {
		return fmt.Errorf("invalid network %q: expected TENANT/NETWORK", operation.A)
	}
	operation.Tenant = tenant
	return nil
}
