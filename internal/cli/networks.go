package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var networkTable = table[client.Network]{"NAME ID VERSION CIDR MTU DNS_SERVERS", func(network client.Network) []any {
	return []any{network.Name, network.ID, network.Version, network.CIDR, omitZero(network.MTU), network.DNSServers}
}}

var peeringTable = table[client.Peering]{"A B STATE A_ID A_CIDR B_ID B_CIDR", func(peering client.Peering) []any {
	return []any{peering.A, peering.B, peering.State, peering.AID, peering.ACIDR, omitZero(peering.BID), peering.BCIDR}
}}

func (a *application) newNetworkCommand() *cobra.Command {
	network := &client.Network{}
	create := a.newOperationCommand("create NAME", "Create a network",
		&client.Operation{Type: client.OperationNetworkCreate, Network: network}, setTenant, bindArguments(&network.Name))
	create.Flags().StringVar(&network.CIDR, "cidr", "", "IPv4 `prefix` of the network, such as 10.0.0.0/24")
	markFlagsRequired(create, "cidr")
	update := a.newOperationCommand("update NAME", "Change the given DHCP options of a network",
		&client.Operation{Type: client.OperationNetworkUpdate, Network: network}, setTenant, bindArguments(&network.Name), keepNetworkOptions)
	for _, command := range []*cobra.Command{create, update} {
		command.Flags().IntVar(&network.MTU, "mtu", 0, "MTU in `bytes` that DHCP announces; 0 derives it from the underlay")
		command.Flags().StringSliceVar(&network.DNSServers, "dns-servers", nil, "comma-separated `addresses` that DHCP announces")
	}
	return newParentCommand("network", "Manage a tenant's networks", create, update,
		networkTable.newListCommand(a, "list", "List networks", readByTenant((*client.Client).ListNetworks)),
		networkTable.newGetCommand(a, "get NAME", "Show a network", readByTenantAndName((*client.Client).GetNetwork)),
		a.newNamedOperationCommand("delete NAME", "Delete a network that has no ports, with its rules and peerings", client.OperationNetworkDelete),
	)
}

// keepNetworkOptions copies the options without a flag from the current network, because network_update
// replaces all of them.
func keepNetworkOptions(i *invocation, operation *client.Operation) error {
	current, err := i.client.GetNetwork(i.ctx, operation.Tenant, operation.Network.Name)
	if !i.flags.Changed("mtu") {
		operation.Network.MTU = current.MTU
	}
	if !i.flags.Changed("dns-servers") {
		operation.Network.DNSServers = current.DNSServers
	}
	operation.ExpectedVersion = cmp.Or(operation.ExpectedVersion, &current.Version)
	return err
}

func (a *application) newPeeringCommand() *cobra.Command {
	newSubcommand := func(verb, short, operationType string) *cobra.Command {
		return a.newOperationCommand(verb+" TENANT/NETWORK PEER_TENANT/NETWORK", short, &client.Operation{Type: operationType}, setPeeringSides)
	}
	return newParentCommand("peering", "Connect networks",
		peeringTable.newListCommand(a, "list", "List peerings and peering requests", readByTenant((*client.Client).ListPeerings)),
		newSubcommand("create", "Peer two networks of one tenant, or any two as an administrator", client.OperationPeeringCreate),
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
